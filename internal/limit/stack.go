package limit

import (
	"container/list"
	"sync"
	"time"
)

// A Stack is a semaphore that serves the latest comer first. In a long queue everybody
// would be about to give up when their turn came, and a newcomer would wait for the whole crowd.
type Stack struct {
	mu      sync.Mutex
	free    int
	waiting list.List
}

// NewStack returns a Stack with so many permits.
func NewStack(permits int) *Stack { return &Stack{free: permits} }

const recheck = time.Second / 2

// Acquire waits for a permit. It asks now and then whether that is still wanted, and if not may give up and report false.
func (s *Stack) Acquire(wanted func() bool) bool {
	s.mu.Lock()
	if s.free > 0 {
		s.free--
		s.mu.Unlock()
		return true
	}
	granted := make(chan struct{}, 1)
	place := s.waiting.PushBack(granted)
	s.mu.Unlock()
	for waits := true; waits; waits = wanted() {
		select {
		case <-granted:
			return true
		case <-time.After(recheck):
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting.Remove(place)
	return len(granted) > 0
}

// Release gives a permit back.
func (s *Stack) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if latest := s.waiting.Back(); latest != nil {
		s.waiting.Remove(latest).(chan struct{}) <- struct{}{}
	} else {
		s.free++
	}
}
