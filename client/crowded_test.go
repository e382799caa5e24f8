package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

func TestAClientWhoseHandshakeIsRefusedReturnsAfterGrowingRandomPauses(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network := memnet.New()
		crowded := tls.NewListener(network.Listener(), &tls.Config{
			GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, errors.New("no turn") },
		})
		defer crowded.Close()
		go func() {
			for conn, err := crowded.Accept(); err == nil; conn, err = crowded.Accept() {
				_, _ = conn.Read(make([]byte, 1))
				_ = conn.Close()
			}
		}()
		var tries []time.Time
		dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
			tries = append(tries, time.Now())
			return network.DialContext(ctx, kind, address)
		}
		_, err := client.Connect(t.Context(), client.Config{URLs: []string{"https://" + crowded.Addr().String()}, DialContext: dial})
		if !errors.Is(err, client.ErrUnreachable) || len(tries) < 5 {
			t.Fatalf("it ended after %d tries with %v", len(tries), err)
		}
		for i, least := range []time.Duration{250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second} {
			if pause := tries[i+1].Sub(tries[i]); pause < least || pause > least*3/2+time.Millisecond {
				t.Errorf("pause %d was %v", i, pause)
			}
		}
	})
}
