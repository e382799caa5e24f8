package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
	"kestrel/internal/verdict"
	"kestrel/internal/wait"
)

// A Capture takes all or part of a hold.
type Capture struct {
	// Hold is the id of the purchase that placed the hold.
	Hold chain.ID
	// Amount is how much to take, with the parts. It must be above zero, unless All is set.
	Amount chain.Amount
	// All, in place of an Amount, takes all that is still held.
	All bool
	// KeepOpen leaves the rest held for later captures. Otherwise the rest is released.
	KeepOpen bool
	// Reference is the shop's name for this capture, and its idempotency key: a hold gets one capture under each name.
	// KeepOpen needs one. Otherwise the default is the hold's own.
	Reference string
	// Parts come out of the amount. Those that the hold names are paid in proportion, and need not be listed.
	Parts []chain.Part
}

func (c *Capture) check() error {
	switch {
	case c.All == (c.Amount != 0):
		return errors.New("a capture needs either an Amount above zero, or All to take all that is held")
	case c.KeepOpen && c.All:
		return errors.New("a capture of All leaves nothing to keep open")
	case c.KeepOpen && c.Reference == "":
		return errors.New("a capture that keeps its hold open needs a reference, which tells a retry from a second capture")
	}
	return chain.CheckReference(c.Reference)
}

// The errors of [Client.Capture] and [Client.Release], beside a [HoldClosedError].
var (
	// ErrCaptureRefused means that the call does not fit the hold, and took nothing. It may wrap [chain.ErrExceedsHold] and its like.
	ErrCaptureRefused = errors.New("refused")
	// ErrCapturedBefore means that an earlier call has made this very capture, and that nobody in reach has its receipt any more.
	ErrCapturedBefore = errors.New("this capture was made earlier, and the nodes have pruned its receipt")
)

// Capture takes money of a hold, and returns once that has reached the level. The key signs for the hold's payee.
// If the hold is still on its way, Capture waits for it.
//
// It is safe to call again after any error, however late, and from several processes at once: the ledger takes nothing twice.
// A repeated call returns the first one's receipt. Once the hold is closed, only an index can find that. So if
// the index is nil or does not have the hold, the error is a [*HoldClosedError] that leaves open what closed the hold.
// At the level sealed, that error waits for a seal too.
//
// No node can mislead it into a wrong capture: what it signs rests on proofs, or names what the ledger must check.
// A decline rules out the attempts that earlier calls left undecided: see [chain.Fence]. Before version 5 of the protocol it is undecided instead.
//
// Any other error is one of the two above, [ErrNotSealed], or one of [Client.Pay]'s. It is never [ErrExpired].
func (c *Client) Capture(ctx context.Context, key Signer, index *Index, capture Capture, level chain.Level) (Receipt, error) {
	if err := capture.check(); err != nil {
		return Receipt{}, fmt.Errorf("%w: %w", ErrCaptureRefused, err)
	}
	return (&capturer{client: c, key: key, index: index, Capture: capture, level: level}).run(ctx)
}

// Release gives all that is left of a hold back to its payer. Otherwise it is like [Client.Capture].
func (c *Client) Release(ctx context.Context, key Signer, index *Index, hold chain.ID, level chain.Level) (Receipt, error) {
	return (&capturer{client: c, key: key, index: index, Capture: Capture{Hold: hold}, level: level}).run(ctx)
}

// A capturer makes one capture. A release is one that takes nothing.
type capturer struct {
	client *Client
	key    Signer
	index  *Index
	Capture
	level chain.Level
	// leastSteps is how many steps a node must show, to be past every record that led to a decline.
	leastSteps int
	// fence is what the next attempt names. It is read with the hold.
	fence chain.Fence
	// no is an attempt's denial, or a decline that did not fence. It is the answer only if the hold then shows that no other call has made the capture.
	no error
	// closed says that a decline has proven the hold closed, and unproven that its record is only a node's word.
	closed, unproven bool
	// doubts counts the times that the ledger has contradicted a node.
	doubts int
	patience
}

