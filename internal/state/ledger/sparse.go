package ledger

import (
	"encoding/binary"
	"iter"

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
