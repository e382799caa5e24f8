package validator

import (
	"slices"
	"testing"
)

func TestUrgentWorkPassesTheQueueAndTheRestKeepsItsOrder(t *testing.T) {
	b := newBatcher[int](1<<20, 0, nil)
	b.urgent = func(item int) bool { return item >= 3 }
	for item := range 5 {
		b.add(item, fullBatch)
	}
	var order []int
	for next, _ := b.take(1); next.items != nil; next, _ = b.take(1) {
		order = append(order, next.items...)
	}
	if !slices.Equal(order, []int{3, 4, 0, 1, 2}) || b.signatures != 0 {
		t.Errorf("the order is %v, and %d signatures are left", order, b.signatures)
	}
}
