package load

import (
	"slices"
	"testing"

	"kestrel/chain"
)

func TestEachIDIsVisitedOnceUnderItsLock(t *testing.T) {
	for _, goroutines := range []int{1, 3, 300} {
		b, done := newBook(), make([]int, 1000)
		id := func(i int) chain.ID { return chain.ID{4: byte(i * 7)} }
		b.lockEach(len(done), goroutines, id, func(s *shard, i int) func() {
			if s != &b[shardOf(id(i))] || s.TryLock() {
				t.Errorf("id %d was visited without its shard's lock", i)
			}
			return func() {
				defer b.lock(id(i)).Unlock()
				done[i]++
			}
		})
		if slices.Min(done) != 1 || slices.Max(done) != 1 {
			t.Errorf("on %d goroutines, ids were handled %d to %d times", goroutines, slices.Min(done), slices.Max(done))
		}
	}
}
