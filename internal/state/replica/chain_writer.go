package replica

import (
	"fmt"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/store"
)

// A chainWriter extends, revokes and locks a [Chain]. It executes nothing: the Writer gives it partial blocks that the ledger has checked.
type chainWriter struct {
	*Chain

	draft    view
	ancestry *ancestry.Log
}

// start makes a final partial block the whole chain in memory, given the hashes before it and the way to a certificate. The caller publishes.
func (r *chainWriter) start(base *Executed, ancestors ancestry.Edge, anchor chain.Anchor) {
	v, header := &r.draft, &base.Header
	r.ancestry.Start(ancestors)
	r.ancestry.Append(header.Hash)
	base.ancestors, v.lockAnchor, v.entries = ancestors.Accumulator(), anchor, []entry{{Executed: base}}
	v.final, v.locked, v.shown, v.term = header.Seq, header.Seq, header.Seq, header.Term
}

// Head returns the latest adopted partial block, shown or not.
func (r *chainWriter) Head() *Executed { return r.draft.entries[len(r.draft.entries)-1].Executed }

// Locked returns the latest locked partial block.
func (r *chainWriter) Locked() *Executed { return r.At(r.draft.locked) }

// Final returns the partial block that closes the latest final block.
func (r *chainWriter) Final() *Executed { return r.At(r.draft.final) }

// At returns a partial block from Final to Head, or nil.
func (r *chainWriter) At(seq uint64) *Executed {
	if seq < r.draft.final || seq > r.Head().Header.Seq {
		return nil
	}
	return r.draft.entry(seq).Executed
}

// AncestryLog is for fetching the hashes that a snapshot skipped.
func (r *chainWriter) AncestryLog() *ancestry.Log { return r.ancestry }

// CheckLink fails unless a header may follow parent. It does not check the proposer's signature.
func (r *chainWriter) CheckLink(parent *Executed, header *chain.Header) error {
	if err := header.Follows(&parent.Header); err != nil {
		return err
	}
	if committee := r.Network().CommitteeOf(header.Term.Epoch()); committee != nil && committee.Protocol > r.Epochs.Protocol() {
		return fmt.Errorf("%w: %w", chain.ErrEpoch, ErrOutdated)
	}
	if parent.EndsEpoch() && header.Term.Epoch() == parent.Header.Term.Epoch() {
		return fmt.Errorf("%w: partial block %d is after the end of its epoch", chain.ErrLink, header.Seq)
	}
	if header.Ancestors != parent.lineage().Root() {
		return fmt.Errorf("%w: partial block %d has other ancestors", chain.ErrLink, header.Seq)
	}
	return nil
}

// link makes a child of Head the head, in memory.
func (r *chainWriter) link(executed *Executed) {
	head := r.Head()
	if executed.Header.Parent != head.Header.Hash || executed.Header.Seq != head.Header.Seq+1 {
		panic(fmt.Sprintf("replica: partial block %d does not follow the head, %d", executed.Header.Seq, head.Header.Seq))
	}
	v := &r.draft
	v.entries = append(v.entries, entry{Executed: executed})
	r.head.Store(executed)
	v.revoked = slices.DeleteFunc(v.revoked, func(old revokedFrame) bool { return old.Header.Hash == executed.Header.Hash })
}

// Revoke drops the partial blocks above seq to, which a proposer of this term has replaced.
func (r *chainWriter) Revoke(to uint64, term chain.Term) {
	v := &r.draft
	if to < v.locked {
		panic(fmt.Sprintf("replica: revoking to partial block %d, but %d is locked", to, v.locked))
	}
	if to >= r.Head().Header.Seq {
		return
	}
	for _, executed := range r.dropAbove(to) {
		// A copy of the frame lets go of the ledger's layer.
		v.revoked = append(v.revoked, revokedFrame{Frame: new(executed.Frame), by: term})
	}
	v.revoked = slices.Delete(v.revoked, 0, max(len(v.revoked)-keptRevoked, 0))
	v.term = max(v.term, term)
	r.publish()
}

func (r *chainWriter) dropAbove(to uint64) (dropped []*Executed) {
	v := &r.draft
	for seq := to + 1; seq <= r.Head().Header.Seq; seq++ {
		executed := r.At(seq)
		dropped = append(dropped, executed)
		r.deleteFrame(&executed.Header)
		if executed.Header.Part == 1 {
			r.store.Delete(store.Blocks, executed.Header.Block)
		}
	}
	v.entries = slices.Delete(v.entries, len(v.entries)-len(dropped), len(v.entries))
	v.shown = min(v.shown, to)
	return dropped
}

// Show lets readers see the chain up to seq.
func (r *chainWriter) Show(seq uint64) {
	if seq > r.Head().Header.Seq {
		panic(fmt.Sprintf("replica: showing partial block %d, which is not adopted", seq))
	}
	if seq > r.draft.shown {
		r.draft.show(seq)
		r.publish()
	}
}

// publish lets readers see the draft, and wakes those that wait.
func (r *chainWriter) publish() {
	r.head.Store(r.Head())
	v := r.draft
	v.entries, v.revoked, v.history = slices.Clone(v.entries), slices.Clone(v.revoked), slices.Clone(v.history)
	v.ancestry, v.changed = r.ancestry.Tree(), make(chan struct{})
	if old := r.published.Swap(&v); old != nil {
		close(old.changed)
	}
}

// lockThrough locks and shows the chain in memory up to a certificate's partial block.
func (r *chainWriter) lockThrough(c *chain.Certificate) {
	v := &r.draft
	for seq := v.locked + 1; seq <= c.Seq; seq++ {
		header := &r.At(seq).Header
		if r.ancestry.Append(header.Hash); header.Closes {
			v.final = seq
		}
	}
	r.beginEpoch(c)
	v.locked, v.entry(c.Seq).certificate = c.Seq, c
	v.lockAnchor = chain.Anchor{Headers: []chain.Header{v.entry(c.Seq).Header}, Certificate: c}
	v.show(c.Seq)
	v.entries = slices.Delete(v.entries, 0, max(int(v.final-v.first())-recentFrames, 0))
	r.publish()
}
