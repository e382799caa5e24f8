// Package suspend tells how long the host has been suspended. Go's monotonic clock stands still
// meanwhile, so a node that judged by that alone would pass old state off as current when it wakes.
//
// It never reads the wall clock, so setting that changes nothing here.
package suspend

import (
	"sync/atomic"
	"time"
)

var host = newMeter(monotonic, sinceBoot)

// Total returns how long the host has been suspended since the program began. It never falls.
// It costs two system calls. Only Linux tells, so elsewhere it is 0.
func Total() time.Duration { return host.total() }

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
