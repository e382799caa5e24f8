package validator

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel/internal/protocol/health"
	"kestrel/internal/state/replica"
)

// speculation executes what the core expects of the next partial block, beside the loop.
type speculation struct {
	*replica.Speculator
	woken chan struct{}
	// pace is the latest copy of its meter. Admission must know if this stage is the slowest.
	pace atomic.Pointer[health.Meter]
}

func newSpeculation(s *replica.Speculator) *speculation {
	sp := &speculation{Speculator: s, woken: make(chan struct{}, 1)}
	sp.pace.Store(new(newPace()))
	return sp
}

// wake is for the loop to call after each step of the core.
func (s *speculation) wake() {
	if s.Busy() {
		nudge(s.woken)
	}
}

func (s *speculation) run(ctx context.Context, steady func() time.Duration) {
	for pace := newPace(); ; {
		select {
		case <-s.woken:
		case <-ctx.Done():
			return
		}
		for s.Busy() {
			began := steady()
			payments := s.Step()
			now := steady()
			pace.Add(now, now-began, payments)
			s.pace.Store(new(pace))
		}
	}
}