func (c *capturer) releases() bool { return !c.All && c.Amount == 0 }

// errHoldChanged means that an attempt took nothing, and the hold may no longer be as it was read.
var errHoldChanged = errors.New("the hold has changed")

func (c *capturer) run(ctx context.Context) (Receipt, error) {
	if err := cmp.Or(checkLevel(c.level), checkHoldID(c.Hold)); err != nil {
		return Receipt{}, fmt.Errorf("%w: %w", ErrCaptureRefused, err)
	}
	for {
		if receipt, err := c.attempt(ctx); !errors.Is(err, errHoldChanged) {
			return receipt, c.sealVerdict(ctx, err)
		}
		if !wait.For(ctx, chain.PartialInterval) {
			return Receipt{}, ctx.Err()
		}
	}
}

// sealVerdict holds back an error that speaks of the hold's fate until that is sealed, if the call asks for a seal.
func (c *capturer) sealVerdict(ctx context.Context, verdict error) error {
	if c.level != chain.Sealed || !errors.Is(verdict, ErrHoldClosed) && !errors.Is(verdict, ErrCapturedBefore) {
		return verdict
	}
	found, err := c.client.Records(ctx, chain.Final, chain.HoldKey(c.Hold))
	if err == nil {
		_, err = c.client.AwaitSeal(ctx, found.AsOf.Position)
	}
	return cmp.Or(err, verdict)
}

func (c *capturer) attempt(ctx context.Context) (Receipt, error) {
	hold, err := c.readHoldAndFence(ctx)
	if errors.Is(err, ErrHoldClosed) {
		hold, err = c.awaitHold(ctx)
	}
	if err == nil {
		hold, err = c.verify(ctx, &hold)
	}
	switch {
	case errors.Is(err, ErrHoldClosed):
		return c.afterClosure(ctx)
	case err != nil:
		return Receipt{}, err
	}
	receipt, err := c.take(ctx, &hold)
	if c.unproven && errors.Is(err, ErrCaptureRefused) {
		return c.doubtRefusal(ctx, &hold, err)
	}
	return receipt, err
}

func (c *capturer) take(ctx context.Context, hold *chain.Hold) (Receipt, error) {
	if hold.Payee != c.key.Account() {
		return Receipt{}, notThePayee(hold.Payee)
	}
	if earlier, found := hold.CaptureNamed(c.Reference); found {
		return c.repeat(ctx, hold, earlier)
	}
	return c.pay(ctx, hold)
}

func (c *capturer) readHoldAndFence(ctx context.Context) (chain.Hold, error) {
	keys := []chain.RecordKey{chain.HoldKey(c.Hold)}
	if c.fence = c.client.firstFence(); c.fence != 0 {
		keys = append(keys, chain.HoldFenceKey(c.Hold, c.key.Account()))
		c.client.time.beginProof()
	}
	found, err := c.client.Records(ctx, chain.Provisional, keys...)
	if err != nil {
		return chain.Hold{}, err
	} else if c.fence != 0 {
		record, _ := found.Find(keys[1])
		c.fence = chain.FenceIn(record)
	}
	return holdIn(&found, c.Hold)
}

// verify returns the hold to build on, given what one node has said of it.
func (c *capturer) verify(ctx context.Context, said *chain.Hold) (chain.Hold, error) {
	if err := c.checkStepsLocked(ctx, said); err != nil {
		return chain.Hold{}, err
	}
	provable := len(said.Captures) >= c.leastSteps && !c.refusesInDoubt(said)
	if provable && c.matchesReceipts(ctx, said, briefly) {
		return *said, nil
	}
	hold, err := c.confirmedOnceFinal(ctx)
	if err != nil && !errors.Is(err, ErrHoldClosed) && provable && c.matchesReceipts(ctx, said, proofPatience) { // They may only have been slow.
		return *said, nil
	}
	return hold, err
}

