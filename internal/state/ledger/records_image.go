package ledger

import (
	"bytes"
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

// readSegment checks the piece of a segment against its certified summary. It keeps the records.
func readSegment(data, live []byte, summary chain.Segment) (*segment, error) {
	size, rows := int(summary.Size), int(summary.Count)
	if len(data) != size || len(live) != (rows+7)/8 {
		return nil, errFalsePiece
	}
	g := &segment{data: slices.Clip(data), bounds: make([]uint32, 1, rows+1), live: bytes.Clone(live)}
	d := chain.NewDecoder(g.data)
	for row := range rows {
		var r chain.Record
		r.Read(d)
		g.bounds = append(g.bounds, g.bounds[row]+uint32(r.Size()))
	}
	if err := d.Finish(); err != nil {
		return nil, err
	}
	if g.hash(); g.summary != summary {
		return nil, errFalsePiece
	}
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

// deriveFromStandings restores what a loaded ledger keeps of them outside their records.
func (l *Ledger) deriveFromStandings() {
	for address, standing := range l.records.standings {
		if l.base.stored += standing.Stored; standing.Flags != 0 {
			number, _ := l.accounts.find(address)
			s := l.accounts.sectionOf(number)
			s.setFlags(int(number-s.first), standing.Flags)
		}
	}
}
