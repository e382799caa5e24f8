package replica

import (
	"maps"
	"sync"

	"kestrel/chain"
	"kestrel/internal/state/prints"
	"kestrel/internal/state/store"
)

// maxUnmerged is how many final blocks may wait for their chores before Lock does those itself.
// Every one of them makes executing a payment a little slower.
const maxUnmerged = 3

// The backlog is the work that finality leaves behind. A final block stays a stack of
// layers until all that needs the ledger as of the block before is done: its root, its
// proofs, its checkpoint. So that work can go in small steps without a copy of the ledger.
type backlog struct {
	// base closes the block that the ledger holds, and unmerged the later final blocks.
	base     chain.Header
	unmerged []*Executed
	// state is what the base's root commits to, once that is computed.
	state *chain.State
	// roots holds the roots that the chain has yet to sign, by block.
	roots map[uint64]chain.Hash
	// signed is a block whose root is known to be certified, during a replay that has not got that far.
	signed uint64
	// capture says that the base is due for a checkpoint.
	capture bool
	// wanted is the block whose root StateRoot was last asked for.
	wanted uint64
	// chore is the one under way. Until it is finished, the ledger's base may be ahead of this one.
	chore *Chore
}

// nextChore returns nil if there is nothing to do.
func (r *Writer) nextChore() *Chore {
	b := &r.backlog
	proving := r.proofs.waitFor(b.base.Block)
	switch {
	case b.state == nil && (proving || r.owesRoot()):
		return r.hashBase()
	case proving:
		return r.takePaths()
	case r.incrementDue():
		return r.captureIncrement()
	case b.capture:
		return r.captureBase()
	case len(b.unmerged) > 0:
		return r.mergeBlock()
	}
	return nil
}

func (r *Writer) owesRoot() bool {
	b := &r.backlog
	return b.base.Block > 0 && b.base.Block == b.wanted || !r.options.LazyRoots && b.base.Block > max(r.Locked().Header.StateBlock, b.signed)
}

func (r *Writer) hashBase() *Chore {
	wanted := func() bool { return r.owesRoot() || r.proofs.waitFor(r.backlog.base.Block) }
	return &Chore{step: r.ledger.Hash, wanted: wanted, finish: func() {
		b := &r.backlog
		root, state := r.ledger.Root(b.base.Hash)
		b.roots[b.base.Block], b.state = root, &state
		r.Absences.noteRoot(r.ledger, state, &rootedBlock{b.base, root})
	}}
}

// mergeBlock's last steps hash the seconds that the ledger is about to forget, and make the index's rows for them.
func (r *Writer) mergeBlock() *Chore {
	closing, merged, closed := r.backlog.unmerged[0].layer, false, false
	lock := r.ledgerLocks()
	var rows map[chain.Expiry][]byte
	var nodes []prints.Node
	return &Chore{finish: func() { r.finishMerge(rows, nodes) }, step: func() (done bool) {
		switch {
		case closed:
			rows = r.indexRows()
			return true
		case merged:
			nodes, closed = r.ledger.Close(), true
		default:
			merged = r.ledger.Merge(closing, lock)
		}
		return false
	}}
}

// ledgerLocks keeps out the readers and any execution.
func (r *Writer) ledgerLocks() sync.Locker { return &bothLocks{&r.executing, &r.ledgerMu} }

type bothLocks struct{ outer, inner sync.Locker }

func (l *bothLocks) Lock() {
	l.outer.Lock()
	l.inner.Lock()
}

func (l *bothLocks) Unlock() {
	l.inner.Unlock()
	l.outer.Unlock()
}

func (r *Writer) finishMerge(indexRows map[chain.Expiry][]byte, nodes []prints.Node) {
	for _, node := range nodes {
		r.store.Put(store.Seconds, nodeKey(node.Span), node.Hash[:])
	}
	b := &r.backlog
	b.base, b.unmerged, b.state = b.unmerged[0].Header, b.unmerged[1:], nil
	maps.DeleteFunc(b.roots, func(block uint64, _ chain.Hash) bool { return block < r.Locked().Header.StateBlock })
	b.capture = r.checkpointDue(b.base.Block) || r.needsFirstCheckpoint()
	replayed := b.base.Seq <= r.indexed
	if !replayed {
		r.indexed = b.base.Seq
		r.saveProgress()
		r.sweepTransfers()
	}
	// A reader must find each purchase in the ledger or in the index, so both change under the lock.
	r.ledgerMu.Lock()
	defer r.ledgerMu.Unlock()
	for _, bucket := range r.ledger.Forget() {
		if bucket.Expiry != chain.Never {
			r.store.PutShared(store.Purchases, uint64(bucket.Expiry), indexRows[bucket.Expiry])
		} else if !replayed {
			r.indexTransfers(bucket.Settled)
		}
	}
}

// MergeOld merges all final blocks but the latest at once, as far as that needs no state root. A node that takes history
// faster than its chores are done calls it, because each unmerged block slows execution.
func (r *Writer) MergeOld() { r.mergeDownTo(1) }

func (r *Writer) mergeDownTo(blocks int) {
	for len(r.backlog.unmerged) > blocks && !r.owesRoot() {
		r.Work()
	}
}

// StateRoot returns the root of a final block whose root no locked partial block has signed yet.
// It does at once whatever work that takes. With LazyRoots, only the latest final block's
// root is sure to be there.
func (r *Writer) StateRoot(block uint64) (root chain.Hash, ok bool) {
	b := &r.backlog
	if block == 0 || block > r.Final().Header.Block {
		return chain.Hash{}, false
	}
	for b.wanted = block; b.base.Block < block || b.base.Block == block && b.state == nil; {
		r.Work()
	}
	root, ok = b.roots[block]
	return root, ok
}

// RootReady reports whether StateRoot has the block's root without further work.
func (r *Writer) RootReady(block uint64) bool {
	_, ok := r.backlog.roots[block]
	return ok && block > 0
}
