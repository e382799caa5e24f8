package admission

import (
	"math"
	"time"

	"kestrel/internal/protocol/health"
)

const (
	// newsTime is about how long it takes to hear of a delay at another validator.
	newsTime = 150 * time.Millisecond
	// growth is how fast a capacity is raised while there is no delay at all, as a continuous rate a second.
	growth = 3
	// headroom is how many times what has just been carried may always be tried.
	headroom = 1.25
)

// A reading is the state of one resource. Its rates are in payments a second.
type reading struct {
	// delay is how late the resource's work is, and target the delay at which to run it.
	delay, target time.Duration
	// carried is what gets through it, and demand what the lanes would like to admit.
	carried, demand float64
	// least is what may be admitted whatever the delay.
	least float64
	// isLink says that the delay is the lateness of sub-blocks. Otherwise it is a backlog.
	isLink bool
}

// alarm returns the delay at which the brake begins to act.
func (r *reading) alarm() time.Duration {
	if r.isLink {
		return r.target + health.FullLink - health.BusyLink
	}
	return r.target
}

// impliedCapacity returns what the resource can carry at its target delay, going by this reading alone.
//
// A machine with a backlog is never idle, so it is carrying its capacity. Without one it shows nothing.
//
// A link shows more, because lanes send in bursts on the beat, and a burst takes longer to pass the more it holds. If 2,000
// payments a second arrive 20 ms late, 10,000 would be about 60 ms late. That holds until the link is full, at about twice that rate.
func (r *reading) impliedCapacity() float64 {
	switch {
	case r.isLink && r.delay > health.Jitter:
		return (r.carried + r.least) * max(float64(r.target-health.Jitter)/float64(r.delay-health.Jitter), 0.5)
	case r.isLink || r.delay <= r.target:
		return math.Inf(1)
	}
	return r.carried
}

// An estimate finds how many payments a second one resource has room for.
//
// It keeps two things apart. The capacity is remembered, and changes only on evidence. The brake acts on the present
// delay, and has no memory. So once a hiccup, a halt or a flood is over, admission resumes at the rate that was last found to fit.
type estimate struct {
	// capacity is 0 before the first update, and +Inf while no limit has been found. room is the capacity after braking.
	capacity, room float64
	// usual is the most that has lately been carried, and admitted the average that was let in since the work that the delay tells of.
	usual, admitted float64
	// wary is how much longer the latest alarm keeps the capacity near what is being carried.
	wary time.Duration
}

// update returns how many payments a second to admit, or +Inf.
// The caller is cautious while more payments are waiting outside than the reading shows. The capacity then rises only gradually.
func (e *estimate) update(elapsed time.Duration, r reading, cautious bool) float64 {
	if e.capacity == 0 {
		e.capacity, e.room = math.Inf(1), math.Inf(1)
	}
	e.admitted = health.Approach(e.admitted, min(r.demand, e.room), elapsed, (r.delay+newsTime)/2)
	if r.delay > r.alarm() {
		e.wary = memory / 2
	} else {
		e.usual, e.wary = health.Approach(e.usual, r.carried, elapsed, memory), max(e.wary-elapsed, 0)
	}
	e.usual = max(e.usual, r.carried)
	e.capacity = max(e.learn(elapsed, &r, cautious), r.least)
	if e.room = e.capacity; !math.IsInf(e.room, 1) {
		e.room = max(e.capacity*e.brake(&r), r.least)
	}
	return e.room
}

// pause notes that nothing is being admitted, so that a delay which is found afterwards is not put down to the load.
func (e *estimate) pause() { e.admitted, e.wary = 0, 0 }

// learn returns the new capacity.
func (e *estimate) learn(elapsed time.Duration, r *reading, cautious bool) float64 {
	switch implied := r.impliedCapacity(); {
	case !cautious && r.delay <= r.alarm():
		return max(implied, headroom*r.carried+leastOffer)
	case r.delay > r.target:
		// A delay is evidence only as far as our own load can have caused it. While we brake, little is carried for that reason alone.
		capacity := min(e.capacity, headroom*e.usual+r.least)
		return health.Approach(capacity, implied, time.Duration(float64(elapsed)*min(e.admitted/capacity, 1)), health.ThroughputWindow)
	case r.demand > e.room:
		// An idle resource proves little. It may be idle only because another one is braking.
		if implied = min(implied, growth*(r.carried+leastOffer)); e.wary > 0 {
			implied = min(implied, headroom*r.carried+r.least)
		}
		// News of an excess takes a while, so the nearer the delay is to the alarm, the more slowly the capacity rises.
		rate := growth * math.Pow(1-float64(r.delay)/float64(r.alarm()), 3)
		base := max(e.capacity, r.carried)
		return max(e.capacity, min(base+max(base, leastOffer)*math.Expm1(rate*min(elapsed, health.Smoothing).Seconds()), implied))
	}
	return e.capacity
}

// brake returns the share of the capacity to admit.
func (e *estimate) brake(r *reading) float64 {
	alarm := r.alarm().Seconds()
	if r.isLink {
		// A full queue drops packets instead of growing, so nothing is admitted at one and a half times the alarm.
		return min(3-2*r.delay.Seconds()/alarm, 1)
	}
	// News of a backlog is old. What has been admitted since, beyond the capacity or short of it, is still to show. Without
	// that correction the limit swings between shut and far too wide. Nothing is admitted at four times the alarm.
	expected := r.delay.Seconds() + (r.delay+newsTime).Seconds()*(e.admitted/e.capacity-1)
	return min((4-expected/alarm)/3, 1.1)
}
