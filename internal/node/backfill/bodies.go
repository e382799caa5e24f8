package backfill

import (
	"cmp"
	"context"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// leastTries is how many useless answers in a row end a pass, where there are fewer sources than that.
const leastTries = 8

// burstPayments bounds what a validator asks for at once, because live sub-blocks wait behind the answer. So many take about 300 KB, or 40 ms at 60 Mbit/s.
const burstPayments = 2000

// fetchBodies gets the sub-blocks of the final partial blocks that the node has only in brief, from the newest down.
//
// A source may itself be waiting for the newest, as another archive is, and some nobody has. So a first walk leaps over what it does not get.
// Its leaps are the same each time, so a second walk leaves out no partial block and no source, and goes on where it last stopped.
func (b *Backfill) fetchBodies(ctx context.Context, pace *pacer) {
	final := b.Replica.Tips().Final.Seq
	b.walkBodies(ctx, pace, final, 1, func(failures int) uint64 { return 8 << min(failures, leastTries) })
	b.combed = b.walkBodies(ctx, pace, cmp.Or(b.combed, final), b.sources.turns(), func(int) uint64 { return 1 })
}

// walkBodies fetches from top down, and after so many tries steps past a partial block by a stride. It returns 0 when it has passed the oldest.
// When every source in turn has had nothing it returns how far it got, so that the gaps get their turn.
func (b *Backfill) walkBodies(ctx context.Context, pace *pacer, top uint64, tries int, stride func(failures int) uint64) (next uint64) {
	for failures := 0; (failures < max(b.sources.count(), leastTries) || failures%tries != 0) && ctx.Err() == nil; {
		wanted := b.Replica.Bodies.LastBodiless(top)
		if wanted == nil {
			return 0
		}
		w := b.wantBodies(wanted)
		pace.rest(0)
		source, answer := b.sources.ask(ctx, w)
		// If live messages had to queue, a validator counts the wait for the answer as work, and so takes at most a fifth of that link.
		// Otherwise the wait was for round trips, and a rest would only shrink TCP's window again. An archive has to keep up with the chain.
		if !b.peers.queueing() {
			pace.start()
		}
		pieces, err := decodeAnswer(b.Replica, answer, wanted.Seq, wanted.Hash)
		if err != nil {
			b.Log.Warn("a node sent history that is not ours", "peer", source, "error", err)
		}
		filled, err := b.fillBodies(pieces)
		if err != nil {
			return 0
		}
		if filled == 0 {
			if (failures+1)%tries == 0 {
				top = wanted.Seq - min(wanted.Seq, stride(failures))
			}
			failures++
			b.sources.passOver()
			wait.For(ctx, retryPause)
			pace.start()
			continue
		}
		if failures, top = 0, wanted.Seq-filled; top+backlogDepth < b.Replica.Tips().Shown.Seq {
			b.backlogAt.Store(new(time.Now()))
		}
		pace.rest(len(answer))
	}
	return top
}

// wantBodies asks for the sub-blocks of a partial block, and of as many before it as one answer should bring.
func (b *Backfill) wantBodies(newest *chain.Header) *want {
	w := &want{seq: newest.Seq, lowest: newest.Seq, detail: withBodies}
	for payments := newest.Count; w.seq-w.lowest < maxPieces; w.lowest-- {
		older := b.Replica.Bodies.LacksBodies(w.lowest - 1)
		if older == nil {
			break
		}
		if payments += older.Count; payments > burstPayments && b.Mesh != nil {
			break
		}
	}
	return w
}

// fillBodies returns how many of the first pieces have their sub-blocks.
func (b *Backfill) fillBodies(pieces []*replica.Piece) (filled uint64, err error) {
	for _, piece := range pieces {
		if piece.Brief || err != nil {
			break
		}
		if filled++; b.Replica.Bodies.LacksBodies(piece.Seq) != nil {
			err = b.Replica.Bodies.FillBodies(&piece.Whole)
		}
	}
	return filled, err
}
