package client

import (
	"context"
	"sync"
	"time"
)

// A flight is work that several callers may wait for, and that goes on without them.
type flight struct {
	// began is an uptime.
	began time.Duration
	done  chan struct{}
	err   error
}

func (f *flight) wait(ctx context.Context) error {
	select {
	case <-f.done:
		return f.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A singleFlight lets a crowd of callers share one flight. It is safe for concurrent use.
type singleFlight struct {
	mu       sync.Mutex
	underWay *flight
}

// join returns the flight that is under way, or else starts the work. That ends with ErrClosed if open does.
func (s *singleFlight) join(open context.Context, work func(context.Context) error) *flight {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.underWay == nil {
		f := &flight{began: uptime(), done: make(chan struct{})}
		s.underWay = f
		go func() {
			defer close(f.done)
			f.err = work(open)
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.underWay = nil; open.Err() != nil {
				f.err = ErrClosed
			}
		}()
	}
	return s.underWay
}
