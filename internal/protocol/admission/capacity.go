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
	// A full link is backed off to safeShare of what it carries, and counts as the bottleneck until it has shown no delay for linkMemory.
	safeShare, linkMemory = 0.6, 5 * time.Second
	// While its use is above idleLink, the estimate moves towards a use of easyLink, and rises by at most creep a second.
	idleLink, easyLink, creep = 0.04, 0.12, 0.15
)

// A capacityEstimate finds how many payments a second something can carry, as a sender on a network does.
//
// While work is later than the target, whatever holds it up is never idle, so the throughput is its capacity.
// While work is early the capacity cannot be seen, so the estimate is raised until it is found again.
//
// A link is not run at its capacity as a processor is. Votes wait in its queue too, and a full one drops packets,
// whose repair then takes more room. So the estimate backs off from a full link, and creeps up while there is any queue.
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
	// firstFullAt and lastFullAt are the first and the latest time that we backed off, or 0.
	firstFullAt, lastFullAt time.Duration
	// queuedAt is when the links last showed any delay.
	queuedAt time.Duration
}

// A reading is the state of whatever an estimate is for.
type reading struct {
	delay              time.Duration
	throughput, demand float64
	// linkUse compares the delay on the network with that of a full link. At 1 and above the link is full.
	linkUse float64
}

// update returns how many payments a second to admit, but never less than least, or +Inf if there is no limit.
func (e *capacityEstimate) update(now, elapsed time.Duration, r reading, least float64) float64 {
	admitted := r.demand
	if e.capacity != 0 {
		admitted = min(r.demand, e.room)
	}
	e.admitted = approach(e.admitted, admitted, elapsed, (r.delay+newsTime)/2)
	e.usual = max(approach(e.usual, r.throughput, elapsed, memory), r.throughput)
	if r.linkUse > idleLink {
		e.queuedAt = now
	}
	late := r.delay > TargetDelay
	switch {
	case r.linkUse >= 1 && r.demand > safeShare*r.throughput:
		e.backOff(now, r.throughput)
	case e.capacity == 0 && !late:
		return math.Inf(1)
	case e.capacity == 0:
		// A hiccup looks like this too. So start a little above what was carried before it.
		e.capacity = 1.25 * e.usual
	case late:
		// If nobody asks for as much as is carried, the throughput falls although the capacity does not.
		if r.demand >= r.throughput && r.throughput < e.capacity || r.throughput > e.capacity && !e.linkBound(now) {
			e.capacity = approach(e.capacity, r.throughput, elapsed, throughputWindow)
		}
	case r.demand > e.room:
		e.grow(now, elapsed, r)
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

// linkBound reports whether the limit is due to a link that was full.
func (e *capacityEstimate) linkBound(now time.Duration) bool {
	return e.lastFullAt != 0 && now-e.queuedAt < linkMemory
}

func (e *capacityEstimate) backOff(now time.Duration, throughput float64) {
	if !e.linkBound(now) {
		e.firstFullAt = now
	}
	switch {
	case now-e.firstFullAt < throughputWindow+smoothing:
		// At first the throughput still includes the time before the link shrank, so follow it down.
		if e.capacity == 0 || safeShare*throughput < e.capacity {
			e.capacity = safeShare * throughput
		}
		e.lastFullAt = now
	case now-e.lastFullAt > 2*drainTime:
		// The last step has had time to show. The throughput may have fallen with it, and says less now.
		e.capacity, e.lastFullAt = max(min(e.capacity, throughput), e.capacity/2)*(1+safeShare)/2, now
	}
	e.keep(now)
}

func (e *capacityEstimate) grow(now, elapsed time.Duration, r reading) {
	rate := growth * math.Pow(float64(TargetDelay-r.delay)/float64(TargetDelay), 3)
	switch {
	case !e.linkBound(now):
		e.capacity = max(e.capacity, r.throughput)
	case r.linkUse > 2*easyLink && r.throughput < 0.8*e.capacity:
		e.capacity = approach(e.capacity, r.throughput, elapsed, smoothing/2) // it has overshot
		return
	case now-e.queuedAt < drainTime:
		// A link shows little delay until it is nearly full, so only a lasting lack of any says that it has grown.
		rate = creep * (1 - r.linkUse/easyLink)
	default:
		// It has probably not, so gather speed slowly, and do not overshoot its limit by much.
		rate *= min((now - e.queuedAt - drainTime).Seconds(), 1)
	}
	e.capacity *= math.Exp(rate * min(elapsed, smoothing).Seconds())
}

// keep holds on to the estimate for a while longer, if there is one.
func (e *capacityEstimate) keep(now time.Duration) { e.limitedUntil = now + memory }

// approach moves an average towards a value, forgetting the past over the given time.
func approach(average, value float64, elapsed, over time.Duration) float64 {
	return value + (average-value)*math.Exp(-elapsed.Seconds()/over.Seconds())
}
