package httpapi

import (
	"container/list"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"kestrel/api"
	"kestrel/internal/access"
)

// MostConnections bounds the index's connections, and so the memory for requests that are being read or wait.
const MostConnections = 2000

// tooMany is the whole response to a connection that finds no place.
var tooMany = append([]byte("HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nRetry-After: 1\r\nConnection: close\r\n\r\n"),
	encode(failure(api.IndexUnavailable, "the index takes %d connections, and this address has its share", MostConnections).body)...)

// A Lobby bounds an HTTP server's connections. When it is full, the address with most gives one up, so the shares tend to max-min fairness.
// The zero value is ready, and safe for concurrent use.
type Lobby struct {
	mu      sync.Mutex
	places  map[net.Conn]place
	sources map[netip.Prefix]*crowd
}

// A crowd holds the connections of one address: those that wait for a request and those that have one, each the oldest first.
type crowd struct {
	source     netip.Prefix
	idle, busy list.List
}

func (c *crowd) size() int { return c.idle.Len() + c.busy.Len() }

type place struct {
	crowd   *crowd
	element *list.Element
}

// Observe is an http.Server's ConnState.
func (l *Lobby) Observe(conn net.Conn, state http.ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch known := l.remove(conn); {
	case state == http.StateNew:
		if len(l.places) >= MostConnections && !l.makeRoom(access.SourceOf(conn.RemoteAddr().String())) {
			_, _ = conn.Write(tooMany) // A new connection has room for it.
			_ = conn.Close()
			return
		}
		l.add(conn, false)
	case known && (state == http.StateIdle || state == http.StateActive):
		l.add(conn, state == http.StateActive)
	}
}

// makeRoom closes a connection of the largest crowd: the one that has been idle longest, or else its latest request.
// A newcomer from a crowd that is about as large may replace only an idle one of its own, as when all come through a proxy.
func (l *Lobby) makeRoom(newcomer netip.Prefix) bool {
	own := l.sources[newcomer]
	var largest *crowd
	for _, c := range l.sources {
		if largest == nil || c.size() > largest.size() {
			largest = c
		}
	}
	var victim *list.Element
	if own != nil && largest.size() < own.size()+2 {
		victim = own.idle.Front()
	} else if victim = largest.idle.Front(); victim == nil {
		victim = largest.busy.Back()
	}
	if victim == nil {
		return false
	}
	conn := victim.Value.(net.Conn)
	l.remove(conn)
	_ = conn.Close() // The index speaks plain HTTP, so this does not block.
	return true
}

func (l *Lobby) add(conn net.Conn, busy bool) {
	if l.places == nil {
		l.places, l.sources = map[net.Conn]place{}, map[netip.Prefix]*crowd{}
	}
	source := access.SourceOf(conn.RemoteAddr().String())
	if l.sources[source] == nil {
		l.sources[source] = &crowd{source: source}
	}
	c := l.sources[source]
	among := &c.idle
	if busy {
		among = &c.busy
	}
	l.places[conn] = place{c, among.PushBack(conn)}
}

func (l *Lobby) remove(conn net.Conn) (known bool) {
	p, known := l.places[conn]
	if !known {
		return false
	}
	delete(l.places, conn)
	p.crowd.idle.Remove(p.element) // A list ignores another's element.
	if p.crowd.busy.Remove(p.element); p.crowd.size() == 0 {
		delete(l.sources, p.crowd.source)
	}
	return true
}
