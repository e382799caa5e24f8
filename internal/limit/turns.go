package limit

import (
	"runtime"
	"sync/atomic"
	"time"
)

// timeSlice is how long Go lets a goroutine run while others are ready.
const timeSlice = 10 * time.Millisecond

// Turns gives any number of goroutines the share of the processors that a few would get. It is safe for concurrent use.
type Turns struct {
	ready   Semaphore
	waiting atomic.Int64
}

// NewTurns returns Turns that let so many goroutines be ready to run.
func NewTurns(few int) *Turns { return &Turns{ready: make(Semaphore, few)} }

// Yield lets all else that is ready run first. Only a few goroutines do so at a time, and the rest
// sleep meanwhile, so the scheduler's queue stays short. It costs next to nothing while a processor is free.
//
// While none is, it costs a time slice for each busy goroutine. So a caller with a stream
// of small jobs need not yield again until its turn ends. The more are waiting, the sooner that is.
func (t *Turns) Yield() (turnEnds time.Time) {
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	t.ready <- struct{}{}
	runtime.Gosched()
	t.ready.Release()
	round := timeSlice * time.Duration(cap(t.ready))
	return time.Now().Add(min(round/time.Duration(t.waiting.Load()), timeSlice))
}
