package relay

import (
	"sync"
	"time"
)

// yieldFor is how long a read node that has fallen behind catches up at a lower priority. That spares the current nodes
// of a shared machine the worst of a burst. But on a machine that stays busy, it would never gain on the chain.
const yieldFor = 1500 * time.Millisecond

// A yielding decides whether work on the stream gives way to other processes. It outlives links,
// since a node that is starved leaves one upstream after another as too slow.
type yielding struct {
	mu sync.Mutex
	// until is 0 while the stream is live.
	until time.Duration
}

// note takes whether the latest partial block was old, and reports whether the work on the next should give way.
func (y *yielding) note(now time.Duration, old bool) bool {
	y.mu.Lock()
	defer y.mu.Unlock()
	if !old {
		y.until = 0
	} else if y.until == 0 {
		y.until = now + yieldFor
	}
	return now < y.until
}
