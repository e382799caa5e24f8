package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
)

// DefaultRequestLifetime leaves a person time to scan a request and confirm it.
const DefaultRequestLifetime = 50 * time.Second

// A Sale is what a shop wants to be paid for one order.
type Sale struct {
	Payee  chain.Address
	Amount chain.Amount
	// Reference is the shop's name for the order, at most 64 bytes of UTF-8 without
	// control characters. By default it is a random one.
	Reference string
	// Lifetime is how long the customer has to pay: 50 s unless given, and under 60 s.
	Lifetime time.Duration
}

// NewRequest makes the payment request for one order, and starts its lifetime by [Client.Time].
// Every call makes a different request, so save this one with the order before you show it, and
// make no other for that order until [Index.RequestStatus] or [Client.AwaitRequest] has said that this one expired.
func (c *Client) NewRequest(ctx context.Context, sale Sale) (chain.Request, error) {
	request, err := c.newRequest(ctx, sale)
	if err == nil {
		c.nodes.sales.open(request.Salt, cmp.Or(sale.Lifetime, DefaultRequestLifetime))
	}
	return request, err
}

func (c *Client) newRequest(ctx context.Context, sale Sale) (chain.Request, error) {
	if sale.Lifetime < 0 || sale.Lifetime >= chain.MaxLifetime {
		return chain.Request{}, fmt.Errorf("a purchase's lifetime must be under %v", chain.MaxLifetime)
	}
	request := chain.Request{ChainID: c.Network().ID, Payee: sale.Payee, Amount: sale.Amount, Reference: cmp.Or(sale.Reference, rand.Text()[:16])}
	for request.Salt.Reserved() {
		_, _ = rand.Read(request.Salt[:]) // It never fails.
	}
	if err := c.checkRequest(request); err != nil {
		return chain.Request{}, err
	}
	now, err := c.Time(ctx)
	if err != nil {
		return chain.Request{}, err
	}
	request.Expiry = chain.ExpiryAt(now.Add(cmp.Or(sale.Lifetime, DefaultRequestLifetime)))
	return request, nil
}

// clockTolerance is how far a shop's idea of the chain's time may be ahead of a wallet's.
const clockTolerance = 10 * time.Second

// PurchaseFor returns the purchase by which a payer pays a request. It sends no payment. The same request and
// payer always give the same purchase, so paying a request twice charges once. That also holds
// after the request has expired: [Client.Pay] then returns the earlier receipt, or ErrExpired.
func (c *Client) PurchaseFor(ctx context.Context, request chain.Request, payer chain.Address) (Purchase, error) {
	purchase := Purchase{ChainID: request.ChainID, Purchase: request.Purchase(payer)}
	if c.parents.of(request.ChainID) != nil {
		return purchase, nil
	}
	if err := c.checkRequest(request); err != nil {
		return Purchase{}, err
	}
	now, err := c.Time(ctx)
	if err != nil {
		return Purchase{}, err
	}
	// Validators would hold such a purchase off until its last minute, and charge it then, long after the tap.
	if left := request.Expiry.Time().Sub(now); left > chain.MaxLifetime+clockTolerance {
		return Purchase{}, fmt.Errorf("the request expires in %v, but can only be paid in its last %v", left.Round(time.Second), chain.MaxLifetime)
	}
	return purchase, nil
}

func (c *Client) checkRequest(request chain.Request) error {
	if request.ChainID != c.Network().ID {
		return fmt.Errorf("%w: the request is for %s", ErrWrongChain, request.ChainID)
	}
	if request.Salt.Reserved() {
		return errors.New("a request's salt must not begin with four zero bytes")
	}
	return checkTerms(request.Payee, request.Amount, request.Reference)
}

func checkTerms(payee chain.Address, amount chain.Amount, reference string) error {
	if amount == 0 {
		return errors.New("the amount must be above zero")
	}
	return cmp.Or(chain.CheckPayee(payee, amount), chain.CheckReference(reference))
}
