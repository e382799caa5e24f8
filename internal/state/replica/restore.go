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

// Restore verifies another node's snapshot, saves it, and jumps to its block, which becomes
// Head. What was provisional is dropped, older history stays, and subscribers get a reset.
// The jump is durable with the next Commit. It is heavy.
//
// The proof must show the replica's latest locked partial block as an ancestor of the
// snapshot's block. It may be nil only if the replica has locked nothing.
func (r *Writer) Restore(data []byte, proof *chain.Ancestor) error {
	s, err := chain.Decode[snapshot](data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFalseSnapshot, err)
	}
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
	restored, backlog, err := s.verify(r.genesis, r.Network())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFalseSnapshot, err)
	}
	r.checkpoints.saveMu.Lock()
	defer r.checkpoints.saveMu.Unlock()
	if err := r.saveSnapshot(closing.Seq, store.Bytes(data), len(data)); err != nil {
		return err
	}
	r.closeHistory(closing)
	r.store.Put(store.Headers, closing.Seq, closing.Append(nil))
	r.ancestry.Skip(closing.Seq)
	r.startAt(restored, backlog, s)
	r.indexed = closing.Seq
	r.saveProgress()
	return nil
}

// contradicts returns ErrFork if the snapshot's certified chain differs from
// the locked one, at its own headers or at the proof's seq. It also fails if the proof is false.
func (s *snapshot) contradicts(forks *Forks, proof *chain.Ancestor) error {
	if err := forks.CheckAnchor(s.anchor); err != nil || proof == nil {
		return err
	}
	if !proof.Of(s.closing()) {
		return fmt.Errorf("%w: partial block %d is not among its ancestors", chain.ErrProof, proof.Seq)
	}
	return forks.Check(&chain.LockProof{Ancestor: *proof, Anchor: s.anchor})
}

// closeHistory puts all that is final in the index, before a jump to a later block.
func (r *Writer) closeHistory(next *chain.Header) {
	for len(r.backlog.unmerged) > 0 || r.backlog.chore != nil {
		r.Work()
	}
	for _, bucket := range r.ledger.Remembered() {
		r.indexPurchases(bucket)
	}
	r.draft.history = r.draft.history.jump(&r.Final().Header, next)
	r.dropAbove(r.draft.locked)
}
