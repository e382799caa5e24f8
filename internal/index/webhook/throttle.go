package webhook

import (
	"cmp"
	"net/http"
	"time"
)

// An endpoint that answers 429 without Retry-After is left alone for a pause, which doubles until it takes a message.
const shortestPause, longestPause = 200 * time.Millisecond, time.Minute

// A throttle slows a courier down for an endpoint that asks for it. After the pause it allows
// one request at a time, and one more for each delivery, like TCP's slow start. The zero value holds nothing back.
type throttle struct {
	until time.Time
	pause time.Duration
	// withheld is how many of mostInFlight may not be used.
	withheld int
}

// window returns how many requests may be in flight.
func (t *throttle) window(now time.Time) int {
	if now.Before(t.until) {
		return 0
	}
	return mostInFlight - t.withheld
}

func (t *throttle) delivered() { t.pause, t.withheld = 0, max(t.withheld-1, 0) }

func (t *throttle) refused(r refusal, now time.Time) {
	if r.status != http.StatusTooManyRequests && r.retryAfter == 0 {
		return
	}
	if !now.Before(t.until) { // Requests that were in flight together count once.
		t.pause = min(max(2*t.pause, shortestPause), longestPause)
	}
	t.withheld = mostInFlight - 1
	if until := now.Add(cmp.Or(r.retryAfter, t.pause)); until.After(t.until) {
		t.until = until
	}
}
