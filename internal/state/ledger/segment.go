package ledger

import (
	"slices"

	"kestrel/chain"
)

// segmentSize is the most bytes of records in one segment.
const segmentSize = 512 << 10

// A segment is a stretch of the log of records. It only grows, and only while it is the last. Beside that, its records only die.
type segment struct {
	// data holds the records, and bounds where each begins, and where the last ends.
	data   []byte
	bounds []uint32
	// live has a bit for each record that has been neither replaced nor removed, and liveSize counts their bytes.
	live     []byte
	liveSize int
	// brief counts the live records that are brief, and briefUntil is the latest deadline of any brief one.
	brief      int
	briefUntil chain.Expiry
	// queue lists the other rows with a deadline, in the order in which they expire. Its first is live, and has the deadline
	// earliest, which is 0 if there is none. It covers the first so many rows as are queued.
	queue    []uint16
	earliest chain.Expiry
	queued   int
	// handle names the segment in its log's index.
	handle uint32

	// tree has the pages that summary covers as its leaves. Summary and leaf are up to date if hashed is set.
	tree    merkleTree
	summary chain.Segment
	leaf    chain.Hash
	hashed  bool
}

func newSegment(room int) *segment {
	return &segment{data: make([]byte, 0, room), bounds: []uint32{0}}
}

func (g *segment) rows() int { return len(g.bounds) - 1 }

func (g *segment) at(row int) stored { return g.data[g.bounds[row]:g.bounds[row+1]] }

func (g *segment) isLive(row int) bool { return g.live[row/8]&(1<<(row%8)) != 0 }

// all yields the live records.
func (g *segment) all(yield func(row int, s stored) bool) {
	for row := range g.rows() {
		if g.isLive(row) && !yield(row, g.at(row)) {
			return
		}
	}
}

// add copies a record to the next row. It does not expire until enqueue has been called.
func (g *segment) add(s stored) (row int) {
	if row = g.rows(); row%8 == 0 {
		g.live = append(g.live, 0)
	}
	g.data = append(g.data, s...)
	g.bounds = append(g.bounds, uint32(len(g.data)))
	g.live[row/8] |= 1 << (row % 8)
	g.liveSize, g.hashed = g.liveSize+len(s), false
	g.countBrief(s, true)
	return row
}

func (g *segment) countBrief(s stored, live bool) {
	if s.isBrief() {
		g.brief, g.briefUntil = g.brief+oneIf(live), max(g.briefUntil, s.deadline())
	}
}

func (g *segment) kill(row int) {
	g.brief -= oneIf(g.at(row).isBrief())
	g.live[row/8] &^= 1 << (row % 8)
	g.liveSize, g.hashed = g.liveSize-len(g.at(row)), false
	if len(g.queue) > 0 && int(g.queue[0]) == row {
		g.trimQueue()
	}
}

func (g *segment) trimQueue() {
	for len(g.queue) > 0 && !g.isLive(int(g.queue[0])) {
		g.queue = g.queue[1:]
	}
	if g.earliest = 0; len(g.queue) > 0 {
		g.earliest = g.at(int(g.queue[0])).deadline()
	}
}

// enqueue brings the queue up to date with the rows that were added.
func (g *segment) enqueue() {
	var added []uint16
	for ; g.queued < g.rows(); g.queued++ {
		if s := g.at(g.queued); g.isLive(g.queued) && s.deadline() != 0 && s.isOwned() {
			added = append(added, uint16(g.queued))
		}
	}
	compare := func(a, b uint16) int { return compareStored(g.at(int(a)), g.at(int(b))) }
	slices.SortFunc(added, compare)
	old := len(g.queue)
	g.queue = append(g.queue, added...)
	for left := len(added); left > 0; {
		if to := &g.queue[old+left-1]; old > 0 && compare(g.queue[old-1], added[left-1]) > 0 {
			*to, old = g.queue[old-1], old-1
		} else {
			*to, left = added[left-1], left-1
		}
	}
	g.trimQueue()
}

// seal gives back the room for growth.
func (g *segment) seal() {
	g.enqueue()
	g.bounds, g.queue = slices.Clone(g.bounds), slices.Clone(g.queue)
}

// sparse reports whether at least half of the segment's bytes are dead.
func (g *segment) sparse() bool { return 2*g.liveSize <= len(g.data) }
