package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestANodeThatPassesAPaymentOnCannotCallItDenied(t *testing.T) {
	for nodes := 1; nodes <= 2; nodes++ {
		memnet.Run(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			liar := f.altering(api.MethodSend, func(any) any { return api.Deny(chain.KeyUnknown) })
			if nodes == 2 { // Beside an honest node it may hide the receipt too.
				liar = f.alteringAt(liar, api.MethodPayment, func(any) any { return api.Errorf(api.CodePruned, "") })
			}
			f.connectTo([]string{liar, f.Nodes[0].URL}[:nodes]...)
			_, err := f.PayRequest(f.ctx, f.AccountKeys[0], f.sell(client.Sale{Amount: 10, Reusable: true}), client.PayOptions{})
			must(t, err)
			equal(t, f.has(cafe), 10)
		})
	}
}

func TestADeniedPurchaseHasAProvenAnswerAfterItsExpiry(t *testing.T) {
	for nodes := 1; nodes <= 2; nodes++ {
		memnet.Run(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			// Beside a node that lacks the purchase's time, no denial lasts.
			pruned := func(any) any { return api.Errorf(api.CodePruned, "") }
			forgetful := f.alteringAt(f.altering(errorAnswers, pruned), api.MethodPayment, pruned)
			f.connectTo([]string{f.Nodes[0].URL, forgetful}[:nodes]...)
			purchase, err := f.Prepare(client.Order{Payer: f.Address(0), Payee: cafe, Amount: 10})
			must(t, err)
			time.Sleep(20 * time.Second)
			_, err = f.Pay(f.ctx, client.OnBehalfOf(f.Address(0), f.AccountKeys[1]), purchase, chain.Final)
			if !errors.Is(err, client.ErrExpired) {
				t.Fatalf("got %v, want its expiry", err)
			}
		})
	}
}

func TestAKeyIsDeniedSoonAfterAStaleNodeHasAcceptedItsSend(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		node, began := f.Nodes[0], time.Now()
		f.connectTo(node.URL)
		purchase, err := f.Prepare(client.Order{Payer: f.Address(0), Payee: cafe, Amount: 10})
		must(t, err)
		node.SetHealth(true, true)
		time.AfterFunc(1500*time.Millisecond, func() { node.SetHealth(true, false) })
		_, err = f.Pay(f.ctx, client.OnBehalfOf(f.Address(0), f.AccountKeys[1]), purchase, chain.Final)
		if !errors.Is(err, chain.KeyUnknown) || time.Since(began) > 6*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		equal(t, f.has(cafe), 0)
	})
}

func TestKnownIssueADenialThatAReadNodeHoldsTakesSeconds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		f.Nodes[0].LeastLag.Store(int64(550 * time.Millisecond))
		f.connectTo(f.Nodes[0].URL)
		purchase, err := f.Prepare(client.Order{Payer: f.Address(0), Payee: cafe, Amount: 10})
		must(t, err)
		began := time.Now()
		if _, err = f.Pay(f.ctx, client.OnBehalfOf(f.Address(0), f.AccountKeys[1]), purchase, chain.Final); !errors.Is(err, chain.KeyUnknown) {
			t.Fatalf("got %v, want a denial", err)
		}
		knownissue.Expect(t, "a denial takes over 2.5 s", time.Since(began) > 2500*time.Millisecond)
	})
}
