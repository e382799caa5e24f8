package httpapi

import (
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
)

// The server accepts no connection while it refuses one, so a wait for a silent client's handshake would stop it.
func TestRefusingATLSConnectionDoesNotWaitForItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		note := LimitConnections(MostConnections)
		var ours, theirs net.Conn
		for range MostConnections + 1 {
			ours, theirs = net.Pipe()
			conn := tls.Server(ours, new(tls.Config))
			note(conn, http.StateNew)
			note(conn, http.StateActive)
		}
		if n, _ := theirs.Read(make([]byte, 1)); n > 0 {
			t.Error("the client was sent plain text")
		}
	})
}
