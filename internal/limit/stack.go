package limit

import (
	"container/list"
	"context"
	"sync"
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

// Acquire waits for a permit, and reports false if the context ends first.
func (s *Stack) Acquire(ctx context.Context) bool {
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
	case <-ctx.Done():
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
