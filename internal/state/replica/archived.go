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
func (hs *History) AwaitsArchives() bool {
	return hs.options.AwaitArchives && hs.options.bodiesKept() != 0
}

// SkipUnheld moves each seq past what the node does not hold itself, and so has no need to keep.
func (hs *History) SkipUnheld(a Archived) Archived {
	v := hs.blocks.published.Load()
	firstWhole, _, _ := hs.store.Bounds(store.Wholes)
	a.Blocks, _ = hs.heldRun(v, a.Blocks)
	for a.Bodies = max(a.Bodies, firstWhole); ; a.Bodies++ {
		if a.Bodies, _ = hs.heldRun(v, a.Bodies); a.Bodies > v.final || !hs.store.Has(store.Bodiless, a.Bodies) {
			return a
		}
	}
}

// LastUnheld returns the latest block that the node has yet to fetch, or whose sub-blocks it has yet to, or else 0.
func (hs *History) LastUnheld() (block uint64) {
	if v := hs.blocks.published.Load(); len(v.history) > 1 {
		top, err := hs.blocks.header(v, v.history.latest().after)
		if err != nil {
			return hs.blocks.Tips().Final.Block
		}
		block = top.Block
	}
	if last := hs.bodies.LastBodiless(math.MaxUint64); last != nil && last.Seq > hs.Lost().Through {
		block = max(block, last.Block)
	}
	return block
}

// WantedForArchives reports whether the node would not want a block that LastUnheld returned, but for an archive that is not known to hold it.
func (hs *History) WantedForArchives(unheld uint64) bool {
	if last := hs.bodies.LastBodiless(math.MaxUint64); last != nil && last.Block == unheld {
		return !hs.bodies.KeepsBodies(unheld) && hs.wantsBodies(unheld)
	}
	return unheld > hs.lastUnwanted() && unheld < retainedFrom(hs.options.Retain, hs.blocks.Tips().Final.Block+1)
}

