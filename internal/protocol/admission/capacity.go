package admission

import (
	"math"
	"time"
)

const (
	// TargetDelay is how late work may be. Below it nothing is refused, and under overload the delay settles there.
	TargetDelay = 150 * time.Millisecond
	// drainTime is the time in which a delay beyond the target is to be worked off.
	drainTime = 350 * time.Millisecond
	// newsTime is about how long it takes to hear of a delay at another validator.
	newsTime = 150 * time.Millisecond
	// growth is how fast an estimate rises while there is no delay at all, as a continuous rate a second.
	growth = 3
	// memory is how long an estimate is kept once the demand is below it.
	memory = time.Second
)

// A capacityEstimate finds how many payments a second something can carry, as a sender on a network does.
//
// While work is later than the target, whatever holds it up is never idle, so the throughput is its capacity.
// While work is early the capacity cannot be seen, so the estimate is raised until it is found again.
//
// The zero value has found no limit.
type capacityEstimate struct {
	// capacity is 0 while there is no limit.
	capacity float64
	// usual is the recent throughput, from which a new estimate starts.
	usual float64
	// room is the last result of update, which stays in force until limitedUntil at least.
	room         float64
	limitedUntil time.Duration
	// admitted is the average rate that was let in since the work that the delay tells of.
	admitted float64
}

// A reading is the state of whatever an estimate is for.
type reading struct {
	delay              time.Duration
	throughput, demand float64
}

// update returns how many payments a second to admit, but never less than least, or +Inf if there is no limit.
func (e *capacityEstimate) update(now, elapsed time.Duration, r reading, least float64) float64 {
	admitted := r.demand
	if e.capacity != 0 {
		admitted = min(r.demand, e.room)
	}
	e.admitted = approach(e.admitted, admitted, elapsed, (r.delay+newsTime)/2)
	e.usual = max(approach(e.usual, r.throughput, elapsed, memory), r.throughput)
	late := r.delay > TargetDelay
	switch {
	case e.capacity == 0 && !late:
		return math.Inf(1)
	case e.capacity == 0:
		// A hiccup looks like this too. So start a little above what was carried before it.
		e.capacity = 1.25 * e.usual
	case late:
		// If nobody asks for as much as is carried, the throughput falls although the capacity does not.
		if r.demand >= r.throughput && r.throughput < e.capacity || r.throughput > e.capacity {
			e.capacity = approach(e.capacity, r.throughput, elapsed, throughputWindow)
		}
	case r.demand > e.room:
		e.capacity = grown(max(e.capacity, r.throughput), elapsed, r.delay, TargetDelay)
	}
	e.capacity = max(e.capacity, least)
	// News of the delay is old. What has been admitted since, beyond the capacity or short of it, is still to show.
	// Without that correction the limit swings between shut and far too wide.
	expected := r.delay.Seconds() + (r.delay+newsTime).Seconds()*(e.admitted/e.capacity-1)
	e.room = max(e.capacity*min(1+(TargetDelay.Seconds()-expected)/drainTime.Seconds(), 1.1), least)
	if late || r.demand > e.room {
		e.keep(now)
	} else if now >= e.limitedUntil {
		*e = capacityEstimate{usual: e.usual, admitted: e.admitted, room: e.room}
	}
	return e.room
}

// grown returns an estimate that has risen for a while. The nearer a delay is to its limit, the more slowly it rises.
func grown(estimate float64, elapsed, delay, limit time.Duration) float64 {
	rate := growth * math.Pow(max(1-float64(delay)/float64(limit), 0), 3)
	return estimate * math.Exp(rate*min(elapsed, smoothing).Seconds())
}

// keep holds on to the estimate for a while longer, if there is one.
func (e *capacityEstimate) keep(now time.Duration) { e.limitedUntil = now + memory }

// approach moves an average towards a value, forgetting the past over the given time.
func approach(average, value float64, elapsed, over time.Duration) float64 {
	return value + (average-value)*math.Exp(-elapsed.Seconds()/over.Seconds())
}
