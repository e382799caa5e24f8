package link

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

var limits = Limits{Message: 100, Queue: 1000, Silence: time.Second}

func ignore([]byte) error { return nil }

func TestBeatsKeepAnIdleLinkUpAndSilenceEndsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		a, b := New(near, limits), New(far, limits)
		go func() { _ = a.Run(t.Context(), ignore) }()
		// A receiver that takes its time is not the other end's silence.
		go func() { _ = b.Run(t.Context(), func([]byte) error { time.Sleep(time.Minute); return nil }) }()
		a.Send([]byte("slow"))
		time.Sleep(time.Hour)
		if !a.Send([]byte("up")) || !b.Send([]byte("up")) {
			t.Error("an idle link ended")
		}
		a.Close()
		time.Sleep(time.Hour)

		near, far = net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		if err := New(near, limits).Run(t.Context(), ignore); !errors.Is(err, ErrSilent) {
			t.Errorf("a silent link ended with %v", err)
		}
	})
}

func TestTheQueueIsBounded(t *testing.T) {
	near, _ := net.Pipe()
	l := New(near, limits)
	for range limits.Queue {
		l.Send([]byte{1})
	}
	if l.Send([]byte{1}) || l.Queued() > limits.Queue {
		t.Fatalf("%d bytes are queued", l.Queued())
	}
}

type script struct {
	io.Reader
	io.Writer
}

func (script) Close() error { return nil }

func FuzzRead(f *testing.F) {
	f.Add([]byte{0, 2, 'h', 'i', 0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = New(script{bytes.NewReader(data), io.Discard}, limits).Run(t.Context(), func(message []byte) error {
			if len(message) == 0 || len(message) > limits.Message || !bytes.Contains(data, message) {
				t.Errorf("received %x", message)
			}
			return nil
		})
	})
}

func TestSpareMessagesGiveWayAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		limits := Limits{Message: bufferSize, Queue: 10 * bufferSize, Silence: time.Hour}
		l := New(near, limits)
		go func() { _ = l.Run(t.Context(), ignore) }()
		message := func(name byte) []byte { return bytes.Repeat([]byte{name}, bufferSize) }
		l.SendSpare(message('a'), time.Second) // which is being written when the stream stalls
		l.SendSpare(message('x'), time.Second)
		time.Sleep(700 * time.Millisecond)
		l.SendSpare(message('c'), time.Second)
		l.SendSpare(message('d'), time.Second)
		if l.SendSpare(message('y'), time.Second) || !l.Send(message('b')) {
			t.Error("spare messages may take more than half of the queue")
		}
		time.Sleep(700 * time.Millisecond)
		arrived := make(chan byte, 10)
		go func() {
			_ = New(far, limits).Run(t.Context(), func(message []byte) error { arrived <- message[0]; return nil })
		}()
		synctest.Wait()
		if got := []byte{<-arrived, <-arrived, <-arrived, <-arrived}; string(got) != "abcd" || l.Queued() != 0 {
			t.Errorf("got %q, with %d bytes still queued", got, l.Queued())
		}
	})
}
