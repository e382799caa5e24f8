package admission

import (
	"time"

	"kestrel/internal/protocol/health"
)

const (
	// leastWindow is how many payments a lane may have in flight before it has shown what it can deliver. With
	// their copies they pass a link of 8 Mbit/s in about 250 ms, and they last an average lane at full load for a round trip.
	leastWindow = 200
	// windowTime is how long a lane's window may take to drain, beyond the round trip. A payment has at least a slot to reach its block.
	windowTime = 300 * time.Millisecond
	// ackTimeout is how long beyond the round trip a healthy network takes to acknowledge a sub-block, which waits for the next heartbeat.
	ackTimeout = health.HeartbeatInterval + 50*time.Millisecond
	// shoppersPart is the part of a window that a bulk payer cannot take while the lane refuses.
	shoppersPart = leastWindow / 2
)

// A window bounds a lane's payments in flight: those that have been given room, and that most validators have not yet acknowledged.
//
// A rate cannot do that, because it is set by delays, and a burst is all inside before it has caused one. Like TCP's congestion
// window in slow start, this one grows only with what is delivered, and about doubles in each round trip while it is used.
// If a lane delivers 5,000 payments a second with a round trip of 40 ms, it is 200 + 5,000 × 0.34 = 1,900.
//
// What was delivered before a link shrank proves nothing. So the window has no room at all while an acknowledgement is overdue.
type window struct {
	// proven is the part beyond leastWindow.
	proven int
	// checking counts the payments that have room and are not settled, and placed those in the lane.
	checking, placed int
	// delivered is as in the last Load.
	delivered int
	// overdue is set by the Limiter.
	overdue bool
}

// isOverdue reports whether the lane has waited for an acknowledgement for longer than a healthy network takes.
// The backlog delays it too, but has a limit of its own, which shares the room fairly. So has a delay that has lasted for a second.
func isOverdue(load *health.Load) bool {
	return load.Unconfirmed-load.Backlog-load.RoundTripRise > ackTimeout
}

// observe reports whether the load has filled the window. A cut fills it too, but with placed payments of which none is acknowledged.
func (w *window) observe(load *health.Load) (outgrown bool) {
	outgrown = w.room() <= 0 && (load.Delivered > w.delivered || w.checking > w.placed)
	w.proven, w.placed = int(load.Sent.Rate*(windowTime+load.RoundTrip).Seconds()), load.InFlight
	w.delivered = load.Delivered
	return outgrown
}

// room returns how many more payments fit.
func (w *window) room() int { return leastWindow + w.proven - w.checking - w.placed }

// fits reports whether one more does, if a bulk payer must leave the shoppers their part.
func (w *window) fits(bulk bool) bool {
	return !w.overdue && (w.room() > shoppersPart || !bulk && w.room() > 0)
}

func (w *window) settle(placed bool) {
	if w.checking--; placed {
		w.placed++
	}
}
