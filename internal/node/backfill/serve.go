package backfill

import (
	"context"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// An answer holds at most maxPieces partial blocks, and stops soon after answerSize bytes, or on a slow disk after longestRead, so that whoever asked is still waiting.
const (
	maxPieces   = 128
	answerSize  = 1 << 20
	longestRead = answerPatience / 5
)

// serve answers the peers in turn, and the archives. They share one pace, so asking more costs us nothing more.
func (b *Backfill) serve(ctx context.Context) {
	pace := newPacer(ctx, b.Host)
	for {
		select {
		case <-b.wanted:
		case r := <-b.requests:
			pace.start()
			answer := r.read()
			r.answer <- answer
			pace.rest(len(answer))
		case <-ctx.Done():
			return
		}
		for peer := range b.wants {
			if w := b.wants[peer].Swap(nil); w != nil && ctx.Err() == nil {
				pace.start()
				answer := b.answer(w)
				b.Mesh.SendBulk(chain.Validator(peer), answer)
				pace.rest(len(answer))
			}
		}
	}
}

// answer returns the final partial blocks that are wanted, as far as we hold them.
func (b *Backfill) answer(w *want) []byte { return b.answerUpTo(b.Replica.Tips().Final.Seq, w) }

func (b *Backfill) answerUpTo(latest uint64, w *want) []byte {
	return shelf{store: b.Store, blocks: b.Replica}.answerUpTo(latest, w)
}

// A shelf is a folder from which wants are answered: the node's own, or one in its bucket.
type shelf struct {
	store  *store.Store
	blocks interface {
		Header(seq uint64) (*chain.Header, error)
		Frame(seq uint64) (*chain.Frame, error)
		StoredReceipts(*chain.Header) ([]byte, error)
		Certificate(seq uint64) *chain.Certificate
	}
	// find, unless it is nil, searches for a partial block's rows before they are read.
	find func(seq uint64)
}

func (s shelf) answerUpTo(latest uint64, w *want) []byte {
	if w.lowest == anyOlder {
		return s.answerOlder(min(w.seq, latest))
	}
	answer, began := beginAnswer(w.seq), time.Now()
	if w.seq > latest {
		return answer
	}
	for seq := w.seq; seq >= max(w.lowest, 1) && w.seq-seq < maxPieces && len(answer) < answerSize && (seq == w.seq || time.Since(began) < longestRead); seq-- {
		longer, ok := s.appendPiece(answer, seq, w.detail)
		if !ok {
			break
		}
		answer = longer
	}
	return answer
}

func (s shelf) appendPiece(answer []byte, seq uint64, detail detail) (_ []byte, ok bool) {
	if s.find != nil {
		s.find(seq)
	}
	var whole []byte
	if detail != inBrief {
		whole, _ = s.store.Get(store.Wholes, seq)
	}
	if whole == nil && detail == withBodies {
		return nil, false
	}
	frame, err := s.blocks.Frame(seq)
	if err != nil {
		return nil, false
	}
	parent, err := s.blocks.Header(seq - 1)
	if err != nil {
		return nil, false
	}
	if whole != nil {
		answer = appendWhole(answer, whole, frame)
	} else if receipts, err := s.blocks.StoredReceipts(&frame.Header); err == nil {
		answer = appendBrief(answer, &frame.Header, receipts)
	} else {
		return nil, false
	}
	return endPiece(answer, s.blocks.Certificate(seq), parent), true
}
