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
