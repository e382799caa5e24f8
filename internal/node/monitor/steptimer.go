package monitor

import (
	"sync/atomic"
	"time"
)

// A StepTimer tells other goroutines how long a loop has been in its present step.
type StepTimer struct{ since atomic.Pointer[time.Time] }

// Begin begins a step.
func (b *StepTimer) Begin() { b.since.Store(new(time.Now())) }

// End ends it.
func (b *StepTimer) End() { b.since.Store(nil) }

// Elapsed returns how long the step has lasted, or 0 between steps.
func (b *StepTimer) Elapsed() time.Duration {
	if since := b.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}
