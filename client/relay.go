package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"kestrel/chain"
)

// A SignedPurchase is what a wallet without a connection hands to a gate or a till, to send for it.
// It holds no secret, and encoding/json saves and restores it.
type SignedPurchase struct {
	Purchase Purchase `json:"purchase"`
	// Payments are that purchase, signed for one lane each. However many are sent, it executes once.
	Payments []chain.Bytes `json:"payments"`
}

// SignOffline signs a purchase for some lanes, such as those that [Client.Lanes] gave the gate. It needs no node.
// Take the purchase from the gate's [Client.PurchaseFor], which knows of earlier declines.
func SignOffline(ctx context.Context, key Signer, purchase Purchase, lanes ...chain.Validator) (SignedPurchase, error) {
	if len(lanes) == 0 || key.Account() != purchase.Payer {
		return SignedPurchase{}, errors.New("signing a purchase takes its payer's key, and at least one lane")
	}
	if err := purchase.CheckSaved(); err != nil {
		return SignedPurchase{}, err
	}
	purchase.SavedID = chain.ID{} // The signatures vouch for the terms.
	signed := SignedPurchase{Purchase: purchase}
	for _, lane := range lanes {
		payment, err := sign(ctx, key, purchase, lane, rand.Uint64())
		if err != nil {
			return SignedPurchase{}, err
		}
		signed.Payments = append(signed.Payments, payment.Append(nil))
	}
	return signed, nil
}

// Lanes returns up to three lanes for a wallet to sign for: those that a current node has just seen at work. Like
// [Client.Time] it asks one, unless it has done so in the last two seconds, but it waits at most [Config.Patience].
func (c *Client) Lanes() (lanes []chain.Validator) {
	ctx, cancel := context.WithTimeout(context.Background(), c.nodes.config.Patience)
	defer cancel()
	_ = c.time.refresh(ctx) // The last answer is better than none.
	var live [3]chain.Validator
	if latest := c.nodes.liveLanes.Load(); latest != nil {
		live = *latest
	}
	for steps := range live { // If some are the same, their neighbours fill up.
		for _, near := range live {
			if lane := c.known.laneFrom(near, steps); len(lanes) < len(live) && !slices.Contains(lanes, lane) {
				lanes = append(lanes, lane)
			}
		}
	}
	return lanes
}

// Relay is [Client.Pay] for a purchase that another has signed. If a lane fails, it turns to the others that were signed for.
// A second tap on a request that the account has paid gets the first one's receipt. A first tap's decline may be undecided: see [Client.ResolveAttempt].
// The purchase is the wallet's word, so check the receipt with [chain.Request.PaidBy].
func (c *Client) Relay(ctx context.Context, signed SignedPurchase, level chain.Level) (Receipt, error) {
	var payments presigned
	for _, encoded := range signed.Payments {
		payment, err := chain.Decode[chain.Payment](encoded)
		if err != nil {
			return Receipt{}, err
		}
		if payment.ID != signed.Purchase.ID() || !payment.Verify() {
			return Receipt{}, fmt.Errorf("%w: a payment is not the purchase, signed by its payer", chain.ErrMalformed)
		}
		payments = append(payments, *payment)
	}
	if len(payments) == 0 {
		return Receipt{}, fmt.Errorf("%w: the purchase is signed for no lane", chain.ErrMalformed)
	}
	return c.Pay(ctx, payments, signed.Purchase, level)
}

// presigned is a signer that cannot choose the lane. It gives its payments in turn.
type presigned []chain.Payment

func (p presigned) Account() chain.Address { return p[0].Payer }

func (p presigned) SignPayment(payment *chain.Payment) error {
	*payment = p[0]
	p[copy(p, p[1:])] = *payment
	return nil
}
