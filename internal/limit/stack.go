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

// Acquire waits at most so long for a permit, and reports whether it has one.
func (s *Stack) Acquire(patience time.Duration) bool {
	s.mu.Lock()
	if s.free > 0 {
		s.free--
		s.mu.Unlock()
		return true
	}
	granted := make(chan struct{}, 1)
	place := s.waiting.PushBack(granted)
	s.mu.Unlock()
	select {
	case <-granted:
		return true
	case <-time.After(patience):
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
