package replica

import (
	"errors"
	"math"
	"slices"
	"sort"

	"kestrel/internal/state/store"
)

// Archived is two seqs. An archive holds all the partial blocks that this node holds before the first, and all its sub-blocks before the second.
type Archived struct{ Blocks, Bodies uint64 }

// Awaited is two block numbers. From the first on, a validator keeps blocks beyond its retention because they await an archive, and from the second on, sub-blocks.
type Awaited struct{ Blocks, Bodies uint64 }

// NoneAwaited is the Awaited of a validator that keeps nothing for an archive.
var NoneAwaited = Awaited{math.MaxUint64, math.MaxUint64}

// An ArchiveCheck is the result of asking the archives and the other validators once.
type ArchiveCheck struct {
	Archived Archived
	// LastUnheld is the most that the method of that name returned meanwhile. Archived says nothing about what the node lacked.
	LastUnheld uint64
	// Awaited is what the other validators keep. The node fetches what it has skipped of that.
	Awaited Awaited
}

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

// LastUnheld returns the latest block that the node has yet to fetch, or whose sub-blocks it has yet to, or else 0.
func (r *Reader) LastUnheld() (block uint64) {
	if v := r.published.Load(); len(v.history) > 1 {
		top, err := r.header(v, v.history.latest().after)
		if err != nil {
			return r.Tips().Final.Block
		}
		block = top.Block
	}
	if last := r.LastBodiless(math.MaxUint64); last != nil && last.Seq > r.Lost().Through {
		block = max(block, last.Block)
	}
	return block
}

// WantedForArchives reports whether the node would not want a block that LastUnheld returned, but for an archive that is not known to hold it.
func (r *Reader) WantedForArchives(unheld uint64) bool {
	if last := r.LastBodiless(math.MaxUint64); last != nil && last.Block == unheld {
		return !r.KeepsBodies(unheld) && r.wantsBodies(unheld)
	}
	return unheld > r.lastUnwanted() && unheld < retainedFrom(r.options.Retain, r.Tips().Final.Block+1)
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
func (r *Reader) SetArchived(c ArchiveCheck) (overdue uint64) {
	c.Awaited = c.Awaited.withBlocks()
	r.archived.Store(&c)
	_, bodies := r.firstSpared()
	final := r.Tips().Final.Block
	return final - min(final, bodies+r.options.bodiesKept())
}

// HoldsBack reports whether pruning may soon have to stop at each of the seqs.
func (r *Reader) HoldsBack(a Archived) (blocks, bodies bool) {
	firstBlock, firstBodies := r.firstUnarchived(ArchiveCheck{Archived: a})
	soon := r.Tips().Final.Block + 2*expiringBlocks
	return firstBlock < retainedFrom(r.options.Retain, soon), firstBodies < retainedFrom(r.options.bodiesKept(), soon)
}

// SetAwaited renews that part of the latest check.
func (r *Reader) SetAwaited(a Awaited) {
	for {
		old, c := r.archived.Load(), r.archiveCheck()
		if c.Awaited = a.withBlocks(); r.archived.CompareAndSwap(old, &c) {
			return
		}
	}
}

// withBlocks allows for sub-blocks being kept only with their blocks.
func (a Awaited) withBlocks() Awaited { return Awaited{min(a.Blocks, a.Bodies), a.Bodies} }

// archiveCheck returns the latest. Before the first, nothing is archived, and everything is awaited.
func (r *Reader) archiveCheck() ArchiveCheck {
	if c := r.archived.Load(); c != nil {
		return *c
	}
	return ArchiveCheck{}
}

func (r *Reader) awaited() Awaited {
	if !r.AwaitsArchives() {
		return NoneAwaited
	}
	return r.archiveCheck().Awaited
}

// firstUnarchived returns the first block that the node held at a check and no archive did, and the same for sub-blocks.
func (r *Reader) firstUnarchived(c ArchiveCheck) (blocks, bodies uint64) {
	if !r.AwaitsArchives() {
		return math.MaxUint64, math.MaxUint64
	}
	blockOf := func(seq uint64) uint64 {
		if header, err := r.Header(min(seq, r.Tips().Final.Seq)); err == nil {
			return header.Block
		}
		return 0
	}
	return blockOf(c.Archived.Blocks), blockOf(c.Archived.Bodies)
}

// firstSpared returns the first block that pruning must spare, and the first whose sub-blocks it must.
// Other validators hold it back only while the node has yet to fetch something that they keep.
func (r *Reader) firstSpared() (blocks, bodies uint64) {
	c := r.archiveCheck()
	if blocks, bodies = r.firstUnarchived(c); r.AwaitsArchives() && c.LastUnheld >= c.Awaited.Blocks {
		return min(blocks, c.Awaited.Blocks), min(bodies, c.Awaited.Bodies)
	}
	return blocks, bodies
}

// keptForArchives returns from where on the node keeps blocks and sub-blocks, whatever its retention. No archive has been asked about those that came after the check.
func (r *Reader) keptForArchives() (blocks, bodies uint64) {
	c := r.archiveCheck()
	if blocks, bodies = r.firstUnarchived(c); c.LastUnheld > 0 {
		if unheld := r.LastUnheld(); unheld < c.LastUnheld && c.LastUnheld >= c.Awaited.Blocks {
			blocks, bodies = min(blocks, max(unheld+1, c.Awaited.Blocks)), min(bodies, max(unheld+1, c.Awaited.Bodies))
		}
	}
	return min(blocks, bodies), bodies
}

// HeldFrom is an archive's side of that. It moves each seq past all that the node holds from there on, and means to keep for ever.
func (r *Reader) HeldFrom(a Archived) Archived {
	v := r.published.Load()
	if !r.options.KeepBodies || r.options.bodiesKept() != 0 || r.unsurveyed() != 0 {
		return a
	}
	listed, lastUnlisted := r.store.AllDamage()
	unbrokenFrom := func(seq uint64, bodies bool) uint64 {
		first, end := r.heldRun(v, seq)
		if first != seq {
			return seq
		}
		// Damaged sub-blocks must not hold back a validator that has pruned its own, and so cannot mend them.
		matters := func(key store.Key) bool {
			damaged, ok := seqOf(key)
			return ok && damaged >= seq && (bodies || key.Table != store.Wholes)
		}
		if slices.ContainsFunc(lastUnlisted, matters) {
			return seq
		}
		for _, key := range listed {
			if damaged, _ := seqOf(key); matters(key) {
				end = min(end, damaged)
			}
		}
		return end
	}
	whole := sort.Search(int(unbrokenFrom(a.Bodies, true)-a.Bodies), func(i int) bool {
		_, last, _ := r.store.BoundsUpTo(store.Bodiless, a.Bodies+uint64(i))
		return last >= a.Bodies
	})
	if r.store.Err() != nil {
		return a
	}
	return Archived{unbrokenFrom(a.Blocks, false), a.Bodies + uint64(whole)}
}

// Reread reports whether a final partial block's rows, or else its sub-blocks, come back whole from the disk. Any that do not are listed as damaged.
func (r *Reader) Reread(seq uint64, bodies bool) bool {
	if bodies {
		row, _ := r.store.Reread(store.Wholes, seq)
		return row != nil
	}
	row, _ := r.store.Reread(store.Headers, seq)
	if row == nil {
		return false
	}
	_, err := r.store.Reread(store.Certificates, seq)
	for key := runKey(seq, 0); row != nil && err == nil && key < runKey(seq+1, 0); key++ {
		row, err = r.store.Reread(store.Receipts, key)
	}
	return err == nil
}
