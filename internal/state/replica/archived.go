package replica

import (
	"errors"
	"math"
	"sort"

	"kestrel/internal/state/store"
)

// Archived is two seqs. An archive holds all the partial blocks that this node holds before the first, and all its sub-blocks before the second.
type Archived struct{ Blocks, Bodies uint64 }

// AwaitsArchives reports whether the node prunes, and only what an archive holds.
func (r *Reader) AwaitsArchives() bool { return r.options.AwaitArchives && r.options.bodiesKept() != 0 }

// SkipUnheld moves each seq past what the node does not hold itself, and so has no need to keep.
func (r *Reader) SkipUnheld(a Archived) Archived {
	v := r.published.Load()
	firstWhole, _, _ := r.store.Bounds(store.Wholes)
	a.Blocks, _ = r.heldRun(v, a.Blocks)
	for a.Bodies = max(a.Bodies, firstWhole); ; a.Bodies++ {
		if a.Bodies, _ = r.heldRun(v, a.Bodies); a.Bodies > v.final || !r.store.Has(store.Bodiless, a.Bodies) {
			return a
		}
	}
}

// heldRun returns the first unbroken run of final partial blocks that the history has from a seq on, excluding its end.
// If a header cannot be read, it is the empty run at that seq.
func (r *Reader) heldRun(v *view, seq uint64) (first, end uint64) {
	for i, s := range v.history[:len(v.history)-1] {
		first, next := max(seq, s.after+1), v.history[i+1].after
		if first > next {
			continue
		}
		readable := true
		end = first + uint64(sort.Search(int(next-first), func(n int) bool {
			header, err := r.header(v, first+uint64(n))
			readable = readable && (err == nil || errors.Is(err, ErrPruned) && !errors.Is(err, store.ErrUnreadable))
			return err != nil || header.Slot >= s.until
		}))
		if !readable {
			return seq, seq
		} else if end > first {
			return first, end
		}
	}
	first = max(seq, v.history.latest().after+1)
	return first, max(first, v.final+1)
}

// SetArchived lets pruning go so far, and no further. It returns how many blocks that keeps beyond the retention.
func (r *Reader) SetArchived(a Archived) (overdue uint64) {
	r.archived.Store(&a)
	_, bodies := r.firstUnarchived()
	final := r.Tips().Final.Block
	return final - min(final, bodies+r.options.bodiesKept())
}

// firstUnarchived returns the first block that pruning must spare, and the first whose sub-blocks it must.
func (r *Reader) firstUnarchived() (blocks, bodies uint64) {
	if !r.options.AwaitArchives {
		return math.MaxUint64, math.MaxUint64
	}
	a := r.archived.Load()
	if a == nil {
		return 0, 0
	}
	blockOf := func(seq uint64) uint64 {
		if header, err := r.Header(min(seq, r.Tips().Final.Seq)); err == nil {
			return header.Block
		}
		return 0
	}
	return blockOf(a.Blocks), blockOf(a.Bodies)
}

// HeldFrom is an archive's side of that. It moves each seq past all that the node holds from there on, and means to keep for ever.
func (r *Reader) HeldFrom(a Archived) Archived {
	v := r.published.Load()
	if !r.options.KeepBodies || r.options.bodiesKept() != 0 || r.unsurveyed() != 0 {
		return a
	}
	unbrokenFrom := func(seq uint64) uint64 {
		first, end := r.heldRun(v, seq)
		if first != seq {
			return seq
		}
		for _, key := range r.store.Damaged() {
			if damaged, ok := seqOf(key); ok && damaged >= seq {
				end = min(end, damaged)
			}
		}
		return end
	}
	whole := sort.Search(int(unbrokenFrom(a.Bodies)-a.Bodies), func(i int) bool {
		_, last, _ := r.store.BoundsUpTo(store.Bodiless, a.Bodies+uint64(i))
		return last >= a.Bodies
	})
	if r.store.Err() != nil {
		return a
	}
	return Archived{unbrokenFrom(a.Blocks), a.Bodies + uint64(whole)}
}
