package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"kestrel/chain"
)

// PurchaseFor returns a purchase by which a payer pays a request, for a wallet that signs now and sends later. Others use
// [Client.PayRequest], which also knows what became of the attempts of other processes.
//
// For a request that lasts under a minute, this client gives a payer the same purchase until it has seen that declined. For a longer one
// each call makes a new attempt, and once one is paid the others are declined. For a reusable one, each call makes a new payment.
func (c *Client) PurchaseFor(ctx context.Context, request chain.Request, payer chain.Address) (Purchase, error) {
	if setsOwnExpiry(request) && c.checkRequest(request) == nil {
		if err := c.time.awaitProof(ctx); err != nil {
			return Purchase{}, err
		}
	}
	return c.purchaseFor(ctx, request, payer, chain.DefaultLifetime)
}

// setsOwnExpiry reports whether an attempt expires by the wallet's idea of the time. By too late a time it could outlast a fence.
func setsOwnExpiry(request chain.Request) bool { return request.IsLasting() || request.IsReusable() }

func (c *Client) purchaseFor(ctx context.Context, request chain.Request, payer chain.Address, lifetime time.Duration) (Purchase, error) {
	if c.parents.of(request.ChainID) != nil && !request.IsLasting() && !request.IsReusable() {
		terms, err := request.Attempt(chain.Attempt{Payer: payer})
		return Purchase{ChainID: request.ChainID, Purchase: terms}, err
	}
	for a := (chain.Attempt{Payer: payer}); ; a.Retry++ {
		if a.Fence == 0 && (a.Retry > 0 || request.Open || request.IsLasting() || request.IsReusable()) {
			a.Fence = c.FenceFor(ctx, request, payer)
		}
		if a.Fence != 0 && hasAttempts(request) {
			return c.drawAttempt(ctx, request, a, lifetime)
		}
		if purchase, err := c.attempt(ctx, request, a, lifetime); err != nil || !request.Salt.MarksRequest() || !c.nodes.declines.has(purchase.ID()) {
			return purchase, err
		}
	}
}

// drawAttempt gives an attempt a random retry, so that nobody can have made it before, or foreseen the fence that its decline puts up.
func (c *Client) drawAttempt(ctx context.Context, request chain.Request, a chain.Attempt, lifetime time.Duration) (Purchase, error) {
	key := request.FenceKey(a.Payer)
	if latest, found := c.nodes.drawn.find(key); found && !request.IsLasting() && latest.Fence() == a.Fence && !c.nodes.declines.has(latest.ID()) {
		return latest, nil
	}
	a.Retry = newRetry()
	purchase, err := c.attempt(ctx, request, a, lifetime)
	if err == nil {
		c.nodes.drawn.add(key, purchase)
	}
	return purchase, err
}

// clockTolerance is how far a shop's idea of the chain's time may be ahead of a wallet's.
const clockTolerance = 10 * time.Second

// attempt fills in what the request leaves to the wallet.
func (c *Client) attempt(ctx context.Context, request chain.Request, a chain.Attempt, lifetime time.Duration) (Purchase, error) {
	if err := c.checkRequest(request); err != nil {
		return Purchase{}, err
	}
	if request.Amount == 0 && a.Extra == 0 {
		return Purchase{}, errors.New("the request leaves the amount to the payer, who has given none")
	}
	now, err := c.Time(ctx)
	if err != nil {
		return Purchase{}, err
	}
	if a.Expiry, a.Salt = chain.ExpiryAt(now.Add(lifetime)), newSalt(); request.IsLasting() {
		a.Expiry, a.Retry = min(max(a.Expiry, request.Since), request.Expiry), newRetry()
	}
	terms, err := request.Attempt(a)
	if err != nil {
		return Purchase{}, err
	}
	// Validators would hold such a purchase off until its last minute, and charge it then, long after the tap.
	if left := terms.Expiry.Time().Sub(now); left > chain.MaxLifetime+clockTolerance {
		return Purchase{}, fmt.Errorf("the request expires in %v, but can only be paid in its last %v", left.Round(time.Second), chain.MaxLifetime)
	}
	return Purchase{ChainID: request.ChainID, Purchase: terms}, nil
}

func newRetry() uint32 { return max(rand.Uint32(), 1) }
