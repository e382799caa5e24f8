package mempool

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/spread"
)

// Each of two sub-blocks is at a majority, but only a minority has both, so a partial block with both could not be locked.
func TestAPartialBlockMustBeWholeAtOneMajority(t *testing.T) {
	t.Parallel()
	first, second := spread.Set{}.With(0).With(1).With(2), spread.Set{}.With(0).With(3).With(4)
	for spare, fits := range map[int]bool{9: false, 10: true} {
		lacking := make(shortfalls, 5)
		if !lacking.add(first, 10, spare, 3) || lacking.add(second, 10, spare, 3) != fits || !fits && !lacking.add(first, 10, spare, 3) {
			t.Errorf("with %d payments to spare, the validators lack %v", spare, lacking)
		}
	}
}

func TestHoldingsIncludeWhatHasArrivedAfterAGap(t *testing.T) {
	t.Parallel()
	holdings := Holdings{{number: 5, beyond: 0b10}}
	for number, want := range map[uint64]bool{5: true, 6: false, 7: true, 8: false} {
		if holdings.has(chain.Ref{Mark: chain.Mark{Number: number}}) != want {
			t.Errorf("they include sub-block %d: %v", number, !want)
		}
	}
}
