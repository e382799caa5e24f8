package ledger

import (
	"iter"
	"math/bits"
)

// An accountSet has a bit for each account. The zero value is empty.
type accountSet []uint64

func (s *accountSet) add(number account) {
	word := int(number / 64)
	if word >= len(*s) {
		*s = append(*s, make([]uint64, word+1-len(*s))...)
	}
	(*s)[word] |= 1 << (number % 64)
}

// between yields in order the members that are at least from, and below end.
func (s *accountSet) between(from, end int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for word := from / 64; word < len(*s) && word*64 < end; word++ {
			for rest := (*s)[word]; rest != 0; rest &= rest - 1 {
				if number := word*64 + bits.TrailingZeros64(rest); number >= from && number < end && !yield(number) {
					return
				}
			}
		}
	}
}
