package ledger

import (
	"bytes"
	"math"
	"slices"

	"kestrel/chain"
)

// bytesPerBranch is how many bytes of records cost as much to hash as a branch.
const bytesPerBranch = 128

func (g *segment) pages() int { return (g.rows() + chain.PageSize - 1) / chain.PageSize }

func (g *segment) page(i int) []byte {
	return g.data[g.bounds[i*chain.PageSize]:g.bounds[min((i+1)*chain.PageSize, g.rows())]]
}

// hash spends some of a budget on the segment's summary and leaf, and reports whether they are up to date.
func (g *segment) hash(budget *int) (done bool) {
	if g.hashed || *budget <= 0 {
		return g.hashed
	}
	if int(g.summary.Count) < g.rows() {
		if g.tree.levels == nil {
			g.tree.plant(0)
		}
		g.tree.resize(g.pages())
		for i := int(g.summary.Count) / chain.PageSize; i < g.pages(); i++ {
			g.tree.touch(i)
		}
		*budget -= (len(g.data) - int(g.summary.Size)) / bytesPerBranch
		g.summary.Pages, _ = g.tree.refresh(new(math.MaxInt), func(_ *chain.Sums, leaf *chain.Hash, i int) bool {
			*leaf = chain.RecordPageLeaf(g.page(i))
			return true
		})
	}
	*budget -= 2 + len(g.live)/bytesPerBranch
	g.summary.Size, g.summary.Count, g.summary.Live = uint32(len(g.data)), uint32(g.rows()), chain.LiveDigest(g.live)
	g.leaf, g.hashed = g.summary.Leaf(), true
	return true
}

// hash spends some of a budget on the log's tree, and reports whether that is up to date.
func (r *recordLog) hash(budget *int) (done bool) {
	if r.tree != nil {
		return true
	}
	for _, g := range r.segments {
		if !g.hash(budget) {
			return false
		}
	}
	leaves := make([]chain.Hash, len(r.segments))
	for i, g := range r.segments {
		leaves[i] = g.leaf
	}
	r.tree = chain.NewTree(leaves)
	return true
}

// ProveRecord returns the path of a record of the base, unless there is none or it has expired. The caller adds the State and the Anchor.
func (l *Ledger) ProveRecord(key chain.RecordKey) (chain.RecordProof, bool) {
	r, encoded := &l.records, key.Append(nil)
	at, s := r.find(encoded, hashKey(encoded))
	if s == nil || s.expired(l.base.slot) {
		return chain.RecordProof{}, false
	}
	l.finishHashing()
	g, row := r.locate(at)
	page, place := row/chain.PageSize, slices.Index(r.segments, g)
	return chain.RecordProof{AccountsRoot: l.accounts.tree.levels.Root(), Path: chain.RecordPath{
		Page: bytes.Clone(g.page(page)), Row: uint32(row), PagePath: g.tree.levels.Path(page),
		Size: g.summary.Size, Count: g.summary.Count, Live: bytes.Clone(g.live),
		Segment: uint32(place), Segments: uint32(len(r.segments)), SegmentPath: r.tree.Path(place), Memory: l.replay.sum(),
	}}, true
}
