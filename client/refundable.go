package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// A refundable is one payee's part of a payment, as an index shows it.
type refundable struct {
	client *Client
	index  *Index
	id     chain.ID
	payee  chain.Address
	// began is the chain's time when the call was made.
	began time.Time

	status   api.IndexStatus
	original Receipt
	// madeIn is the chain that the original's id belongs to, and received the payee's part.
	madeIn   chain.Hash
	received chain.Amount
	// mismatches counts the answers in a row whose list of refunds did not give their tally, which was unmatched in each.
	mismatches int
	unmatched  chain.Tally
}

// mostMismatches is far more than a list that is a moment newer or older than its tally explains.
const mostMismatches = 30

// findRefundable takes a payment's id, or its Ethereum transaction's hash.
func (c *Client) findRefundable(ctx context.Context, index *Index, id chain.ID, payee chain.Address) (_ *refundable, err error) {
	if !id.WellFormed() {
		id = chain.TransferID(chain.Hash(id))
	}
	r := &refundable{client: c, index: index, id: id, payee: payee}
	if r.began, err = c.Time(ctx); err == nil {
		err = r.awaitOriginal(ctx)
	}
	return r, err
}

func receiptIn(p *api.IndexedPayment) Receipt {
	return Receipt{Receipt: p.Receipt, Level: p.Level, ChainID: p.ChainID}
}

// awaitOriginal finds the payment, which may be so new that the index does not have it yet.
func (r *refundable) awaitOriginal(ctx context.Context) error {
	for {
		status, err := r.index.Status(ctx)
		if err != nil {
			return err
		}
		if status.ChainID != r.client.Network().ID {
			return fmt.Errorf("%w: the index follows %s", ErrWrongChain, status.ChainID)
		}
		found, err := r.index.Payment(ctx, r.id, chain.Locked)
		if err == nil {
			r.original, r.status = receiptIn(&found.Payment), status
			return r.checkOriginal(found.Payment.IsRefund)
		}
		if errors.Is(err, ErrLost) {
			return fmt.Errorf("%w: it is %s", ErrNotRefundable, ErrLost.Error())
		}
		// Only the answer itself says how far it holds: the status may be another index's, behind the same proxy.
		asOf := notFound(err)
		if asOf == nil {
			return err
		}
		if asOf.FinalTime.Time().After(r.began.Add(chain.SlotDuration)) {
			if err := r.checkHeld(ctx, &status, asOf); err != nil || !r.mayYetExecute(asOf.FinalTime) {
				return cmp.Or(err, fmt.Errorf("%w: the index does not hold %s", ErrNotRefundable, r.id))
			}
		}
		if err := r.pause(ctx); err != nil {
			return err
		}
	}
}

// mayYetExecute reports whether the purchase was alive at the call, and outlives a time. Its shop may have seen it paid, and then revoked.
func (r *refundable) mayYetExecute(after api.Timestamp) bool {
	expiry := r.id.Expiry()
	return expiry != chain.Never && expiry.FirstSlot() <= chain.SlotAt(r.began)+1 && after < api.TimeOf(expiry.LastSlot())
}

// notFound returns as of when an index lacks a payment, or nil for any other error. Whether it would have had it is for checkHeld to say.
func notFound(err error) *api.IndexAsOf {
	if failure, ok := errors.AsType[*api.IndexError](err); ok && (failure.Reason == api.IndexNotFound || failure.Reason == api.IndexNotHeld && failure.AsOf != nil) {
		return cmp.Or(failure.AsOf, new(api.IndexAsOf))
	}
	return nil
}

// checkHeld fails if the index would lack the payment even if it had been made.
func (r *refundable) checkHeld(ctx context.Context, status *api.IndexStatus, asOf *api.IndexAsOf) error {
	since, err := r.heldSince(ctx, status, r.payee)
	if expiry, since := r.id.Expiry(), max(since, asOf.Since); since != 0 && (expiry == chain.Never || since > api.TimeOf(expiry.FirstSlot())) {
		return &api.IndexError{Reason: api.IndexNotHeld, Message: fmt.Sprintf("the payment may have been made before %s, where this index begins", since.Time().Format(time.RFC3339))}
	}
	return err
}

// heldSince fails unless the index shows an account.
func (r *refundable) heldSince(ctx context.Context, status *api.IndexStatus, account chain.Address) (api.Timestamp, error) {
	if !status.Limited && status.Scope.IsAll() {
		return 0, nil
	}
	page, err := r.index.History(ctx, account, HistoryQuery{Query: Query{Limit: 1}})
	return page.AsOf.Since, err
}

