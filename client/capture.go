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
// What it signs rests on the proven receipts of the hold and its steps, or on its proven record. Where neither is to be had, that takes the word of two nodes.
// A client's only node must be seconded by the index, wherever a false record could change what is paid.
//
// Any other error is one of the two above, [ErrNotSealed], or one of [Client.Pay]'s. It is never [ErrExpired], and a decline is Unsettled, since another call's attempt may be on its way.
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
	// no is an attempt's decline or denial. It is the answer only if the hold then shows that no other call has made the capture.
	no       error
	expiries int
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
	hold, err := c.client.Hold(ctx, c.Hold, chain.Provisional)
	if errors.Is(err, ErrHoldClosed) {
		hold, err = c.awaitHold(ctx)
	}
	if errors.Is(err, ErrHoldClosed) {
		receipt, verdict := c.recall(ctx)
		if !leavesClosureInDoubt(verdict) {
			return receipt, verdict
		}
		if hold, err = c.confirmedHold(ctx); errors.Is(err, ErrHoldClosed) {
			return Receipt{}, verdict
		}
	} else if err == nil {
		hold, err = c.verify(ctx, &hold)
	}
	switch {
	case errors.Is(err, ErrHoldClosed):
		return c.recall(ctx)
	case err != nil:
		return Receipt{}, err
	case hold.Payee != c.key.Account():
		return Receipt{}, notThePayee(hold.Payee)
	}
	if earlier, found := hold.CaptureNamed(c.Reference); found {
		return c.repeat(ctx, &hold, earlier)
	}
	return c.pay(ctx, &hold)
}

// errIndexFailed is wrapped by the verdict on a closed hold, if its index gave no answer.
var errIndexFailed = errors.New("the index could not tell")

