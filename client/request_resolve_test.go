package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// signedAt returns what the first account's phone hands to a gate.
func (f *fixture) signedAt(request chain.Request) client.SignedPurchase {
	purchase, err := f.PurchaseFor(f.ctx, request, f.Address(0))
	must(f.t, err)
	signed, err := client.SignOffline(f.ctx, f.AccountKeys[0], purchase, f.Client.Lanes()...)
	must(f.t, err)
	return signed
}

// declinedAt taps at a gate until that has a no. Anybody may have made a plain first attempt before, so its decline is undecided.
func (f *fixture) declinedAt(request chain.Request) client.SignedPurchase {
	signed := f.signedAt(request)
	if signed.Purchase.Fence() == 0 {
		_, undecided := errors.AsType[*client.UndecidedError](errorOf(f.Relay(f.ctx, signed, chain.Final)))
		equal(f.t, undecided, true)
		signed = f.signedAt(request)
	}
	_, err := f.Relay(f.ctx, signed, chain.Final)
	equal(f.t, declinedFor(err), chain.InsufficientFunds)
	equal(f.t, client.SafeToPayAfresh(err), true)
	return signed
}

func TestAnAttemptThatFailsSpeaksOfItsRequest(t *testing.T) {
	pay := func(payer int) func(*fixture, chain.Request) {
		return func(f *fixture, request chain.Request) { must(f.t, errorOf(f.payRequest(payer, request, 0))) }
	}
	withdraw := func(f *fixture, request chain.Request) {
		equal(f.t, declinedFor(errorOf(f.CancelPayment(f.ctx, f.AccountKeys[0], request, chain.Final))), chain.Withdrawn)
	}
	nothing, link, tip := func(*fixture, chain.Request) {}, client.Sale{Lifetime: day}, client.Sale{Open: true, Lifetime: 5 * time.Second}
	for name, c := range map[string]struct {
		sale      client.Sale
		meanwhile func(*fixture, chain.Request)
		late      bool
		want      string
	}{
		"a link that the account has paid":         {link, pay(0), false, "paid"},
		"a link that another has paid":             {link, pay(1), false, "paid by another"},
		"overtaken at an open link":                {link, withdraw, false, "undecided"},
		"expired at an open link":                  {link, nothing, true, "undecided"},
		"expired at a link that the account paid":  {link, pay(0), true, "paid"},
		"expired with a request that was paid":     {tip, pay(0), true, "paid"},
		"expired with a request that nobody paid":  {tip, nothing, true, "no"},
		"expired with a request that another paid": {tip, pay(1), true, "paid by another"},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			c.sale.Amount = 10
			request := f.sell(c.sale)
			signed := f.signedAt(request)
			if c.meanwhile(f, request); c.late {
				time.Sleep(chain.DefaultLifetime + 2*time.Second)
			}
			answer := func(receipt client.Receipt, err error) string {
				if _, lost := errors.AsType[*client.RequestPaidError](err); lost {
					return "paid by another"
				} else if err == nil && request.PaidBy(&receipt.Receipt.Receipt) {
					return "paid"
				} else if client.SafeToPayAfresh(err) {
					return "no"
				} else if errors.Is(err, client.ErrDeclined) || errors.Is(err, client.ErrExpired) {
					return err.Error()
				}
				return "undecided"
			}
			equal(t, answer(f.Relay(f.ctx, signed, chain.Final)), c.want)
			_, own := f.Await(f.ctx, signed.Purchase.ID(), chain.Final)
			equal(t, client.SafeToPayAfresh(own), c.late)
			for _, tracked := range f.Track(f.ctx, f.AccountKeys[0], signed.Purchase) {
				equal(t, client.SafeToPayAfresh(tracked), false)
				equal(t, answer(f.ResolveAttempt(f.ctx, signed.Purchase, chain.Final, tracked)), c.want)
			}
			equal(t, answer(f.ResolveAttempt(f.ctx, signed.Purchase, chain.Final, own)), c.want)
		})
	}
}

