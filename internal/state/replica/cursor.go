package replica

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"kestrel/chain"
)

const (
	// shortSize is how much of a partial block's hash a cursor keeps.
	shortSize = 8
	// maxTail is the most partial blocks that a subscriber is told beyond its last lock.
	maxTail       = 512
	maxSeq        = 1 << 48
	cursorVersion = 1
)

// A Cursor says what a subscriber has been told, in terms that any node can check
// against its own chain. Equal cursors get equal steps, and they compare with ==.
type Cursor struct {
	final, locked uint64
	// term is the latest whose proposer is known to build on what the subscriber holds.
	term chain.Term
	// hashes joins the short hashes of the locked partial block and of all told after it.
	hashes string
}

func short(hash chain.Hash) string { return string(hash[:shortSize]) }

// cursorAfter is the cursor of a subscriber who has been told all about a locked partial block.
func cursorAfter(header *chain.Header) Cursor {
	return Cursor{final: header.Seq, locked: header.Seq, term: header.Term, hashes: short(header.Hash)}
}

// Start returns the cursor just after the latest final block.
func (fd *Feed) Start() Cursor {
	return cursorAfter(&fd.chain.published.Load().tip(chain.Final).Header)
}

// CursorAt returns the cursor just after a locked partial block, so that the next one told
// is seq+1. It fails with ErrNotFound if seq is not locked yet, or with ErrPruned.
func (fd *Feed) CursorAt(seq uint64) (Cursor, error) {
	v := fd.chain.published.Load()
	if seq > v.locked {
		return Cursor{}, fmt.Errorf("locked partial block %d: %w", seq, ErrNotFound)
	}
	header, err := fd.chain.header(v, seq)
	if err != nil {
		return Cursor{}, err
	}
	return cursorAfter(header), nil
}

// End returns the cursor of a subscriber who has been told all that the replica shows.
// With it a read node asks its upstream for the rest.
func (c *Chain) End() Cursor {
	v := c.published.Load()
	return v.cursorThrough(v.shown)
}

// cursorThrough returns the cursor of a subscriber who has been told all up to a partial block that is shown.
func (v *view) cursorThrough(last uint64) Cursor {
	c := Cursor{final: v.final, locked: v.locked, term: v.term}
	for seq := v.locked; seq <= min(last, v.locked+maxTail); seq++ {
		c.hashes += short(v.entry(seq).Header.Hash)
	}
	return c
}

// Head returns the seq of the latest partial block told.
func (c Cursor) Head() uint64 { return c.locked + uint64(max(len(c.hashes)/shortSize-1, 0)) }

// Precedes reports whether the latest partial block told is the header's parent.
func (c Cursor) Precedes(h *chain.Header) bool {
	return c.Head()+1 == h.Seq && c.hashes != "" && c.hash(c.Head()) == short(h.Parent)
}

// Locked returns the seq of the latest partial block told to be locked.
func (c Cursor) Locked() uint64 { return c.locked }

// IsLockedAt reports whether that partial block has this hash.
func (c Cursor) IsLockedAt(hash chain.Hash) bool {
	return c.hashes != "" && c.hash(c.locked) == short(hash)
}

// FinalIsFarBehind reports whether the cursor is owed the final events of many locked blocks. No replica's End is.
func (c Cursor) FinalIsFarBehind() bool { return c.locked-c.final > maxTail }

// hash returns the short hash of a partial block from locked to Head.
func (c Cursor) hash(seq uint64) string { return c.hashes[(seq-c.locked)*shortSize:][:shortSize] }

func (c Cursor) lock(seq uint64) Cursor {
	c.hashes, c.locked = c.hashes[(seq-c.locked)*shortSize:], seq
	return c
}

func (c Cursor) revoke(to uint64, term chain.Term) Cursor {
	c.hashes, c.term = c.hashes[:(to-c.locked+1)*shortSize], term
	return c
}

// String returns the cursor as clients see it.
func (c Cursor) String() string {
	b := make([]byte, 0, 64)
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, cursorVersion), c.final), c.locked-c.final)
	b = append(binary.AppendUvarint(b, uint64(c.term)), c.hashes...)
	return base64.RawURLEncoding.EncodeToString(b)
}

// ParseCursor reads what String wrote. A forged cursor can mislead only its own subscriber.
func ParseCursor(text string) (Cursor, error) {
	malformed := fmt.Errorf("%w: not a cursor", chain.ErrMalformed)
	if len(text) > 2*shortSize*maxTail {
		return Cursor{}, malformed
	}
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return Cursor{}, malformed
	}
	d := chain.NewDecoder(b)
	version, final, ahead, term, hashes := d.Uint8(), d.Uvarint(), d.Uvarint(), chain.Term(d.Uvarint()), d.Rest()
	d.Require(version == cursorVersion && final < maxSeq && ahead < maxSeq && term <= chain.MaxTerm, "out of range")
	d.Require(len(hashes)%shortSize == 0 && len(hashes) > 0 && len(hashes) <= (1+maxTail)*shortSize, "bad hashes")
	c := Cursor{final: final, locked: final + ahead, term: term, hashes: string(hashes)}
	if d.Finish() != nil || c.String() != text {
		return Cursor{}, malformed
	}
	return c, nil
}
