package ledger

import (
	"slices"
	"sync"

	"kestrel/chain"
)

// An Image is the base as it was at one moment. Making one copies nothing, however many accounts there are.
// Instead Merge notes what it overwrites in the sections that the image has yet to encode.
//
// One goroutine may encode the image while the ledger moves on.
type Image struct {
	live     *accounts
	merging  *sync.RWMutex
	manifest Manifest
	buckets  []capturedBucket
	segments []segment
	// overwritten lists each section's former values, the oldest first. It is nil once the image is closed.
	overwritten [][]formerRow
	// encoded counts the pieces that are done.
	encoded int
}

type formerRow struct {
	row     int
	balance chain.Amount
	nonce   uint64
}

// Capture returns an image of the base, and closes the one before. Like Merge, it must not run beside any reader.
// The image is cheaper to encode if Hash has just finished.
func (l *Ledger) Capture() *Image {
	a := &l.accounts
	if a.image != nil {
		a.image.overwritten = nil
	}
	a.image = &Image{live: a, merging: &l.merging, buckets: l.replay.capture(), segments: l.records.capture(), overwritten: make([][]formerRow, len(a.sections))}
	m := *l.outline()
	for _, bucket := range a.image.buckets {
		m.Pieces = append(m.Pieces, Piece{expiry: bucket.Expiry})
	}
	m.buckets, m.Pieces = len(a.image.buckets), append(m.Pieces, make([]Piece, len(a.image.segments))...)
	a.image.manifest = m
	return a.image
}

// outline returns the base's manifest with only the sections, and of those only what is known without work.
func (l *Ledger) outline() *Manifest {
	a := &l.accounts
	m := &Manifest{Accounts: a.count, governance: l.base.governance, sections: len(a.sections)}
	m.closed = closedImage{l.closing.closedSeconds, l.closing.lasting.Root()}
	for i := range a.sections {
		piece := Piece{Shared: a.opening.sharedSize(i, a.count)}
		if root, ok := a.tree.leaf(i); ok {
			piece.digest = root
		}
		m.Pieces = append(m.Pieces, piece)
	}
	return m
}

// preserve notes a row of section i that is about to change.
func (m *Image) preserve(i int, s *section, row int) {
	if i >= m.encoded && i < len(m.overwritten) && int(s.first)+row < m.manifest.Accounts {
		m.overwritten[i] = append(m.overwritten[i], formerRow{row, s.balances[row], s.nonce(row)})
	}
}

// Manifest returns the image's manifest. Its pieces have their Own sizes and their digests once they are encoded.
func (m *Image) Manifest() *Manifest { return &m.manifest }

// Shared returns the shared start of piece i, which must not be changed. The lock is as in AppendNext.
func (m *Image) Shared(i int, lock sync.Locker) []byte {
	if m.manifest.Pieces[i].Shared == 0 {
		return nil
	}
	lock.Lock()
	defer lock.Unlock()
	return m.live.sections[i].later
}

// AppendNext appends the next piece, without its shared start. It reports false if a later Capture has closed the image.
// The lock must keep out Capture and the holder of Merge's lock. It is held while one section is copied.
func (m *Image) AppendNext(b []byte, lock sync.Locker) (_ []byte, ok bool) {
	i, start := m.encoded, len(b)
	lock.Lock()
	s, ok := m.takeNext()
	lock.Unlock()
	piece := &m.manifest.Pieces[i]
	switch {
	case !ok:
		return b, false
	case i >= m.manifest.firstSegment():
		g := &m.segments[i-m.manifest.firstSegment()]
		if i < len(m.manifest.Pieces)-1 {
			piece.Sealed = len(g.data)
		}
		b, *g = g.appendPiece(b, piece), segment{} // The ledger may have dropped it.
	case s == nil:
		bucket := &m.buckets[i-m.manifest.sections]
		for j := range bucket.Settled {
			b = bucket.Settled[j].append(b)
		}
		bucket.images.Add(-1)
		piece.digest, *bucket = digestBucket(b[start:]), capturedBucket{} // The ledger may have forgotten it.
	default:
		b = s.appendValues(append(b, s.later[piece.Shared:]...), m.live.opening)
		if piece.digest == (chain.Hash{}) {
			piece.digest = s.root(m.live.opening)
		}
	}
	piece.Own = len(b) - start
	return b, true
}

// takeNext moves on to the next piece. If that is a section, it returns a copy of it as it was.
func (m *Image) takeNext() (s *section, ok bool) {
	m.merging.RLock()
	defer m.merging.RUnlock()
	i := m.encoded
	if m.encoded++; m.overwritten == nil || i >= m.manifest.sections {
		return nil, m.overwritten != nil
	}
	live := &m.live.sections[i]
	rows := min(m.manifest.Accounts-int(live.first), len(live.balances))
	s = &section{
		first: live.first, balances: slices.Clone(live.balances[:rows]), nonces: slices.Clone(live.nonces),
		later: live.later[:(rows-int(live.firstLater-live.first))*addressSize], firstLater: live.firstLater,
	}
	for _, former := range slices.Backward(m.overwritten[i]) {
		if s.balances[former.row] = former.balance; s.nonces != nil {
			s.nonces[former.row] = former.nonce
		}
	}
	m.overwritten[i] = nil
	return s, true
}

// appendValues appends the balances that are not the opening ones, and the nonces above zero.
func (s *section) appendValues(b []byte, opening *Opening) []byte {
	was := make([]chain.Amount, s.firstLater-s.first)
	for row := range was {
		was[row] = opening.Balance(int(s.first) + row)
	}
	return appendSparseList(appendSparseList(b, s.balances, was), s.nonces[:min(len(s.nonces), len(s.balances))], nil)
}

func digestBucket(entries []byte) chain.Hash {
	return chain.TagReplay.Sum([]byte{digestOfBucket}, entries)
}
