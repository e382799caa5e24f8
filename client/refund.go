package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/verdict"
)

// A Refund gives back all or part of a payment.
type Refund struct {
	// Payment is the id of the payment to give back, or its Ethereum transaction's hash.
	Payment chain.ID
	// Amount is how much to give back. It must be above zero, unless All is set.
	Amount chain.Amount
	// All, in place of an Amount, gives back all that has not been refunded yet.
	All bool
	// Reference is the shop's name for this refund, and its idempotency key: a payment gets one refund under each name.
	// A refund with an Amount needs one. Otherwise the default is "refund".
	Reference string
}

func (r Refund) check() error {
	switch {
	case r.All == (r.Amount != 0):
		return errors.New("a refund needs either an Amount above zero, or All to give back all that is left")
	case !r.All && r.Reference == "":
		return errors.New("a refund with an amount needs a reference, which tells a retry from a second refund")
	}
	return chain.CheckReference(r.Reference)
}

// The reasons for which [Client.Refund] refuses.
var (
	ErrNotRefundable  = errors.New("the payment cannot be refunded")
	ErrExceedsPayment = errors.New("the refund is more than is left of the payment")
	ErrReferenceUsed  = errors.New("the payment has a refund of another amount under this reference")
)

var errRefundByHand = errors.New("a refund cannot be paid as a purchase, which would overlook earlier refunds: use Refund, or 'kestrel refund'")

// indexPoll is the pause before asking an index again that is behind.
const indexPoll = 100 * time.Millisecond

// mostResent is how often an attempt that the ledger found out of date is made again on the same tally, before the index is blamed.
// The tally may have been early, and not old: a revocation can put the refund that it builds on after the attempt.
const mostResent = 2

// errRefundAgain means that an attempt has moved no money, and that the next may.
var errRefundAgain = errors.New("the refund must be made again")

// Refund pays money back to a payment's payer, and returns once that has reached the level. The key is the payee's.
//
// It is safe to call again after any error, however late, and from several processes at once. A payment
// gets one refund for each reference, and the ledger lets its refunds add up to no more than its amount.
// A repeated call returns the first one's receipt. That lacks a Proof, and is the index's word, only if the nodes in reach have pruned it.
//
// A decline rules out the attempts that earlier calls left undecided: see [chain.Fence].
//
// The index must hold the payee's account. While it is behind the chain, Refund waits for it.
// A key that may only refund must also prove the payment, so for an old one the client needs an archive among its nodes.
// docs/refunds.md says more.
//
// The error is one of the three refusals above, [ErrDoubtfulName], one of [Client.Pay]'s, or the index's. An index that cannot know of the payment gives [api.IndexNotHeld].
func (c *Client) Refund(ctx context.Context, key Signer, index *Index, refund Refund, level chain.Level) (Receipt, error) {
	if err := cmp.Or(refund.check(), checkLevel(level)); err != nil {
		return Receipt{}, err
	}
	refund.Reference, ctx = cmp.Or(refund.Reference, "refund"), ReadAs(ctx, key)
	original, err := c.findRefundable(ctx, index, refund.Payment, key.Account())
	if err != nil {
		return Receipt{}, err
	}
	signedBy, known := keyOf(key)
	r := refunder{refundable: original, key: key, refund: refund, level: level, proves: known && signedBy != key.Account()}
	for err == nil {
		var receipt Receipt
		if receipt, err = r.attempt(ctx); verdictOn(err).Why != verdict.Expired && !mayCatchUp(err) {
			return receipt, err
		}
		err = r.pause(ctx)
	}
	return Receipt{}, err
}

// mayCatchUp reports whether an error may pass with time. Another index may have answered, which lacks the payment so far.
func mayCatchUp(err error) bool {
	failure, fromIndex := errors.AsType[*api.IndexError](err)
	return errors.Is(err, errRefundAgain) || notFound(err) != nil || fromIndex && failure.Reason == api.IndexBehind
}

// NamePayment makes a seizure count as a refund of a payment, so that the frozen account cannot give that back a second time.
// The seizure must go to the payment's payer, and take no more than is left to refund. Call it once the account is frozen.
func (c *Client) NamePayment(ctx context.Context, index *Index, seize *chain.Seize, payment chain.ID) error {
	original, err := c.findRefundable(ctx, index, payment, seize.Account)
	if err != nil {
		return err
	}
	if capped, err := c.capsRefunds(ctx); err != nil || !capped {
		return cmp.Or(err, fmt.Errorf("the chain runs version %d of the protocol, in which a seizure cannot name a payment", c.Network().Protocol))
	}
	state, err := original.state(ctx, 0)
	for mayCatchUp(err) {
		if err = original.pause(ctx); err == nil {
			state, err = original.state(ctx, 0)
		}
	}
	if err != nil {
		return err
	}
	if left := state.made.leftOf(original.received); seize.Amount > left {
		return original.exceeded(left)
	}
	return state.evidence.Seize(seize, state.book)
}

// refuseRefund lets an expired refund pass, since paying that only asks what became of it.
func (c *Client) refuseRefund(ctx context.Context, purchase *Purchase) error {
	if !purchase.IsRefund() {
		return nil
	}
	now, err := c.Time(ctx)
	if err == nil && now.Before(purchase.Expiry.Time()) {
		return errRefundByHand
	}
	return err
}

