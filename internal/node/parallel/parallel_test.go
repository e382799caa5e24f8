package parallel

import (
	"runtime"
	"slices"
	"testing"
)

func TestEachCallIsMadeOnceBeforeForReturns(t *testing.T) {
	for n := range 100 {
		calls := make([]int, n)
		For(n, func(i int) {
			runtime.Gosched()
			calls[i]++
		})
		if !slices.Equal(calls, slices.Repeat([]int{1}, n)) {
			t.Fatalf("of %d calls, each was made %v times", n, calls)
		}
	}
}
