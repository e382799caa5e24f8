package replica

import (
	"crypto/sha256"
	"math"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

// expiringBlocks is how many blocks before the end of its retention a node stops counting a block
// as its own. So nodes with the same retention hold the same, though they prune and report at different moments.
const expiringBlocks = 20

// Holdings say which final blocks a node holds, and of which it holds the sub-blocks too.
type Holdings struct {
	Blocks, Bodies Reach
	// Holes is a hash of the few partial blocks that lack their sub-blocks, or 0. Apart from those, all are held from block ButHoles on.
	// After a chain has resumed from an archive node's folder, every node has the same holes for good.
	Holes, ButHoles uint64
	// Complete says that it lacks nothing that it means to keep.
	Complete bool
	// Retain and RetainBodies say for how many blocks it means to keep each, or 0 for ever.
	Retain, RetainBodies uint64
	// Lost names the holes that it no longer counts as missing.
	Lost Holes
}

// Holes name the few partial blocks up to a seq that lack their sub-blocks, by a hash of their seqs. The zero value names none.
type Holes struct{ Through, Hash uint64 }

// Outlasts reports whether the node means to keep everything for as long as another does.
func (h Holdings) Outlasts(other Holdings) bool {
	return !shorter(h.Retain, other.Retain) && !shorter(h.RetainBodies, other.RetainBodies)
}

// A Reach describes a history by two block numbers. Nothing is kept from before Any, and everything is held from All on.
type Reach struct{ Any, All uint64 }

// Covers reports whether all that another node keeps is held here too.
func (h Holdings) Covers(other Holdings) bool {
	if h.Holes != 0 && h.Holes == other.Holes {
		h.Bodies.All = h.ButHoles
	}
	return h.Blocks.All <= max(other.Blocks.Any, 1) && h.Bodies.All <= max(other.Bodies.Any, 1) // There is no block 0 to hold.
}

// retainedFrom returns the first block within a retention, while another is the next to become final.
func retainedFrom(retain, next uint64) uint64 {
	if retain == 0 || next <= retain {
		return 1
	}
	return next - retain
}

// Awaited returns what the node keeps beyond its retention, given its final block.
func (h Holdings) Awaited(final uint64) Awaited {
	a, next := NoneAwaited, final+1+expiringBlocks
	if h.Retain != 0 && h.Blocks.Any < retainedFrom(h.Retain, next) {
		a.Blocks = h.Blocks.Any
	}
	if h.RetainBodies != 0 && h.Bodies.Any < retainedFrom(h.RetainBodies, next) {
		a.Bodies = h.Bodies.Any
	}
	return a
}

// Retained returns the holdings without what the node keeps only for an archive, given its final block.
func (h Holdings) Retained(final uint64) Holdings {
	next := final + 1 + expiringBlocks
	h.Blocks.Any, h.Bodies.Any = max(h.Blocks.Any, retainedFrom(h.Retain, next)), max(h.Bodies.Any, retainedFrom(h.RetainBodies, next))
	return h
}

// Doubt makes the holdings those of a node that is sure of none of its blocks.
func (h *Holdings) Doubt() {
	h.Blocks.All, h.Bodies.All, h.ButHoles, h.Complete = math.MaxUint64, math.MaxUint64, math.MaxUint64, false
}

// Append appends the holdings.
func (h Holdings) Append(b []byte) []byte {
	for _, n := range []uint64{h.Blocks.Any, h.Blocks.All, h.Bodies.Any, h.Bodies.All, h.Holes, h.ButHoles, h.Retain, h.RetainBodies, h.Lost.Through, h.Lost.Hash} {
		b = be.AppendUint64(b, n)
	}
	return chain.AppendBool(b, h.Complete)
}

// Read reads what Append wrote.
func (h *Holdings) Read(d *chain.Decoder) {
	h.Blocks, h.Bodies = Reach{d.Uint64(), d.Uint64()}, Reach{d.Uint64(), d.Uint64()}
	h.Holes, h.ButHoles, h.Retain, h.RetainBodies = d.Uint64(), d.Uint64(), d.Uint64(), d.Uint64()
	h.Lost, h.Complete = Holes{d.Uint64(), d.Uint64()}, d.Bool()
}

// Holdings reads the store, and may wait for its writes. In doubt, it makes Any lower and All higher.
func (hs *History) Holdings() Holdings {
	v := hs.blocks.published.Load()
	next := v.tip(chain.Final).Header.Block + 1
	blockOf := func(seq, inDoubt uint64) uint64 {
		if header, err := hs.blocks.header(v, seq); err == nil {
			return header.Block
		}
		return inDoubt
	}
	unarchived, unarchivedBodies := hs.keptForArchives()
	// These give the first block that is still kept when so many more have been made.
	blocksFrom := func(more uint64) uint64 { return min(retainedFrom(hs.options.Retain, next+more), unarchived) }
	bodiesFrom := func(more uint64) uint64 {
		return min(retainedFrom(hs.options.bodiesKept(), next+more), unarchivedBodies)
	}
	h := Holdings{Blocks: Reach{next, blockOf(v.history.latest().after, next) + 1}, Bodies: Reach{next, next}, Complete: hs.Missing() == 0}
	h.Retain, h.RetainBodies, h.Lost = hs.options.Retain, hs.options.bodiesKept(), hs.Lost()
	if first, _, ok := hs.store.Bounds(store.Blocks); ok {
		h.Blocks.Any = max(first, blocksFrom(expiringBlocks))
	}
	if first, _, ok := hs.store.Bounds(store.Wholes); ok {
		h.Bodies = Reach{max(blockOf(first, 1), bodiesFrom(expiringBlocks)), blockOf(first, next)}
	}
	if len(hs.store.Damaged()) > 0 || hs.AwaitsHashes() {
		h.Blocks.All = next
	}
	// What is not kept may be pruned at any moment.
	h.Blocks.All = max(h.Blocks.All, blocksFrom(0))
	h.Bodies.All = max(h.Bodies.All, h.Blocks.All, bodiesFrom(0), hs.unsurveyedBlock()+1)
	if last := hs.bodies.LastBodiless(math.MaxUint64); last != nil {
		h.Holes, h.ButHoles, h.Bodies.All = hs.HolesUpTo(last.Seq).Hash, h.Bodies.All, max(h.Bodies.All, last.Block+1)
	}
	return h
}

// HolesUpTo names the rows of store.Bodiless up to a seq, unless there are many.
func (hs *History) HolesUpTo(atMost uint64) Holes {
	const few = 256
	var seqs []byte
	for _, seq, more := hs.store.BoundsUpTo(store.Bodiless, atMost); more; _, seq, more = hs.store.BoundsUpTo(store.Bodiless, seq-1) {
		if seqs = be.AppendUint64(seqs, seq); len(seqs) > 8*few {
			return Holes{}
		}
	}
	if seqs == nil {
		return Holes{}
	}
	sum := sha256.Sum256(seqs)
	return Holes{be.Uint64(seqs), be.Uint64(sum[:]) | 1}
}

// GiveUp notes that every validator has these holes. If the replica has just the same, they count as lost, and no longer as missing.
func (hs *History) GiveUp(holes Holes) {
	if holes != (Holes{}) && holes != hs.givenUp() && hs.HolesUpTo(holes.Through) == holes {
		row := be.AppendUint64(be.AppendUint64(nil, holes.Through), holes.Hash)
		_ = hs.store.Write([]store.Change{{Key: store.Key{Table: store.Purpose, N: lostRow}, Value: row}}) // A failure stops the node by way of Store.Err.
	}
}

// givenUp is saved, because the validators forget their holes when they prune them.
func (hs *History) givenUp() Holes {
	row, _ := hs.store.Get(store.Purpose, lostRow)
	d := chain.NewDecoder(row)
	return Holes{d.Uint64(), d.Uint64()}
}

// Lost returns the holes that were given up, unless any of them has been filled or pruned since.
func (hs *History) Lost() Holes {
	if lost := hs.givenUp(); lost != (Holes{}) && hs.HolesUpTo(lost.Through) == lost {
		return lost
	}
	return Holes{}
}

// LostBlocks returns how many blocks lie from the first of those holes to the last.
func (hs *History) LostBlocks() uint64 { return hs.bodies.bodilessBetween(0, hs.Lost().Through) }