// leavesClosureInDoubt reports whether a verdict of recall lacks the index's word that the hold is closed.
func leavesClosureInDoubt(verdict error) bool {
	if closed, ok := errors.AsType[*HoldClosedError](verdict); ok {
		return closed.Status == nil || closed.Status.State == api.HoldOpen
	}
	return errors.Is(verdict, errIndexFailed)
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

func (c *capturer) confirmedHold(ctx context.Context) (chain.Hold, error) {
	found, err := c.client.confirmedRecord(ctx, chain.HoldKey(c.Hold))
	if err != nil {
		return chain.Hold{}, fmt.Errorf("checking the hold: %w", err)
	}
	hold, err := holdIn(&found, c.Hold)
	if err == nil && found.Proof == nil && c.client.hasOneNode() && c.couldBeMisledBy(&hold) && !c.indexAgrees(ctx, &hold) {
		return chain.Hold{}, errHoldInDoubt
	}
	return hold, err
}

var errHoldInDoubt = errors.New("nothing was taken, because only one node vouches for the hold's amount and parts: name a second node, or an index that has the hold")

// couldBeMisledBy reports whether the ledger would accept a wrong capture that was built on a false record.
func (c *capturer) couldBeMisledBy(hold *chain.Hold) bool {
	_, repeated := hold.CaptureNamed(c.Reference)
	return !repeated && (c.All || c.Amount != 0 && len(hold.Parts) > 0 && !c.client.protocol().Rules().OwnPartsAreRaised)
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
	case SafeToPayAfresh(err):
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
	now, err := c.client.Time(ctx)
	if err != nil {
		return Receipt{}, err
	}
	terms, err := c.terms(hold, chain.ExpiryAt(now.Add(lifetimeFor(c.key))))
	if err != nil {
		return Receipt{}, fmt.Errorf("%w: %w", ErrCaptureRefused, err)
	}
	paying := c.client.paying(c.key, Purchase{ChainID: c.client.Network().ID, Purchase: terms})
	receipt, err := paying.reach(ctx, c.level)
	decline, declined := errors.AsType[*DeclinedError](err)
	if declined {
		c.client.known.saw(chain.Final, decline.Receipt.Seq)
		decline.Unsettled = true
	}
	switch why := verdictOn(err).Why; {
	case declined && (decline.Receipt.Reason == chain.HoldClosed || decline.Receipt.Reason == chain.CaptureMismatch):
		c.leastSteps = max(c.leastSteps, len(hold.Captures)+1)
	case why == verdict.Declined, why == verdict.Denied:
		c.no = err
	case why == verdict.Expired:
		if c.expiries++; c.expiries == captureAttempts {
			return Receipt{}, &UndecidedError{Cause: errOwnAttemptExpired}
		}
	default:
		return receipt, err
	}
	return Receipt{}, errHoldChanged
}

// captureAttempts is how many of a call's attempts may expire before it gives up.
const captureAttempts = 3

var errOwnAttemptExpired = errors.New("this call's attempt has expired, but another call may have done the same")

func (c *capturer) terms(hold *chain.Hold, expiry chain.Expiry) (chain.Purchase, error) {
	plain := chain.Purchase{Payer: hold.Payee, Payee: hold.Payee, Amount: c.Amount, Reference: c.Reference, Expiry: expiry}
	_, _ = rand.Read(plain.Salt[4:]) // It never fails. The first bytes stay zero, as no request's are.
	if _, taken := hold.CaptureNamed(hold.Reference); !taken {
		plain.Reference = cmp.Or(c.Reference, hold.Reference)
	}
	if c.releases() {
		return plain.WithRelease(hold.ID, hold.Payer)
	}
	if c.All {
		plain.Amount = hold.Held
	}
	if plain.Amount > hold.Held {
		return chain.Purchase{}, fmt.Errorf("%w, which is %v", chain.ErrExceedsHold, hold.Held)
	}
	isNamed := func(part chain.Part) bool {
		return slices.ContainsFunc(c.Parts, func(named chain.Part) bool { return named.Payee == part.Payee })
	}
	due := slices.DeleteFunc(hold.PartsOf(plain.Amount), isNamed)
	terms, err := plain.WithCapture(chain.Capture{
		Hold: hold.ID, From: hold.Payer, Parts: append(due, c.Parts...), KeepOpen: c.KeepOpen, Raised: len(c.Parts),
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
		} else if err != nil {
			err = ErrCapturedBefore
		}
	}
	return receipt, err
}

// recall asks the index for the receipt of an earlier call like this one.
func (c *capturer) recall(ctx context.Context) (Receipt, error) {
	if c.index == nil {
		return Receipt{}, &HoldClosedError{Unknown: errors.New("none was named")}
	}
	known, err := c.askIndex(ctx)
	if failure, ok := errors.AsType[*api.IndexError](err); ok && (failure.Reason == api.IndexNotFound || failure.Reason == api.IndexNotHeld) {
		return Receipt{}, &HoldClosedError{Unknown: err}
	} else if err != nil {
		return Receipt{}, fmt.Errorf("the hold has closed, perhaps by an earlier call like this one; try again, because %w: %w", errIndexFailed, err)
	} else if known.Payment.Payee != c.key.Account() {
		return Receipt{}, notThePayee(known.Payment.Payee)
	}
	i := slices.IndexFunc(known.Steps, func(step api.IndexedPayment) bool { return c.madeBy(&step.Purchase, known.Payment.Hold) })
	if i < 0 {
		return Receipt{}, &HoldClosedError{Status: known.Payment.Hold}
	}
	step := &known.Steps[i]
	return c.client.confirmIndexed(ReadAs(ctx, c.key), c.index, Receipt{Receipt: step.Receipt, Level: step.Level, ChainID: step.ChainID}, c.level)
}

// askIndex waits until the index has all that the client knows to be final.
func (c *capturer) askIndex(ctx context.Context) (api.HoldAnswer, error) {
	index := *c.index
	index.ChainID = c.client.Network().ID
	for query := (Query{Level: chain.Final, NotBefore: c.client.known.saw(chain.Final, 0)}); ; {
		known, err := index.hold(ReadAs(ctx, c.key), c.Hold, query)
		if failure, ok := errors.AsType[*api.IndexError](err); !ok || failure.Reason != api.IndexBehind || !wait.For(ctx, indexPoll) {
			return known, err
		}
	}
}

// madeBy reports whether a step of the hold did what this call asks for. Only a capture of All needs the status.
func (c *capturer) madeBy(step *chain.Purchase, status *api.HoldStatus) bool {
	terms := step.Capture()
	sameAmount := step.Total() == c.Amount
	if c.All {
		sameAmount = status.Released == 0
	}
	return terms.Hold == c.Hold && sameAmount && terms.KeepOpen == c.KeepOpen && (c.Reference == "" || c.Reference == step.Reference) && c.namesPartsOf(step)
}

// namesPartsOf reports whether the call that made a step named the same parts as this one, in any order.
func (c *capturer) namesPartsOf(step *chain.Purchase) bool {
	terms := step.Capture()
	named := terms.Parts[len(terms.Parts)-terms.Raised:]
	return len(named) == len(c.Parts) && !slices.ContainsFunc(named, func(part chain.Part) bool { return !slices.Contains(c.Parts, part) })
}
