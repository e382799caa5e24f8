package ledger

import (
	"encoding/binary"
	"math/bits"

	"kestrel/chain"
)

// An Increment is all that has changed in the base since it was marked. Buckets and segments only grow, so that is their new bytes,
// the bits of the segments in which a record has died, and the rows of accounts that were written. internal/state/README.md has the format.
//
// Making one costs in proportion to the payments, where an [Image] costs in proportion to the ledger.
type Increment struct {
	// Manifest describes the whole base, but for its pieces' digests and the sizes of its sections. So nothing has to be hashed.
	Manifest *Manifest
	// Tails are the new bytes, which must not be changed. The Directory says where they belong, and has all else.
	Tails     [][]byte
	Directory []byte
}

// A mark says how long the base's lists were. Its sections note their changed rows themselves.
type mark struct {
	accounts int
	buckets  map[chain.Expiry]int
	segments []markedSegment
}

type markedSegment struct {
	segment *segment
	// While these stay the same, no record has come or died.
	size, liveSize int
}

// Mark has the next Increment begin at the present base. It may run beside the readers, but not beside Merge, Forget or Hash.
func (l *Ledger) Mark() {
	l.mark = mark{accounts: l.accounts.count, buckets: map[chain.Expiry]int{}}
	for i := range l.accounts.sections {
		s := &l.accounts.sections[i]
		s.changed = cleared(s.changed, (cap(s.balances)+63)/64)
	}
	for expiry, s := range l.replay.seconds {
		l.mark.buckets[expiry] = len(s.list)
	}
	for _, g := range l.records.segments {
		l.mark.segments = append(l.mark.segments, markedSegment{g, len(g.data), g.liveSize})
	}
}

// Increment returns what has changed since Mark, and calls that again.
func (l *Ledger) Increment() *Increment {
	c := &Increment{Manifest: l.outline()}
	c.addSections(&l.accounts, l.mark.accounts)
	c.addBuckets(&l.replay, l.mark.buckets)
	c.addSegments(l.records.segments, l.mark.segments)
	l.Mark()
	return c
}

func (c *Increment) put(numbers ...int) {
	for _, n := range numbers {
		c.Directory = binary.AppendUvarint(c.Directory, uint64(n))
	}
}

func (c *Increment) putBytes(b []byte) {
	c.put(len(b))
	c.Directory = append(c.Directory, b...)
}

func (c *Increment) putTail(from int, tail []byte) {
	if c.put(from, len(tail)); len(tail) > 0 {
		c.Tails = append(c.Tails, tail)
	}
}

func (c *Increment) addSections(a *accounts, marked int) {
	var changes []byte
	c.put(len(a.sections))
	for i := range a.sections {
		changes = a.sections[i].appendChanges(changes[:0], marked)
		c.putBytes(changes)
		c.Manifest.Pieces[i].Own = 1 // Only encoding the whole section would tell.
	}
}

// appendChanges takes the number of accounts at the mark. A section that has been begun since has changed in every row.
func (s *section) appendChanges(b []byte, marked int) []byte {
	opened := s.later[min(max(marked-int(s.firstLater), 0)*addressSize, len(s.later)):]
	b = append(binary.AppendUvarint(b, uint64(len(opened)/addressSize)), opened...)
	next := 0
	add := func(row int) {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(row-next)), uint64(s.balances[row]))
		b, next = binary.AppendUvarint(b, bits.RotateLeft64(s.nonce(row), 1)), row+1
	}
	for row := 0; s.changed == nil && row < len(s.balances); row++ {
		add(row)
	}
	for w, word := range s.changed {
		for ; word != 0; word &= word - 1 {
			add(w*64 + bits.TrailingZeros64(word))
		}
	}
	return b
}

func (c *Increment) addBuckets(m *replayMemory, marked map[chain.Expiry]int) {
	c.put(len(m.seconds))
	for _, expiry := range m.expiries() {
		s := m.seconds[expiry]
		added := s.list[marked[expiry]:]
		tail := make([]byte, 0, len(added)*settlementSize)
		for i := range added {
			tail = added[i].append(tail)
		}
		c.put(int(expiry))
		c.putTail(marked[expiry]*settlementSize, tail)
		c.Manifest.Pieces = append(c.Manifest.Pieces, Piece{Own: len(s.list) * settlementSize, expiry: expiry})
	}
	c.Manifest.buckets = len(m.seconds)
}

// addSegments relies on their order: those that were there at the mark come first, as they did then.
func (c *Increment) addSegments(segments []*segment, marked []markedSegment) {
	c.put(len(segments))
	former := 0
	for _, g := range segments {
		for former < len(marked) && marked[former].segment != g {
			former++
		}
		var was markedSegment
		if former < len(marked) {
			was = marked[former]
		}
		c.put(former)
		if c.putTail(was.size, g.data[was.size:]); was.liveSize == g.liveSize && was.size == len(g.data) {
			c.putBytes(nil)
		} else {
			c.putBytes(g.live)
		}
		c.Manifest.Pieces = append(c.Manifest.Pieces, Piece{segment: chain.Segment{Size: uint32(len(g.data)), Count: uint32(g.rows())}})
	}
}
