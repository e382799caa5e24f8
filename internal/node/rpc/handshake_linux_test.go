package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"testing"

	"kestrel/internal/lab/realclock"
	"kestrel/internal/limit"
)

func TestNoKeyIsExchangedWithAClientThatHasGone(t *testing.T) {
	realclock.Need()
	plain, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	far, err := new(net.Dialer).DialContext(t.Context(), "tcp", plain.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	atOnce := make(chan struct{})
	close(atOnce)
	_ = tls.Client(deafConn{far, atOnce}, &tls.Config{ServerName: "node"}).HandshakeContext(t.Context()) // It only says hello.
	_ = far.Close()
	served, err := pacedTLS(plain, new(tls.Config), limit.NewStack(1)).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer served.Close()
	for !hasHungUp(served) {
		runtime.Gosched()
	}
	if err := served.(*tls.Conn).HandshakeContext(t.Context()); !errors.Is(err, errNoTurnToShakeHands) {
		t.Errorf("the handshake ended with %v", err)
	}
}
