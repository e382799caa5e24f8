package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

func TestPayFallsBackToJSONAtANodeWithoutTheCompactEncoding(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		node, err := url.Parse(f.Nodes[0].URL)
		must(t, err)
		// A node that never sees the offer answers as one that does not know it.
		proxy := httputil.NewSingleHostReverseProxy(node)
		proxy.Transport = f.net.Client().Transport
		old := f.net.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del("Sec-WebSocket-Protocol")
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(old.Close)
		f.reconnect(client.Config{URLs: []string{old.URL}})
		f.Run()
		_, err = f.pay(f.prepare(1, 50*time.Second), chain.Final)
		must(t, err)
	})
}

// Without hedging or a timeout, only the bound on a connection's queue can get these purchases past the first node.
func TestPurchasesThatDoNotFitAStalledConnectionGoThroughAnotherNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const fit, more = 512, 40
		f := start(t, 2)
		f.reconnect(client.Config{URLs: f.URLs(), NoHedging: true})
		var queued atomic.Int32
		f.Nodes[0].Intercept(func(*chain.Payment, reply) { queued.Add(1) })
		f.Run()
		results := make(chan error, fit+more)
		for range fit + more {
			go func() {
				_, err := f.pay(f.prepare(1, 50*time.Second), chain.Provisional)
				results <- err
			}()
		}
		for paid := range more {
			if err := <-results; err != nil {
				t.Fatalf("%d purchases were paid, and %d are queued at the first node: %v", paid, queued.Load(), err)
			}
		}
		equal(t, queued.Load() <= fit, true)
	})
}

func TestABurstLargerThanAConnectionsBoundIsAllPaidThroughItsOwnLane(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const purchases = 600
		f := start(t, 1)
		f.reconnect(client.Config{URLs: f.URLs(), NoHedging: true})
		f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
			if p.Lane != 0 {
				t.Error("waiting for room made a purchase change its lane")
			}
			f.Accept(p, func(a api.Acceptance, err *api.Error) {
				a.LastSlot = p.Expiry.LastSlot() // However slow the machine is, the send is not dropped.
				time.AfterFunc(500*time.Millisecond, func() { r(a, err) })
			})
		})
		f.Run()
		results := make(chan error, purchases)
		for range purchases {
			go func() {
				_, err := f.pay(f.prepare(1, 50*time.Second), chain.Provisional)
				results <- err
			}()
		}
		for range purchases {
			must(t, <-results)
		}
	})
}

func TestAPurchaseThatNeverFindsRoomEndsAsExpired(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 1)
		f.Run()
		time.Sleep(time.Second) // The chain has no time before its first block.
		f.reconnect(client.Config{URLs: f.URLs(), NoHedging: true})
		f.Nodes[0].Intercept(func(p *chain.Payment, _ reply) {
			if p.Amount != 1 {
				t.Error("the purchase found room")
			}
		})
		var fillers sync.WaitGroup
		filling, stop := context.WithCancel(f.ctx)
		for range 20 {
			fillers.Go(func() { _, _ = f.Pay(filling, f.AccountKeys[0], f.prepare(1, 50*time.Second), chain.Provisional) })
		}
		time.Sleep(time.Second)
		if _, err := f.pay(f.prepare(2, 2*time.Second), chain.Provisional); !errors.Is(err, client.ErrExpired) {
			t.Errorf("got %v", err)
		}
		stop()
		fillers.Wait()
	})
}
