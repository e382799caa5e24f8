package client_test

import (
	"context"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
)

func TestANodeThatReplaysAProvisionalReceiptIsLeft(t *testing.T) {
	for lie, want := range map[string]string{
		"repeats": "provisional revoked final ",
		"forgets": "provisional revoked final ",
		"revokes": "provisional revoked provisional revoked final ",
	} {
		memnet.Run(t, lie, func(t *testing.T) {
			f := startIn(t, chain.LatestProtocol, 2)
			purchase := f.prepare(1, 30*time.Second)
			f.Nodes[0].Intercept(func(_ *chain.Payment, r reply) {
				f.Nodes[0].Propose(purchase.Purchase)
				r(api.Acceptance{LastSlot: purchase.Expiry.LastSlot()}, nil)
			})
			var provisional any
			answers := 0
			f.connectTo(f.altering(api.MethodPayment, func(result any) any {
				time.Sleep(100 * time.Millisecond)
				if answers++; answers == 1 {
					provisional = result
				} else if answers%2 == 0 && lie != "repeats" {
					return api.Payment{ID: purchase.ID(), State: api.StatePending, Revoked: lie == "revokes"}
				}
				return provisional
			}), f.Nodes[1].URL)
			ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
			defer cancel()
			heard := ""
			for step, err := range f.Track(ctx, f.AccountKeys[0], purchase) {
				must(t, err)
				if heard == "" { // It is paid in another partial block.
					f.Nodes[1].Propose()
					f.Nodes[1].Propose(purchase.Purchase)
					f.Nodes[1].Finalize()
					f.Nodes[0].Finalize() // So the liar holds no question.
				}
				if step.Revoked != nil {
					heard += "revoked "
				} else {
					heard += step.Level.String() + " "
				}
			}
			equal(t, heard, want)
		})
	}
}

func TestANodeThatKeepsSayingPendingHoldsNoWait(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 2)
		f.Run()
		paid, err := f.pay(f.prepare(1, 50*time.Second), chain.Final)
		must(t, err)
		f.connectTo(f.altering(api.MethodPayment, stillPending), f.Nodes[1].URL)
		ctx, cancel := context.WithTimeout(f.ctx, 4*time.Second)
		defer cancel()
		must(t, errorOf(f.Await(ctx, paid.ID, chain.Final)))
	})
}

func TestKnownIssueANodeThatKeepsSayingPendingHoldsAPayerWithoutAHedge(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 2)
		f.Run()
		purchase, urls := f.prepare(1, 50*time.Second), []string{f.altering(api.MethodPayment, stillPending), f.Nodes[1].URL}
		wallet, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: urls, NoHedging: true})
		must(t, err)
		defer wallet.Close()
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		_, err = wallet.Pay(ctx, f.AccountKeys[0], purchase, chain.Final)
		must(t, errorOf(f.Await(f.ctx, purchase.ID(), chain.Final)))
		knownissue.Expect(t, "a paid purchase stays undecided beside an honest node", err != nil)
	})
}
