package backfill

import (
	"context"
	"sync"
	"time"

	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

const (
	// bytesPerSecond is about three times what a chain writes at 25,000 payments a second.
	bytesPerSecond = 16 << 20
	// Each moment of work earns restFactor of rest, so a goroutine uses a fifth of a core at most.
	restFactor = 4
	// Rest is saved up to shortestRest, since timers are too coarse for less.
	shortestRest = 5 * time.Millisecond
	// longestRest keeps one stall, such as a paused process, from halting the work for four times as long.
	longestRest = 2 * time.Second
	busyPause   = 100 * time.Millisecond
)

// A pacer keeps one goroutine slow.
type pacer struct {
	ctx  context.Context
	host Host
	// tireless rests only while the node is busy.
	tireless bool
	since    time.Time
	owed     time.Duration
}

func newPacer(ctx context.Context, host Host) *pacer {
	return &pacer{ctx: ctx, host: host, since: time.Now()}
}

// start says that the time until now was spent waiting, not working.
func (p *pacer) start() { p.since = time.Now() }

// rest pays for the work since the last start or rest, and then waits until the node is idle.
func (p *pacer) rest(bytes int) {
	p.pay(bytes)
	for !p.host.Idle() && wait.For(p.ctx, busyPause) {
	}
	p.start()
}

// pay is the first half of rest.
func (p *pacer) pay(bytes int) {
	p.owed += max(restFactor*time.Since(p.since), time.Duration(bytes)*time.Second/bytesPerSecond)
	if p.owed >= shortestRest && !p.tireless {
		wait.For(p.ctx, min(p.owed, longestRest))
		p.owed = 0
	}
	p.start()
}

// pause is wait.For, which a nudge ends early.
func pause(ctx context.Context, duration time.Duration, nudge <-chan struct{}) bool {
	select {
	case <-time.After(duration):
	case <-nudge:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// haltAfter is how long a chain stands still before its nodes count as idle.
const haltAfter = 2 * time.Second

// A Standstill tells a Host that its chain has halted. No node is current then, but
// none has anything else to do, and the history may be on a single disk. The zero value is ready for use.
type Standstill struct {
	mu    sync.Mutex
	seq   uint64
	since time.Time
}

// Holds reports whether the replica has locked nothing for a while, as far as the calls have seen.
func (s *Standstill) Holds(r *replica.Chain) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seq := r.Tips().Locked.Seq; seq != s.seq || s.since.IsZero() {
		s.seq, s.since = seq, time.Now()
	}
	return time.Since(s.since) >= haltAfter
}
