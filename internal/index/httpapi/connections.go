package httpapi

import (
	"crypto/tls"
	"net"
	"net/http"

	"kestrel/api"
	"kestrel/internal/limit"
)

// MostConnections bounds the index's connections, and so the memory for requests that are being read or wait.
const MostConnections = 2000

// ConnectionsWithin returns how many to take if the process may open so many files. Half of those are kept for webhooks, nodes and the database.
func ConnectionsWithin(files uint64) int { return int(min(MostConnections, files/2)) }

// LimitConnections returns an http.Server's ConnState that bounds its connections.
func LimitConnections(most int) func(net.Conn, http.ConnState) {
	// tooMany is the whole response to a connection that finds no place.
	tooMany := append([]byte("HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nRetry-After: 1\r\nConnection: close\r\n\r\n"),
		encode(failure(api.IndexUnavailable, "the index takes %d connections, and this address has its share", most).body)...)
	open := &limit.Connections{Max: most, Few: 1}
	return func(conn net.Conn, state http.ConnState) {
		// Writing to a TLS connection, or closing it, could wait for the client.
		secured, isTLS := conn.(*tls.Conn)
		if isTLS {
			conn = secured.NetConn()
		}
		switch state {
		case http.StateNew:
			if evicted, err := open.Admit(conn, limit.Idle); err != nil {
				if !isTLS {
					_, _ = conn.Write(tooMany) // A new connection has room for it.
				}
				_ = conn.Close()
			} else if evicted != nil {
				_ = evicted.Close()
			}
		case http.StateActive:
			open.Mark(conn, limit.Active)
		case http.StateIdle:
			open.Mark(conn, limit.Idle)
		case http.StateClosed, http.StateHijacked:
			open.Release(conn)
		}
	}
}
