package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
	"kestrel/internal/verdict"
	"kestrel/internal/wait"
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

const (
	// refundWindow is a number of seconds. All refunds expire at a multiple of it, in every client.
	refundWindow = 30
	// indexPoll is the pause before asking an index again that is behind.
	indexPoll = 100 * time.Millisecond
)

// Refund pays money back to a payment's payer, and returns once that has reached the level. The key is the payee's.
//
// It is safe to call again after any error, however late, and from several processes at once. A payment
// gets one refund for each reference, and its refunds never add up to more than its amount.
// A repeated call returns the first one's receipt. That lacks a Proof, and is the index's word, only if the nodes in reach have pruned it.
//
// The clients keep that limit, and the ledger does not: whoever has the key can pay any amount and call it a refund.
// The index must be one that you trust. While it is behind the chain, Refund waits for it.
// "Refunding safely" in docs/protocol.md explains how it works.
//
// The error is one of the three refusals above, [ErrDoubtfulName], one of [Client.Pay]'s, or the index's. An index that cannot know of the payment gives [api.IndexNotHeld].
func (c *Client) Refund(ctx context.Context, key Signer, index *Index, refund Refund, level chain.Level) (Receipt, error) {
	if err := cmp.Or(refund.check(), checkLevel(level)); err != nil {
		return Receipt{}, err
	}
	refund.Reference = cmp.Or(refund.Reference, "refund")
	if !refund.Payment.WellFormed() {
		refund.Payment = chain.TransferID(chain.Hash(refund.Payment))
	}
	ctx = ReadAs(ctx, key)
	began, err := c.Time(ctx)
	r := refunder{client: c, key: key, index: index, refund: refund, level: level, began: began}
	if err == nil {
		err = r.awaitOriginal(ctx)
	}
	for err == nil {
		var receipt Receipt
		if receipt, err = r.attempt(ctx); verdictOn(err).Why != verdict.Expired && notFound(err) == nil { // Another index may have answered.
			return receipt, err
		}
		err = r.pause(ctx)
	}
	return Receipt{}, err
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
// Time is divided into windows, and a refund expires at the end of one. A refunder uses the window that the index's latest
// final block is in, so the index has every refund of the earlier windows. Within a window, the salt numbers the
// refunds from 0. The ledger executes only one for each number, so a refunder gets to a number only by learning of all before it.
type refunder struct {
	client *Client
	key    Signer
	index  *Index
	refund Refund
	level  chain.Level
	// began is the chain's time when the call was made.
	began time.Time

	original chain.Receipt
	// received is the part of the original that went to the owner of the key.
	received chain.Amount
}

// awaitOriginal finds the payment, which may be so new that the index does not have it yet.
func (r *refunder) awaitOriginal(ctx context.Context) error {
	for {
		status, err := r.index.Status(ctx)
		if err != nil {
			return err
		}
		if status.ChainID != r.client.Network().ID {
			return fmt.Errorf("%w: the index follows %s", ErrWrongChain, status.ChainID)
		}
		found, err := r.index.Payment(ctx, r.refund.Payment, chain.Locked)
		if err == nil {
			r.original = found.Payment.Receipt.Receipt
			if err := r.checkOriginal(found.Payment.IsRefund); err != nil {
				return err
			}
			return cmp.Or(r.checkAmount(ctx, &found.Payment), r.checkRefundsHeld(ctx, &status))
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
			return cmp.Or(r.checkHeld(ctx, &status, asOf), fmt.Errorf("%w: the index does not hold %s", ErrNotRefundable, r.refund.Payment))
		}
		if err := r.pause(ctx); err != nil {
			return err
		}
	}
}

// notFound returns as of when an index lacks a payment, or nil for any other error. Whether it would have had it is for checkHeld to say.
func notFound(err error) *api.IndexAsOf {
	if failure, ok := errors.AsType[*api.IndexError](err); ok && (failure.Reason == api.IndexNotFound || failure.Reason == api.IndexNotHeld && failure.AsOf != nil) {
		return cmp.Or(failure.AsOf, new(api.IndexAsOf))
	}
	return nil
}

// checkHeld fails if the index would lack the payment even if it had been made.
func (r *refunder) checkHeld(ctx context.Context, status *api.IndexStatus, asOf *api.IndexAsOf) error {
	if expiry := r.refund.Payment.Expiry(); asOf.Since != 0 && (expiry == chain.Never || asOf.Since > api.TimeOf(expiry.FirstSlot())) {
		return &api.IndexError{Reason: api.IndexNotHeld, Message: fmt.Sprintf("the payment may have been made before %s, where this index begins", asOf.Since.Time().Format(time.RFC3339))}
	}
	return r.checkAccountHeld(ctx, status, r.key.Account())
}

// checkRefundsHeld fails unless the index has all earlier refunds. It keeps a split for any one party, but a refund only for its own two.
func (r *refunder) checkRefundsHeld(ctx context.Context, status *api.IndexStatus) error {
	if r.received == r.original.Total() { // The payment has no other party.
		return nil
	}
	err := r.checkAccountHeld(ctx, status, r.key.Account())
	if err != nil && r.checkAccountHeld(ctx, status, r.original.Source()) == nil {
		return nil
	}
	return err
}

func (r *refunder) checkAccountHeld(ctx context.Context, status *api.IndexStatus, account chain.Address) error {
	if !status.Limited && status.Scope.Share == nil && len(status.Scope.Accounts) == 0 {
		return nil
	}
	_, err := r.index.History(ctx, account, HistoryQuery{Query: Query{Limit: 1}}) // It refuses an account that it does not show.
	return err
}

func (r *refunder) checkOriginal(isRefund bool) error {
	o := &r.original
	var isPayee bool
	r.received, isPayee = o.PartFor(r.key.Account())
	switch {
	case o.Payer == chain.Address{}:
		return fmt.Errorf("%w: it issued new money, and has no payer", ErrNotRefundable)
	case o.Act != nil: // No index counts its refunds, so none could be repeated safely.
		return fmt.Errorf("%w: it is an act, such as a seizure; give the money back with a payment", ErrNotRefundable)
	// A transfer's id does not cover its payer, so only a purchase can be checked against its id.
	case o.ID != r.refund.Payment || o.ID.Expiry() != chain.Never && !r.isConsistent(o):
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
	return nil
}

// checkAmount demands a proof of a payment that claims to be a refund, since its id leaves its amount out.
func (r *refunder) checkAmount(ctx context.Context, original *api.IndexedPayment) error {
	if original.Refunds == (chain.ID{}) {
		return nil
	}
	proven, err := r.client.confirmIndexed(ctx, r.index, Receipt{Receipt: original.Receipt, Level: original.Level, ChainID: original.ChainID}, chain.Locked)
	if err == nil && proven.Proof == nil {
		return fmt.Errorf("%w: it claims to be a refund, and no node in reach can prove its amount any more; name an archive", ErrNotRefundable)
	}
	return err
}

// isConsistent reports whether a receipt's id is that of its terms, in this chain or one that it goes on from.
func (r *refunder) isConsistent(receipt *chain.Receipt) bool {
	return slices.ContainsFunc(lineage(r.client.Network()), func(n *chain.Network) bool { return receipt.Consistent(n.ID) })
}

func (r *refunder) pause(ctx context.Context) error {
	if r.client.nodes.isClosed() {
		return ErrClosed
	}
	if !wait.For(ctx, indexPoll) {
		return fmt.Errorf("waiting for the index to catch up with the chain: %w", ctx.Err())
	}
	return nil
}

// attempt tries to refund within the index's present window. It fails with ErrExpired if the chain has left that window.
func (r *refunder) attempt(ctx context.Context) (Receipt, error) {
	settled, finalTime, err := r.settledRefunds(ctx)
	if err != nil {
		return Receipt{}, err
	}
	purchase := Purchase{ChainID: r.client.Network().ID, Purchase: chain.Purchase{
		Payer: r.key.Account(), Payee: r.original.Source(), Reference: r.refund.Reference, Refunds: r.original.ID,
		Expiry: chain.Expiry((finalTime.Unix()/refundWindow + 1) * refundWindow),
	}}
	for number := uint64(0); ; number++ {
		binary.BigEndian.PutUint64(purchase.Salt[:], number)
		if _, taken := settled[purchase.ID()]; taken {
			continue
		}
		if earlier, found := settled.named(r.refund.Reference); found {
			return r.repeat(ctx, earlier, settled.leftOf(r.received))
		}
		if purchase.Amount, err = r.amount(settled); err != nil {
			return Receipt{}, err
		}
		receipt, err := r.pay(ctx, purchase)
		lost, ok := errors.AsType[*SupersededError](err)
		if !ok {
			return receipt, err
		}
		settled[lost.By.ID] = lost.By
	}
}

// settledRefunds returns the payment's refunds, and the time up to which the index is sure to have them all.
func (r *refunder) settledRefunds(ctx context.Context) (settled refunds, finalTime time.Time, err error) {
	settled = refunds{}
	for query, more := (Query{Level: chain.Locked, WithDeclined: true, Limit: 1000}), true; more; {
		page, err := r.index.Refunds(ctx, r.original.ID, query)
		if err != nil {
			return nil, time.Time{}, err
		}
		for _, refund := range page.Payments {
			if refund.Reverses(&r.original) && refund.Payer == r.key.Account() { // Each payee refunds its own part.
				settled[refund.ID] = Receipt{Receipt: refund.Receipt, Level: refund.Level, ChainID: refund.ChainID}
			}
		}
		// The oldest come first, so the last page is the one that says how far the list is complete.
		finalTime, query.Page, more = page.AsOf.FinalTime.Time(), page.Next, page.Next != ""
	}
	return settled, finalTime, nil
}

// repeat answers a call whose refund has been made already. If that was for all the rest, nothing can be left.
func (r *refunder) repeat(ctx context.Context, earlier Receipt, left chain.Amount) (Receipt, error) {
	if r.refund.All && left > 0 || !r.refund.All && r.refund.Amount != earlier.Amount {
		return Receipt{}, fmt.Errorf("%w: %q gave back %v", ErrReferenceUsed, earlier.Reference, earlier.Amount)
	}
	return r.client.confirmIndexed(ctx, r.index, earlier, r.level)
}

// confirmIndexed returns the proven receipt of a payment that an index lists, or the index's word if the nodes in reach have pruned it.
func (c *Client) confirmIndexed(ctx context.Context, index *Index, listed Receipt, level chain.Level) (Receipt, error) {
	proven, err := c.confirm(ctx, &listed, level)
	if hasCode(err, api.CodePruned) && listed.Level < level { // An index calls a payment sealed only if it is asked at that level.
		if found, failure := index.Payment(ctx, listed.ID, level); failure == nil {
			listed.Level = found.Payment.Level
		}
	}
	switch {
	case hasCode(err, api.CodePruned) && listed.Level >= level:
		return listed, nil
	case SafeToPayAfresh(err), err == nil && proven.Purchase != listed.Purchase:
		return Receipt{}, fmt.Errorf("%w: the index lists the %s %s otherwise than the chain does", chain.ErrProof, listed.Kind().Name, listed.ID)
	}
	return proven, err
}

func (c *Client) confirm(ctx context.Context, listed *Receipt, level chain.Level) (Receipt, error) {
	if parent := c.parents.of(listed.ChainID); parent != nil {
		return c.nodes.raise(ctx, listed.ID, level)(parent.Receipt(ctx, listed.ID))
	}
	confirming := &pursuit{tour: c.nodes.tour(), id: listed.ID}
	confirming.OnPruned = retry.AskThoseInReach
	return confirming.reach(ctx, level)
}

func (r *refunder) amount(settled refunds) (chain.Amount, error) {
	left := settled.leftOf(r.received)
	if left == 0 || r.refund.Amount > left {
		return 0, fmt.Errorf("%w: %v of %v", ErrExceedsPayment, left, r.received)
	}
	if r.refund.All {
		return left, nil
	}
	return r.refund.Amount, checkNewName(r.refund.Reference, func(name string) bool { _, used := settled.named(name); return used })
}

// pay fails with a *SupersededError if another call had the purchase's number.
func (r *refunder) pay(ctx context.Context, purchase Purchase) (Receipt, error) {
	now, err := r.client.Time(ctx)
	if err != nil {
		return Receipt{}, err
	}
	if !now.Before(purchase.Expiry.Time()) {
		return Receipt{}, ErrExpired
	}
	receipt, err := r.client.paying(r.key, purchase).reach(ctx, r.level)
	if decline, ok := errors.AsType[*DeclinedError](err); ok && decline.Receipt.Time.Time().Before(r.began) {
		// An earlier call may have sent the same terms. Since then the account may have been topped up, or the refund made.
		return Receipt{}, &SupersededError{By: decline.Receipt}
	}
	return receipt, err
}

// refunds holds one payment's refunds by their ids. All are locked or final, and paid or declined.
type refunds map[chain.ID]Receipt

// named returns the paid refund that has the reference.
func (all refunds) named(reference string) (Receipt, bool) {
	for id := range all {
		if all[id].Outcome == chain.Paid && all[id].Reference == reference {
			return all[id], true
		}
	}
	return Receipt{}, false
}

// leftOf returns what the refunds leave of an amount. Those that were made by hand may have gone beyond it.
func (all refunds) leftOf(amount chain.Amount) chain.Amount {
	for id := range all {
		if all[id].Outcome == chain.Paid {
			amount -= min(all[id].Amount, amount)
		}
	}
	return amount
}
