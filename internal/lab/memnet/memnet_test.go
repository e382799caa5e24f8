package memnet

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func pair(t *testing.T) (near, far net.Conn) {
	n := New()
	listener := n.Listener()
	defer listener.Close()
	return must(n.DialContext(t.Context(), "tcp", listener.Addr().String())), must(listener.Accept())
}

func TestAConnectionKeepsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), err error) {
		near, far = pair(t)
		return near, far, func() { near.Close(); far.Close() }, nil
	})
}

func TestAWriterWaitsForAFullBufferAndItsCloseFollowsItsData(t *testing.T) {
	Test(t, func(t *testing.T) {
		near, far := pair(t)
		must(0, near.SetWriteDeadline(time.Now().Add(time.Hour)))
		if n, err := near.Write(make([]byte, streamBuffer+1)); n != streamBuffer || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
		near.Close()
		closed := time.Now()
		if got := must(io.ReadAll(far)); len(got) != streamBuffer || time.Since(closed) != Latency {
			t.Errorf("read %d bytes, and the end after %v", len(got), time.Since(closed))
		}
		if _, err := far.Write([]byte{1}); !errors.Is(err, syscall.EPIPE) {
			t.Errorf("writing to a closed end gave %v", err)
		}
	})
}

func TestAPortHasOneListenerAndRefusesWithout(t *testing.T) {
	Test(t, func(t *testing.T) {
		n := New()
		address := n.Addresses(1)[0]
		listener := must(n.Listen(address))
		if _, err := n.Listen(address); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("listening twice gave %v", err)
		}
		forbidden := errors.New("forbidden")
		if _, err := n.Dialer(func(string) error { return forbidden })(t.Context(), "tcp", address); !errors.Is(err, forbidden) {
			t.Errorf("dialling a forbidden address gave %v", err)
		}
		unaccepted := must(n.DialContext(t.Context(), "tcp", address))
		listener.Close()
		if _, err := unaccepted.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("a connection that was never accepted gave %v", err)
		}
		if _, err := n.DialContext(t.Context(), "tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("dialling a closed port gave %v", err)
		}
	})
}

func TestPacketsArriveInOrderAfterTheLatency(t *testing.T) {
	Test(t, func(t *testing.T) {
		n, from, to := New(), netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")
		sender, receiver, sent := must(n.ListenUDP(from, 2)), must(n.ListenUDP(to, 2)), time.Now()
		sender.Write(0, to, []byte("one"))
		sender.Write(0, to, []byte("two"))
		time.AfterFunc(time.Second, receiver.Close)
		got := ""
		receiver.Serve(func(data []byte, source netip.AddrPort, _ time.Duration) {
			if got += string(data) + " "; source != from || time.Since(sent) != Latency {
				t.Errorf("%q came from %v after %v", data, source, time.Since(sent))
			}
		})
		if got != "one two " {
			t.Errorf("got %q", got)
		}
	})
}
