package ledger

import (
	"bytes"
	"iter"
	"slices"

	"kestrel/chain"
)

// capture returns the segments as they are now. It copies only their bits, which take a thousandth of their size.
func (r *recordLog) capture() []segment {
	copies := make([]segment, len(r.segments))
	for i, g := range r.segments {
		copies[i] = segment{data: g.data, bounds: g.bounds, live: bytes.Clone(g.live)}
		if int(g.summary.Count) == g.rows() {
			copies[i].summary = g.summary
		}
	}
	return copies
}

// appendPiece appends a captured segment, and describes it in its piece.
func (g *segment) appendPiece(b []byte, piece *Piece) []byte {
	g.hash()
	piece.segment = g.summary
	return append(append(b, g.data[piece.Shared:]...), g.live...)
}

// decodeSegment takes only the sizes from a summary, and keeps the records. Those are well formed if the segment's own summary is the certified one.
func decodeSegment(data, live []byte, summary chain.Segment) (*segment, error) {
	size, rows := int(summary.Size), int(summary.Count)
	if len(data) != size || len(live) != (rows+7)/8 {
		return nil, errFalsePiece
	}
	g := &segment{data: slices.Clip(data), bounds: make([]uint32, 1, rows+1), live: bytes.Clone(live)}
	for end := 0; len(g.bounds) <= rows; g.bounds = append(g.bounds, uint32(end)) {
		length, whole := firstLength(data[end:])
		if end += length; !whole {
			return nil, errFalsePiece
		}
	}
	if int(g.bounds[rows]) != size {
		return nil, errFalsePiece
	}
	g.hash()
	for row := range rows {
		g.countBrief(g.at(row), g.isLive(row))
		g.liveSize += oneIf(g.isLive(row)) * len(g.at(row))
	}
	g.enqueue()
	return g, nil
}

// standings yields those of the base.
func (r *recordLog) standings(yield func(*chain.Address, chain.Standing) bool) {
	for s := range r.inTable(chain.StandingTable) {
		if !yield((*chain.Address)(s.parts()), s.standing()) {
			return
		}
	}
}

// fromTable returns what a function makes of the base's records of one table, in their order. It reads the segments side by side.
func fromTable[T any](l *Ledger, table chain.Table, of func(stored) T) iter.Seq[T] {
	lists := make([][]T, len(l.records.segments))
	l.sideBySide(len(lists), func(i int) {
		for _, s := range l.records.segments[i].all {
			if s.table() == table {
				lists[i] = append(lists[i], of(s))
			}
		}
	})
	return func(yield func(T) bool) {
		for _, list := range lists {
			for _, item := range list {
				if !yield(item) {
					return
				}
			}
		}
	}
}

// deriveFromStandings restores what a loaded ledger keeps of them outside their records.
func (l *Ledger) deriveFromStandings() {
	type kept struct {
		stored uint64
		number account
		flags  chain.Flags
	}
	for k := range fromTable(l, chain.StandingTable, func(s stored) (k kept) {
		standing := s.standing()
		if k.stored, k.flags = standing.Stored, standing.Flags; k.flags != 0 {
			k.number, _ = l.accounts.find((*chain.Address)(s.parts()))
		}
		return k
	}) {
		if l.base.stored += k.stored; k.flags != 0 {
			s := l.accounts.sectionOf(k.number)
			s.setFlags(int(k.number-s.first), k.flags)
		}
	}
}
