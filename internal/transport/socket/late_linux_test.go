package socket

import (
	"net"
	"testing"
	"time"
)

func TestBytesThatWaitInTheKernelAreLate(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	s, now := newSocket(Limits{WritePatience: time.Minute}, false), time.Now()
	if s.wire.Conn, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	defer s.wire.Close()
	for unsentBytes(s.wire.Conn) < 256<<10 { // Nobody reads.
		if _, err := s.wire.Write(make([]byte, 4096)); err != nil {
			t.Fatal(err)
		}
	}
	if s.Late(now, time.Second) || !s.Late(now.Add(time.Second), time.Second) {
		t.Fatal("they must be late at the second look, and not at the first")
	}
}
