package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
)

func TestNothingIsSentAfterTheContextHasEnded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		f.Nodes[0].Intercept(func(*chain.Payment, reply) { t.Error("a payment was sent") })
		ctx, cancel := context.WithCancel(f.ctx)
		cancel()
		purchase := f.prepare(1, 0)
		_, err := f.Pay(ctx, f.AccountKeys[0], purchase, chain.Final)
		equal(t, errors.Is(err, context.Canceled), true)

		conn, err := client.DialWith(f.ctx, f.Nodes[0].URL, client.Config{DialContext: f.DialContext})
		must(t, err)
		defer conn.Close()
		payment := purchase.Sign(purchase.ChainID, 0, 1, f.AccountKeys[0])
		equal(t, conn.Call(ctx, api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, nil), context.Canceled)
		time.Sleep(time.Second)
	})
}

func TestAPurchaseWithBadTermsIsNeitherSignedNorSent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		signer := remoteSigner{f.AccountKeys[0], func(chain.Hash) (chain.Signature, error) {
			t.Error("it was signed")
			return chain.Signature{}, errCancelled
		}}
		long := f.prepare(1, 0)
		long.Reference = strings.Repeat("x", 65)
		for _, purchase := range []client.Purchase{long, f.prepare(0, 0)} {
			_, err := f.Pay(f.ctx, signer, purchase, chain.Final)
			equal(t, err != nil && f.ctx.Err() == nil, true)
		}
	})
}

func TestAPurchaseThatIsAlwaysRefusedEndsAsExpired(t *testing.T) {
	for _, code := range []api.Code{api.CodeOverflow, api.CodeCutOff, api.CodeNoSuchLane} {
		memnet.Run(t, api.Kinds[code].Reason, func(t *testing.T) {
			f := startIn(t, chain.LatestProtocol, 1)
			f.Run()
			f.Nodes[0].Intercept(func(_ *chain.Payment, r reply) { r(api.Acceptance{}, api.Refusef(code, "")) })
			_, err := f.pay(f.prepare(1, 3*time.Second), chain.Final)
			equal(t, client.SafeToPayAfresh(err), true)
			equal(t, strings.Contains(err.Error(), "overflow"), code == api.CodeOverflow)
		})
	}
}

func TestANodeThatOffersAnotherLaneIsBelieved(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		var refused atomic.Int32
		f.Nodes[0].SetLane(3)
		f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
			if p.Lane == 3 {
				f.Accept(p, r)
			} else {
				refused.Add(1)
				r(api.Acceptance{}, api.Refusef(api.CodeCutOff, ""))
			}
		})
		for range 2 {
			refused.Store(0)
			_, err := f.pay(f.prepare(1, 0), chain.Final)
			must(t, err)
		}
		equal(t, refused.Load(), 0)
	})
}

func TestHedgesDoNotCancelTheDialToTheOnlyLiveNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		f.Run()
		var dials atomic.Int32
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if strings.HasSuffix(f.Nodes[1].URL, address) {
				dials.Add(1)
				time.Sleep(2 * time.Second)
			}
			return f.DialContext(ctx, network, address)
		}
		till, err := client.Connect(f.ctx, client.Config{URLs: f.URLs(), DialContext: dial})
		must(t, err)
		defer till.Close()
		f.Nodes[0].Stop()
		_, err = till.Pay(f.ctx, f.AccountKeys[0], f.prepare(1, 30*time.Second), chain.Final)
		must(t, err)
		equal(t, dials.Load(), 1)
	})
}

func TestAKnownTimeDoesNotWaitForAFrozenNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
		f.reconnect(client.Config{URLs: []string{cord.URL, f.Nodes[0].URL}})
		time.Sleep(3 * time.Second)
		cord.Cut()
		began := time.Now()
		for range 10 {
			_, err := f.Time(f.ctx)
			must(t, err)
		}
		equal(t, time.Since(began) <= 300*time.Millisecond, true)
	})
}

func TestNoErrorShowsTheTokenInAURL(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		var said []any
		for _, url := range []string{"http://x:SECRET@127.0.0.1:1", "x:SECRET@127.0.0.1:1", "http://x:SECRET@127.0.0.1:port"} {
			_, err := client.Connect(f.ctx, client.Config{URLs: []string{url}, DialContext: f.DialContext})
			_, indexErr := (&client.Index{URL: url, HTTP: f.net.Client()}).Status(f.ctx)
			said = append(said, err, indexErr)
		}
		config := client.Config{URLs: []string{strings.Replace(f.Nodes[0].URL, "//", "//x:SECRET@", 1)}}
		config.OnFollow = func(url string, err error) { said = append(said, url, err) }
		f.reconnect(config)
		for _, err := range f.Follow(f.ctx, api.SubscribeParams{}) {
			must(t, err)
			break
		}
		if text := fmt.Sprintln(said...); strings.Contains(text, "SECRET") {
			t.Error(text)
		}
	})
}