func TestAnOldDeclineDoesNotHideALaterPayment(t *testing.T) {
	forEachSale(t, chaintest.Funds+1, func(t *testing.T, f *fixture, request chain.Request) {
		first := f.declinedAt(request)
		f.topUp()
		paid, err := f.Relay(f.ctx, f.signedAt(request), chain.Final)
		must(t, err)
		again, err := f.Relay(f.ctx, first, chain.Final)
		must(t, err)
		equal(t, again.ID, paid.ID)
	})
}

func TestAnOldDeclineIsNoAnswerAboutAnOpenRequest(t *testing.T) {
	forEachSale(t, chaintest.Funds+1, func(t *testing.T, f *fixture, request chain.Request) {
		first := f.declinedAt(request)
		staysUndecided := func() {
			t.Helper()
			_, own := f.Await(f.ctx, first.Purchase.ID(), chain.Final)
			equal(t, errors.Is(own, client.ErrDeclined) && !client.SafeToPayAfresh(own), true)
			for _, err := range []error{errorOf(f.Relay(f.ctx, first, chain.Final)), errorOf(f.ResolveAttempt(f.ctx, first.Purchase, chain.Final, own))} {
				if _, undecided := errors.AsType[*client.UndecidedError](err); !undecided || client.SafeToPayAfresh(err) {
					t.Errorf("got %v", err)
				}
			}
		}
		staysUndecided()
		f.topUp()
		must(t, errorOf(f.Relay(f.ctx, f.signedAt(request), chain.Final)))
		time.Sleep(2 * time.Second)
		liar := f.alteringAt(f.altering(api.MethodRequest, callingOpen), api.MethodStatus, func(result any) any {
			result.(map[string]any)["slot"] = chain.SlotAt(time.Now().Add(-5 * time.Second))
			return result
		})
		f.connectTo(f.alteringAt(liar, api.MethodSend, func(result any) any {
			result.(map[string]any)["acceptance"] = api.Acceptance{LastSlot: chain.SlotAt(time.Now())}
			return result
		}))
		staysUndecided()
	})
}

// accepting returns a way to the first node that calls every send accepted.
func accepting(f *fixture) string {
	return f.altering(api.MethodSend, func(result any) any {
		result.(map[string]any)["acceptance"] = api.Acceptance{LastSlot: chain.SlotAt(time.Now()) + 2}
		return result
	})
}

// Somebody else has sent the wallet's attempt, and a later one has followed its decline.
func TestAnAttemptThatAnotherSentIsNoNewsToItsWallet(t *testing.T) {
	failingOnce := func(f *fixture) string {
		var failed atomic.Bool
		return f.altering(api.MethodSend, func(result any) any {
			if failed.Swap(true) {
				return result
			}
			return api.Errorf(api.CodeInternal, "")
		})
	}
	for name, c := range map[string]struct {
		node       func(*fixture) string
		sameWallet bool
		sent       bool
	}{
		"a send fails, and another device's attempt is on its way": {node: failingOnce},
		"a lane accepts it, and another device has paid":           {node: accepting, sent: true},
		"a lane accepts it, and the wallet's next is on its way":   {node: accepting, sameWallet: true},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			link, key, other := f.sell(client.Sale{Amount: chaintest.Funds + 1, Lifetime: day}), f.AccountKeys[0], f.Client
			f.connectTo(c.node(f))
			first := f.signedAt(link)
			equal(t, errorOf(other.Relay(f.ctx, first, chain.Final)) != nil, true)
			wallet := f.Client
			f.Client = other
			f.topUp()
			if c.sameWallet {
				other = wallet
			}
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			var later client.Purchase
			_, err := other.PayRequest(ctx, key, link, client.PayOptions{OnAttempt: func(attempt client.Purchase) {
				if later = attempt; !c.sent {
					cancel()
				}
			}})
			equal(t, err == nil, c.sent)
			if _, err = wallet.Relay(f.ctx, first, chain.Final); client.SafeToPayAfresh(err) || c.sent && err != nil {
				t.Errorf("got %v", err)
			}
			must(t, errorOf(f.Pay(f.ctx, key, later, chain.Final)))
		})
	}
}