func (r *refundable) checkOriginal(isRefund bool) error {
	o := &r.original.Receipt.Receipt
	chains := lineage(r.client.Network())
	madeIn := slices.IndexFunc(chains, func(n *chain.Network) bool { return o.Consistent(n.ID) })
	received, isPayee := o.PartFor(r.payee)
	switch {
	case o.Payer == chain.Address{}:
		return fmt.Errorf("%w: it issued new money, and has no payer", ErrNotRefundable)
	case o.Act != nil:
		return fmt.Errorf("%w: it is an act, such as a seizure; give the money back with a payment", ErrNotRefundable)
	case o.ID != r.id || madeIn < 0:
		return fmt.Errorf("%w: the index gave terms that do not belong to the payment's id", chain.ErrProof)
	case o.Outcome != chain.Paid:
		return fmt.Errorf("%w: it was %v", ErrNotRefundable, o.Outcome)
	case isRefund:
		return fmt.Errorf("%w: it is a refund itself", ErrNotRefundable)
	case o.IsHold() || o.IsRelease():
		return fmt.Errorf("%w: a %s pays nobody; refund a capture by its own id", ErrNotRefundable, o.Kind().Name)
	case !isPayee:
		return fmt.Errorf("%w: %w, %s", ErrNotRefundable, ErrNotPayee, o.Payee)
	}
	r.received, r.madeIn = received, chains[madeIn].ID
	return nil
}

func (r *refundable) pause(ctx context.Context) error {
	if r.client.nodes.isClosed() {
		return ErrClosed
	}
	if !wait.For(ctx, indexPoll) {
		return fmt.Errorf("waiting for the index to catch up with the chain: %w", ctx.Err())
	}
	return nil
}

func (r *refundable) exceeded(left chain.Amount) error {
	return fmt.Errorf("%w: %v of %v", ErrExceedsPayment, left, r.received)
}

func (r *refundable) lacksRefunds() error {
	return &api.IndexError{Reason: api.IndexNotHeld, Message: fmt.Sprintf("this index's refunds by %v are not those that the ledger has counted: use one that has them all", r.payee)}
}

// A refundState is what the next refund builds on.
type refundState struct {
	book     chain.RefundBook
	evidence chain.RefundEvidence
	made     refunds
	asOf     api.IndexAsOf
}

// state returns that as of some seq or later. It fails with errRefundAgain while the index is behind.
func (r *refundable) state(ctx context.Context, notBefore uint64) (*refundState, error) {
	if r.original.IsRefund() {
		return nil, fmt.Errorf("%w: it claims to be a refund itself", ErrNotRefundable)
	}
	answer, err := r.index.Tally(ctx, r.id, r.payee, notBefore)
	if err != nil {
		return nil, err
	}
	if r.client.Network().CommitteeOf(answer.Epoch) == nil {
		_, _ = r.client.Status(ctx) // It teaches the client the latest epoch, or the next attempt tries again.
	}
	if !r.client.Network().CommitteeOf(answer.Epoch).Version().Rules().CapsRefunds { // No tally covers the refunds of earlier versions.
		return nil, errRefundAgain
	}
	made, _, err := r.list(ctx, Query{Level: chain.Provisional})
	if err != nil {
		return nil, err
	}
	if tally := answer.Path.Tally; made.tally() != tally {
		if tally != r.unmatched {
			r.unmatched, r.mismatches = tally, 0
		}
		if r.mismatches++; r.mismatches > mostMismatches {
			return nil, r.lacksRefunds()
		}
		return nil, errRefundAgain
	}
	return &refundState{answer.Book, chain.RefundEvidence{Chain: r.madeIn, Original: r.original.Receipt.Receipt, Path: answer.Path}, made, answer.AsOf}, nil
}

// list returns the payee's refunds of the payment, and the time up to which the index is sure to have them all.
func (r *refundable) list(ctx context.Context, query Query) (all refunds, finalTime time.Time, _ error) {
	for query.Limit = 1000; ; {
		page, err := r.index.Refunds(ctx, r.id, query)
		if err != nil {
			return nil, time.Time{}, err
		}
		for i := range page.Payments {
			if p := &page.Payments[i]; p.Reverses(&r.original.Receipt.Receipt) && p.Payer == r.payee { // Each payee refunds its own part.
				all = append(all, receiptIn(p))
			}
		}
		if query.Page = page.Next; page.Next == "" { // The oldest come first, so the last page says how far the list is complete.
			return all, page.AsOf.FinalTime.Time(), nil
		}
	}
}

// refunds holds some of one payment's, the oldest first.
type refunds []Receipt

// named returns the paid refund that has the reference. A seizure's is no name of the payee's.
func (all refunds) named(reference string) (Receipt, bool) {
	i := slices.IndexFunc(all, func(r Receipt) bool { return r.Outcome == chain.Paid && r.Reference == reference && r.Act == nil })
	if i < 0 {
		return Receipt{}, false
	}
	return all[i], true
}

// leftOf returns what the refunds leave of an amount. Those from before version 5 may have gone beyond it.
func (all refunds) leftOf(amount chain.Amount) chain.Amount {
	for i := range all {
		if all[i].Outcome == chain.Paid {
			amount -= min(all[i].Amount, amount)
		}
	}
	return amount
}

func (all refunds) tally() (tally chain.Tally) {
	for i := range all {
		if r := &all[i]; r.Outcome == chain.Paid && r.Details.OfRefund() {
			tally = tally.With(r.Amount, r.Reference)
		}
	}
	return tally
}

func (all refunds) areLocked() bool {
	return !slices.ContainsFunc(all, func(r Receipt) bool { return r.Level < chain.Locked })
}
