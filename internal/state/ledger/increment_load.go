package ledger

import (
	"math"
	"math/bits"
	"slices"

	"kestrel/chain"
)

// A SavedIncrement is an [Increment] whose directory has been read. Nothing in it is trusted.
type SavedIncrement struct {
	sections [][]byte
	buckets  map[chain.Expiry]tail
	segments []segmentChange
	read     func(offset, size int) ([]byte, error)
}

// A tail has so many of a list's bytes from one on. It lies at an offset among the increment's tails.
type tail struct{ from, size, offset int }

type segmentChange struct {
	// former is the segment's place at the mark, if it was there.
	former int
	tail
	// live is empty if no bit has changed.
	live []byte
}

// ReadIncrement keeps a directory, and a function that reads the joined tails. The loader may keep what that returns.
func ReadIncrement(directory []byte, read func(offset, size int) ([]byte, error)) (*SavedIncrement, error) {
	c, d, offset := &SavedIncrement{buckets: map[chain.Expiry]tail{}, read: read}, chain.NewDecoder(directory), 0
	number := func() int { return int(min(d.Uvarint(), math.MaxUint32)) }
	nextTail := func() tail {
		t := tail{number(), number(), offset}
		offset += t.size
		return t
	}
	for n := number(); n > 0 && !d.Failed(); n-- {
		c.sections = append(c.sections, takeCounted(d, 1))
	}
	for n := number(); n > 0 && !d.Failed(); n-- {
		expiry := chain.Expiry(number())
		c.buckets[expiry] = nextTail()
	}
	for n := number(); n > 0 && !d.Failed(); n-- {
		c.segments = append(c.segments, segmentChange{number(), nextTail(), takeCounted(d, 1)})
	}
	return c, d.Finish()
}

// takeCounted reads a count, and so many items of a size.
func takeCounted(d *chain.Decoder, size int) []byte {
	count := d.Uvarint()
	if d.Require(count <= uint64(d.Left()/size), "a list that is cut short"); d.Failed() {
		return nil
	}
	return d.Take(int(count) * size)
}

// An Overlay is an image, and the increments that have followed it without a gap.
type Overlay struct {
	Image *Manifest
	// Piece reads both parts of one of the image's pieces.
	Piece      func(i int) (shared, own []byte, err error)
	Increments []*SavedIncrement
}

// AddFrom is like AddParts, for a loader with the manifest of an overlay's last increment. It reads only what is still in the ledger.
// It does not check the piece, but puts its digest in the manifest. So the caller must compare that one's root with a certified one before it calls Ledger.
func (l *Loader) AddFrom(o *Overlay, i int) (err error) {
	m, opening := l.manifest, l.accounts.opening
	var piece checkedPiece
	switch stated := &m.Pieces[i]; {
	case i < m.sections:
		if piece.section, err = o.section(opening, i, m.rowsIn(opening, i)); err == nil {
			stated.digest = piece.section.root(opening)
		}
	case i < m.firstSegment():
		piece.bucket, err = o.bucket(stated)
	default:
		if piece.segment, err = o.segment(i-m.firstSegment(), stated.segment); err == nil {
			stated.segment = piece.segment.summary
		}
	}
	if err != nil {
		return inPiece(i, err)
	}
	l.keep(i, &piece)
	return nil
}

func (o *Overlay) section(opening *Opening, i, rows int) (s section, err error) {
	if i >= o.Image.sections {
		s = newSection(opening, i)
	} else if shared, own, err := o.Piece(i); err != nil {
		return s, err
	} else if s, err = o.Image.decodeSection(opening, i, shared, own); err != nil {
		return s, err
	}
	for _, c := range o.Increments {
		if i < len(c.sections) && err == nil {
			err = s.change(c.sections[i])
		}
	}
	if err == nil && len(s.balances) != rows {
		err = errFalsePiece
	}
	return s, err
}

// change reads what appendChanges wrote.
func (s *section) change(changes []byte) error {
	d := chain.NewDecoder(changes)
	opened := takeCounted(d, addressSize)
	rows := len(s.balances) + len(opened)/addressSize
	if rows > cap(s.balances) {
		return errFalsePiece
	}
	s.later, s.balances = append(s.later, opened...), s.balances[:rows]
	for row := 0; d.More(); row++ {
		skipped, balance, nonce := d.Uvarint(), d.Uvarint(), d.Uvarint()
		if skipped >= uint64(rows-row) {
			return errFalsePiece
		}
		row += int(skipped)
		if s.balances[row] = chain.Amount(balance); nonce != 0 || s.nonces != nil {
			s.setNonce(row, bits.RotateLeft64(nonce, -1))
		}
	}
	return d.Finish()
}

// A backwardList is put together from its end. So many bytes of its start are still missing.
type backwardList struct {
	parts   [][]byte
	missing int
}

func (b *backwardList) prependTail(c *SavedIncrement, t tail) error {
	if t.from+t.size != b.missing {
		return errFalsePiece
	} else if t.size == 0 {
		return nil
	}
	part, err := c.read(t.offset, t.size)
	b.parts, b.missing = append(b.parts, part), t.from
	return err
}

// joinTo returns the whole list, given what it was in the image.
func (b *backwardList) joinTo(start []byte) []byte {
	if len(start) > 0 {
		b.parts = append(b.parts, start)
	}
	if len(b.parts) == 1 {
		return b.parts[0]
	}
	slices.Reverse(b.parts)
	return slices.Concat(b.parts...)
}

// bucket also sets the piece's digest.
func (o *Overlay) bucket(piece *Piece) (_ *second, err error) {
	list := backwardList{missing: piece.Own}
	for _, c := range slices.Backward(o.Increments) {
		if list.missing > 0 && err == nil {
			err = list.prependTail(c, c.buckets[piece.expiry])
		}
	}
	var start []byte
	if i := slices.IndexFunc(o.Image.Pieces, func(p Piece) bool { return p.expiry == piece.expiry }); i >= 0 && list.missing > 0 && err == nil {
		_, start, err = o.Piece(i)
	}
	if err != nil {
		return nil, err
	}
	data, bucket := list.joinTo(start), newSecond()
	if len(data) != piece.Own {
		return nil, errFalsePiece
	}
	piece.digest = bucket.digestOf(data)
	return bucket, bucket.decode(data, piece.expiry)
}

func (o *Overlay) segment(place int, summary chain.Segment) (*segment, error) {
	list := backwardList{missing: int(summary.Size)}
	var start, live []byte
	for i := len(o.Increments) - 1; i >= 0 && list.missing > 0; i-- {
		c := o.Increments[i]
		if place >= len(c.segments) {
			return nil, errFalsePiece
		}
		change := &c.segments[place]
		if err := list.prependTail(c, change.tail); err != nil {
			return nil, err
		}
		if place = change.former; len(live) == 0 {
			live = change.live
		}
	}
	if i := o.Image.firstSegment() + place; list.missing > 0 && i < len(o.Image.Pieces) {
		_, own, err := o.Piece(i)
		if err != nil {
			return nil, err
		}
		if start = own[:min(list.missing, len(own))]; len(live) == 0 {
			live = own[len(start):]
		}
	}
	return decodeSegment(list.joinTo(start), live, summary)
}
