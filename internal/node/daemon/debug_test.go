package daemon

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"kestrel/internal/lab/memnet"
)

func TestAPrivatePortKeepsOnlyItsNewestConnections(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network := memnet.New()
		listener, _ := network.Listen("127.0.0.1:0")
		go func() { _ = servePrivately(t.Context(), listener, http.NotFoundHandler()) }()
		var conns []net.Conn
		for range 100 {
			conn, _ := network.DialContext(t.Context(), "tcp", listener.Addr().String())
			defer conn.Close()
			conns = append(conns, conn)
		}
		deadline := time.Now().Add(time.Second)
		for i, conn := range conns {
			_ = conn.SetReadDeadline(deadline)
			if _, err := conn.Read(make([]byte, 1)); (err == io.EOF) != (i < len(conns)-32) { //nolint:errorlint // Read returns it bare.
				t.Fatalf("connection %d: %v", i, err)
			}
		}
	})
}
