package load

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func wireOver(t *testing.T, conn net.Conn) *wire {
	w := new(wire)
	if _, err := w.over(func(context.Context, string, string) (net.Conn, error) { return conn, nil })(t.Context(), "", ""); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = w.Close() })
	return w
}

func TestASendIsLateByItsWaitInTheLoadButNotByOneForTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		w := wireOver(t, near)
		go func() {
			time.Sleep(100 * ms) // The node is slow to read.
			_, _ = io.Copy(io.Discard, far)
		}()
		decided := time.Now()
		time.Sleep(2 * ms)
		first := w.queue(time.Now())
		go func() {
			time.Sleep(3 * ms)
			_, _ = w.Write([]byte("first"))
			time.Sleep(7 * ms)
			_, _ = w.Write([]byte("second"))
		}()
		time.Sleep(8 * ms)
		second := w.queue(time.Now())
		time.Sleep(time.Second)
		if a, b := first.delay(decided), second.delay(decided.Add(10*ms)); a != 5*ms || b != 7*ms {
			t.Errorf("the load held them up for %v and %v", a, b)
		}
	})
}

func TestBytesThatLayInTheKernelCountFromTheirArrival(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	w := wireOver(t, near)
	if !stampedOnce(t, w, far) {
		t.Skip("this system gives no receive timestamps")
	}
	far.Close()
	if _, err := w.Read(make([]byte, 1)); err != io.EOF { //nolint:errorlint // Readers compare it so.
		t.Errorf("at its end it gave %v", err)
	}
}

// stampedOnce tries for a while, since the kernel takes a moment to begin stamping.
func stampedOnce(t *testing.T, w *wire, far net.Conn) bool {
	for range 100 {
		written := time.Now()
		if _, err := far.Write([]byte{7}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * ms)
		got, reading := make([]byte, 2), time.Now()
		if n, err := w.Read(got); n != 1 || got[0] != 7 || err != nil {
			t.Fatalf("read %v: %v", got[:n], err)
		}
		if unread := w.sinceArrival(reading); unread > reading.Round(0).Sub(written.Round(0)) {
			t.Fatalf("it lay for %v, and so since before it was written", unread)
		} else if unread > 0 {
			return true
		}
	}
	return false
}