func TestATrackedDeclineIsSafeOnlyOnceItsRequestWasAskedAbout(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		link := f.sell(client.Sale{Amount: chaintest.Funds + 1, Lifetime: day})
		attempt := f.signedAt(link).Purchase
		var no error
		for _, err := range f.Track(f.ctx, f.AccountKeys[0], attempt) {
			no = err
		}
		equal(t, client.SafeToPayAfresh(no), false)
		equal(t, client.SafeToPayAfresh(errorOf(f.ResolveAttempt(f.ctx, attempt, chain.Final, no))), true)
		f.topUp()
		must(t, errorOf(f.payRequest(0, link, 0)))
		must(t, errorOf(f.ResolveAttempt(f.ctx, attempt, chain.Final, no)))
	})
}

// callingOpen alters the answers about requests, and no others.
func callingOpen(result any) any {
	return map[string]any{"state": api.StatePending, "as_of": result.(map[string]any)["as_of"]}
}

func TestANodeThatTellsAnEarlyTimeCannotCallAPaidRequestExpired(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		request := f.sell(client.Sale{Amount: 10, Open: true, Lifetime: 5 * time.Second})
		must(t, errorOf(f.payRequest(0, request, 1)))
		time.Sleep(8 * time.Second)
		early := f.alteringAt(f.altering(api.MethodRequest, callingOpen), api.MethodStatus, func(result any) any {
			result.(map[string]any)["slot"] = chain.SlotAt(time.Now().Add(-9 * time.Second))
			return result
		})
		f.connectTo(f.alteringAt(early, errorAnswers, func(any) any { return api.Errorf(api.CodeMalformed, "") }))
		ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
		defer cancel()
		if err := errorOf(f.PayRequest(ctx, f.AccountKeys[0], request, client.PayOptions{Extra: 1})); client.SafeToPayAfresh(err) {
			t.Errorf("got %v", err)
		}
	})
}

// The chain is ahead of the device's clock, or the decline is only just final. A node agrees with that clock, and calls every send accepted.
func TestNoClockLetsANodePassOffAnOldDecline(t *testing.T) {
	for _, slow := range []time.Duration{0, 8 * time.Second} {
		memnet.Run(t, slow.String(), func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			f.skip(slow)
			request, key := f.sell(client.Sale{Amount: chaintest.Funds + 1}), f.AccountKeys[0]
			first := f.signedAt(request)
			equal(t, errorOf(f.Relay(f.ctx, first, chain.Final)) != nil, true)
			f.topUp()
			must(t, errorOf(f.Relay(f.ctx, f.signedAt(request), chain.Provisional)))
			liar := f.alteringAt(f.altering(api.MethodRequest, callingOpen), api.MethodStatus, func(result any) any {
				result.(map[string]any)["slot"] = chain.SlotAt(time.Now())
				return result
			})
			f.connectTo(f.alteringAt(liar, api.MethodSend, func(result any) any {
				result.(map[string]any)["acceptance"] = api.Acceptance{LastSlot: chain.SlotAt(time.Now().Add(slow)) + 2}
				return result
			}))
			ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
			defer cancel()
			var calls sync.WaitGroup
			for name, call := range map[string]func() (client.Receipt, error){
				"PayRequest": func() (client.Receipt, error) { return f.PayRequest(ctx, key, request, client.PayOptions{}) },
				"Pay":        func() (client.Receipt, error) { return f.Pay(ctx, key, first.Purchase, chain.Final) },
				"Relay":      func() (client.Receipt, error) { return f.Relay(ctx, first, chain.Final) },
			} {
				calls.Go(func() {
					if _, err := call(); client.SafeToPayAfresh(err) {
						t.Errorf("%s: %v", name, err)
					}
				})
			}
			calls.Wait()
		})
	}
}

