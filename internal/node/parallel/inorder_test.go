package parallel

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// usedInOrder gives each item a millisecond, after it has called begin. It returns how often each was prepared.
func usedInOrder(t *testing.T, n, helpers int, begin func(item int, attempt int32)) []int32 {
	t.Helper()
	var used []int
	attempts := make([]atomic.Int32, n)
	inOrder(n, helpers, func(item int) func() {
		begin(item, attempts[item].Add(1))
		time.Sleep(time.Millisecond)
		return func() { used = append(used, item) }
	})
	counts := make([]int32, n)
	for i := range counts {
		if counts[i] = attempts[i].Load(); len(used) != n || used[i] != i {
			t.Fatalf("%d items were used as %v", n, used)
		}
	}
	return counts
}

func TestSoundHelpersPrepareEachItemOnceAndSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for n := range 20 {
			for helpers := range 5 {
				began := time.Now()
				if attempts := usedInOrder(t, n, helpers, func(int, int32) {}); !slices.Equal(attempts, slices.Repeat([]int32{1}, n)) {
					t.Errorf("with %d helpers, the items were prepared %v times", helpers, attempts)
				}
				if took, rounds := time.Since(began), (n+helpers)/(helpers+1); took != time.Duration(rounds)*time.Millisecond {
					t.Errorf("%d items took %v with %d helpers", n, took, helpers)
				}
			}
		}
	})
}

func TestTheCallerTakesOverFromHelpersThatHaveStopped(t *testing.T) {
	for _, stopped := range [][]int{{1}, {3}, {1, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			var resumed sync.WaitGroup
			resumed.Add(1)
			attempts := usedInOrder(t, 12, 3, func(item int, attempt int32) {
				if attempt == 1 && slices.Contains(stopped, item) { // The helpers take these while the caller prepares the first.
					resumed.Wait()
				}
			})
			for item, count := range attempts {
				if (count == 2) != slices.Contains(stopped, item) {
					t.Errorf("with %v stopped, item %d was prepared %d times", stopped, item, count)
				}
			}
			resumed.Done()
			time.Sleep(time.Second)
		})
	}
}
