package backfill

import (
	"bytes"
	"context"
	"errors"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// Validators prune what an archive has saved to its bucket. An archive that then starts on an older folder, or on another's,
// finds that history on no seed. So it also fetches from the other folders that its bucket holds, and trusts them no more than seeds.
// Validators and archives do the same with the folders that they have set aside.

// The pause between two salvages doubles while they bring nothing, since each downloads databases.
const shortestSalvagePause, longestSalvagePause = 2 * time.Second, time.Hour

// A salvageTimer says when those folders are worth opening.
type salvageTimer struct {
	next  time.Time
	pause time.Duration
	// final was the final partial block at the latest look. Later sub-blocks may just be on their way.
	final uint64
}

func (b *Backfill) maySalvage() bool {
	return b.Store.HasOthers() && !time.Now().Before(b.salvaging.next)
}

// seedsLackRows reports whether damage, or sub-blocks that were missing at the previous call, have outlasted a round of the seeds.
func (b *Backfill) seedsLackRows() bool {
	bodiless := b.lacksOldBodies()
	b.salvaging.final = b.Replica.Tips().Final.Seq
	return bodiless || b.seedsLackDamaged()
}

func (b *Backfill) seedsLackDamaged() bool {
	for _, failures := range b.unrepaired {
		if failures > 0 {
			return true
		}
	}
	return false
}

func (b *Backfill) lacksOldBodies() bool {
	bodiless := b.Replica.Bodies.LastBodiless(b.salvaging.final)
	return bodiless != nil && bodiless.Seq > b.Replica.History.Lost().Through
}

// salvage follows a round of the seeds, which may have left a gap.
func (b *Backfill) salvage(ctx context.Context, pace *pacer, gapLeft bool) {
	timer := &b.salvaging
	if !b.Store.HasOthers() {
		return
	}
	if !b.seedsLackRows() && !gapLeft {
		timer.next, timer.pause = time.Now().Add(shortestSalvagePause), 0
	}
	if !b.maySalvage() {
		return
	}
	gained, began := false, time.Now()
	lacksMore := func() bool { return ctx.Err() == nil && (b.Replica.History.Missing() > 0 || b.lacksOldBodies()) }
	fetchFrom := func(place string) func(*store.Store) bool {
		return func(other *store.Store) bool {
			if blocks, err := b.Replica.SavedIn(other); err == nil {
				from := savedSource{place: place, shelf: shelf{store: other, blocks: blocks}, SavedBlocks: blocks}
				if place == setAside {
					from.shelf.find = blocks.FindRest
				}
				gaps, bodies, rows := b.salvageGaps(ctx, pace, from), b.salvageBodies(ctx, pace, from), b.salvageDamaged(ctx, pace, from)
				gained = gained || gaps || bodies || rows
			}
			return lacksMore()
		}
	}
	if err := b.Store.VisitSetAside(fetchFrom(setAside)); err != nil {
		b.Log.Warn("a folder that was set aside cannot be searched for missing history", "error", err)
	}
	if b.Store.HasBucket() && (!gained || lacksMore()) {
		if err := b.Store.VisitOthers(ctx, b.seedsLackDamaged(), fetchFrom(inBucket)); err != nil && ctx.Err() == nil {
			b.Log.Warn("a catalog in the bucket cannot be searched for missing history", "error", err)
		}
	}
	timer.pause = max(min(max(2*timer.pause, shortestSalvagePause), longestSalvagePause), restFactor*time.Since(began))
	if gained {
		b.Log.Info("fetched missing history from the bucket, or from a folder that was set aside", "blocks_left", b.Replica.History.Missing())
		timer.pause = shortestSalvagePause
	}
	timer.next = time.Now().Add(timer.pause)
}

// The places of such folders.
const inBucket, setAside = "the bucket", "a folder that was set aside"

// A savedSource is one of them, as sources.
type savedSource struct {
	place string
	shelf shelf
	*replica.SavedBlocks
	// ours is Backfill.hashWithin, while a gap is being split.
	ours func(seq uint64) (_ chain.Hash, known bool)
}

func (savedSource) count() int { return 1 }
func (savedSource) turns() int { return 1 }
func (savedSource) passOver()  {}

func (s savedSource) ask(_ context.Context, w *want) (source any, answer []byte) {
	switch {
	case s.OutOfReach:
	case w.lowest == anyOlder:
		answer = s.searchOlder(min(w.seq, s.Locked))
	default:
		answer = s.shelf.answerUpTo(s.Locked, w)
	}
	return s.place, answer
}

// searchOlder is shelf.answerOlder, but also gets past a long run of damage, or another side of a fork. It leaps down until it lands on a sound block, and then looks for the edge.
func (s savedSource) searchOlder(atMost uint64) []byte {
	none := beginAnswer(0)
	best, low, high := s.answerOlder(atMost), atMost, atMost
	for leap := uint64(maxPieces); bytes.Equal(best, none) && low > 1 && !s.OutOfReach; leap *= 2 {
		low, high = low-min(leap, low/2), low
		best = s.answerOlder(low)
	}
	for low = seqOf(best); low > 0 && high-low > 1 && !s.OutOfReach; {
		middle := low + (high-low)/2
		answer := s.answerOlder(middle)
		if seqOf(answer) > seqOf(best) {
			best = answer
		}
		if seqOf(answer) > 0 && middle-seqOf(answer) < chain.PartialsPerBlock {
			low = middle
		} else {
			high = middle
		}
	}
	return best
}

func seqOf(answer []byte) uint64 { return chain.NewDecoder(answer[1:]).Uint64() }

// answerOlder is one step of that.
func (s savedSource) answerOlder(atMost uint64) []byte {
	s.FindBlockEnd(atMost)
	answer := s.shelf.answerOlder(atMost)
	if header, err := s.Header(seqOf(answer)); err == nil && header.Seq > 0 {
		if hash, known := s.ours(header.Seq); known && hash != header.Hash {
			return beginAnswer(0)
		}
	}
	return answer
}

// isOtherSide reports whether a folder that was set aside has another block than a gap wants. It may be years old, and must not reopen a fork that was settled since.
func (s savedSource) isOtherSide(gap *replica.Gap) bool {
	if s.place != setAside {
		return false
	}
	seq, hash, _ := gap.Want()
	header, err := s.Header(seq)
	return err == nil && header.Hash != hash
}

// salvageGaps fills each gap as far as the folder can, and reports whether that was any way. So do the next two.
func (b *Backfill) salvageGaps(ctx context.Context, pace *pacer, from savedSource) (gained bool) {
	gap, _ := b.Replica.History.Gap(pace.rest)
	for gap != nil && ctx.Err() == nil {
		var pieces []*replica.Piece
		seq, hash, _ := gap.Want()
		if from.FindHeader(seq, hash); !from.isOtherSide(gap) {
			pieces = b.askFor(ctx, from, gap, pace)
		}
		if len(pieces) > 0 {
			if err := b.add(gap, pieces); err != nil {
				gap.Flush()
				return gained || errors.Is(err, errOvertaken)
			}
			gained = true
			if _, _, open := gap.Want(); !open {
				gap.Flush()
				gap, _ = b.Replica.History.Gap(pace.rest)
			}
			continue
		}
		gap.Flush()
		from.ours = func(seq uint64) (chain.Hash, bool) { return b.hashWithin(ctx, seq, gap) }
		if lower, _ := b.split(ctx, from, gap, pace); lower != nil {
			gap = lower[0]
		} else {
			gap, _ = gap.Older()
		}
	}
	return gained
}

func (b *Backfill) salvageBodies(ctx context.Context, pace *pacer, from savedSource) (gained bool) {
	for top := min(from.Locked, b.Replica.Tips().Final.Seq); ctx.Err() == nil && !from.OutOfReach; pace.rest(0) {
		wanted := b.Replica.Bodies.LastBodiless(top)
		if wanted == nil {
			break
		}
		from.FindHeader(wanted.Seq, wanted.Hash)
		_, answer := from.ask(ctx, b.wantBodies(wanted))
		pieces, _ := decodeAnswer(b.Replica, answer, wanted.Seq, wanted.Hash) // The folder may be of a branch that was undone.
		filled, err := b.fillBodies(pieces)
		if err != nil {
			break
		}
		top, gained = wanted.Seq-max(filled, 1), gained || filled > 0
	}
	return gained
}

func (b *Backfill) salvageDamaged(ctx context.Context, pace *pacer, from savedSource) (gained bool) {
	before := b.Replica.History.Repair()
	for _, spoilt := range before {
		from.FindHeader(spoilt.Seq, spoilt.Hash)
		b.fetchAgain(ctx, from, pace, spoilt)
	}
	return len(b.Replica.History.Repair()) < len(before)
}