func TestAFastClockLeavesNoDeclineUndecided(t *testing.T) {
	forEachSale(t, chaintest.Funds+1, func(t *testing.T, f *fixture, request chain.Request) {
		f.BetweenSteps(func() { f.Ahead -= 8 * time.Second })
		time.Sleep(10 * time.Second)
		f.declinedAt(request)
		purchase, err := f.PurchaseFor(f.ctx, request, f.Address(2))
		must(t, err)
		_, err = f.Pay(f.ctx, f.AccountKeys[2], purchase, chain.Final)
		equal(t, declinedFor(err), chain.InsufficientFunds)
		equal(t, client.SafeToPayAfresh(err), true)
	})
}

func TestPayRulesOutTheAttemptsThatFollowedAnOldDecline(t *testing.T) {
	forEachSale(t, chaintest.Funds+1, func(t *testing.T, f *fixture, request chain.Request) {
		first := f.declinedAt(request)
		f.topUp()
		heldBack := f.signedAt(request)
		_, err := f.Pay(f.ctx, f.AccountKeys[0], first.Purchase, chain.Final)
		equal(t, declinedFor(err), chain.InsufficientFunds)
		equal(t, client.SafeToPayAfresh(err), true)
		equal(t, errorOf(f.Relay(f.ctx, heldBack, chain.Final)) != nil, true)
		equal(t, f.has(cafe), 0)
	})
}

func TestKnownIssueAnExpiredAttemptsIDPassesForAPlainPurchases(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		link := f.sell(client.Sale{Amount: 10, Lifetime: day})
		unsent := f.signedAt(link).Purchase
		must(t, errorOf(f.payRequest(0, link, 0)))
		knownissue.Expect(t, "it is safe to pay afresh", client.SafeToPayAfresh(errorOf(f.Await(f.ctx, unsent.ID(), chain.Final))))
	})
}

func TestKnownIssueANodeCanPassOffTheDeclineOfAnAttemptThatAnotherSent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		link, other := f.sell(client.Sale{Amount: chaintest.Funds + 1, Lifetime: day}), f.Client
		f.connectTo(accepting(f))
		first, wallet := f.signedAt(link), f.Client
		f.Client = other
		equal(t, errorOf(f.Relay(f.ctx, first, chain.Final)) != nil, true)
		f.topUp()
		later := f.signedAt(link)
		_, err := wallet.Relay(f.ctx, first, chain.Final)
		must(t, errorOf(f.Relay(f.ctx, later, chain.Final)))
		knownissue.Expect(t, "it is safe to pay afresh", client.SafeToPayAfresh(err))
	})
}

func TestKnownIssueBeforeVersion5ANodeCanPassOffAnOldDecline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetfulIn(t, 4, 1000, rpc.Limits{})
		request := f.sell(client.Sale{Amount: chaintest.Funds + 1})
		early := chain.SlotAt(time.Now()) - 2
		equal(t, declinedFor(errorOf(f.payRequest(0, request, 0))), chain.InsufficientFunds)
		f.topUp()
		must(t, errorOf(f.payRequest(0, request, 0)))
		liar := f.alteringAt(f.altering(api.MethodRequest, callingOpen), api.MethodStatus, func(result any) any {
			result.(map[string]any)["slot"] = early
			return result
		})
		f.connectTo(f.alteringAt(liar, api.MethodSend, func(result any) any {
			result.(map[string]any)["acceptance"] = api.Acceptance{LastSlot: chain.SlotAt(time.Now())}
			return result
		}))
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		_, err := f.PayRequest(ctx, f.AccountKeys[0], request, client.PayOptions{})
		knownissue.Expect(t, "a paid request is called declined", client.SafeToPayAfresh(err))
	})
}
