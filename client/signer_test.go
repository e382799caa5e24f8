package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

// A remoteSigner has the payer's public key, and signs as a test tells it to.
type remoteSigner struct {
	chain.PrivateKey
	sign func(chain.Hash) (chain.Signature, error)
}

func (s remoteSigner) SignPayment(payment *chain.Payment) error {
	signature, err := s.sign(payment.Digest())
	payment.SetSignature(s.Public(), signature)
	return err
}

var errCancelled = errors.New("the customer cancelled")

func TestAStandardSignerPays(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		seed := f.AccountKeys[0].Seed()
		signer, err := client.NewSigner(ed25519.NewKeyFromSeed(seed[:]))
		must(t, err)
		receipt, err := f.Pay(f.ctx, signer, f.prepare(5, 50*time.Second), chain.Locked)
		must(t, err)
		equal(t, receipt.Payer, f.Address(0))
	})
}

func TestPayStopsIfTheSignerFailsBeforeAnySend(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		f.Nodes[0].Intercept(func(*chain.Payment, reply) { t.Error("a payment was sent") })
		for want, failure := range map[error]error{errCancelled: errCancelled, chain.ErrSignature: nil} {
			signer := remoteSigner{f.AccountKeys[0], func(chain.Hash) (chain.Signature, error) { return chain.Signature{}, failure }}
			_, err := f.Pay(f.ctx, signer, f.prepare(5, 0), chain.Locked)
			if !errors.Is(err, client.ErrSigner) || !errors.Is(err, want) || client.SafeToPayAfresh(err) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestPayWaitsForAnEarlierSendIfTheSignerFailsLater(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1).withoutHedging()
		f.Run()
		sent := make(chan *chain.Payment, 1)
		f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
			sent <- p
			r(api.Acceptance{}, api.Errorf(api.CodeOutcomeUnknown, ""))
		})
		var asked atomic.Int32
		signer := remoteSigner{f.AccountKeys[0], func(digest chain.Hash) (chain.Signature, error) {
			if asked.Add(1) == 1 {
				return f.AccountKeys[0].Sign(digest), nil
			}
			f.Accept(<-sent, func(api.Acceptance, *api.Error) {})
			return chain.Signature{}, errCancelled
		}}
		_, err := f.Pay(f.ctx, signer, f.prepare(5, 50*time.Second), chain.Locked)
		must(t, err)
		equal(t, asked.Load(), 2)
	})
}

func TestPayDoesNotWaitForASignerPastItsContext(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		signer := remoteSigner{f.AccountKeys[0], func(chain.Hash) (chain.Signature, error) {
			cancel()
			<-t.Context().Done()
			return chain.Signature{}, errCancelled
		}}
		if _, err := f.Pay(ctx, signer, f.prepare(5, 0), chain.Locked); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	})
}
