package validator

import (
	"sync/atomic"
	"time"
)

const (
	// callTime is how long a validator that has started allows for the others to reach it. They try at least once a second.
	callTime = 2 * time.Second
	// pauseGrace is callTime after a pause. It outlasts a call that began before the way was open, and the wait after it.
	pauseGrace = 4 * time.Second
	// pausedAfter is how late a step must be for the process to count as having been paused.
	pausedAfter = time.Second
)

// A callWindow is the time in which validators of a later epoch can tell this one of it. All times are steady ones.
type callWindow struct {
	until atomic.Int64
	// stepDue is when the loop should next run, and afterPause is like until for the last time that it was far later. Both are the loop's.
	stepDue, afterPause time.Duration
}

func (w *callWindow) open(now time.Duration) { w.until.Store(int64(now + callTime)) }

func (w *callWindow) isOpen(now time.Duration) bool { return now < time.Duration(w.until.Load()) }

// end returns when the window closes. The loop asks before each step: nobody could call during a pause, so the window must not close by that.
func (w *callWindow) end(now time.Duration) time.Duration {
	if w.stepDue != 0 && now-w.stepDue > pausedAfter {
		w.afterPause = now + pauseGrace
	}
	return max(time.Duration(w.until.Load()), w.afterPause)
}
