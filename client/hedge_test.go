package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
)

// reconnect gives the fixture a client whose patience outlasts the test, so no timeout gets it past a silence.
func (f *fixture) reconnect(config client.Config) {
	var err error
	config.Patience, config.DialContext = time.Hour, f.DialContext
	f.Client, err = client.Connect(f.ctx, config)
	must(f.t, err)
	f.t.Cleanup(f.Client.Close)
}

func TestPayHedgesThroughAnotherLane(t *testing.T) {
	for name, slow := range map[string]rpctest.Interceptor{
		"not accepted": func(*chain.Payment, reply) {},
		"accepted, and then neither executed nor dropped": func(p *chain.Payment, r reply) {
			r(api.Acceptance{Lane: p.Lane, LastSlot: p.Expiry.LastSlot()}, nil)
		},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, 2)
			f.reconnect(client.Config{URLs: f.URLs()})
			for _, node := range f.Nodes {
				node.Intercept(func(p *chain.Payment, r reply) {
					if p.Lane == 0 {
						slow(p, r)
					} else {
						f.Accept(p, r)
					}
				})
			}
			f.Run()
			_, err := f.pay(f.prepare(1, 50*time.Second), chain.Final)
			must(t, err)
		})
	}
}

func TestARefusedHedgeDoesNotKeepPayFromTheFirstSendsReceipt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		f.reconnect(client.Config{URLs: f.URLs()})
		var sends atomic.Int32
		for _, node := range f.Nodes {
			node.Intercept(func(p *chain.Payment, r reply) {
				if sends.Add(1) == 1 {
					f.Accept(p, func(api.Acceptance, *api.Error) {})
				} else {
					r(api.Acceptance{}, api.Refusef(api.CodeOverloaded, "").After(time.Millisecond))
				}
			})
		}
		f.Run()
		_, err := f.pay(f.prepare(1, 50*time.Second), chain.Provisional)
		must(t, err)
	})
}

func TestNoHedgingSendsASlowPaymentOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1).withoutHedging()
		var sends atomic.Int32
		f.Nodes[0].Intercept(func(*chain.Payment, reply) { sends.Add(1) })
		brief, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		_, err := f.Pay(brief, f.AccountKeys[0], f.prepare(1, 0), chain.Provisional)
		equal(t, errors.Is(err, context.DeadlineExceeded) && sends.Load() <= 1, true)
	})
}

func TestFollowMovesToANodeThatIsAheadOfItsSilentOne(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
		f.reconnect(client.Config{URLs: []string{cord.URL, f.Nodes[1].URL}})
		expect := f.follow(api.SubscribeParams{FromSeq: 1})
		f.Nodes[0].Propose(f.Purchase(0, 1, 1))
		expect("partial 1 [1]")
		cord.Cut()
		f.Nodes[1].Follow(f.Nodes[0].Node)
		f.Nodes[1].Propose(f.Purchase(0, 1, 2))
		f.Nodes[1].Propose(f.Purchase(0, 1, 3))
		expect("partial 2 [2], partial 3 [3]")
	})
}

// In a short halt every node is stale, while every lane still accepts. Each further send would be checked, spread and executed.
func TestAHaltDoesNotMultiplyAnAcceptedPayment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 4).withoutHedging()
		sentAt := make(chan time.Time, 100)
		for _, node := range f.Nodes {
			node.SetHealth(true, true)
			node.Intercept(func(p *chain.Payment, r reply) {
				sentAt <- time.Now()
				r(api.Acceptance{Lane: p.Lane, LastSlot: p.Expiry.LastSlot()}, nil)
			})
		}
		ctx, cancel := context.WithCancel(f.ctx)
		began, ended := time.Now(), make(chan error)
		go func() {
			_, err := f.Pay(ctx, f.AccountKeys[0], f.prepare(1, 50*time.Second), chain.Provisional)
			ended <- err
		}()
		// A new client's limit for a receipt is over 350 ms. It must not wait for good either: the lane may be cut off.
		for send := range time.Duration(2) {
			select {
			case at := <-sentAt:
				if at.Sub(began) < send*700*time.Millisecond {
					t.Errorf("it was sent again after %s", at.Sub(began))
				}
			case err := <-ended:
				t.Fatal(err)
			}
		}
		cancel()
		equal(t, errors.Is(<-ended, context.Canceled), true)
	})
}

func TestOneRefusalAsOverloadedCostsNoPause(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2).withoutHedging()
		f.Nodes[0].Intercept(func(_ *chain.Payment, r reply) {
			r(api.Acceptance{}, api.Refusef(api.CodeOverloaded, "").After(time.Hour))
		})
		f.Run()
		_, err := f.pay(f.prepare(1, 8*time.Second), chain.Provisional) // It would expire during the pause.
		must(t, err)
	})
}

func TestANewClientLeavesAFrozenNodeSoonerThanASlowLane(t *testing.T) {
	for want, frozen := range map[time.Duration]bool{50 * time.Millisecond: true, 250 * time.Millisecond: false} {
		memnet.Run(t, want.String(), func(t *testing.T) {
			f := start(t, 2)
			cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
			f.reconnect(client.Config{URLs: []string{cord.URL, f.Nodes[1].URL}})
			f.Run()
			purchase, hedgedAt := f.prepare(1, 0), make(chan time.Time, 9)
			f.Nodes[0].Intercept(func(*chain.Payment, reply) {})
			f.Nodes[1].Intercept(func(p *chain.Payment, r reply) { hedgedAt <- time.Now(); f.Accept(p, r) })
			if frozen {
				cord.Cut()
			}
			began := time.Now()
			_, err := f.pay(purchase, chain.Provisional)
			must(t, err)
			equal(t, (<-hedgedAt).Sub(began).Round(10*time.Millisecond), want)
		})
	}
}
