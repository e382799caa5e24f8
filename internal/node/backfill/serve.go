package backfill

import (
	"context"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// An answer holds at most maxPieces partial blocks, and stops soon after answerSize bytes.
const (
	maxPieces  = 128
	answerSize = 1 << 20
)

// serve answers the peers in turn. They share one pace, so asking more costs us nothing more.
func (b *Backfill) serve(ctx context.Context) {
	pace := newPacer(ctx, b.Host)
	for {
		select {
		case <-b.wanted:
		case <-ctx.Done():
			return
		}
		for peer := range b.wants {
			if seq := b.wants[peer].Swap(0); seq != 0 && ctx.Err() == nil {
				pace.start()
				answer := b.answer(seq)
				b.Host.SendBulk(chain.Validator(peer), answer)
				pace.rest(len(answer))
			}
		}
	}
}

// answer returns the final partial blocks from seq down, as far as we hold them.
func (b *Backfill) answer(seq uint64) []byte {
	answer := beginAnswer(seq)
	if seq > b.Replica.Tips().Final.Seq {
		return answer
	}
	for count := 0; seq > 0 && count < maxPieces && len(answer) < answerSize; seq, count = seq-1, count+1 {
		frame, err := b.Replica.Frame(seq)
		if err != nil {
			break
		}
		parent, err := b.Replica.Header(seq - 1)
		whole, _ := b.Store.Get(store.Wholes, seq)
		if err != nil || whole == nil {
			break
		}
		answer = appendPiece(answer, whole, frame, b.Replica.Certificate(seq), parent)
	}
	return answer
}
