package tree

import (
	"time"

	"kestrel/internal/protocol/health"
)

// Nap is how long the driver sleeps, again and again, to learn how promptly it wakes. It is long, so that hundreds of read nodes can share a machine.
const Nap = 25 * time.Millisecond

const (
	// One stall counts as at most longestStall, so a single pause makes no node slow.
	longestStall = 100 * time.Millisecond
	stallMemory  = 2 * time.Second
	// The host stalls once naps overrun by this share of the time, and until that is a third as much.
	stallingShare = 0.15
)

// A StallMeter notices that a process often gets no processor, whether the host, the kernel or its own load is the cause.
type StallMeter struct {
	overrun  float64
	stalling bool
}

// Woke takes how long a Nap lasted, and returns what to tell Node.Stalling.
func (m *StallMeter) Woke(after time.Duration) (stalling bool) {
	m.overrun = health.Approach(m.overrun, 0, Nap, stallMemory)
	m.overrun = health.Approach(m.overrun, 1, min(after-Nap, longestStall), stallMemory)
	m.stalling = m.overrun > stallingShare || m.stalling && m.overrun > stallingShare/3
	return m.stalling
}
