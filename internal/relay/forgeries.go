package relay

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// forgeryRate, a second, is more than slips past honest read nodes' own checks.
	forgeryRate = 50
	floodMemory = 10 * time.Second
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

func (f *forgeries) note() {
	if !f.allowance.Allow() {
		f.floodedAt.Store(new(time.Now()))
	}
}

func (f *forgeries) rife() bool {
	at := f.floodedAt.Load()
	return at != nil && time.Since(*at) < floodMemory
}
