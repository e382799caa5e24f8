package replica

import (
	"errors"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// The errors of Restore that leave the chain as it was. ErrFork is another.
var (
	ErrFalseSnapshot = errors.New("false snapshot")
	ErrOldSnapshot   = errors.New("the snapshot is not ahead of this node")
	// ErrUnprovenSnapshot does not mean that anyone lied: the sender may lack the hashes that the proof takes.
	ErrUnprovenSnapshot = errors.New("there is no proof that the snapshot extends this node's chain")
)

// Restore saves the snapshot that the Download has completed, and jumps to its block, which becomes
// Head. What was provisional is dropped, older history stays, and subscribers get a reset.
// The jump is durable with the next Commit. It is heavy.
//
// The proof must show the replica's latest locked partial block as an ancestor of the
// snapshot's block. It may be nil only if the replica has locked nothing.
func (r *Writer) Restore(proof *chain.Ancestor) error {
	d := r.download
	if r.download.Discard(); !d.Complete() {
		return fmt.Errorf("%w: it is cut short", ErrFalseSnapshot)
	}
	s := d.saved
	closing := s.closing()
	switch err := s.contradicts(&r.forks, proof); {
	case errors.Is(err, ErrFork):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w", ErrFalseSnapshot, err)
	case closing.Seq <= r.draft.locked:
		return ErrOldSnapshot
	case r.draft.locked > 0 && (proof == nil || proof.Seq != r.draft.locked):
		return ErrUnprovenSnapshot
	}
	// An epoch that we have learnt of since the head came may have left its certificate out.
	if _, err := s.anchor.Verify(r.Network()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnprovenSnapshot, err)
	}
	r.Snapshots.overtaken.Store(closing.Seq)
	defer r.Snapshots.lockFiles()()
	err := r.Snapshots.saveSnapshot(s.snapshotHead, func(w *pieceWriter) error {
		for i, piece := range d.own {
			if err := w.write(i, &s.manifest.Pieces[i], piece); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.closeHistory(closing)
	r.store.Put(store.Headers, closing.Seq, closing.Append(nil))
	r.ancestry.Skip(closing.Seq)
	r.startAt(d.loader.Ledger(closing), d.backlog, s.snapshotHead)
	r.indexed = closing.Seq
	r.saveProgress()
	return nil
}

// contradicts returns ErrFork if the snapshot's certified chain differs from
// the locked one, at its own headers or at the proof's seq. It also fails if the proof is false.
func (h *snapshotHead) contradicts(forks *Forks, proof *chain.Ancestor) error {
	if err := forks.CheckAnchor(h.anchor); err != nil || proof == nil {
		return err
	}
	if !proof.Of(h.closing()) {
		return fmt.Errorf("%w: partial block %d is not among its ancestors", chain.ErrProof, proof.Seq)
	}
	return forks.Check(&chain.LockProof{Ancestor: *proof, Anchor: h.anchor})
}

// closeHistory puts all that is final in the index, before a jump to a later block.
func (r *Writer) closeHistory(next *chain.Header) {
	for len(r.backlog.unmerged) > 0 || r.backlog.chore != nil {
		r.Work()
	}
	for _, bucket := range r.ledger.Remembered() {
		r.store.PutShared(store.Purchases, uint64(bucket.Expiry), indexRow(bucket))
	}
	r.draft.history = r.draft.history.jump(&r.Final().Header, next)
	r.dropAbove(r.draft.locked)
}
