package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// An Order is what a wallet is asked to pay.
type Order struct {
	Payer, Payee chain.Address
	Amount       chain.Amount
	// Reference is the shop's name for the order, at most 64 bytes of UTF-8 without
	// control characters. By default it is a random one.
	Reference string
	// Lifetime is how long the purchase may take to execute: 10 s unless given, and under 60 s.
	Lifetime time.Duration
}

// A Purchase is an order with its identity fixed. However often it is paid, and from
// however many processes, the money moves at most once. It holds no secret, and
// encoding/json saves and restores it.
type Purchase struct {
	ChainID chain.Hash `json:"chain_id"`
	chain.Purchase
}

// ID returns the name under which any node reports on the purchase.
func (p Purchase) ID() chain.ID { return p.Purchase.ID(p.ChainID) }

// Prepare starts a purchase's lifetime. It sends no payment. A wallet that may crash
// saves the result before it pays, and pays that again when it comes back.
//
// The expiry follows [Client.Time], so Prepare may wait for a node, for at most four times
// [Config.Patience]. It fails with [ErrNoTime] if no current node has ever answered this client.
func (c *Client) Prepare(order Order) (Purchase, error) {
	if err := chain.CheckReference(order.Reference); err != nil {
		return Purchase{}, err
	}
	if order.Amount == 0 || order.Amount > c.network.Supply {
		return Purchase{}, fmt.Errorf("an amount is above zero and at most the chain's supply, %v", c.network.Supply)
	}
	if order.Lifetime < 0 || order.Lifetime >= chain.MaxLifetime {
		return Purchase{}, fmt.Errorf("a purchase's lifetime is under %v", chain.MaxLifetime)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 4*c.config.Patience)
	defer cancel()
	now, err := c.Time(ctx)
	if err != nil {
		return Purchase{}, err
	}
	return Purchase{ChainID: c.network.ID, Purchase: chain.Purchase{
		Payer: order.Payer, Payee: order.Payee, Amount: order.Amount,
		Reference: cmp.Or(order.Reference, rand.Text()[:16]),
		Salt:      newSalt(),
		Expiry:    chain.ExpiryAt(now.Add(cmp.Or(order.Lifetime, chain.DefaultLifetime))),
	}}, nil
}

func newSalt() (salt chain.Salt) {
	_, _ = rand.Read(salt[:]) // It never fails.
	return salt
}

// A Receipt says that a purchase was paid, and how far that can be trusted.
type Receipt struct {
	api.Receipt
	Level chain.Level `json:"level"`
	// Proof has been checked, and anyone with the validators' keys can check it again.
	Proof *chain.ReceiptProof `json:"proof,omitempty"`
}

// The two ends of a purchase that was not paid. Both are final.
var (
	ErrDeclined = errors.New("declined: the payer has too little")
	ErrExpired  = errors.New("expired without executing")
)

// An UndecidedError means that the client stopped before the purchase had an answer,
// usually because the context ended. The money may have moved, or may yet.
// Pay the same purchase again or Await it, but do not prepare another in its place.
type UndecidedError struct {
	ID    chain.ID
	Cause error
}

func (e *UndecidedError) Error() string {
	return fmt.Sprintf("purchase %s is undecided: %v", e.ID, e.Cause)
}

func (e *UndecidedError) Unwrap() error { return e.Cause }

// SafeToPayAfresh reports whether an error from Pay, Track or Await means that the
// purchase was not paid and never will be, so that another may take its place.
func SafeToPayAfresh(err error) bool {
	return errors.Is(err, ErrDeclined) || errors.Is(err, ErrExpired)
}
