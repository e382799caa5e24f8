package ledger

import (
	"encoding/binary"
	"math"
	"math/bits"

	"kestrel/chain"
)

// A patch turns one image's own part of a full section into another's. It is a list of edits, each of which copies some
// bytes of the old one, drops some, and inserts some: copied varint ‖ dropped varint ‖ length varint ‖ the inserted bytes.

// AppendPatch appends the patch from old to next. It is right for any bytes, and short if they are sections that differ in few rows.
func AppendPatch(b, old, next []byte) []byte {
	p := patcher{out: b}
	for range 2 { // the balances and the nonces
		var from, to sparseList
		from, old = cutSparseList(old)
		to, next = cutSparseList(next)
		p.replace(from.count, to.count)
		p.compare(from.entries, to.entries)
	}
	p.replace(old, next)
	p.edit(0, nil)
	return p.out
}

// AppendPatched appends what a patch makes of old. That is no longer than both together.
func AppendPatched(b, old, patch []byte) ([]byte, error) {
	d := chain.NewDecoder(patch)
	for d.More() {
		copied, dropped, left := d.Uvarint(), d.Uvarint(), uint64(len(old))
		inserted := d.Take(int(min(d.Uvarint(), math.MaxInt32)))
		if d.Require(copied <= left && dropped <= left-copied, "a patch of something longer"); d.Failed() {
			break
		}
		b, old = append(append(b, old[:copied]...), inserted...), old[copied+dropped:]
	}
	return b, d.Finish()
}

type patcher struct {
	out []byte
	// copied is that of the next edit.
	copied int
}

func (p *patcher) edit(dropped int, inserted []byte) {
	for _, n := range [...]int{p.copied, dropped, len(inserted)} {
		p.out = binary.AppendUvarint(p.out, uint64(n))
	}
	p.out, p.copied = append(p.out, inserted...), 0
}

// replace moves past some bytes of each. It copies those that both begin or end with.
func (p *patcher) replace(old, next []byte) {
	head, tail := commonPrefix(old, next), 0
	p.copied, old, next = p.copied+head, old[head:], next[head:]
	for ; len(old) > 0 && len(next) > 0 && old[len(old)-1] == next[len(next)-1]; tail++ {
		old, next = old[:len(old)-1], next[:len(next)-1]
	}
	if len(old)+len(next) > 0 {
		p.edit(len(old), next)
	}
	p.copied += tail
}

// compare moves past the entries of two sparse lists. While both are at the same row, it skips equal bytes without decoding them.
func (p *patcher) compare(old, next []byte) {
	for ahead := 0; len(old) > 0 && len(next) > 0; { // old has passed so many more rows than next
		if ahead == 0 {
			same := wholeEntries(old[:commonPrefix(old, next)])
			if p.copied, old, next = p.copied+same, old[same:], next[same:]; len(old) == 0 || len(next) == 0 {
				break
			}
		}
		oldRows, oldSize := firstEntry(old)
		nextRows, nextSize := firstEntry(next)
		if ahead+oldRows < nextRows {
			nextRows, nextSize = 0, 0
		} else if ahead+oldRows > nextRows {
			oldRows, oldSize = 0, 0
		}
		p.replace(old[:oldSize], next[:nextSize])
		ahead, old, next = ahead+oldRows-nextRows, old[oldSize:], next[nextSize:]
	}
	p.replace(old, next)
}

func commonPrefix(a, b []byte) (n int) {
	for ; len(a) >= 8 && len(b) >= 8; a, b, n = a[8:], b[8:], n+8 {
		if difference := be.Uint64(a) ^ be.Uint64(b); difference != 0 {
			return n + bits.LeadingZeros64(difference)/8
		}
	}
	for ; len(a) > 0 && len(b) > 0 && a[0] == b[0]; a, b = a[1:], b[1:] {
		n++
	}
	return n
}
