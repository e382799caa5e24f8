package admission

import (
	"math"
	"time"
)

const (
	// BusyLink is the lateness at which links are run while they limit the chain. Below FullLink they limit only how fast the load grows.
	BusyLink, FullLink = 60 * time.Millisecond, 90 * time.Millisecond
	// jitter is lateness that says nothing about a link, since a busy host adds as much.
	jitter = 10 * time.Millisecond
	// leastRise is the share by which the load may always grow at once, while the links are not full. Slack adds to it in proportion.
	leastRise = 0.25
	// A flow of up to smallFlow times the least is sent only on the beat. A larger one may be smooth, and then shows no lateness until its link is full.
	smallFlow = 40
)

// A Flow is a stream of sub-blocks, as it arrives.
type Flow struct {
	// Rate is in payments a second.
	Rate float64
	// Lateness is how much longer they take than the distance explains.
	Lateness time.Duration
}

// scaledTo returns the rate at which the flow would have the given lateness.
func (f Flow) scaledTo(lateness time.Duration) float64 {
	if f.Lateness <= jitter {
		return math.Inf(1)
	}
	return f.Rate * float64(lateness-jitter) / float64(f.Lateness-jitter)
}

// A linkEstimate finds how many payments a second some links can carry. The zero value is ready for use.
//
// Lanes send in bursts, on the beat of the partial blocks. A burst takes longer to pass a link the more it holds, so sub-blocks
// are late in proportion to the load, long before the link is full. If 2,000 payments a second arrive 20 ms late, about 10,000
// would be 60 ms late. The same rule brakes when a link shrinks, because the lateness then rises and the rate falls.
type linkEstimate struct {
	room float64
	// Until boundUntil, the links count as the reason why payments are refused.
	boundUntil time.Duration
}

// update returns how many payments a second to admit, but never less than least, or +Inf if there is no limit.
// slack is how much later than BusyLink and FullLink this flow may be.
func (e *linkEstimate) update(now, elapsed time.Duration, flow Flow, slack time.Duration, least float64) float64 {
	if flow.Lateness > FullLink+slack && now >= e.boundUntil {
		// A full queue drops packets instead of growing, so the lateness understates the excess.
		flow.Rate *= math.Pow(float64(FullLink+slack)/float64(flow.Lateness), 3)
	}
	flow.Rate += least
	if now < e.boundUntil {
		// News of an excess takes a while, so the room grows gradually.
		e.room = min(flow.scaledTo(BusyLink+slack), grown(max(e.room, flow.Rate), elapsed, flow.Lateness, FullLink+slack))
		// But a small flow that is hardly late at all leaves room for a multiple of itself, even if all of that lateness is a queue.
		// Without this, a limit that an outage has brought down to the least would take seconds to rise.
		e.room = max(e.room, min(flow.Rate*float64(BusyLink/3)/float64(flow.Lateness+time.Millisecond), smallFlow*least))
	} else {
		e.room = max(flow.scaledTo(BusyLink), min(flow.scaledTo(FullLink+slack), (1+leastRise*float64(FullLink+slack)/float64(FullLink))*flow.Rate))
	}
	e.room = max(e.room, least)
	return e.room
}

// bind is called while payments are being refused. If the demand exceeds this room, that is the reason.
func (e *linkEstimate) bind(now time.Duration, demand float64) {
	if demand > e.room {
		e.boundUntil = now + memory
	}
}
