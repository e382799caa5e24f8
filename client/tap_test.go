package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/retry"
)

func (f *fixture) pinned() client.Config {
	return client.Config{DialContext: f.DialContext, URLs: f.URLs(), ChainID: f.Genesis.Network.ID}
}

func TestATapPaysOnceWithOneSend(t *testing.T) {
	forEachSale(t, 10, func(t *testing.T, f *fixture, request chain.Request) {
		var sends, attempts atomic.Int32
		f.Nodes[0].Intercept(func(p *chain.Payment, r reply) { sends.Add(1); f.Accept(p, r) })
		first, err := client.Tap(f.ctx, f.pinned(), f.AccountKeys[0], request, 0, client.PayOptions{OnAttempt: func(client.Purchase) { attempts.Add(1) }})
		must(t, err)
		equal(t, [2]int32{sends.Load(), attempts.Load()}, [2]int32{1, 1})
		again, err := client.Tap(f.ctx, f.pinned(), f.AccountKeys[0], request, 0, client.PayOptions{})
		must(t, err)
		equal(t, again.ID, first.ID)
		_, err = client.Tap(f.ctx, f.pinned(), f.AccountKeys[1], request, 0, client.PayOptions{})
		_, lost := errors.AsType[*client.RequestPaidError](err)
		equal(t, lost, true)
	})
}

func TestATapGetsPastALaneThatHasFailedSinceItsLastUse(t *testing.T) {
	for name, fail := range map[string]func(*chain.Payment, reply){
		"cut off": func(_ *chain.Payment, r reply) { r(api.Acceptance{}, api.Refusef(api.CodeCutOff, "")) },
		"dropped": rpctest.Lose,
		"silent":  func(*chain.Payment, reply) {},
		"unknown": nil,
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f, lane := startForgetful(t, 1000, rpc.Limits{}), chain.Validator(0)
			var failed atomic.Bool
			if fail == nil {
				lane = 99
			}
			f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
				if fail == nil || failed.Swap(true) {
					f.Accept(p, r)
				} else {
					fail(p, r)
				}
			})
			_, err := client.Tap(f.ctx, f.pinned(), f.AccountKeys[0], f.sell(client.Sale{Amount: 7}), lane, client.PayOptions{})
			must(t, err)
			equal(t, f.has(cafe), 7)
		})
	}
}

func TestATapWhoseValidatorHasFrozenLosesOnlyItsHeadStart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		f.Run()
		request, config := f.sell(client.Sale{Amount: 7}), f.pinned()
		cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
		cord.Cut()
		config.URLs[0] = cord.URL
		f.Nodes[1].SetLane(1)
		f.Nodes[1].Intercept(func(p *chain.Payment, r reply) {
			if p.Lane != 0 {
				f.Accept(p, r)
			}
		})
		began := time.Now()
		_, err := client.Tap(f.ctx, config, f.AccountKeys[0], request, 0, client.PayOptions{Level: chain.Provisional})
		must(t, err)
		if took := time.Since(began); took > retry.HeadStart+chain.PartialInterval {
			t.Errorf("it took %v", took)
		}
	})
}

// A firstWordConn loses all that is written after the request to connect.
type firstWordConn struct {
	net.Conn
	spoken atomic.Bool
}

func (c *firstWordConn) Write(b []byte) (int, error) {
	if c.spoken.Swap(true) {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestATapSendsWhileItConnectsOnlyIfNoAnswerCouldStopIt(t *testing.T) {
	for name, change := range map[string]func(*client.Config, *chain.Request){
		"sent":          func(*client.Config, *chain.Request) {},
		"unpinned":      func(c *client.Config, _ *chain.Request) { c.ChainID = chain.Hash{} },
		"another chain": func(c *client.Config, _ *chain.Request) { c.ChainID = chain.Hash{1} },
		"far expiry":    func(_ *client.Config, r *chain.Request) { r.Expiry += 3600 },
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			config, request, signed := f.pinned(), f.sell(client.Sale{Amount: 7}), false
			config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := f.DialContext(ctx, network, address)
				return &firstWordConn{Conn: conn}, err
			}
			change(&config, &request)
			ctx, cancel := context.WithTimeout(f.ctx, time.Second)
			defer cancel()
			_, err := client.Tap(ctx, config, f.AccountKeys[0], request, 0, client.PayOptions{OnAttempt: func(client.Purchase) { signed = true }})
			_, undecided := errors.AsType[*client.UndecidedError](err)
			sent := name == "sent"
			payable := sent || name == "unpinned" // That is sent once connected, and so is lost.
			equal(t, [3]bool{signed, undecided, f.has(cafe) == 7}, [3]bool{payable, payable, sent})
		})
	}
}

func TestATapThatCannotConnectIsUndecided(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		request := f.sell(client.Sale{Amount: 7})
		f.Nodes[0].Stop()
		_, err := client.Tap(f.ctx, f.pinned(), f.AccountKeys[0], request, 0, client.PayOptions{})
		_, undecided := errors.AsType[*client.UndecidedError](err)
		equal(t, undecided && errors.Is(err, client.ErrUnreachable), true)
	})
}
