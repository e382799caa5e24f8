package backfill

import (
	"cmp"
	"context"
	"slices"

	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

// repair fetches the partial blocks again that have damaged rows. So that those which nobody has do not hold up the others,
// it begins with the ones that have failed least often, and gives sub-blocks, which other nodes prune first, a turn of their own.
func (b *Backfill) repair(ctx context.Context, pace *pacer) {
	all, failures := b.Replica.History.Repair(), map[replica.Spoilt]int{}
	for _, spoilt := range all {
		failures[spoilt] = b.unrepaired[spoilt]
	}
	slices.SortStableFunc(all, func(x, y replica.Spoilt) int {
		return cmp.Or(cmp.Compare(failures[x], failures[y]), cmp.Compare(y.Seq, x.Seq)) // The newest are the likeliest to be held.
	})
	for _, onlyBodies := range []bool{false, true} {
		for _, spoilt := range all {
			if spoilt.OnlyBodies == onlyBodies && !b.askAround(ctx, pace, spoilt) {
				failures[spoilt]++
				break
			}
		}
	}
	b.unrepaired = failures
}

// askAround reports whether any source in turn had all that is damaged.
func (b *Backfill) askAround(ctx context.Context, pace *pacer, spoilt replica.Spoilt) bool {
	for tries := 1; !b.fetchAgain(ctx, b.sources, pace, spoilt); tries++ {
		b.sources.passOver()
		if !wait.For(ctx, retryPause) || tries >= b.sources.count() {
			return false
		}
		pace.start()
	}
	return true
}

// fetchAgain asks one source, and reports whether that had all that is damaged, or all but the sub-blocks of one that had more.
func (b *Backfill) fetchAgain(ctx context.Context, from sources, pace *pacer, spoilt replica.Spoilt) bool {
	pace.rest(0)
	w := &want{seq: spoilt.Seq, lowest: spoilt.Seq, detail: withBodiesIfHeld}
	if b.OnlyRepairs {
		w.detail = inBrief
	}
	source, answer := from.ask(ctx, w)
	pace.start()
	pieces, err := decodeAnswer(b.Replica, answer, spoilt.Seq, spoilt.Hash)
	if err != nil {
		b.Log.Warn("a node sent history that is not ours", "peer", source, "error", err)
	}
	if len(pieces) == 0 || b.Replica.History.Rewrite(pieces[0]) != nil {
		return false
	}
	b.gained = true
	return !pieces[0].Brief || !spoilt.OnlyBodies || !b.Store.IsDamaged(store.Wholes, spoilt.Seq)
}
