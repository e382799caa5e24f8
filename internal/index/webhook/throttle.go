package webhook

import (
	"cmp"
	"net/http"
	"time"
)

// An endpoint that answers 429 without Retry-After is left alone for a pause, which doubles until it takes a message.
const shortestPause, longestPause = 200 * time.Millisecond, time.Minute

// A throttle slows a courier down for an endpoint that asks for it. After the pause it allows
// one request at a time, and one more for each delivery, like TCP's slow start.
type throttle struct {
	until time.Time
	pause time.Duration
	// allowed is how many requests may be in flight outside a pause. It grows up to most.
	allowed, most int
}

func newThrottle(forGroup bool) throttle {
	if forGroup {
		return throttle{allowed: mostInFlight, most: mostInFlightToGroup}
	}
	return throttle{allowed: mostInFlight, most: mostInFlight}
}

// window returns how many requests may be in flight.
func (t *throttle) window(now time.Time) int {
	if now.Before(t.until) {
		return 0
	}
	return t.allowed
}

func (t *throttle) delivered() { t.pause, t.allowed = 0, min(t.allowed+1, t.most) }

func (t *throttle) refused(r refusal, now time.Time) {
	if r.status != http.StatusTooManyRequests && r.retryAfter == 0 {
		return
	}
	if !now.Before(t.until) { // Requests that were in flight together count once.
		t.pause = min(max(2*t.pause, shortestPause), longestPause)
	}
	t.allowed = 1
	if until := now.Add(cmp.Or(r.retryAfter, t.pause)); until.After(t.until) {
		t.until = until
	}
}
