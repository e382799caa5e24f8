package backfill

import (
	"context"
	"encoding/binary"
	"math"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// Parent hashes do not lead past a block that nobody has. So a node asks where a source's history goes on under it, and fills the gap from there too.
// A certificate would not show that such a block is of this chain, since the other side of a fork has those as well. It takes the ancestry.
//
//	want descent = kind ‖ seq u64 ‖ seq of a descendant u64
//	its answer   = a chain.Ancestor, or nothing
const (
	// anyOlder is the lowest seq of a want that asks for the latest end of a block up to its seq. The answer names that one's seq, and has its piece in brief.
	anyOlder = math.MaxUint64
	// kindWantDescent is asked only at Path. Validators send each other the ancestry itself.
	kindWantDescent = 0xcd
)

// answerOlder answers a want for anyOlder.
func (b *Backfill) answerOlder(atMost uint64) []byte {
	for range maxPieces {
		_, seq, ok := b.Store.BoundsUpTo(store.Headers, atMost)
		if !ok || seq == 0 {
			break
		}
		if header, err := b.Replica.Header(seq); err == nil && header.Closes {
			if answer, ok := b.appendPiece(beginAnswer(seq), seq, inBrief); ok {
				return answer
			}
		}
		atMost = seq - 1
	}
	return beginAnswer(0)
}

type wantDescent struct{ seq, descendant uint64 }

func (w *wantDescent) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{kindWantDescent}, w.seq), w.descendant)
}

// Read reads what encode wrote.
func (w *wantDescent) Read(d *chain.Decoder) {
	d.Require(d.Uint8() == kindWantDescent, "no request for a proof of descent")
	w.seq, w.descendant = d.Uint64(), d.Uint64()
}

func (b *Backfill) answerDescent(w *wantDescent) []byte {
	if ancestor, ok := b.Replica.Ancestry().Prove(w.seq, w.descendant); ok {
		return ancestor.Append(nil)
	}
	return nil
}

// split cuts a gap in two where some source has a block within it, and returns the lower part, or nil.
func (b *Backfill) split(ctx context.Context, gap *replica.Gap, pace *pacer) (*replica.Gap, error) {
	lowest, highest := gap.SplitRange()
	for tries := b.sources.count(); tries > 0 && lowest <= highest && ctx.Err() == nil; tries-- {
		pace.rest(0)
		_, answer := b.sources.ask(ctx, &want{seq: highest, lowest: anyOlder, detail: inBrief})
		closing := b.provenHeader(ctx, answer, gap)
		if pace.start(); closing == nil {
			b.sources.passOver()
			continue
		}
		mend, lower, err := gap.Split(closing)
		if err == nil && !b.Host.Mend(mend) {
			err = errOvertaken
		}
		return lower, err
	}
	return nil, nil
}

// provenHeader returns the header with which an answer begins, if it fits into the gap, and our chain is shown to descend from it.
func (b *Backfill) provenHeader(ctx context.Context, answer []byte, gap *replica.Gap) *chain.Header {
	d := chain.NewDecoder(answer)
	kind, seq, brief := d.Uint8(), d.Uint64(), d.Bool()
	var header chain.Header
	if header.Read(d); d.Failed() || kind != kindAnswer || !brief || header.Seq != seq || !gap.Fits(&header) {
		return nil
	}
	if pieces, _ := decodeAnswer(b.Replica, answer, seq, header.Hash); len(pieces) == 0 || !b.descendsFrom(ctx, &header, gap) {
		return nil
	}
	return &header
}

// descendsFrom looks a header up in our own ancestry, or else asks the seeds for a path from it to the top of the gap.
func (b *Backfill) descendsFrom(ctx context.Context, header *chain.Header, gap *replica.Gap) bool {
	if hash, known := b.Replica.Ancestry().Hash(header.Seq); known {
		return hash == header.Hash
	}
	top, err := gap.Top()
	if err != nil {
		return false
	}
	// These are seeds of its own, so that each is asked, however the others have fared.
	seeds, question := b.newSeeds(), (&wantDescent{header.Seq, top.Seq}).encode()
	seeds.client = b.guests.archives.client
	for range seeds.count() {
		_, answer := seeds.askNext(ctx, question)
		if proof, err := chain.Decode[chain.Ancestor](answer); err == nil && proof.Seq == header.Seq && proof.Of(top) {
			return proof.Hash == header.Hash
		}
		seeds.passOver()
	}
	return false
}
