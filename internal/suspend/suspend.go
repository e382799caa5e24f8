// Package suspend tells how long the host has been suspended. Go's monotonic clock stands still
// meanwhile, so a node that judged by that alone would pass old state off as current when it wakes.
//
// Setting the wall clock changes no result here.
package suspend

import (
	"sync/atomic"
	"time"
)

var total = Coarse(newMeter(monotonic, sinceBoot).total)

// Total returns how long the host has been suspended since the program began. It never falls.
// Only Linux tells, so elsewhere it is 0.
func Total() time.Duration { return total() }

// resolution is how old a coarse reading may be.
const resolution = 250 * time.Microsecond

// Coarse makes a clock that needs system calls cheap enough to read for every payment, by reusing each reading for a moment.
// That moment must be short by the wall clock too, which Go reads without a system call, and which a suspension moves.
func Coarse(clock func() time.Duration) func() time.Duration {
	type reading struct {
		at    time.Time
		value time.Duration
	}
	var latest atomic.Pointer[reading]
	return func() time.Duration {
		r, now := latest.Load(), time.Now()
		if r == nil || now.Sub(r.at) >= resolution || time.Duration(now.UnixNano()-r.at.UnixNano()).Abs() >= resolution {
			r = &reading{now, clock()}
			latest.Store(r)
		}
		return r.value
	}
}

// A meter compares two clocks that differ only in that boot runs on during a suspension.
type meter struct {
	awake, boot func() time.Duration
	origin      time.Duration
	highest     atomic.Int64
}

func newMeter(awake, boot func() time.Duration) *meter {
	before := awake()
	return &meter{awake: awake, boot: boot, origin: boot() - before}
}

// total cannot read both clocks at once. The order here, and the opposite one for the origin, make
// a delay between the two readings lower the result. So the highest result so far is the best.
func (m *meter) total() time.Duration {
	boot := m.boot()
	measured := int64(boot - m.awake() - m.origin)
	for {
		if highest := m.highest.Load(); measured <= highest || m.highest.CompareAndSwap(highest, measured) {
			return time.Duration(max(measured, highest))
		}
	}
}
