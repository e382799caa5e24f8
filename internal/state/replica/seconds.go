package replica

import (
	"fmt"
	"math"

	"kestrel/chain"
	"kestrel/internal/state/indexrow"
	"kestrel/internal/state/prints"
	"kestrel/internal/state/store"
)

// nodeKey orders the nodes of the tree of seconds by the last expiry whose proof needs them, so that pruning deletes a prefix.
func nodeKey(s prints.Span) uint64 {
	return firstNodeKey(chain.Expiry(s.Parent().End()-1)) | uint64(s.Level)<<1 | s.First>>s.Level&1
}

func firstNodeKey(needed chain.Expiry) uint64 { return uint64(needed) << 8 }

// mostRehashed is how many bytes of rows one proof may read to make up for nodes that are missing. The next goes on from there.
const mostRehashed = 64 << 20

var errLacksSeconds = fmt.Errorf("some of the history from that expiry on is %w", ErrPruned)

// A secondsTree reads the tree of seconds. The store has each node that is not empty, unless a jump skipped it. It then follows from
// the rows of the history index. A node that is neither stored nor has any rows counts as empty, so check each path against a root.
type secondsTree struct {
	store *store.Store
	// Only the seconds from first up to end count.
	first, end uint64
	// whole reports whether the rows of a span are complete.
	whole func(prints.Span) bool
	// open has the seconds from end on, if the chain has ended.
	open map[chain.Expiry]*prints.Set
	// budget is as in mostRehashed.
	budget int
}

func (bs *Blocks) secondsTree(from, through chain.Expiry) *secondsTree {
	t := &secondsTree{store: bs.store, first: uint64(from), end: uint64(through) + 1, budget: mostRehashed}
	t.whole = func(s prints.Span) bool {
		return bs.published.Load().history.coversAll(chain.Expiry(max(s.First, t.first)), chain.Expiry(s.End()-1))
	}
	return t
}

// path returns the siblings of a second's leaf.
func (t *secondsTree) path(expiry chain.Expiry) (path []chain.Hash, _ error) {
	for s := (prints.Span{First: uint64(expiry)}); s.Level < chain.SecondBits; s = s.Parent() {
		sibling, err := t.node(s.Sibling())
		if err != nil {
			return nil, err
		}
		path = append(path, sibling)
	}
	return path, nil
}

func (t *secondsTree) node(s prints.Span) (hash chain.Hash, err error) {
	closed := s.End() <= t.end
	if s.End() <= t.first || s.First >= t.end && !t.hasOpen(s) {
		return hash, nil
	}
	if closed {
		if row, err := t.store.Get(store.Seconds, nodeKey(s)); err != nil || len(row) == len(hash) {
			copy(hash[:], row)
			return hash, err
		}
		if !t.hasRows(s) {
			return hash, nil
		}
	}
	whole := closed && t.whole(s) // Rows that are read before it is so may be incomplete.
	if hash, err = t.compute(s); err == nil && whole && t.whole(s) {
		err = t.store.Write([]store.Change{{Key: store.Key{Table: store.Seconds, N: nodeKey(s)}, Value: hash[:]}})
	}
	return hash, err
}

func (t *secondsTree) compute(s prints.Span) (chain.Hash, error) {
	if s.Level == 0 {
		set, err := t.set(chain.Expiry(s.First))
		if err != nil {
			return chain.Hash{}, err
		}
		return set.Root(), nil
	}
	left, right := s.Halves()
	a, err := t.node(left)
	if err != nil {
		return a, err
	}
	b, err := t.node(right)
	return chain.PrintsBranch(a, b), err
}

func (t *secondsTree) hasRows(s prints.Span) bool {
	_, last, ok := t.store.BoundsUpTo(store.Purchases, s.End()-1)
	return ok && last >= max(s.First, t.first)
}

func (t *secondsTree) hasOpen(s prints.Span) bool {
	for expiry := range t.open {
		if s.First <= uint64(expiry) && uint64(expiry) < s.End() {
			return true
		}
	}
	return false
}

// set returns one second's fingerprints, hashed.
func (t *secondsTree) set(expiry chain.Expiry) (*prints.Set, error) {
	switch {
	case t.open[expiry] != nil:
		return t.open[expiry], nil
	case uint64(expiry) >= t.end:
		return new(prints.Set), nil
	case !t.whole(prints.Span{First: uint64(expiry)}):
		return nil, errLacksSeconds
	case t.budget <= 0:
		return nil, fmt.Errorf("%w: it is still hashing old history", ErrBusy)
	}
	row, err := t.store.Get(store.Purchases, uint64(expiry))
	t.budget -= len(row) + 4<<10 // A small row costs a page too.
	set := prints.OfDistinct(indexrow.Prints(row))
	set.Root()
	return set, err
}

// hashSeconds stores the nodes that begin with the expiries which a gap has just indexed: those whose last slot is from one up to another.
// The index is complete from there until a third. What fails here is left to the proof that needs it.
func (hs *History) hashSeconds(from, indexed, until chain.Slot) {
	bs := hs.blocks
	bs.ledgerMu.RLock()
	indexedThrough := min((until - 1).ClosedThrough(), bs.ledger.ForgottenThrough())
	bs.ledgerMu.RUnlock()
	t := bs.secondsTree(bs.Network().ProvenFrom(), indexedThrough)
	lowest := max(uint64(from.Second())+1, t.first)
	t.whole = func(s prints.Span) bool { return max(s.First, t.first) >= lowest }
	t.budget = math.MaxInt
	t.fill(prints.Span{Level: chain.SecondBits}, lowest, uint64(indexed.Second()))
}

// fill stores the nodes within a span that begin from one second to another. It works upwards, since a snapshot may have brought the top.
func (t *secondsTree) fill(s prints.Span, first, last uint64) {
	if s.End() <= first || s.First > last || !t.hasRows(s) {
		return
	}
	if s.Level > 0 {
		left, right := s.Halves()
		t.fill(right, first, last)
		t.fill(left, first, last)
	}
	if s.End() <= t.end && t.whole(s) {
		_, _ = t.node(s)
	}
}
