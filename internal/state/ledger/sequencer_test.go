package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/internal/node/parallel"
)

func TestASequencerUsesEachItemOnceAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for items := range 200 {
		s, arrivals := sequencer{ready: make([]bool, items)}, random.Perm(items)
		var used []int
		parallel.For(items, func(i int) { s.offer(arrivals[i], func(item int) { used = append(used, item) }) })
		if !slices.Equal(used, slices.Sorted(slices.Values(arrivals))) {
			t.Fatalf("of %d items it used %v", items, used)
		}
	}
}
