package replica

import (
	"kestrel/chain"
	"kestrel/internal/state/store"
)

// prune deletes the blocks beyond the retention, and the sub-blocks beyond theirs. It keeps all
// that follows a saved checkpoint: Open replays that, and so does a peer that loads it.
func (r *Writer) prune() {
	c, o, final := r.Snapshots, &r.options, r.Final().Header.Block
	shortest, saved := o.bodiesKept(), c.list()
	if shortest == 0 || final <= shortest || final < c.nextPrune || len(saved) == 0 {
		return
	}
	// Each deletion of a range costs the engine a little for a long time, so they are spaced out.
	c.nextPrune = final + min(max(shortest/8, 1), o.CheckpointEvery)
	// firstKept returns nil if all is kept, if the block lies in a gap, or if the store has failed.
	firstKept := func(retain, unarchived uint64) *chain.Header {
		if retain == 0 || final <= retain {
			return nil
		}
		first, _ := r.firstPart(r.published.Load(), min(final-retain+1, saved[0].closing().Block, unarchived))
		return first
	}
	blocks, bodies := r.History.firstSpared()
	if first := firstKept(o.Retain, min(blocks, bodies)); first != nil && first.Seq > r.draft.history[0].after+1 {
		r.deleteBefore(first)
	}
	if first := firstKept(shortest, bodies); first != nil && shortest != o.Retain {
		r.deleteBodiesBefore(first.Seq)
	}
}

// bodiesKept returns for how many blocks the sub-blocks are kept, or 0 for all.
func (o *Options) bodiesKept() uint64 {
	if o.Retain == 0 || o.RetainBodies == 0 {
		return max(o.Retain, o.RetainBodies)
	}
	return min(o.Retain, o.RetainBodies)
}

func (r *Writer) deleteBodiesBefore(seq uint64) {
	r.store.DeleteBelow(store.Wholes, seq)
	r.store.DeleteBelow(store.Bodiless, seq)
}

func (r *Writer) deleteBefore(first *chain.Header) {
	// Readers check the history after they miss a row, so it must shrink first.
	r.draft.history = r.draft.history.cut(first)
	r.publish()
	r.saveProgress()
	r.store.DeleteBelow(store.Blocks, first.Block)
	r.store.DeleteBelow(store.Headers, first.Seq-1)
	r.store.DeleteBelow(store.Receipts, runKey(first.Seq, 0))
	r.store.DeleteBelow(store.Purchases, uint64(first.Slot.Second())+1)
	r.store.DeleteBelow(store.Seconds, firstNodeKey(first.Slot.Second()+1))
	r.store.DeleteBelow(store.Ledgers, pieceKey(first.Seq-1, 0))
	r.ancestry.Prune(first.Seq - 1)
	r.store.DeleteBelow(store.Certificates, first.Seq)
	r.deleteBodiesBefore(first.Seq)
}
