package ledger

import "sync"

// A sequencer has items used one at a time and in order, while processors get them ready in any order. None waits for another.
type sequencer struct {
	mu    sync.Mutex
	ready []bool
	// next is the first item whose use has not ended.
	next int
}

// offer says that an item is ready. If its turn has come, the caller uses it, and all the ready ones that follow.
func (s *sequencer) offer(item int, use func(item int)) {
	s.mu.Lock()
	s.ready[item] = true
	for ; item == s.next && item < len(s.ready) && s.ready[item]; item++ {
		s.mu.Unlock()
		use(item)
		s.mu.Lock()
		s.next++
	}
	s.mu.Unlock()
}
