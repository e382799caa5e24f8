package relay

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel/internal/protocol/health"
	"kestrel/internal/wait"
)

const (
	// A nap is long, so that hundreds of read nodes can share a machine. One stall counts as at most longestStall, so a single pause makes no node slow.
	nap, longestStall = 25 * time.Millisecond, 100 * time.Millisecond
	stallMemory       = 2 * time.Second
	// The host stalls once naps overrun by this share of the time, and until that is a third as much.
	stallingShare = 0.15
)

// A stallWatch notices that the process often gets no processor, whether the host, the kernel or its own load is the cause.
type stallWatch struct {
	stalling atomic.Bool
	// overrun belongs to run.
	overrun float64
}

func (w *stallWatch) run(ctx context.Context) {
	for began := time.Now(); wait.For(ctx, nap); began = time.Now() {
		w.note(time.Since(began) - nap)
	}
}

func (w *stallWatch) note(late time.Duration) {
	w.overrun = health.Approach(health.Approach(w.overrun, 0, nap, stallMemory), 1, min(late, longestStall), stallMemory)
	w.stalling.Store(w.overrun > stallingShare || w.stalling.Load() && w.overrun > stallingShare/3)
}
