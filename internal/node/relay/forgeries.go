package relay

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel/chain"
)

const (
	// forgeryRate, a second, is more than slips past honest read nodes' own checks.
	forgeryRate = 100
	// A single check costs as much as fifteen in a batch, so the sample is small. Four forgeries in it within a moment make a flood.
	sampleEvery, sampleWeight = 256, forgeryRate / 3
	floodMemory               = 10 * time.Second
)

// forgeries watches for a flood of bad signatures over the links, which the API's limits do not see.
// While one lasts, each link checks its own payments, so a flood slows its own link and not the lane's
// door. That holds for all links alike, because a link has no name and a new one costs nothing.
type forgeries struct {
	allowance *rate.Limiter
	floodedAt atomic.Pointer[time.Time]
}

func newForgeries() *forgeries {
	return &forgeries{allowance: rate.NewLimiter(forgeryRate, forgeryRate)}
}

// catches reports whether the payment was checked and found forged. Outside a flood it checks a
// sample, because the door's answers come only after thousands more have joined its queue.
func (f *forgeries) catches(payment *chain.Payment) bool {
	if at := f.floodedAt.Load(); at != nil && time.Since(*at) < floodMemory {
		return !payment.Verify()
	}
	if rand.IntN(sampleEvery) != 0 || payment.Verify() {
		return false
	}
	f.note(sampleWeight)
	return true
}

func (f *forgeries) note(count int) {
	if now := time.Now(); !f.allowance.AllowN(now, count) {
		f.floodedAt.Store(&now)
	}
}
