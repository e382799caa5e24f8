package wait

import (
	"sync"
	"time"
)

// A Watchdog tells whether some loop is stuck in one of its steps. A loop that waits for work is in no step.
// It is safe for concurrent use. The zero value is ready, and a nil one watches nothing.
type Watchdog struct {
	mu    sync.Mutex
	steps map[*step]struct{}
}

type step struct {
	loop  string
	began time.Time
}

// Begin notes that a loop is in a step, until end is called.
func (w *Watchdog) Begin(loop string) (end func()) {
	if w == nil {
		return func() {}
	}
	s := &step{loop, time.Now()}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.steps == nil {
		w.steps = map[*step]struct{}{}
	}
	w.steps[s] = struct{}{}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.steps, s)
	}
}

// Stuck names a loop that has been in one step for longer than the patience, if there is one.
func (w *Watchdog) Stuck(patience time.Duration) (loop string, found bool) {
	if w == nil {
		return "", false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for s := range w.steps {
		if time.Since(s.began) > patience {
			return s.loop, true
		}
	}
	return "", false
}
