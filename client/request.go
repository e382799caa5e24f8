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
	// Lifetime is how long the customer has to pay: 50 s unless given, and at most 90 days.
	Lifetime time.Duration
	// Open lets the payer add a tip to the amount, or choose all of it if it is zero.
	Open bool
	// Reusable makes a code to print, in place of a request for one order. It never expires, and each use is a new payment.
	Reusable bool
	// Parts come out of the amount and go to other payees, such as a processor's fee.
	Parts []chain.Part
	// HoldFor, unless it is zero, asks only to reserve the amount for so long after it is paid.
	HoldFor time.Duration
}

// NewRequest makes the payment request for one order, and starts its lifetime by [Client.Time]. It can be paid once, by anybody.
// Every call makes a different request, so save this one with the order before you show it, and
// make no other for that order until [Index.RequestStatus] or [Client.AwaitRequest] has said that this one expired.
func (c *Client) NewRequest(ctx context.Context, sale Sale) (chain.Request, error) {
	switch {
	case sale.Lifetime < 0 || sale.Lifetime > chain.MaxRequestLifetime:
		return chain.Request{}, chain.ErrRequestLifetime
	case sale.HoldFor < 0 || sale.HoldFor > chain.MaxHold:
		return chain.Request{}, fmt.Errorf("a hold must last between 0 and %v", chain.MaxHold)
	case sale.Reusable && sale.Lifetime != 0:
		return chain.Request{}, errors.New("a reusable request never expires, so it takes no lifetime")
	}
	request := chain.Request{
		ChainID: c.Network().ID, Payee: sale.Payee, Amount: sale.Amount, Reference: orRandom(sale.Reference), Salt: newSalt(),
		Open: sale.Open, Parts: chain.ListParts(sale.Parts...), HoldSeconds: uint32((sale.HoldFor + time.Second - 1) / time.Second),
	}
	copy(request.Salt[:], chain.RequestMark)
	if err := request.Check(); err != nil {
		return chain.Request{}, err
	}
	now, err := c.Time(ctx)
	if err != nil {
		return chain.Request{}, err
	}
	lifetime := cmp.Or(sale.Lifetime, DefaultRequestLifetime)
	if request.Expiry = chain.ExpiryAt(now.Add(lifetime)); sale.Reusable {
		request.Expiry = chain.Never
	} else if lifetime >= chain.MaxLifetime {
		request.Since = chain.ExpiryAt(now)
	}
	if sale.Reference != "" && !sale.Reusable && c.nodes.checkedProtocol(ctx).Rules().RequestNonces { // A random reference does as well, and so does each use's own salt.
		request.Nonce = newSalt()
	}
	c.nodes.sales.open(request.Salt, min(lifetime, chain.MaxLifetime))
	return request, nil
}

func (c *Client) protocol() chain.Protocol { return c.Network().Committee.Protocol }

func orRandom(reference string) string { return cmp.Or(reference, rand.Text()[:16]) }

// newSalt returns a salt that is neither a refund's nor a request's.
func newSalt() (salt chain.Salt) {
	for salt.Reserved() || salt.MarksRequest() {
		_, _ = rand.Read(salt[:]) // It never fails.
	}
	return salt
}

func (c *Client) checkRequest(request chain.Request) error {
	if request.ChainID != c.Network().ID {
		return fmt.Errorf("%w: the request is for %s", ErrWrongChain, request.ChainID)
	}
	return request.Check()
}

func checkTerms(payee chain.Address, amount chain.Amount, reference string) error {
	if amount == 0 {
		return errors.New("the amount must be above zero")
	}
	return cmp.Or(chain.CheckPayee(payee, amount), chain.CheckReference(reference))
}