// A refunder makes one refund.
//
// Each attempt builds on the payment's tally, which covers all its refunds so far. The ledger declines the attempt unless that
// is still the tally. So whoever makes a refund has seen every earlier one, whatever the index says and whatever else is on its way.
type refunder struct {
	*refundable
	key    Signer
	refund Refund
	level  chain.Level

	// proves says that the key may need the payment's proof. Without one, unproven says why there is none.
	proves   bool
	prover   paymentProver
	unproven error
	// overtaken is the last attempt that the ledger found out of date, at the seq overtakenAt. It has been sent again so many times.
	overtaken   chain.RefundSwap
	overtakenAt uint64
	resent      int
	// fence is what the next attempt names, or zero if that has to be read.
	fence chain.Fence
	patience
}

func (r *refunder) attempt(ctx context.Context) (Receipt, error) {
	if capped, err := r.client.capsRefunds(ctx); err != nil {
		return Receipt{}, err
	} else if !capped {
		return r.attemptUncapped(ctx)
	}
	if r.fence == 0 {
		r.client.time.beginProof()
		r.fence = r.client.readFence(ctx, chain.RefundFenceKey(r.id, r.payee))
	}
	state, err := r.state(ctx, r.overtakenAt)
	if err != nil {
		return Receipt{}, err
	}
	earlier, repeats := state.made.named(r.refund.Reference)
	amount, refusal := r.amount(state.made)
	switch {
	case (repeats || refusal != nil) && !state.made.areLocked():
		return Receipt{}, errRefundAgain // A revocation could change the answer.
	case repeats:
		return r.repeat(ctx, earlier, state.made.leftOf(r.received))
	case refusal != nil:
		return Receipt{}, refusal
	}
	purchase, err := r.prepare(ctx, state, amount)
	if err != nil {
		return Receipt{}, err
	}
	receipt, err := r.client.paying(r.key, purchase).reach(ctx, r.level)
	return receipt, r.weigh(&purchase, err)
}

func (r *refunder) prepare(ctx context.Context, state *refundState, amount chain.Amount) (purchase Purchase, err error) {
	if r.proves && r.unproven == nil {
		if state.evidence.Paid, err = r.prover.prove(ctx, r.refundable, &state.evidence.Original); hasCode(err, api.CodePruned) {
			r.unproven = err // The key may not need it.
		} else if err != nil {
			return Purchase{}, err
		}
	}
	now, err := r.client.timeFor(ctx, r.fence)
	if err != nil {
		return Purchase{}, err
	}
	purchase = Purchase{ChainID: r.client.Network().ID, evidence: &state.evidence}
	purchase.Purchase, err = state.evidence.Refund(chain.Purchase{
		Payer: r.payee, Payee: r.original.Source(), Amount: amount, Reference: r.refund.Reference, Salt: newSalt(), Expiry: chain.ExpiryAt(now.Add(lifetimeFor(r.key))),
	}, state.book)
	if err = cmp.Or(err, new(purchase.unsigned(0, 0)).CheckEvidence()); err != nil {
		return Purchase{}, fmt.Errorf("%w from the index: %w", chain.ErrProof, err)
	}
	if swap, _ := purchase.RefundSwap(); swap.Book == r.overtaken.Book && swap.After == r.overtaken.After {
		if state.asOf.Locked < r.overtakenAt && r.overtakenAt <= state.asOf.Seq {
			return Purchase{}, errRefundAgain // The index may be on a branch that is about to be revoked.
		}
		if r.resent++; r.resent > mostResent {
			return Purchase{}, r.lacksRefunds()
		}
	} else {
		r.resent = 0
	}
	purchase.Purchase, err = purchase.WithRefundFence(r.fence)
	return purchase, err
}

// weigh returns what is left of an attempt's error.
func (r *refunder) weigh(purchase *Purchase, err error) error {
	if lost, overtaken := errors.AsType[*SupersededError](err); overtaken {
		if r.overtakenAt = lost.By.Seq; purchase.evidence.Paid == nil || r.prover.lastsUntil(lost.By.Seq) {
			r.overtaken, _ = purchase.RefundSwap()
		}
		return errRefundAgain
	}
	if decline, ok := errors.AsType[*DeclinedError](err); ok && decline.Receipt.Reason == chain.Overtaken {
		r.fence = 0
		return cmp.Or(r.bearOvertaking(r.client, &decline.Receipt), errRefundAgain)
	}
	if verdictOn(err).Why == verdict.Expired && mayPrompt(r.key) { // Each attempt may cost a prompt.
		return cmp.Or(r.bearExpiry(), err)
	}
	switch lacksRight := errors.Is(err, chain.KeyLacksRight); {
	case lacksRight && !r.proves:
		r.proves = true
		return errRefundAgain
	case lacksRight && r.unproven != nil:
		return fmt.Errorf("%w. A key that may only refund must prove the payment, and the nodes in reach have pruned it: name an archive", err)
	}
	return err
}

// repeat answers a call whose refund has been made already. If that was for all the rest, nothing can be left.
func (r *refunder) repeat(ctx context.Context, earlier Receipt, left chain.Amount) (Receipt, error) {
	if r.refund.All && left > 0 || !r.refund.All && r.refund.Amount != earlier.Amount {
		return Receipt{}, fmt.Errorf("%w: %q gave back %v", ErrReferenceUsed, earlier.Reference, earlier.Amount)
	}
	return r.client.confirmIndexed(ctx, r.index, earlier, r.level)
}

func (r *refunder) amount(made refunds) (chain.Amount, error) {
	left := made.leftOf(r.received)
	if left == 0 || r.refund.Amount > left {
		return 0, r.exceeded(left)
	}
	if r.refund.All {
		return left, nil
	}
	return r.refund.Amount, checkNewName(r.refund.Reference, func(name string) bool { _, used := made.named(name); return used })
}
