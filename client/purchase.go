package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// An Order is a payment that the wallet itself decides on, such as money sent to a friend.
type Order struct {
	Payer, Payee chain.Address
	Amount       chain.Amount
	// Reference is the shop's name for the order, at most 64 bytes of UTF-8 without
	// control characters. By default it is a random one.
	Reference string
	// Lifetime is how long the purchase may take to execute: 10 s unless given, and under 60 s.
	Lifetime time.Duration
	// Parts come out of the amount and go to other payees. All are paid, or none.
	Parts []chain.Part
	// HoldFor, unless it is zero, only reserves the amount for so long. The payee then captures or releases it.
	HoldFor time.Duration
}

// A Purchase is an order with its identity fixed. However often it is paid, and from
// however many processes, the money moves at most once. It holds no secret: see [Purchase.Save].
type Purchase struct {
	ChainID chain.Hash `json:"chain_id"`
	chain.Purchase
	// SavedID is set only in one that was restored from [Purchase.Save].
	SavedID chain.ID `json:"purchase_id,omitzero"`
	// evidence goes with each payment of a refund.
	evidence *chain.RefundEvidence
}

func (p Purchase) unsigned(lane chain.Validator, nonce uint64) chain.Payment {
	payment := p.Unsigned(p.ChainID, lane, nonce)
	if p.evidence != nil {
		payment.Attach(p.evidence)
	}
	return payment
}

// ID returns the name under which any node reports on the purchase.
func (p Purchase) ID() chain.ID { return p.Purchase.ID(p.ChainID) }

// Prepare makes a new purchase and starts its lifetime, for a payment that no shop has requested.
// It sends no payment. Every call makes a different purchase, even of an equal order, so call it once for
// each order, and not for each tap. A wallet that may crash saves the result before it pays, and pays
// that again when it comes back. To pay a shop's request, use [Client.PayRequest] instead.
//
// The expiry follows [Client.Time], so Prepare may wait for a node, for at most four times
// [Config.Patience]. It fails with [ErrNoTime] if no current node has ever answered this client.
func (c *Client) Prepare(order Order) (Purchase, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 4*c.nodes.config.Patience)
	defer cancel()
	if order.Lifetime < 0 || order.Lifetime >= chain.MaxLifetime {
		return Purchase{}, fmt.Errorf("a purchase's lifetime must be under %v", chain.MaxLifetime)
	}
	plain := chain.Purchase{Payer: order.Payer, Payee: order.Payee, Amount: order.Amount, Reference: orRandom(order.Reference), Salt: newSalt()}
	if err := checkTerms(plain.Payee, plain.Amount, plain.Reference); err != nil {
		return Purchase{}, err
	}
	now, err := c.Time(ctx)
	if err != nil {
		return Purchase{}, err
	}
	sale := chain.Sale{Parts: order.Parts}
	if sale.HoldUntil, err = c.holdUntil(ctx, order.HoldFor); err != nil {
		return Purchase{}, err
	}
	plain.Expiry = chain.ExpiryAt(now.Add(cmp.Or(order.Lifetime, chain.DefaultLifetime)))
	terms, err := plain.WithSale(sale)
	return Purchase{ChainID: c.Network().ID, Purchase: terms}, err
}

// A Receipt says that a purchase was paid, and how far that can be trusted.
type Receipt struct {
	api.Receipt
	Level chain.Level `json:"level"`
	// ChainID is set only if the purchase is of an ended chain, which the present one has kept.
	ChainID chain.Hash `json:"chain_id,omitzero"`
	// Proof has been checked, and anyone with the validators' keys can check it again.
	Proof *chain.ReceiptProof `json:"proof,omitempty"`
	// Record stands in for Proof if a lasting request was paid in a block that the nodes have pruned.
	// It has been checked too. The receipt then lacks its Block, Part, Index and Signer.
	Record *api.Records `json:"record,omitempty"`
	// Seal is set at [chain.Sealed], and has been checked. [chain.Handovers.Waived] says whether it is any weaker than usual.
	Seal *chain.SealProof `json:"seal,omitempty"`
}

// The two ends of a purchase that was not paid. Both are final.
var (
	// ErrDeclined is wrapped by every [DeclinedError].
	ErrDeclined = errors.New("declined")
	ErrExpired  = errors.New("expired without executing")
)

// A DeclinedError means that no money moved. Receipt.Reason says why, and is proven like the rest of it.
type DeclinedError struct {
	// Receipt is final.
	Receipt Receipt
	// isNews says that no attempt from before the call can have followed the decline.
	isNews bool
}

func (e *DeclinedError) Error() string {
	return fmt.Sprintf("%v: %s", ErrDeclined, e.Receipt.Reason.Explain())
}

func (e *DeclinedError) Unwrap() error { return ErrDeclined }

// A SupersededError means that a refund from before version 5 will never execute, because a rival with the same id did:
// one that differs only in its amount or its reference. No other kind of purchase can end so.
type SupersededError struct {
	// By is the rival's receipt, which is locked or final. It may be a decline.
	By Receipt
}

func (e *SupersededError) Error() string {
	return fmt.Sprintf("another refund, %q, took the id %s", e.By.Reference, e.By.ID)
}

// An UndecidedError means that the client stopped before the purchase had an answer,
// usually because the context ended. The money may have moved, or may yet.
// Pay the same purchase again or Await it, but do not prepare another in its place.
type UndecidedError struct {
	// ID is zero if a request is undecided, since no one attempt speaks for that. Pay or await the request again.
	ID    chain.ID
	Cause error
}

func (e *UndecidedError) Error() string {
	if e.ID == (chain.ID{}) {
		return fmt.Sprintf("the request is undecided: %v", e.Cause)
	}
	return fmt.Sprintf("purchase %s is undecided: %v", e.ID, e.Cause)
}

func (e *UndecidedError) Unwrap() error { return e.Cause }
