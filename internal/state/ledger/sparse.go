package ledger

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"kestrel/chain"
)

// maxSparseEntry is the most bytes that one row takes in a sparse list.
const maxSparseEntry = binary.MaxVarintLen16 + binary.MaxVarintLen64

// appendSparseList appends a value for those of a section's rows for which listed is true:
// their count, and for each the number of rows skipped and the value.
func appendSparseList(b []byte, rows int, value func(row int) (v uint64, listed bool)) []byte {
	start, count, next := len(b), 0, 0
	b = chain.AppendCount(b, 0)
	for row := range rows {
		if v, listed := value(row); listed {
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(row-next)), v)
			count, next = count+1, row+1
		}
	}
	be.PutUint32(b[start:], uint32(count))
	return b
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
	const countSize = 4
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
	for ; len(b) >= 8; b = b[8:] {
		n += bits.OnesCount64(^binary.LittleEndian.Uint64(b) & 0x8080808080808080)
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
