package replica

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// History knows how much of the past a replica holds, owes to an archive, lacks or has found damaged, and fills in what it lacks.
type History struct {
	*folder
	blocks *Blocks
	bodies *Bodies
	forks  *Forks

	// archived is what SetArchived was last given, or nil.
	archived atomic.Pointer[ArchiveCheck]
	// awaitsHashes says that skipped tiles of the ancestry are still to come.
	awaitsHashes atomic.Bool
}

// A span is an unbroken stretch of history. Each jump to a snapshot starts a new one, and so does Gap.Split.
type span struct {
	// The frames after this seq are held, and so is its header, which closes a block.
	after uint64
	// The replica knows every settled purchase whose last slot is at least from and below until.
	// That reaches back before the span's frames, because a snapshot brings its replay memory.
	from, until chain.Slot
}

func (s span) slots() chain.Slot { return s.until - min(s.from, s.until) }

const (
	spanSize = 3 * 8
	endless  = chain.Slot(math.MaxUint64)
	// maxSpans bounds the list. The rows of a span that leaves it stay, but their silence proves nothing.
	maxSpans = 64
)

// A history lists spans, the oldest first. The last one is endless and leads to the head.
type history []span

func (h history) latest() span { return h[len(h)-1] }

// under returns the span before the one with this index, or the zero span.
func (h history) under(i int) span {
	if i == 0 {
		return span{}
	}
	return h[i-1]
}

// covers reports whether a purchase with this expiry, if the replica does not know it, was never settled.
func (h history) covers(expiry chain.Expiry) bool { return h.coversAll(expiry, expiry) }

// coversAll reports whether one span covers every expiry from one to another.
func (h history) coversAll(first, last chain.Expiry) bool {
	return slices.ContainsFunc(h, func(s span) bool { return s.from <= first.LastSlot() && last.LastSlot() < s.until })
}

// jump ends the latest span at one final block, and starts another at a later one.
func (h history) jump(from, to *chain.Header) history {
	h[len(h)-1].until = from.Slot + 1
	h = append(h, span{after: to.Seq, from: to.Slot + 1, until: endless})
	if len(h) <= maxSpans {
		return h
	}
	// Nothing under the first span is served, so that one has to stay.
	shortest := 1
	for i := 2; i < len(h)-1; i++ {
		if h[i].slots() < h[shortest].slots() {
			shortest = i
		}
	}
	return slices.Delete(h, shortest, shortest+1)
}

// cut gives up everything before the header that opens a block.
func (h history) cut(first *chain.Header) history {
	for len(h) > 1 && h[1].after < first.Seq {
		h = h[1:]
	}
	h[0].after = max(h[0].after, first.Seq-1)
	for i := range h {
		h[i].from = max(h[i].from, first.Slot)
	}
	return h
}

// progress is the row that says what the other rows amount to.
type progress struct {
	locked uint64
	// indexed closes the latest block whose forgotten purchases are in the index.
	// Starting from a checkpoint beyond it would leave a hole there.
	indexed uint64
	history history
}

func (r *Writer) saveProgress() {
	b := be.AppendUint64(be.AppendUint64(nil, r.draft.locked), r.indexed)
	b = chain.AppendCount(b, len(r.draft.history))
	for _, s := range r.draft.history {
		b = be.AppendUint64(be.AppendUint64(be.AppendUint64(b, s.after), uint64(s.from)), uint64(s.until))
	}
	r.store.Put(store.Progress, 0, b)
}

// Read reads what saveProgress wrote.
func (p *progress) Read(d *chain.Decoder) {
	p.locked, p.indexed = d.Uint64(), d.Uint64()
	p.history = make(history, d.Count(maxSpans, spanSize))
	d.Require(len(p.history) > 0, "no history")
	for i := range p.history {
		p.history[i] = span{after: d.Uint64(), from: chain.Slot(d.Uint64()), until: chain.Slot(d.Uint64())}
	}
}

func (bs *Blocks) committedProgress() (*progress, error) {
	row, err := bs.store.GetCommitted(store.Progress, 0)
	if row == nil {
		return &progress{history: history{{until: endless}}}, err
	}
	p, err := chain.Decode[progress](row)
	return p, bs.damaged(err)
}

// checkSpans fails unless each span has its first header. Rows that were lost unnoticed would make paid purchases count as expired.
func (bs *Blocks) checkSpans(p *progress) error {
	for _, s := range p.history {
		if s.from >= s.until {
			continue // It speaks for no purchase, and pruning may have moved its start into a gap.
		}
		if s.after == 0 && (p.locked == 0 || s.until <= bs.genesis.Network.Origin().Header.Slot+1) {
			continue // It has only the origin, which needs no row.
		}
		if first := max(s.after, 1); !bs.store.Has(store.Headers, first) {
			return bs.damaged(fmt.Errorf("the history should include partial block %d, but its rows are gone", first))
		}
	}
	return nil
}
