package peer

import (
	"net"
	"testing"

	"kestrel/internal/lab/memnet"
	"kestrel/internal/wait"
)

// A visitor is a connection that only has an address.
type visitor struct {
	net.Conn
	host   byte
	closed bool
}

func (v *visitor) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, v.host)} }
func (v *visitor) Close() error         { v.closed = true; return nil }

func TestAFloodPushesOutOnlyItsOwnConnections(t *testing.T) {
	var l lobby
	validator, first := &visitor{host: 1}, &visitor{host: 2}
	l.enter(validator)
	l.enter(first)
	for range 2 * maxHandshakes {
		l.enter(&visitor{host: 2})
	}
	if validator.closed || !first.closed || len(l.guests) != maxHandshakes {
		t.Errorf("closed: the validator's %v, the flood's first %v; %d wait", validator.closed, first.closed, len(l.guests))
	}
}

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
