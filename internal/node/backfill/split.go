package backfill

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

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
func (s shelf) answerOlder(atMost uint64) []byte {
	for range maxPieces {
		_, seq, ok := s.store.BoundsUpTo(store.Headers, atMost)
		if !ok || seq == 0 {
			break
		}
		if header, err := s.blocks.Header(seq); err == nil && header.Closes {
			if answer, ok := s.appendPiece(beginAnswer(seq), seq, inBrief); ok {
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

// A splitOffer is the end of a block within a gap, which a source has shown.
type splitOffer struct {
	*chain.Header
	source string
}

// maySplit reports whether a source has fewer splits than are left. So it cannot use them up, even while no other source is in reach.
func (b *Backfill) maySplit(gap *replica.Gap, source string) bool {
	return b.Replica.History.SplitsBy(source) < gap.SplitsLeft()
}

// split cuts a gap where sources have blocks within it, and returns the lower parts, the newest first.
func (b *Backfill) split(ctx context.Context, from sources, gap *replica.Gap, pace *pacer) (parts []*replica.Gap, err error) {
	offers := b.askWhereToSplit(ctx, from, gap, pace)
	slices.SortFunc(offers, func(a, b splitOffer) int { return cmp.Compare(b.Seq, a.Seq) })
	for _, offered := range offers {
		if !b.maySplit(gap, offered.source) || !gap.Fits(offered.Header) {
			continue
		}
		mend, lower, err := gap.Split(offered.Header)
		if err == nil {
			err = b.Replica.History.NoteSplit(offered.Slot, offered.source)
		}
		if err != nil {
			return nil, err
		} else if !b.Host.Mend(mend) {
			return nil, errOvertaken
		}
		parts, gap = append(parts, lower), lower
	}
	return parts, nil
}

// askWhereToSplit returns the first source's offer, and with it that of every seed. Only so many splits are allowed, and one seed must not get them all.
func (b *Backfill) askWhereToSplit(ctx context.Context, first sources, gap *replica.Gap, pace *pacer) (offers []splitOffer) {
	lowest, highest := gap.SplitRange()
	ask := func(from sources) {
		pace.rest(0)
		source, answer := from.ask(ctx, &want{seq: highest, lowest: anyOlder, detail: inBrief})
		if name := fmt.Sprint(source); b.maySplit(gap, name) {
			if closing := b.provenHeader(ctx, answer, gap); closing != nil {
				offers = append(offers, splitOffer{closing, name})
			}
		}
		pace.start()
	}
	for tries := first.count(); tries > 0 && lowest <= highest && ctx.Err() == nil; tries-- {
		if ask(first); offers != nil {
			break
		}
		first.passOver()
	}
	if offers != nil && first.count() > 1 {
		seeds := b.freshSeeds()
		for range seeds.count() {
			ask(seeds)
			seeds.passOver()
		}
	}
	return offers
}

// freshSeeds returns seeds of their own, so that each is asked in turn, however they have fared.
func (b *Backfill) freshSeeds() *seeds {
	s := b.newSeeds()
	s.client = b.guests.archives.client
	return s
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

func (b *Backfill) descendsFrom(ctx context.Context, header *chain.Header, gap *replica.Gap) bool {
	hash, known := b.hashWithin(ctx, header.Seq, gap)
	return known && hash == header.Hash
}

// hashWithin looks a seq up in our own ancestry, or else asks the seeds for a path from it to the top of the gap.
func (b *Backfill) hashWithin(ctx context.Context, seq uint64, gap *replica.Gap) (_ chain.Hash, known bool) {
	if hash, known := b.Replica.Ancestry().Hash(seq); known {
		return hash, true
	}
	top, err := gap.Top()
	if err != nil {
		return chain.Hash{}, false
	}
	seeds, question := b.freshSeeds(), (&wantDescent{seq, top.Seq}).encode()
	for range seeds.count() {
		_, answer := seeds.askNext(ctx, question)
		if proof, err := chain.Decode[chain.Ancestor](answer); err == nil && proof.Seq == seq && proof.Of(top) {
			return proof.Hash, true
		}
		seeds.passOver()
	}
	return chain.Hash{}, false
}
