package client_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

type fixture struct {
	*rpctest.Cluster
	*client.Client
	net *memnet.Net
	t   *testing.T
	ctx context.Context
}

func start(t *testing.T, nodes int) *fixture { return startIn(t, 0, nodes) }

func startIn(t *testing.T, protocol chain.Protocol, nodes int) *fixture {
	memory := memnet.New()
	f := &fixture{Cluster: rpctest.StartIn(protocol, memory, nodes, rpc.Limits{}), net: memory, t: t}
	t.Cleanup(f.Cluster.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	var err error
	f.ctx = ctx
	f.Client, err = client.Connect(ctx, client.Config{DialContext: f.DialContext, URLs: f.URLs()})
	must(t, err)
	t.Cleanup(f.Client.Close)
	return f
}

// withoutHedging is for tests that depend on which sends are made. A slow machine would otherwise add some.
func (f *fixture) withoutHedging() *fixture {
	var err error
	f.Client, err = client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: f.URLs(), NoHedging: true})
	must(f.t, err)
	f.t.Cleanup(f.Client.Close)
	return f
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// prepare asks no node for the time, so it works before the first block, and leaves every fault for Pay to meet.
// The test chain's time is the wall clock's.
func (f *fixture) prepare(amount chain.Amount, lifetime time.Duration) client.Purchase {
	return client.Purchase{ChainID: f.Genesis.Network.ID, Purchase: chain.Purchase{
		Payer: f.Address(0), Payee: f.Address(1), Amount: amount, Reference: rand.Text(),
		Expiry: chain.ExpiryAt(time.Now().Add(cmp.Or(lifetime, chain.DefaultLifetime))),
	}}
}

func (f *fixture) pay(p client.Purchase, level chain.Level) (client.Receipt, error) {
	return f.Pay(f.ctx, f.AccountKeys[0], p, level)
}

type reply = func(api.Acceptance, *api.Error)

func TestPayGetsPastAnyFailureAndPaysOnce(t *testing.T) {
	for name, fail := range map[string]func(*fixture, *chain.Payment, reply){
		"cut off": func(_ *fixture, _ *chain.Payment, r reply) { r(api.Acceptance{}, api.Refusef(api.CodeCutOff, "")) },
		"overloaded": func(_ *fixture, _ *chain.Payment, r reply) {
			r(api.Acceptance{}, api.Refusef(api.CodeOverloaded, "").After(time.Millisecond))
		},
		"wrong clock": func(_ *fixture, _ *chain.Payment, r reply) { r(api.Acceptance{}, api.Refusef(api.CodeExpired, "")) },
		"dropped":     func(_ *fixture, p *chain.Payment, r reply) { rpctest.Lose(p, r) },
		"accepted in silence": func(f *fixture, p *chain.Payment, _ reply) {
			f.Accept(p, func(api.Acceptance, *api.Error) {})
		},
		"accepted, then stale": func(f *fixture, p *chain.Payment, r reply) {
			f.Nodes[0].SetHealth(true, true)
			f.Accept(p, r)
		},
		"accepted, then dead": func(f *fixture, p *chain.Payment, r reply) {
			f.Accept(p, r)
			go f.Nodes[0].Stop()
		},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, 2)
			f.Nodes[0].Intercept(func(p *chain.Payment, r reply) { fail(f, p, r) })
			f.Run()
			purchase := f.prepare(7, 30*time.Second)
			receipt, err := f.pay(purchase, chain.Final)
			must(t, err)
			equal(t, receipt.ID, purchase.ID())
			// Once a later purchase is final, so is any second send of the first.
			_, err = f.pay(f.prepare(1, 30*time.Second), chain.Final)
			must(t, err)
			balance, err := f.ProvenBalance(f.ctx, f.Address(1))
			must(t, err)
			equal(t, balance.Balance, chaintest.Funds+7+1)
		})
	}
}

func TestOneNodeIsEnoughToLeaveABadLane(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
			if p.Lane == 0 {
				rpctest.Lose(p, r)
			} else {
				f.Accept(p, r)
			}
		})
		f.Run()
		_, err := f.pay(f.prepare(1, 30*time.Second), chain.Provisional)
		must(t, err)
	})
}

func TestPayObeysTheRetryHint(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1).withoutHedging()
		sends := make(chan time.Time, 100)
		var refused atomic.Bool
		f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
			if sends <- time.Now(); refused.Swap(true) {
				f.Accept(p, r)
			} else {
				r(api.Acceptance{}, api.Refusef(api.CodeOverloaded, "").After(400*time.Millisecond))
			}
		})
		f.Run()
		_, err := f.pay(f.prepare(1, 30*time.Second), chain.Provisional)
		must(t, err)
		first, second := <-sends, <-sends
		equal(t, second.Sub(first) >= 400*time.Millisecond, true)
	})
}

func TestOnlyAFinalNoMakesItSafeToPayAfresh(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		// The chain stands still, so a provisional decline stays provisional.
		declined := f.prepare(chaintest.Funds+1, 30*time.Second)
		f.Nodes[0].Propose(declined.Purchase)
		brief, cancel := context.WithTimeout(f.ctx, 300*time.Millisecond)
		defer cancel()
		_, err := f.Await(brief, declined.ID(), chain.Provisional)
		_, undecided := errors.AsType[*client.UndecidedError](err)
		equal(t, undecided && errors.Is(err, context.DeadlineExceeded) && !client.SafeToPayAfresh(err), true)

		f.Nodes[0].Finalize()
		_, err = f.pay(declined, chain.Provisional)
		equal(t, errors.Is(err, client.ErrDeclined) && client.SafeToPayAfresh(err), true)
	})
}

