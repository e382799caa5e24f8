package relay

import (
	"sync/atomic"
	"time"
)

// A stepTimer tells other goroutines for how long a loop has been in its present step, so that they need not wait
// for one that is stuck. The zero value is idle.
type stepTimer struct{ since atomic.Pointer[time.Time] }

// begin starts a step.
func (b *stepTimer) begin() { b.since.Store(new(time.Now())) }

// end ends it.
func (b *stepTimer) end() { b.since.Store(nil) }

// elapsed returns how long the step has lasted, or 0 between steps.
func (b *stepTimer) elapsed() time.Duration {
	if since := b.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}
