package direct_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"kestrel/internal/transport"
	"kestrel/internal/transport/direct"
)

func pair(t *testing.T) (near, far net.Conn) {
	t.Helper()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	if near, err = (transport.OS{}).Dialer(nil)(t.Context(), "tcp", inner.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = direct.Listener(inner).Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestMoreThanTheSocketHoldsArrivesWholeAndEnds(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = near.Write(sent) // a failure shows as missing bytes
		_ = near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes: %v", len(got), len(sent), err)
	}
}

func TestDeadlinesAndClosingEndAWait(t *testing.T) {
	near, _ := pair(t)
	_ = near.SetDeadline(time.Now().Add(50 * time.Millisecond))
	huge := make([]byte, 64<<20)
	if size, err := near.Write(huge); !errors.Is(err, os.ErrDeadlineExceeded) || size == len(huge) {
		t.Fatalf("wrote %d bytes that nobody reads: %v", size, err)
	}
	if _, err := near.Read(huge); !os.IsTimeout(err) {
		t.Fatalf("read past the deadline: %v", err)
	}
	_ = near.SetDeadline(time.Time{})
	time.AfterFunc(20*time.Millisecond, func() { _ = near.Close() })
	if _, err := near.Read(huge); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("read from a closed connection: %v", err)
	}
}

func TestWritingToAClosedPeerFails(t *testing.T) {
	near, far := pair(t)
	_ = far.Close()
	if _, err := near.Write(make([]byte, 64<<20)); err == nil {
		t.Fatal("the write succeeded")
	}
}
