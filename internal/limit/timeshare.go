package limit

import (
	"context"
	"sync"
	"time"
)

// timeShareSlack is how far a TimeShare may be overdrawn before anybody sleeps. A shorter sleep would overshoot.
const timeShareSlack = 2 * time.Millisecond

// A TimeShare keeps one kind of work within so many processors, however many goroutines do it. They wait in order. It is safe for concurrent use.
type TimeShare struct {
	processors float64
	// head is held by the first of those who wait.
	head Semaphore

	mu sync.Mutex
	// paidUpAt is when time will have paid for all the work so far.
	paidUpAt time.Time
}

// NewTimeShare returns a share of so many processors, which may be a fraction.
func NewTimeShare(processors float64) *TimeShare {
	return &TimeShare{processors: processors, head: make(Semaphore, 1)}
}

// Wait returns when the caller may do a piece of work, or the context has ended.
func (s *TimeShare) Wait(ctx context.Context) {
	select {
	case s.head <- struct{}{}:
	case <-ctx.Done():
		return
	}
	defer s.head.Release()
	if debt := s.debt(); debt > timeShareSlack {
		select {
		case <-time.After(debt):
		case <-ctx.Done():
		}
	}
}

func (s *TimeShare) debt() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Until(s.paidUpAt)
}

// Charge counts a piece of work that took so long.
func (s *TimeShare) Charge(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); s.paidUpAt.Before(now) {
		s.paidUpAt = now
	}
	s.paidUpAt = s.paidUpAt.Add(time.Duration(float64(took) / s.processors))
}
