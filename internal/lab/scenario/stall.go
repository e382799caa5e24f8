package scenario

import (
	"math/rand/v2"
	"time"
)

// MaxStallPercent leaves a stalled node some time. A pause takes all.
const MaxStallPercent = 95

// A stall stops a node for usualStop on average, but one time in longStopOdds for longStop.
const (
	usualStop, longStop = 10 * time.Millisecond, 100 * time.Millisecond
	longStopOdds        = 50
	meanStop            = (usualStop*(longStopOdds-1) + longStop) / longStopOdds
)

// DrawStall returns how long a node that loses so many percent of its time runs, and how long it is then stopped.
func DrawStall(percent float64, random *rand.Rand) (running, stopped time.Duration) {
	around := func(mean time.Duration) time.Duration { return time.Duration(random.Int64N(int64(2*mean) + 1)) }
	if stopped = around(usualStop); random.IntN(longStopOdds) == 0 {
		stopped = around(longStop)
	}
	return around(time.Duration(min(float64(meanStop)*(100-percent)/percent, float64(time.Hour)))), stopped
}
