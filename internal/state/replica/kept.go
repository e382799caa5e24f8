package replica

import (
	"errors"

	"kestrel/api"
	"kestrel/chain"
)

// ErrLacksBase means that the node cannot say what the successor has kept.
var ErrLacksBase = errors.New("this node's chain does not reach the base of the successor, or is on another side of a fork")

// Kept is the history of an ended chain as its successor has kept it. The node may have locked more, which no longer counts.
type Kept struct {
	chain *Chain
	feed  *Feed
	// replica is nil on a sliced node, which can use only Base and Next.
	replica *Reader
	base    *chain.Header
}

// Kept fails with ErrEnded while the node knows of no successor, and then with ErrLacksBase until it has locked the base.
func (r *Reader) Kept() (*Kept, error) {
	base, err := r.keptBase()
	if err != nil {
		return nil, err
	}
	return &Kept{r.Chain, r.Feed, r, base}, nil
}

func (c *Chain) keptBase() (*chain.Header, error) {
	base := c.ending.Base()
	if base == nil {
		return nil, ErrEnded
	}
	if own, ok := c.forks.LockedAt(base.Seq); !ok || own != base.Hash {
		return nil, ErrLacksBase
	}
	return base, nil
}

// Base returns the last partial block that is kept.
func (k *Kept) Base() *chain.Header { return k.base }

// Has reports whether there is such a receipt of the node's, and the successor has kept it.
func (k *Kept) Has(receipt *api.Receipt) bool { return receipt != nil && receipt.Seq <= k.base.Seq }

// PaymentSince is as in Payments. A purchase without a receipt up to the base has expired, whatever its expiry: nothing more executes.
func (k *Kept) PaymentSince(shown Cursor, id chain.ID, proof bool) (api.Payment, error) {
	answer, err := k.replica.Payments.PaymentSince(shown, id, 0, proof)
	if err != nil && !errors.Is(err, ErrOfParent) {
		return answer, err
	}
	revoked := answer.Revoked || shown != Cursor{} && shown.Head() > k.base.Seq
	if !k.Has(answer.Receipt) {
		answer, err = api.Payment{ID: id, State: api.StateExpired}, k.replica.Payments.checkNotOfParent(id)
	}
	if answer.Receipt == nil || answer.Receipt.Outcome == chain.Declined {
		answer.Scope = api.ScopePurchase
	}
	answer.AsOf.Position, answer.Revoked = k.base.Position(), revoked
	return answer, err
}

// Next is as in Reader, and ends with the lock of the base.
func (k *Kept) Next(c Cursor) (Step, bool) {
	r, base := k.chain, k.base
	if _, undone := k.feed.Undone(c); undone || c.locked > base.Seq {
		return k.reset(true), true
	}
	step, ok := k.feed.Next(c)
	switch {
	case ok && step.Position.Seq <= base.Seq && (step.Type != api.EventLocked || c.Head() <= base.Seq):
		return step, true
	case ok && step.Type == api.EventReset:
		return k.reset(step.Conflict), step.Conflict || c.locked < base.Seq
	case c.Head() > base.Seq:
		return *r.published.Load().revocation(c, base), true
	case c.Head() == base.Seq && c.locked < base.Seq:
		lock := newStep(api.EventLocked, base, c.lock(base.Seq))
		lock.Certificate = r.ending.BaseLock()
		return *lock, true
	}
	return Step{}, false
}

func (k *Kept) reset(conflict bool) Step {
	step := newStep(api.EventReset, k.base, cursorAfter(k.base))
	step.Conflict = conflict
	return *step
}