// heldRun returns the first unbroken run of final partial blocks that the history has from a seq on, excluding its end.
// If a header cannot be read, it is the empty run at that seq.
func (hs *History) heldRun(v *view, seq uint64) (first, end uint64) {
	for i, s := range v.history[:len(v.history)-1] {
		first, next := max(seq, s.after+1), v.history[i+1].after
		if first > next {
			continue
		}
		readable := true
		end = first + uint64(sort.Search(int(next-first), func(n int) bool {
			header, err := hs.blocks.header(v, first+uint64(n))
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

// HeldPartials counts the final partial blocks in the history, on both sides of any gap.
func (hs *History) HeldPartials() (count uint64) {
	v := hs.blocks.published.Load()
	for first, end := hs.heldRun(v, 1); first < end; first, end = hs.heldRun(v, end) {
		count += end - first
	}
	return count
}

// SetArchived lets pruning go so far, and no further. It returns how many blocks that keeps beyond the retention.
func (hs *History) SetArchived(c ArchiveCheck) (overdue uint64) {
	c.Awaited = c.Awaited.withBlocks()
	hs.archived.Store(&c)
	_, bodies := hs.firstSpared()
	final := hs.blocks.Tips().Final.Block
	return final - min(final, bodies+hs.options.bodiesKept())
}

// HoldsBack reports whether pruning may soon have to stop at each of the seqs.
func (hs *History) HoldsBack(a Archived) (blocks, bodies bool) {
	firstBlock, firstBodies := hs.firstUnarchived(ArchiveCheck{Archived: a})
	soon := hs.blocks.Tips().Final.Block + 2*expiringBlocks
	return firstBlock < retainedFrom(hs.options.Retain, soon), firstBodies < retainedFrom(hs.options.bodiesKept(), soon)
}

// SetAwaited renews that part of the latest check.
func (hs *History) SetAwaited(a Awaited) {
	for {
		old, c := hs.archived.Load(), hs.archiveCheck()
		if c.Awaited = a.withBlocks(); hs.archived.CompareAndSwap(old, &c) {
			return
		}
	}
}

// withBlocks allows for sub-blocks being kept only with their blocks.
func (a Awaited) withBlocks() Awaited { return Awaited{min(a.Blocks, a.Bodies), a.Bodies} }

// archiveCheck returns the latest. Before the first, nothing is archived, and everything is awaited.
func (hs *History) archiveCheck() ArchiveCheck {
	if c := hs.archived.Load(); c != nil {
		return *c
	}
	return ArchiveCheck{}
}

func (hs *History) awaited() Awaited {
	if !hs.AwaitsArchives() {
		return NoneAwaited
	}
	return hs.archiveCheck().Awaited
}

// firstUnarchived returns the first block that the node held at a check and no archive did, and the same for sub-blocks.
func (hs *History) firstUnarchived(c ArchiveCheck) (blocks, bodies uint64) {
	if !hs.AwaitsArchives() {
		return math.MaxUint64, math.MaxUint64
	}
	blockOf := func(seq uint64) uint64 {
		if header, err := hs.blocks.Header(min(seq, hs.blocks.Tips().Final.Seq)); err == nil {
			return header.Block
		}
		return 0
	}
	return blockOf(c.Archived.Blocks), blockOf(c.Archived.Bodies)
}

// firstSpared returns the first block that pruning must spare, and the first whose sub-blocks it must.
// Other validators hold it back only while the node has yet to fetch something that they keep.
func (hs *History) firstSpared() (blocks, bodies uint64) {
	c := hs.archiveCheck()
	if blocks, bodies = hs.firstUnarchived(c); hs.AwaitsArchives() && c.LastUnheld >= c.Awaited.Blocks {
		return min(blocks, c.Awaited.Blocks), min(bodies, c.Awaited.Bodies)
	}
	return blocks, bodies
}

// keptForArchives returns from where on the node keeps blocks and sub-blocks, whatever its retention. No archive has been asked about those that came after the check.
func (hs *History) keptForArchives() (blocks, bodies uint64) {
	c := hs.archiveCheck()
	if blocks, bodies = hs.firstUnarchived(c); c.LastUnheld > 0 {
		if unheld := hs.LastUnheld(); unheld < c.LastUnheld && c.LastUnheld >= c.Awaited.Blocks {
			blocks, bodies = min(blocks, max(unheld+1, c.Awaited.Blocks)), min(bodies, max(unheld+1, c.Awaited.Bodies))
		}
	}
	return min(blocks, bodies), bodies
}

// HeldFrom is an archive's side of that. It moves each seq past all that the node holds from there on, and means to keep for ever.
func (hs *History) HeldFrom(a Archived) Archived {
	v := hs.blocks.published.Load()
	if !hs.options.KeepBodies || hs.options.bodiesKept() != 0 || hs.unsurveyed() != 0 {
		return a
	}
	listed, lastUnlisted := hs.store.AllDamage()
	unbrokenFrom := func(seq uint64, bodies bool) uint64 {
		first, end := hs.heldRun(v, seq)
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
		_, last, _ := hs.store.BoundsUpTo(store.Bodiless, a.Bodies+uint64(i))
		return last >= a.Bodies
	})
	if hs.store.Err() != nil {
		return a
	}
	return Archived{unbrokenFrom(a.Blocks, false), a.Bodies + uint64(whole)}
}

// Reread reports whether a final partial block's rows, or else its sub-blocks, come back whole from the disk. Any that do not are listed as damaged.
func (hs *History) Reread(seq uint64, bodies bool) bool {
	if bodies {
		row, _ := hs.store.Reread(store.Wholes, seq)
		return row != nil
	}
	row, _ := hs.store.Reread(store.Headers, seq)
	if row == nil {
		return false
	}
	_, err := hs.store.Reread(store.Certificates, seq)
	for key := runKey(seq, 0); row != nil && err == nil && key < runKey(seq+1, 0); key++ {
		row, err = hs.store.Reread(store.Receipts, key)
	}
	return err == nil
}
