package backfill

import (
	"context"
	"math/rand/v2"

	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

// repair fetches the partial blocks again that have damaged rows. It returns when every source in turn has failed on one.
// It begins anywhere, so that one which nobody has does not hold up the others.
func (b *Backfill) repair(ctx context.Context, pace *pacer) {
	all := b.Replica.Repair()
	first := rand.IntN(len(all) + 1)
	for i := range all {
		for tries := 1; !b.fetchAgain(ctx, pace, all[(first+i)%len(all)]); tries++ {
			b.sources.passOver()
			if !wait.For(ctx, retryPause) || tries >= b.sources.count() {
				return
			}
			pace.start()
		}
	}
}

// fetchAgain asks one source, and reports whether that had all that is damaged.
func (b *Backfill) fetchAgain(ctx context.Context, pace *pacer, spoilt replica.Spoilt) bool {
	pace.rest(0)
	w := &want{seq: spoilt.Seq, lowest: spoilt.Seq, detail: withBodiesIfHeld}
	if b.OnlyRepairs {
		w.detail = inBrief
	}
	source, answer := b.sources.ask(ctx, w)
	pace.start()
	pieces, err := decodeAnswer(b.Replica, answer, spoilt.Seq, spoilt.Hash)
	if err != nil {
		b.Log.Warn("a node sent history that is not ours", "peer", source, "error", err)
	}
	if len(pieces) == 0 || b.Replica.Rewrite(pieces[0]) != nil {
		return false
	}
	b.gained = true
	return !pieces[0].Brief || !b.Store.IsDamaged(store.Wholes, spoilt.Seq)
}
