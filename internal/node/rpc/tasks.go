package rpc

import (
	"sync"
)

// tasks counts the goroutines that may read the replica. Unlike a bare
// WaitGroup, it turns newcomers away once somebody waits.
type tasks struct {
	mu      sync.Mutex
	closed  bool
	running sync.WaitGroup
}

func (t *tasks) join() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		t.running.Add(1)
	}
	return !t.closed
}

func (t *tasks) leave() { t.running.Done() }

// start may only be called before wait, or by a goroutine that is itself counted.
func (t *tasks) start(task func()) { t.running.Go(task) }

func (t *tasks) wait() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.running.Wait()
}
