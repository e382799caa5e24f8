package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kestrel/chain"
)

// This file has all that refunds need on a chain which has not switched to version 5. Its ledger checks nothing, so the clients keep the limit.
//
// Time is divided into windows, and a refund expires at the end of one. A refunder uses the window that the index's latest
// final block is in, so the index has every refund of the earlier windows. Within a window, the salt numbers the
// refunds from 0. The ledger executes only one for each number, so a refunder gets to a number only by learning of all before it.

// refundWindow is a number of seconds. All such refunds expire at a multiple of it, in every client.
const refundWindow = 30

// capsRefunds reports whether the chain has switched. Until the client knows that, it asks a node each time.
func (c *Client) capsRefunds(ctx context.Context) (capped bool, err error) {
	if !c.Network().Protocol.Rules().CapsRefunds {
		_, err = c.Status(ctx)
	}
	return c.Network().Protocol.Rules().CapsRefunds, err
}

// attemptUncapped tries to refund within the index's present window. It fails with errRefundAgain if the chain has left that window.
func (r *refunder) attemptUncapped(ctx context.Context) (Receipt, error) {
	if err := cmp.Or(r.checkAmount(ctx), r.checkRefundsHeld(ctx)); err != nil {
		return Receipt{}, err
	}
	settled, finalTime, err := r.list(ctx, Query{Level: chain.Locked, WithDeclined: true})
	if err != nil {
		return Receipt{}, err
	}
	purchase := Purchase{ChainID: r.client.Network().ID, Purchase: chain.Purchase{
		Payer: r.payee, Payee: r.original.Source(), Reference: r.refund.Reference, Refunds: r.id,
		Expiry: chain.Expiry((finalTime.Unix()/refundWindow + 1) * refundWindow),
	}}
	for number := uint64(0); ; number++ {
		binary.BigEndian.PutUint64(purchase.Salt[:], number)
		if id := purchase.ID(); slices.ContainsFunc(settled, func(r Receipt) bool { return r.ID == id }) {
			continue
		}
		if earlier, found := settled.named(r.refund.Reference); found {
			return r.repeat(ctx, earlier, settled.leftOf(r.received))
		}
		if purchase.Amount, err = r.amount(settled); err != nil {
			return Receipt{}, err
		}
		receipt, err := r.payInWindow(ctx, purchase)
		lost, ok := errors.AsType[*SupersededError](err)
		if !ok {
			return receipt, err
		}
		settled = append(settled, lost.By)
	}
}

// payInWindow fails with a *SupersededError if another call had the purchase's number.
func (r *refunder) payInWindow(ctx context.Context, purchase Purchase) (Receipt, error) {
	now, err := r.client.Time(ctx)
	if err != nil {
		return Receipt{}, err
	}
	if !now.Before(purchase.Expiry.Time()) {
		return Receipt{}, errRefundAgain
	}
	receipt, err := r.client.paying(r.key, purchase).reach(ctx, r.level)
	if decline, ok := errors.AsType[*DeclinedError](err); ok && decline.Receipt.Time.Time().Before(r.began) {
		// An earlier call may have sent the same terms. Since then the account may have been topped up, or the refund made.
		return Receipt{}, &SupersededError{By: decline.Receipt}
	}
	return receipt, err
}

// checkRefundsHeld fails unless the index has all earlier refunds. It keeps a split for any one party, but a refund only for its own two.
func (r *refunder) checkRefundsHeld(ctx context.Context) error {
	if r.received == r.original.Total() { // The payment has no other party.
		return nil
	}
	_, err := r.heldSince(ctx, &r.status, r.payee)
	if err != nil {
		if _, ofPayer := r.heldSince(ctx, &r.status, r.original.Source()); ofPayer == nil {
			return nil
		}
	}
	return err
}

// checkAmount demands a proof of a payment that claims to be a refund, since its id leaves its amount out.
func (r *refunder) checkAmount(ctx context.Context) error {
	if !r.original.IsRefund() {
		return nil
	}
	proven, err := r.client.confirmIndexed(ctx, r.index, r.original, chain.Locked)
	if err == nil && proven.Proof == nil {
		return fmt.Errorf("%w: it claims to be a refund, and no node in reach can prove its amount any more; name an archive", ErrNotRefundable)
	}
	return err
}
