package backfill

import (
	"context"

	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// fetchBodies gets the sub-blocks of the partial blocks that the validator took in brief, from the newest down.
// It returns when none is left, or when every peer in turn has had nothing, so that the older gaps get their turn.
func (b *Backfill) fetchBodies(ctx context.Context, pace *pacer) {
	for failures := 0; failures < b.Replica.Network().Size() && ctx.Err() == nil; {
		wanted, _ := b.Replica.LastBodiless()
		if wanted == nil {
			return
		}
		pace.rest(0)
		peer, answer := b.ask(ctx, wanted.Seq)
		pace.start()
		pieces, err := decodeAnswer(b.Replica.Network(), answer, wanted.Seq, wanted.Hash)
		if err != nil {
			b.Log.Warn("a validator sent history that is not ours", "peer", peer, "error", err)
		}
		if len(pieces) == 0 {
			failures++
			wait.For(ctx, retryPause)
			pace.start()
			continue
		}
		if failures = 0; b.fillBodies(pieces) != nil {
			return
		}
		pace.rest(len(answer))
	}
}

func (b *Backfill) fillBodies(pieces []*replica.Piece) error {
	for _, piece := range pieces {
		lacking, err := b.Replica.Bodiless(piece.Seq)
		if lacking != nil {
			err = b.Replica.FillBodies(&piece.Whole)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
