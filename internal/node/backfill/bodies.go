package backfill

import (
	"context"

	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// leastTries is how many useless answers in a row end a pass, where there are fewer sources than that.
const leastTries = 8

// fetchBodies gets the sub-blocks of the final partial blocks that the node has only in brief, from the newest down.
// It returns when it has passed the oldest, or when every source in turn has had nothing, so that the gaps get their turn.
func (b *Backfill) fetchBodies(ctx context.Context, pace *pacer) {
	for failures, top := 0, b.Replica.Tips().Final.Seq; failures < max(b.sources.count(), leastTries) && ctx.Err() == nil; {
		wanted := b.Replica.LastBodiless(top)
		if wanted == nil {
			return
		}
		w := &want{seq: wanted.Seq, lowest: wanted.Seq, detail: withBodies}
		for w.seq-w.lowest < maxPieces && b.Replica.LacksBodies(w.lowest-1) != nil {
			w.lowest--
		}
		pace.rest(0)
		source, answer := b.sources.ask(ctx, w)
		// A validator counts the wait for the answer as work, so that it takes at most a fifth of any link on the way.
		// An archive cannot afford that: it has to keep up with the chain.
		if b.Mesh == nil {
			pace.start()
		}
		pieces, err := decodeAnswer(b.Replica, answer, wanted.Seq, wanted.Hash)
		if err != nil {
			b.Log.Warn("a node sent history that is not ours", "peer", source, "error", err)
		}
		filled, err := b.fillBodies(pieces)
		if err != nil {
			return
		}
		if filled == 0 {
			// The source may itself be waiting for the newest, as another archive is. What is skipped is left to the next pass.
			failures, top = failures+1, wanted.Seq-min(wanted.Seq, 8<<min(failures, leastTries))
			b.sources.passOver()
			wait.For(ctx, retryPause)
			pace.start()
			continue
		}
		failures, top = 0, wanted.Seq-filled
		pace.rest(len(answer))
	}
}

// fillBodies returns how many of the first pieces have their sub-blocks.
func (b *Backfill) fillBodies(pieces []*replica.Piece) (filled uint64, err error) {
	for _, piece := range pieces {
		if piece.Brief || err != nil {
			break
		}
		if filled++; b.Replica.LacksBodies(piece.Seq) != nil {
			err = b.Replica.FillBodies(&piece.Whole)
		}
	}
	return filled, err
}
