package rpc

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/limit"
	"kestrel/internal/retry"
)

// A pipeListener accepts one end of a pipe.
type pipeListener struct {
	net.Listener
	end net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) { return l.end, nil }

// A deafConn reads nothing until it is told to stop.
type deafConn struct {
	net.Conn
	stop chan struct{}
}

func (c deafConn) Read([]byte) (int, error) {
	<-c.stop
	return 0, net.ErrClosed
}

func TestHandshakesComputeInTurnAndAStalledClientKeepsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		certificate, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), key.Public(), key)
		if err != nil {
			t.Fatal(err)
		}
		var begun atomic.Int32
		proceed, stop, turns := make(chan struct{}), make(chan struct{}), limit.NewStack(1)
		config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			begun.Add(1)
			<-proceed
			return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}, nil
		}}
		const clients = 3
		var all sync.WaitGroup
		for range clients {
			near, far := net.Pipe()
			served, _ := pacedTLS(pipeListener{end: near}, config, turns).Accept()
			all.Go(func() { _ = served.(*tls.Conn).HandshakeContext(t.Context()) })
			all.Go(func() {
				defer far.Close()
				_ = tls.Client(deafConn{far, stop}, &tls.Config{ServerName: "node"}).HandshakeContext(t.Context())
			})
		}
		for done := range int32(clients) {
			if synctest.Wait(); begun.Load() != done+1 {
				t.Errorf("%d handshakes have begun when %d have done their computing", begun.Load(), done)
			}
			proceed <- struct{}{}
		}
		close(stop)
		all.Wait()
	})
}

func TestAHandshakeThatGetsNoTurnIsRefusedBeforeItsClientGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		served, _ := pacedTLS(pipeListener{end: near}, new(tls.Config), limit.NewStack(0)).Accept()
		go func() { _ = served.(*tls.Conn).HandshakeContext(t.Context()) }()
		began := time.Now()
		err := tls.Client(far, &tls.Config{ServerName: "node"}).HandshakeContext(t.Context())
		if took := time.Since(began); fmt.Sprint(err) != "remote error: tls: internal error" || took >= retry.DefaultPatience {
			t.Errorf("got %v after %v", err, took)
		}
	})
}
