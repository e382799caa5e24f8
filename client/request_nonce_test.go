package client_test

import (
	"errors"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// The stranger here has searched the salt's 40 bits, and so knows all the terms but the nonce.
func TestAGuessedRequestMatchesNoFingerprintAtPrivateNodes(t *testing.T) {
	for name, sale := range map[string]client.Sale{
		"a till's request": {},
		"with a tip":       {Open: true},
		"a hold":           {HoldFor: time.Hour},
		"a link":           {Lifetime: chain.MaxLifetime},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f := startWithholding(t)
				f.Client = f.anotherClient()
				sale.Amount, sale.Reference = 5*chain.Unit, "order 17"
				request, unpaid := f.sell(sale), f.sell(sale)
				receipt, err := f.payRequest(0, request, 0)
				must(t, err)
				guess := request
				guess.Nonce = unpaid.Nonce
				_, attempt, _ := receipt.Purchase.Request()
				guessed, err := guess.Attempt(attempt)
				must(t, err)
				if chain.PrintOf(guess.ID()) == chain.PrintOf(request.ID()) || chain.PrintOf(guessed.ID(guess.ChainID)) == chain.PrintOf(receipt.ID) {
					t.Fatal("the salt is all that the stranger has to find")
				}
				found, err := f.AwaitRequest(f.ctx, request, chain.Final)
				must(t, err)
				equal(t, found.ID, receipt.ID)
				for _, absent := range []chain.Request{guess, unpaid} {
					if _, err := f.AwaitRequest(f.ctx, absent, chain.Final); !errors.Is(err, client.ErrRequestExpired) {
						t.Errorf("%v is not proven to be unpaid: %v", absent, err)
					}
				}
			})
		})
	}
}

func TestKnownIssueALinkFromBeforeVersion5CanBeGuessed(t *testing.T) {
	var link chain.Request
	memnet.Test(t, func(t *testing.T) {
		link = startForgetfulIn(t, 4, 8, rpc.Limits{}).sell(client.Sale{Amount: chain.Unit, Reference: "invoice 17", Lifetime: time.Hour})
	})
	absence, err := link.Absence()
	must(t, err)
	knownissue.Expect(t, "its fingerprint rests on the salt alone", absence.ForgottenAt != 0 && !link.HasNonce())
}
