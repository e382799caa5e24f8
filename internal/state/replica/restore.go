package replica

import (
	"errors"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// The errors of Restore that leave the replica as it was.
var (
	ErrFalseSnapshot = errors.New("false snapshot")
	ErrOldSnapshot   = errors.New("the snapshot is not ahead of this node")
)

// Restore verifies another node's snapshot, saves it, and jumps to its block, which becomes
// Head. What was provisional is dropped, older history stays, and subscribers get a reset.
// The jump is durable with the next Commit. It is heavy, and the writer's.
func (r *Replica) Restore(data []byte) error { return r.RestoreBeyond(r.draft.locked, data) }

// RestoreBeyond is like Restore, but refuses a snapshot that does not lie beyond seq.
func (r *Replica) RestoreBeyond(seq uint64, data []byte) error {
	s, err := chain.Decode[snapshot](data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFalseSnapshot, err)
	}
	closing := s.closing()
	if closing.Seq <= max(seq, r.draft.locked) {
		return ErrOldSnapshot
	}
	restored, backlog, err := s.verify(r.genesis)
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
	r.startAt(restored, backlog)
	r.indexed = closing.Seq
	r.saveProgress()
	return nil
}

// closeHistory puts all that is final in the index, before a jump to a later block.
func (r *Replica) closeHistory(next *chain.Header) {
	for len(r.backlog.unmerged) > 0 {
		r.advance()
	}
	for _, bucket := range r.ledger.Remembered() {
		r.indexPurchases(bucket)
	}
	r.draft.history = r.draft.history.jump(&r.Final().Header, next)
	r.dropAbove(r.draft.locked)
}