func (c *capturer) confirmedOnceFinal(ctx context.Context) (chain.Hold, error) {
	if hold, err := c.confirmedHold(ctx); !errors.Is(err, ErrHoldClosed) {
		return hold, err
	}
	if _, err := c.placedHold(ctx, chain.Final); err != nil && !errors.Is(err, ErrHoldClosed) { // It may have been too new.
		return chain.Hold{}, err
	}
	return c.confirmedHold(ctx)
}

// refusesInDoubt reports whether a record rules the call out for a reason that receipts may not prove, such as its unit.
// They do prove that no more is held.
func (c *capturer) refusesInDoubt(hold *chain.Hold) bool {
	if _, repeated := hold.CaptureNamed(c.Reference); repeated {
		return false
	}
	_, err := c.terms(hold, c.Hold.Expiry())
	return err != nil && !errors.Is(err, chain.ErrExceedsHold)
}

// matchesReceipts reports whether a hold is just as its proven receipt and those of its steps made it.
// If the node has hidden steps or misstated the unit, the ledger declines what they rule out.
func (c *capturer) matchesReceipts(ctx context.Context, hold *chain.Hold, patience time.Duration) bool {
	left, listed := hold.Amount, map[chain.ID]bool{}
	for i, step := range hold.Captures {
		if i >= chain.MaxOpenCaptures || listed[step.ID] || step.Amount > left {
			return false
		}
		left, listed[step.ID] = left-step.Amount, true
	}
	if left != hold.Held {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	proofs, ctx := errgroup.WithContext(ctx)
	prove := func(id chain.ID, level chain.Level, matches func(*Receipt) bool) {
		proofs.Go(func() error {
			receipt, err := c.client.await(ctx, id, level, retry.AskThoseInReach)
			if err == nil && !matches(&receipt) {
				return chain.ErrProof
			}
			return err
		})
	}
	prove(c.Hold, chain.Provisional, func(placed *Receipt) bool {
		return placed.IsHold() && placed.Payer == hold.Payer && placed.Payee == hold.Payee &&
			placed.Reference == hold.Reference && placed.Total() == hold.Amount && slices.Equal(placed.Sale().Parts, hold.Parts)
	})
	for _, step := range hold.Captures {
		prove(step.ID, chain.Locked, func(made *Receipt) bool {
			named, _ := hold.CaptureNamed(made.Reference)
			return made.Capture().Hold == c.Hold && made.Capture().KeepOpen && made.Total() == step.Amount && named == step
		})
	}
	return proofs.Wait() == nil
}

// confirmedHold returns the final hold. That it is closed is only a node's word.
func (c *capturer) confirmedHold(ctx context.Context) (chain.Hold, error) {
	c.client.known.saw(chain.Final, c.client.known.saw(chain.Locked, 0))
	found, err := c.client.ProvenRecord(ctx, chain.HoldKey(c.Hold))
	if c.unproven = IsForbidden(err); c.unproven {
		found, err = c.client.Records(ctx, chain.Final, chain.HoldKey(c.Hold))
	}
	if err != nil && !errors.Is(err, ErrNoRecord) {
		return chain.Hold{}, fmt.Errorf("checking the hold: %w", err)
	}
	hold, err := holdIn(&found, c.Hold)
	if err == nil && c.unproven && c.couldBeMisledBy(&hold) && !c.indexAgrees(ctx, &hold) {
		return chain.Hold{}, errHoldInDoubt
	}
	return hold, err
}

var errHoldInDoubt = &UndecidedError{Cause: errors.New("this call took nothing, because only a node's word says what has become of the hold: name an index that has it")}

// couldBeMisledBy reports whether the ledger would accept a wrong capture that was built on a false record.
func (c *capturer) couldBeMisledBy(hold *chain.Hold) bool {
	_, repeated := hold.CaptureNamed(c.Reference)
	return !repeated && c.All && c.fence == 0
}

func (c *capturer) indexAgrees(ctx context.Context, hold *chain.Hold) bool {
	if c.index == nil {
		return false
	}
	known, err := c.askIndex(ctx)
	status := known.Payment.Hold
	return err == nil && status != nil && status.Held == hold.Held && slices.Equal(status.Parts, hold.Parts)
}

// checkStepsLocked fails with errHoldChanged while one of the hold's captures may yet be revoked. A call that built
// on such a step could be refused for nothing, or close the hold and so release what the step gave back.
func (c *capturer) checkStepsLocked(ctx context.Context, latest *chain.Hold) error {
	if len(latest.Captures) == 0 {
		return nil
	}
	locked, err := c.client.Hold(ctx, c.Hold, chain.Locked)
	if errors.Is(err, ErrHoldClosed) || err == nil && locked.Held != latest.Held {
		return errHoldChanged
	}
	return err
}

// ErrNotPayee is wrapped by the refusal of a capture, a release or a refund that is signed for the wrong account.
var ErrNotPayee = errors.New("the key is not that of its payee")

func notThePayee(payee chain.Address) error {
	return fmt.Errorf("%w: %w, %v", ErrCaptureRefused, ErrNotPayee, payee)
}

// awaitHold waits for a hold that the ledger does not show. It fails with ErrHoldClosed only once that is final.
func (c *capturer) awaitHold(ctx context.Context) (chain.Hold, error) {
	if hold, err := c.placedHold(ctx, chain.Provisional); !errors.Is(err, ErrHoldClosed) {
		return hold, err
	}
	_, err := c.placedHold(ctx, chain.Final)
	return chain.Hold{}, cmp.Or(err, errHoldChanged) // What has closed it may yet be revoked.
}

// placedHold reads the hold once its purchase has reached a level.
func (c *capturer) placedHold(ctx context.Context, level chain.Level) (chain.Hold, error) {
	switch placed, err := c.client.await(ctx, c.Hold, level, retry.AskThoseInReach); {
	case neverExecutes(err):
		return chain.Hold{}, fmt.Errorf("%w: no hold was placed with this id (%s)", ErrCaptureRefused, err.Error())
	case err == nil && !placed.IsHold():
		return chain.Hold{}, fmt.Errorf("%w: that is the id of a %s, and not of a hold", ErrCaptureRefused, placed.Kind().Name)
	case err != nil && !hasCode(err, api.CodePruned):
		return chain.Hold{}, err
	}
	return c.client.Hold(ctx, c.Hold, level)
}

func (c *capturer) pay(ctx context.Context, hold *chain.Hold) (Receipt, error) {
	if c.no != nil {
		return Receipt{}, c.no
	}
	receipt, err := c.send(ctx, func(expiry chain.Expiry) (chain.Purchase, error) { return c.terms(hold, expiry) })
	decline, declined := errors.AsType[*DeclinedError](err)
	switch why := verdictOn(err).Why; {
	case declined && decline.Receipt.Reason == chain.Overtaken:
		return Receipt{}, cmp.Or(c.bearOvertaking(c.client, &decline.Receipt), errHoldChanged)
	case declined && (decline.Receipt.Reason == chain.HoldClosed || decline.Receipt.Reason == chain.CaptureMismatch):
		if c.leastSteps = max(c.leastSteps, len(hold.Captures)+1); c.unproven {
			return Receipt{}, c.doubtNode()
		}
	case declined && decline.Receipt.PutsUpFence():
		return Receipt{}, err
	case declined && c.client.firstFence() != 0: // The chain has just switched.
	case declined:
		c.no = othersMayPay(decline)
	case why == verdict.Denied:
		c.no = err
	case why == verdict.Expired:
		return Receipt{}, cmp.Or(c.bearExpiry(), errHoldChanged)
	default:
		return receipt, err
	}
	return Receipt{}, errHoldChanged
}

// send makes one attempt, and notes what its decline proves.
func (c *capturer) send(ctx context.Context, termsBy func(chain.Expiry) (chain.Purchase, error)) (Receipt, error) {
	now, err := c.client.timeFor(ctx, c.fence)
	if err != nil {
		return Receipt{}, err
	}
	terms, err := termsBy(chain.ExpiryAt(now.Add(lifetimeFor(c.key))))
	if err != nil {
		return Receipt{}, fmt.Errorf("%w: %w", ErrCaptureRefused, err)
	}
	receipt, err := c.client.paying(c.key, Purchase{ChainID: c.client.Network().ID, Purchase: terms}).reach(ctx, c.level)
	if decline, declined := errors.AsType[*DeclinedError](err); declined {
		c.client.known.saw(chain.Final, decline.Receipt.Seq)
		c.closed = decline.Receipt.Reason == chain.HoldClosed && (c.fence != 0 || !c.unproven) // Without a fence, it also answers a wrong payer.
	}
	return receipt, err
}

func (c *capturer) terms(hold *chain.Hold, expiry chain.Expiry) (chain.Purchase, error) {
	plain := chain.Purchase{Payer: hold.Payee, Payee: hold.Payee, Amount: c.Amount, Reference: c.Reference, Expiry: expiry}
	_, _ = rand.Read(plain.Salt[4:]) // It never fails. The first bytes stay zero, as no request's are.
	if _, taken := hold.CaptureNamed(hold.Reference); !taken {
		plain.Reference = cmp.Or(c.Reference, hold.Reference)
	}
	if c.releases() {
		return plain.WithFencedRelease(hold.ID, hold.Payer, c.fence)
	}
	var held chain.Amount
	if c.All {
		plain.Amount, held = hold.Held, hold.Held
	}
	if plain.Amount > hold.Held {
		return chain.Purchase{}, fmt.Errorf("%w, which is %v", chain.ErrExceedsHold, hold.Held)
	}
	isNamed := func(part chain.Part) bool {
		return slices.ContainsFunc(c.Parts, func(named chain.Part) bool { return named.Payee == part.Payee })
	}
	due := slices.DeleteFunc(hold.PartsOf(plain.Amount), isNamed)
	terms, err := plain.WithCapture(chain.Capture{
		Hold: hold.ID, From: hold.Payer, Parts: append(due, c.Parts...), KeepOpen: c.KeepOpen, Raised: len(c.Parts), Fence: c.fence, Held: held,
	})
	if err == nil {
		err = hold.Fits(&terms)
	}
	if err == nil && c.KeepOpen {
		err = checkNewName(c.Reference, func(name string) bool { _, used := hold.CaptureNamed(name); return used })
	}
	return terms, err
}

// repeat answers a call whose reference an open hold remembers.
func (c *capturer) repeat(ctx context.Context, hold *chain.Hold, earlier chain.PastCapture) (Receipt, error) {
	differs := fmt.Errorf("%w: %w and other terms, which took %v; %v is still held", ErrCaptureRefused, chain.ErrCaptureRepeated, earlier.Amount, hold.Held)
	if earlier.Amount != c.Amount || !c.KeepOpen {
		return Receipt{}, differs
	}
	receipt, err := c.client.await(ctx, earlier.ID, c.level, retry.AskThoseInReach)
	switch {
	case SafeToPayAfresh(err): // It has been revoked.
		return Receipt{}, errHoldChanged
	case err == nil && !c.madeBy(&receipt.Purchase, nil):
		return Receipt{}, differs
	case hasCode(err, api.CodePruned):
		receipt, err = c.recall(ctx)
		if unlike, ok := errors.AsType[*HoldClosedError](err); ok && unlike.Status != nil {
			err = differs
		} else if err != nil && c.unproven {
			err = errHoldInDoubt
		} else if err != nil {
			err = ErrCapturedBefore
		}
	}
	return receipt, err
}
