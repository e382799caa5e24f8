// Package monitor decides what is worth a line in a node's log, so that trouble is always reported, and never floods it.
package monitor

import (
	"math/bits"
	"time"
)

const (
	// Interval is how often a Tracker must be given a sample.
	Interval = 200 * time.Millisecond
	// Reminder is how often trouble that lasts is logged again, so that any recent part of a log tells of it.
	Reminder = time.Minute
)

// These count samples and not time, so that a process which was paused does not take its own absence for lasting trouble.
const (
	perSecond = int(time.Second / Interval)
	// Trouble is reported once it has filled onset samples of the last window, in a row or not.
	onset, window = 2 * perSecond, 10 * perSecond
	// Any other change must last a second. Each one doubles that, up to maxDoublings times, and a healthy forgiveness halves it.
	maxDoublings, forgiveness = 5, 60 * perSecond
)

// A Tracker follows the state of one thing, such as a peer, and says which changes to report. The zero state is
// the healthy one. It damps flapping as routers do: the more often trouble has returned, the longer it must stay away.
type Tracker[State comparable] struct {
	// Reported is the state that was last worth reporting.
	Reported State
	// Began and Ended are the times of the first and the last unhealthy sample of the latest trouble.
	// Episodes counts how often it has come in that time.
	Began, Ended time.Time
	Episodes     int

	started   bool
	latest    State
	streak    int    // samples in a row that were latest
	shifted   bool   // the state before latest was not healthy
	unhealthy uint64 // a bit for each sample of the window
	doublings int
}

// Observe takes a sample, and reports whether Reported has changed.
func (t *Tracker[State]) Observe(now time.Time, state State) bool {
	var healthy State
	t.unhealthy = t.unhealthy << 1 & (1<<window - 1)
	if state != healthy {
		if t.Reported == healthy && t.unhealthy == 0 {
			t.Began, t.Episodes = now, 0
		}
		if t.latest == healthy {
			t.Episodes++
		}
		t.Ended, t.unhealthy = now, t.unhealthy|1
	}
	if state == healthy && !t.started {
		t.started, t.unhealthy = true, 0 // Nothing is healthy at its start, and that is no part of later trouble.
	}
	if state != t.latest {
		t.latest, t.streak, t.shifted = state, 0, t.latest != healthy
	}
	t.streak++
	if state == healthy && t.streak%forgiveness == 0 {
		t.doublings = max(t.doublings-1, 0)
	}
	switch {
	case state == t.Reported:
		return false
	case t.Reported == healthy:
		// One trouble can pass through another for a moment as it ends, and must not be named after that.
		passing := t.shifted && t.streak <= perSecond/2
		if count := bits.OnesCount64(t.unhealthy); count < onset || passing && count < 2*onset {
			return false
		}
	case t.streak < perSecond<<t.doublings:
		return false
	default:
		if t.doublings = min(t.doublings+1, maxDoublings); state == healthy {
			t.unhealthy = 0
		}
	}
	t.Reported = state
	return true
}

// Lasted returns how long the latest trouble has lasted, rounded for a log.
func (t *Tracker[State]) Lasted() time.Duration {
	return (t.Ended.Sub(t.Began) + Interval).Round(100 * time.Millisecond)
}
