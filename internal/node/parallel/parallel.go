// Package parallel spreads a loop over the processors. Nodes give it to the pure packages, which start no goroutines.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// For makes the calls for 0 to n-1, and returns when all have. No call may wait for another.
//
// The caller takes calls too, and waits only for those that a helper has begun. So while
// the other processors are busy, For takes about as long as a plain loop.
func For(n int, call func(i int)) {
	var next atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(n)
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			call(i)
			unfinished.Done()
		}
	}
	for range min(n, runtime.GOMAXPROCS(0)) - 1 {
		go work()
	}
	work()
	unfinished.Wait()
}
