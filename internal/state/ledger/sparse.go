package ledger

import (
	"encoding/binary"
	"iter"

	"kestrel/chain"
)

// A sparseList gives a value for some of the accounts, by rising number. It is encoded
// as their count, and for each the number of accounts skipped and the value.
type sparseList struct {
	// The encoding is in pieces, so that a long one is never moved as it grows.
	pieces [][]byte
	open   []byte
	count  int
	next   int // the account after the last one listed
}

func (s *sparseList) add(number int, value uint64) {
	s.open = binary.AppendUvarint(binary.AppendUvarint(s.open, uint64(number-s.next)), value)
	s.count, s.next = s.count+1, number+1
}

// endPiece must follow the last add.
func (s *sparseList) endPiece() { s.pieces, s.open = append(s.pieces, s.open), nil }

func (s *sparseList) size() int {
	size := 4
	for _, piece := range s.pieces {
		size += len(piece)
	}
	return size
}

func (s *sparseList) encode(put func([]byte)) {
	put(chain.AppendCount(nil, s.count))
	for _, piece := range s.pieces {
		put(piece)
	}
}

// readSparseList yields the numbers and values of an encoded list, in a ledger of so many accounts.
func readSparseList(d *chain.Decoder, accounts int) iter.Seq2[account, uint64] {
	return func(yield func(account, uint64) bool) {
		next := 0
		for range d.Count(accounts, 2) {
			skipped, value := d.Uvarint(), d.Uvarint()
			if skipped >= uint64(accounts-next) {
				d.Require(false, "a value without an account")
				return
			}
			number := next + int(skipped)
			if !yield(account(number), value) {
				return
			}
			next = number + 1
		}
	}
}
