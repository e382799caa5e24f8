package backfill

import (
	"context"

	"kestrel/internal/wait"
)

// repair fetches the partial blocks again that have damaged rows. It returns when every source in turn has had nothing.
func (b *Backfill) repair(ctx context.Context, pace *pacer) {
	failures := 0
	for _, spoilt := range b.Replica.Repair() {
		if ctx.Err() != nil || failures >= max(b.sources.count(), leastTries) {
			return
		}
		pace.rest(0)
		source, answer := b.sources.ask(ctx, &want{seq: spoilt.Seq, lowest: spoilt.Seq, detail: withBodiesIfHeld})
		pace.start()
		pieces, err := decodeAnswer(b.Replica, answer, spoilt.Seq, spoilt.Hash)
		if err != nil {
			b.Log.Warn("a node sent history that is not ours", "peer", source, "error", err)
		}
		if len(pieces) == 0 {
			failures++
			b.sources.passOver()
			wait.For(ctx, retryPause)
			pace.start()
		} else if b.Replica.Rewrite(pieces[0]) != nil {
			return
		}
	}
}
