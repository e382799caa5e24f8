package replica

import (
	"kestrel/chain"
	"kestrel/internal/state/store"
)

// prune deletes the blocks beyond the retention. It keeps all
// that follows a saved checkpoint: Open replays that, and so does a peer that loads it.
func (r *Writer) prune() {
	c, final, retain := &r.checkpoints, r.Final().Header.Block, r.options.Retain
	// Each deletion of a range costs the engine a little for a long time, so they are spaced out.
	stride := min(max(retain/8, 1), r.options.CheckpointEvery)
	saved := c.list()
	if retain == 0 || final <= retain || final < c.nextPrune || len(saved) == 0 {
		return
	}
	c.nextPrune = final + stride
	v := r.published.Load()
	oldest, err := r.header(v, saved[0].seq())
	if err != nil {
		return
	}
	first, err := r.firstPart(v, min(final-retain+1, oldest.Block))
	if err != nil || first.Seq <= r.draft.history[0].after+1 {
		return // the block lies in a gap or is already the oldest, or the store has failed
	}
	r.deleteBefore(first)
}

func (r *Writer) deleteBefore(first *chain.Header) {
	// Readers check the history after they miss a row, so it must shrink first.
	r.draft.history = r.draft.history.cut(first)
	r.publish()
	r.saveProgress()
	r.store.DeleteBelow(store.Blocks, first.Block)
	r.store.DeleteBelow(store.Headers, first.Seq-1)
	r.store.DeleteBelow(store.Receipts, runKey(first.Seq, 0))
	r.store.DeleteBelow(store.Purchases, uint64(secondOf(first.Slot))+1)
	r.ancestry.Prune(first.Seq - 1)
	for _, table := range []store.Table{store.Certificates, store.Wholes, store.Bodiless} {
		r.store.DeleteBelow(table, first.Seq)
	}
}
