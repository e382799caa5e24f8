package ledger

import (
	"bytes"
	"slices"

	"kestrel/chain"
)

func (g *segment) pages() int { return (g.rows() + chain.PageSize - 1) / chain.PageSize }

func (g *segment) page(i int) []byte {
	return g.data[g.bounds[i*chain.PageSize]:g.bounds[min((i+1)*chain.PageSize, g.rows())]]
}

func (g *segment) unhashed() (bytes int) {
	if g.hashed {
		return 0
	}
	return len(g.data) - int(g.summary.Size) + len(g.live) + chain.SegmentSize
}

// hash brings the segment's summary and leaf up to date.
func (g *segment) hash() {
	if int(g.summary.Count) < g.rows() {
		if g.tree.levels == nil {
			g.tree.plant(0)
		}
		g.tree.resize(g.pages())
		for i := int(g.summary.Count) / chain.PageSize; i < g.pages(); i++ {
			g.tree.touch(i)
		}
		g.summary.Pages = g.tree.refresh(func(i int) chain.Hash { return chain.RecordPageLeaf(g.page(i)) })
	}
	g.summary.Size, g.summary.Count, g.summary.Live = uint32(len(g.data)), uint32(g.rows()), chain.LiveDigest(g.live)
	g.leaf, g.hashed = g.summary.Leaf(), true
}

func (r *recordLog) appendJobs(jobs []func()) []func() {
	return appendJobs(jobs, slices.Values(r.segments), (*segment).unhashed, each((*segment).hash))
}

// plantTree builds the log's tree, if that has changed, once all its segments are hashed.
func (r *recordLog) plantTree() {
	if r.tree != nil {
		return
	}
	leaves := make([]chain.Hash, len(r.segments))
	for i, g := range r.segments {
		leaves[i] = g.leaf
	}
	r.tree = chain.NewTree(leaves)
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