func TestAPurchaseThatNeverGetsInExpires(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 1)
		f.Nodes[0].Intercept(rpctest.Lose)
		f.Run()
		_, err := f.pay(f.prepare(1, time.Second), chain.Provisional)
		equal(t, errors.Is(err, client.ErrExpired) && client.SafeToPayAfresh(err), true)
	})
}

func TestOneNodeCannotPassAPaidPurchaseOffAsExpired(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		purchase := f.prepare(1, time.Second)
		f.Nodes[1].Finalize(purchase.Purchase)
		// Node 0 hides it: to a client, that looks like a certified chain without the purchase.
		f.Slot = purchase.Expiry.LastSlot() + 1
		f.Nodes[0].Finalize()
		_, err := f.Await(f.ctx, purchase.ID(), chain.Final)
		must(t, err)

		f.Nodes[1].Stop()
		_, err = f.Await(f.ctx, purchase.ID(), chain.Final)
		equal(t, errors.Is(err, context.DeadlineExceeded) && !client.SafeToPayAfresh(err), true)
	})
}

func TestInVersion4ASealedExpiryTakesTwoNodesThatEachShowASealPastIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, 4, 2)
		purchase := f.prepare(1, time.Second)
		f.Slot = purchase.Expiry.LastSlot() + 1
		seal := f.Nodes[0].Attest(chain.Attestation{Stage: chain.StageSeal, Header: f.Nodes[0].Finalize().Header}, f.Nodes[0].Network().Supermajority())
		f.Nodes[1].Follow(f.Nodes[0].Node)
		for sealed, node := range f.Nodes {
			must(t, node.Seals().Keep(seal))
			ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
			_, err := f.Await(ctx, purchase.ID(), chain.Sealed)
			cancel()
			equal(t, errors.Is(err, client.ErrExpired), sealed == 1)
		}
	})
}

func TestTrackSendsAgainAfterARevocation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1).withoutHedging()
		node, purchase := f.Nodes[0], f.prepare(1, 30*time.Second)
		sends := 0
		// The connection's goroutine writes the chain here, while the loop below waits for it.
		writing := make(chan struct{}, 1)
		node.Intercept(func(p *chain.Payment, r reply) {
			writing <- struct{}{}
			defer func() { <-writing }()
			if sends++; sends == 1 {
				node.Propose(p.Purchase)
			} else {
				node.Finalize(p.Purchase)
			}
			r(api.Acceptance{LastSlot: f.Slot}, nil)
		})
		var blocks []uint64
		for receipt, err := range f.Track(f.ctx, f.AccountKeys[0], purchase) {
			must(t, err)
			if receipt.Revoked != nil {
				continue
			}
			if blocks = append(blocks, receipt.Block); receipt.Level == chain.Provisional {
				writing <- struct{}{}
				node.Fork(0)
				node.Finalize()
				<-writing
			}
		}
		equal(t, [2]uint64(blocks), [2]uint64{1, 2})
	})
}

func TestAWalletWithAWrongClockUsesTheChains(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Slot += chain.Slot(time.Hour / chain.SlotDuration)
		f.Nodes[0].Finalize()
		late, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: f.URLs()})
		must(t, err)
		defer late.Close()
		purchase, err := late.Prepare(client.Order{Payee: chain.Address{1}, Amount: 1})
		must(t, err)
		equal(t, purchase.Expiry.Allows(f.Slot), true)
	})
}

func TestConnectSaysWhetherToTryAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		f.Nodes[0].Stop()
		for url, again := range map[string]bool{f.Nodes[0].URL: true, f.Nodes[1].URL: false, "localhost:7400": false} {
			_, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{f.Nodes[0].URL, url}, ChainID: chain.Hash{1}})
			equal(t, errors.Is(err, client.ErrUnreachable), again)
		}
	})
}

func TestAnotherChainOrKeySendsNothing(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Nodes[0].Intercept(func(*chain.Payment, reply) { t.Error("a payment was sent") })
		_, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: f.URLs(), ChainID: chain.Hash{1}})
		equal(t, errors.Is(err, client.ErrWrongChain), true)

		purchase := f.prepare(1, 0)
		_, err = f.Pay(f.ctx, f.AccountKeys[1], purchase, chain.Final)
		equal(t, err != nil && !client.SafeToPayAfresh(err), true)
		purchase.ChainID[0]++
		_, err = f.pay(purchase, chain.Final)
		equal(t, errors.Is(err, client.ErrWrongChain), true)
	})
}

func TestABalanceComesFromANodeThatHasSeenWhatTheClientHas(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 3)
		purchase := f.prepare(5, 0)
		f.Nodes[0].Finalize(purchase.Purchase)
		f.Nodes[2].Follow(f.Nodes[0].Node)
		_, err := f.Await(f.ctx, purchase.ID(), chain.Final)
		must(t, err)
		f.Nodes[0].SetHealth(true, true) // and node 1 is behind without knowing it
		balance, err := f.Balance(f.ctx, f.Address(1), chain.Final)
		must(t, err)
		equal(t, balance.Balance == chaintest.Funds+5 && !balance.AsOf.Stale, true)
		_, err = f.ProvenBalance(f.ctx, cafe)
		equal(t, errors.Is(err, client.ErrNoAccount), true)
	})
}
