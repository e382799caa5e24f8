package client

import (
	"context"
	"sync"
	"time"
)

// slowRow is the time beyond which a row narrows the window. That can double before it shows, which must still fit a purchase's lifetime.
const slowRow = 3 * time.Second

// A rowWindow bounds the rows that are on their way. A row ages while it waits for its
// signature, so for a signer that may be slow, the window begins with one and widens while rows are quick.
type rowWindow struct {
	free chan struct{}

	mu          sync.Mutex
	size, least int
}

func newRowWindow(mayBeSlow bool) *rowWindow {
	w := &rowWindow{free: make(chan struct{}, mostRowsOpen), least: mostRowsOpen}
	if mayBeSlow {
		w.least = 1
	}
	for ; w.size < w.least; w.size++ {
		w.free <- struct{}{}
	}
	return w
}

func (w *rowWindow) enter(ctx context.Context) bool {
	select {
	case <-w.free:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (w *rowWindow) leave(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if took > slowRow && w.size > w.least {
		w.size--
		return
	}
	if w.free <- struct{}{}; took <= slowRow && w.size < mostRowsOpen {
		w.size++
		w.free <- struct{}{}
	}
}
