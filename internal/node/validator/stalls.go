package validator

import (
	"context"
	"sync"
	"time"

	"kestrel/internal/protocol/health"
)

const (
	// A process that has not looked at its clock for lookInterval and timerSlack has not been running.
	lookInterval, timerSlack = 4 * time.Millisecond, 2 * time.Millisecond
	// maxUntold bounds the stalls that wait for a loop which is stuck.
	maxUntold = 256
)

// A stallWatch notices when the process gets no processor, whether the host, the kernel or its own load is the cause.
type stallWatch struct {
	mu       sync.Mutex
	lookedAt time.Duration
	untold   []health.Stall
}

func (w *stallWatch) run(ctx context.Context, steady func() time.Duration) {
	ticker := time.NewTicker(lookInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			w.mu.Lock()
			w.look(steady())
			w.mu.Unlock()
		}
	}
}

// take returns the stalls since its last call. It looks too, since the caller may be the first to wake from one.
func (w *stallWatch) take(now time.Duration) (stalls []health.Stall) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.look(now)
	stalls, w.untold = w.untold, nil
	return stalls
}

func (w *stallWatch) look(now time.Duration) {
	if w.lookedAt != 0 && now-w.lookedAt > lookInterval+timerSlack && len(w.untold) < maxUntold {
		w.untold = append(w.untold, health.Stall{From: w.lookedAt + lookInterval/2, To: now})
	}
	w.lookedAt = max(w.lookedAt, now)
}
