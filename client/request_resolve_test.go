package client_test

import (
	"context"
	"errors"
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
			equal(t, answer(f.ResolveAttempt(f.ctx, signed.Purchase, chain.Final, own)), c.want)
		})
	}
}

func TestAnOldDeclineDoesNotHideALaterPayment(t *testing.T) {
	forEachSale(t, chaintest.Funds+1, func(t *testing.T, f *fixture, request chain.Request) {
		first := f.signedAt(request)
		equal(t, declinedFor(errorOf(f.Relay(f.ctx, first, chain.Final))), chain.InsufficientFunds)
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
		first := f.signedAt(request)
		equal(t, client.SafeToPayAfresh(errorOf(f.Relay(f.ctx, first, chain.Final))), true)
		staysUndecided := func() {
			t.Helper()
			_, own := f.Await(f.ctx, first.Purchase.ID(), chain.Final)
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

func TestKnownIssueASlowClockLetsANodePassOffAnOldDecline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		f.skip(8 * time.Second)
		request := f.sell(client.Sale{Amount: chaintest.Funds + 1})
		equal(t, declinedFor(errorOf(f.payRequest(0, request, 0))), chain.InsufficientFunds)
		f.topUp()
		must(t, errorOf(f.payRequest(0, request, 0)))
		liar := f.alteringAt(f.altering(api.MethodRequest, callingOpen), api.MethodStatus, func(result any) any {
			result.(map[string]any)["slot"] = chain.SlotAt(time.Now())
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
