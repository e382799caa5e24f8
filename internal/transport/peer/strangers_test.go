package peer

import (
	"testing"

	"kestrel/internal/lab/memnet"
	"kestrel/internal/wait"
)

func TestIdleStrangersDoNotKeepValidatorsApart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		lan := newLAN()
		listening := start(t, 1, lan)
		for range 3 * maxHandshakes {
			go func() {
				for t.Context().Err() == nil {
					if conn, err := lan.dial(t, lan.addresses[1]); err == nil {
						_, _ = conn.Read(make([]byte, 1))
						conn.Close()
					}
					wait.For(t.Context(), handshakeTimeout/3)
				}
			}()
		}
		awaitLinks(t, start(t, 0, lan), listening)
	})
}
