package ledger

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"kestrel/chain"
)

// maxSparseEntry is the most bytes that one row takes in a sparse list.
const maxSparseEntry = binary.MaxVarintLen16 + binary.MaxVarintLen64

const (
	countSize = 4
	// continued has the bit of each byte that says that its varint goes on.
	continued uint64 = 0x8080808080808080
)

// appendSparseList appends those of a section's values that differ from the usual ones, which are 0 beyond their end:
// their count, and for each the number of rows skipped and the value.
func appendSparseList[T ~uint64](b []byte, values, usual []T) []byte {
	b = slices.Grow(b, countSize+len(values)*maxSparseEntry)
	list, size, count, next := b[len(b):cap(b)], countSize, 0, 0
	for row, value := range values {
		if row < len(usual) && value == usual[row] || row >= len(usual) && value == 0 {
			continue
		}
		size += binary.PutUvarint(list[size:], uint64(row-next))
		size += putUvarint(list[size:], uint64(value))
		count, next = count+1, row+1
	}
	be.PutUint32(list, uint32(count))
	return b[:len(b)+size]
}

// putUvarint is [binary.PutUvarint] without a branch for each byte. It may write eight bytes, whatever it returns.
func putUvarint(b []byte, v uint64) int {
	if v >= 1<<56 {
		return binary.PutUvarint(b, v)
	}
	last := uint(bits.Len64(v|1)-1) / 7
	v = v&0x0fffffff | v>>28<<32
	v = v&0x00003fff00003fff | v&0x0fffc0000fffc000<<2
	v = v&0x007f007f007f007f | v&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(b, v|continued&(1<<(8*last&63)-1))
	return int(last) + 1
}

// readSparseList yields the rows and values of an encoded list, in a section of so many rows.
func readSparseList(d *chain.Decoder, rows int) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		next := 0
		for range d.Count(rows, 2) {
			skipped, value := d.Uvarint(), d.Uvarint()
			if skipped >= uint64(rows-next) {
				d.Require(false, "a value without an account")
				return
			}
			row := next + int(skipped)
			if !yield(row, value) {
				return
			}
			next = row + 1
		}
	}
}

// A sparseList is one that is still encoded. If it is malformed, its parts are cut anywhere.
type sparseList struct{ count, entries []byte }

func cutSparseList(b []byte) (_ sparseList, rest []byte) {
	if len(b) < countSize {
		return sparseList{}, b
	}
	end, varints := countSize, 2*int(be.Uint32(b))
	for varints > 0 && end < len(b) {
		run := b[end:min(end+varints, len(b))] // Each takes a byte or more.
		end, varints = end+len(run), varints-countVarints(run)
	}
	return sparseList{b[:countSize], b[countSize:end]}, b[end:]
}

func endsVarint(b byte) bool { return b < 0x80 }

// countVarints counts those that end in b.
func countVarints(b []byte) (n int) {
	for le := binary.LittleEndian; len(b) >= 32; b = b[32:] {
		n += 32 - bits.OnesCount64(le.Uint64(b)&continued|le.Uint64(b[8:])&continued>>1|le.Uint64(b[16:])&continued>>2|le.Uint64(b[24:])&continued>>3)
	}
	for ; len(b) >= 8; b = b[8:] {
		n += bits.OnesCount64(^binary.LittleEndian.Uint64(b) & continued)
	}
	for _, c := range b {
		n += oneIf(endsVarint(c))
	}
	return n
}

// wholeEntries returns the size of the entries that end in b, which begins with one.
func wholeEntries(b []byte) int {
	size, varints := len(b), countVarints(b)
	for ; size > 0 && (varints%2 == 1 || !endsVarint(b[size-1])); size-- {
		varints -= oneIf(endsVarint(b[size-1]))
	}
	return size
}

// firstEntry returns how many rows the first entry passes, with its own, and its size.
func firstEntry(b []byte) (rows, size int) {
	for varints := 0; varints < 2 && size < len(b); size++ {
		varints += oneIf(endsVarint(b[size]))
	}
	skipped, _ := binary.Uvarint(b)
	return int(skipped) + 1, size
}
