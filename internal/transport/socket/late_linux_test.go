package socket

import (
	"net"
	"testing"
	"time"

	"kestrel/internal/lab/knownissue"
)

// unread returns a socket whose other end nobody reads.
func unread(t *testing.T) *Socket {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	s := newSocket(Limits{WritePatience: time.Minute}, false)
	if s.wire.Conn, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.wire.Close() })
	return s
}

func TestKnownIssueBytesThatWaitAtAnEndThatAnswersNoPingsAreNotLate(t *testing.T) {
	s, now := unread(t), time.Now()
	s.WatchReading()
	s.echo.listening.Store(true)
	s.outbox.writing = true // The socket has no library to flush the ping with.
	if _, err := s.wire.Write(make([]byte, 4096)); err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, "they are not late after a minute", !s.Late(now, time.Second) && !s.Late(now.Add(time.Minute), time.Second))
}

func TestBytesThatWaitInTheKernelAreLate(t *testing.T) {
	s, now := unread(t), time.Now()
	for unsentBytes(s.wire.Conn) < 256<<10 {
		if _, err := s.wire.Write(make([]byte, 4096)); err != nil {
			t.Fatal(err)
		}
	}
	if s.Late(now, time.Second) || !s.Late(now.Add(time.Second), time.Second) {
		t.Fatal("they must be late at the second look, and not at the first")
	}
}
