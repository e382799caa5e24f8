// Package admission decides whether a payment may enter the chain now.
//
// An accepted payment must be in a block within about a second, so a validator has to refuse what the
// chain cannot carry. Nobody configures a capacity, and nothing here knows what the bottleneck is.
// A Monitor measures how late the work is. From that a Limiter finds the rate that can be
// carried, shares it fairly among the lanes and their payers, and refuses the rest.
//
// The package is pure, and the simulator runs it. docs/network.md explains it with an example.
package admission

import (
	"math"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// smoothing is the time over which rates are averaged, and also how much of its limit a lane may spend at once.
	smoothing = 100 * time.Millisecond
	// The chain is always offered leastOffer payments a second, and each lane leastLimit.
	// So few are not what causes a delay, and refusing them would not cure it.
	leastOffer, leastLimit = 200, 5
	// leastBurst is how many payments even the most limited lane can take at once.
	leastBurst = 10
	// A payer with more than bulkShare of the lane's recent payments, and more than bulkLeast of them, is a bulk payer.
	bulkShare, bulkLeast = 0.05, 4
	// A lane is hot if its demand is hotFactor times the average of the others.
	hotFactor = 2
	// reopening is how long after the lanes reopen their reports of demand are too low.
	reopening = smoothing + 2*newsTime
	// ownSlack is how much later than the whole chain's our own lane may be. Its lateness is no average over many lanes.
	// A hot lane gets twice as much, because its sub-blocks are large and pass through relays.
	ownSlack = 50 * time.Millisecond
	// maxHold is the longest that a payment waits for room.
	maxHold = 250 * time.Millisecond
	// maxCheckWait is the longest that a payment may wait for its signature check before it is accepted.
	maxCheckWait = 250 * time.Millisecond
)

// A Limiter admits payments to one lane. The zero value has no limit.
//
// Its limit is the least of three. Two are the chain's, set by the validators' machines and by their links: every validator sees
// the same load and the same demands, so all find the same level up to which each lane may admit. Lanes below that level never notice.
// The third is the lane's own, for when only its sub-blocks are late, as they are behind a thin link.
//
// A limit has to act on the first sign of trouble, and many such signs are false alarms. So payments that exceed it are first
// held, neither accepted nor refused. Only when one has waited for maxHold does the limiter start to refuse, and then at once.
type Limiter struct {
	machines       capacityEstimate
	links, ownLink linkEstimate
	// limit is in payments a second, and 0 if there is none.
	limit    float64
	tokens   float64
	filledAt time.Duration

	held []heldPayment
	// linksShort says that the lanes ask for more than the links have room for.
	linksShort bool
	// alone says that the lane's trouble is its own: it has been away, or is late although it carries less than an average lane.
	// That cannot be known before sharedUntil, which is a little after most lanes were last in trouble.
	alone       bool
	sharedUntil time.Duration
	// cutUntil is a little after the lane was last late without any queue to explain it. That is a fault, even if most lanes share it.
	cutUntil time.Duration
	// refusingUntil is a little after a payment was last refused for want of room.
	refusingUntil time.Duration
	// overloadedUntil is a little after there was last a sign that other lanes have no more room than ours.
	overloadedUntil time.Duration
	// openAt and closedAt are when the lane was last seen to be open, and closed.
	openAt, closedAt time.Duration

	// demand is how many payments a second ask for room, and wanted how many of those our own link could carry.
	demand, wanted float64
	asked          int // since the last observation
	observedAt     time.Duration

	// Recent payments by payer, hashed, and their total. A collision only costs priority, and only under overload.
	payers [1024]float32
	recent float32
}

type heldPayment struct {
	payer  chain.Address
	since  time.Duration
	resume func(*api.Error)
}

// A Request describes a payment that asks for room.
type Request struct {
	Payer chain.Address
	// LaneOpen says that the validator is in touch with a majority that is locking blocks.
	LaneOpen bool
	// Stopping says that it is shutting down.
	Stopping bool
	// CheckWait is how long the payment would wait for its signature check.
	CheckWait time.Duration
}

// Decide says whether a payment may enter now. If it returns neither a refusal nor hold, it has taken
// room for the payment, and the caller must later call Settle. After hold, the caller calls Hold.
func (l *Limiter) Decide(now time.Duration, r Request) (refusal *api.Error, hold bool) {
	switch {
	case r.Stopping:
		return CutOff(), false
	case !r.LaneOpen:
		return l.refusal(now, false), false
	}
	l.asked++
	refusing := now < l.refusingUntil
	switch bulk := l.isBulk(r.Payer); {
	case r.CheckWait > maxCheckWait || r.CheckWait > maxCheckWait/2 && bulk:
		l.overloadedUntil = now + memory
	case len(l.held) == 0 && l.take(now, refusing && bulk):
		return nil, false
	case !refusing:
		return nil, true
	}
	l.refusingUntil = now + memory
	return l.refusal(now, l.isBulk(r.Payer)), false
}

// Hold keeps a payment until Observe decides about it. If resume gets no refusal, the payment has room, and Settle must follow.
func (l *Limiter) Hold(now time.Duration, payer chain.Address, resume func(*api.Error)) {
	l.held = append(l.held, heldPayment{payer, now, resume})
}

// refusal chooses the answer for a payment that finds no room. A wallet that is told "overloaded" waits, and
// one that is told "cut off" tries another lane. So the answer is "cut off" only if another lane is likely to do better.
func (l *Limiter) refusal(now time.Duration, bulk bool) *api.Error {
	switch {
	case l.alone || now >= l.overloadedUntil:
		return CutOff()
	case bulk:
		return Overloaded(2 * chain.SlotDuration)
	}
	return Overloaded(chain.SlotDuration)
}

// release lets in the held payments that now have room. Once the oldest has waited too long, it refuses all the rest.
func (l *Limiter) release(now time.Duration) (calls []func()) {
	for len(l.held) > 0 {
		var refusal *api.Error
		if first := l.held[0]; !l.take(now, false) {
			if now-first.since < maxHold && now >= l.refusingUntil {
				return calls
			}
			refusal, l.refusingUntil = l.refusal(now, false), now+memory
		}
		resume := l.held[0].resume
		calls, l.held = append(calls, func() { resume(refusal) }), l.held[1:]
	}
	l.held = nil
	return calls
}

// CutOff returns the refusal that sends a wallet to another lane.
func CutOff() *api.Error {
	return api.Refusef(api.CodeCutOff, "this validator cannot get payments into the chain just now; sign for another lane")
}

// Overloaded returns the refusal that tells a wallet to wait.
func Overloaded(wait time.Duration) *api.Error {
	return api.Refusef(api.CodeOverloaded, "the chain has no room for this payment now").After(wait)
}

// take takes a token, if there is one. A bulk payer cannot take the last half of them.
func (l *Limiter) take(now time.Duration, bulk bool) bool {
	if l.limit == 0 {
		return true
	}
	depth := max(l.limit*smoothing.Seconds(), leastBurst)
	if now >= l.refusingUntil {
		depth = max(depth/4, leastBurst) // a burst can wait, and must not pass a limit that has just fallen
	}
	l.tokens = min(l.tokens+l.limit*max(now-l.filledAt, 0).Seconds(), depth)
	l.filledAt = max(now, l.filledAt)
	if l.tokens < 1 || bulk && l.tokens < depth/2 {
		return false
	}
	l.tokens--
	return true
}

// Settle says whether a payment that was given room took a place in the lane. Only such a payment counts,
// so forged and replayed ones can neither use up the room nor make a shopper look like a bulk payer.
func (l *Limiter) Settle(payer chain.Address, placed bool) {
	if !placed {
		l.tokens++
		l.asked--
		return
	}
	l.payers[bucket(payer)]++
	l.recent++
}

// isBulk reports whether a payer has sent so much lately that it must give way to the others.
func (l *Limiter) isBulk(payer chain.Address) bool {
	sent := l.payers[bucket(payer)]
	return sent > bulkLeast && sent > l.recent*bulkShare
}

func bucket(payer chain.Address) int {
	return (int(payer[0])<<8 | int(payer[1])) % len(Limiter{}.payers)
}

// Observe adjusts the limit to the load. Call it many times in each smoothing period.
// It returns the calls that resume held payments, which the caller makes in order.
func (l *Limiter) Observe(now time.Duration, load Load, laneOpen bool) (resumes []func()) {
	elapsed := now - l.observedAt
	if elapsed <= 0 {
		return nil
	}
	l.age(now, elapsed)
	if laneOpen {
		l.openAt = now
	} else {
		l.closedAt = now
		l.machines.keep(now) // a demand that stops because the lanes have closed will be back
	}
	if l.limit = l.chooseLimit(now, elapsed, load, laneOpen); math.IsInf(l.limit, 1) {
		l.limit = 0
	}
	return l.release(now)
}

// age brings the averages up to date.
func (l *Limiter) age(now, elapsed time.Duration) {
	l.demand = max(approach(l.demand, float64(l.asked)/elapsed.Seconds(), elapsed, smoothing), 0)
	kept := float32(approach(1, 0, elapsed, smoothing))
	for i := range l.payers {
		l.payers[i] *= kept
	}
	l.recent *= kept
	l.asked, l.observedAt = 0, now
}

// chooseLimit returns the lane's limit, or +Inf. It also notes whether other lanes would do better.
func (l *Limiter) chooseLimit(now, elapsed time.Duration, load Load, laneOpen bool) float64 {
	var others float64
	for _, demand := range load.Demands {
		others += demand
	}
	// Other lanes do no better than ours if it is merely asked for far more than they are, and its validator is well.
	average := others / float64(max(len(load.Demands), 1))
	hot := l.demand > hotFactor*average && laneOpen && load.Received.Lateness < FullLink
	var slack time.Duration // once an ordinary lane refuses alone, its wallets are better off elsewhere than on a link that is nearly full
	if hot {
		slack = 2 * ownSlack
	} else if now >= l.ownLink.boundUntil || load.SharedLateness > BusyLink/2 {
		slack = ownSlack
	}
	limit := l.ownLink.update(now, elapsed, load.Sent, slack, leastLimit)
	l.wanted = min(l.demand, limit)
	demands, total := append(slices.Clip(load.Demands), l.wanted), others+l.wanted
	machines := l.machines.update(now, elapsed, reading{load.Backlog, load.Throughput, total}, leastOffer)
	room := min(machines, l.links.update(now, elapsed, load.Received, 0, leastOffer))
	if now < l.refusingUntil {
		l.ownLink.bind(now, l.demand)
		l.links.bind(now, total)
	}
	short := total > machines || load.SharedLateness > BusyLink && (total > room || l.demand > limit) || hot && l.demand > limit
	// Overload can make the chain late enough to close our lane, but only for a moment. After that only the others' word counts.
	if load.OthersFull || short && now-l.openAt < memory {
		l.overloadedUntil = now + memory
	}
	if total > room || max(load.SharedLateness, load.MedianLaneDelay) > BusyLink {
		l.sharedUntil = now + memory
	}
	if total > room {
		l.cutUntil = 0
	} else if load.Cut {
		l.cutUntil = now + memory
	}
	l.alone = now < l.cutUntil || now >= l.sharedUntil && (load.Recovering || load.Sent.Lateness > FullLink && load.Sent.Rate < average)
	l.linksShort = total > room && room < machines
	if total > room {
		limit = min(limit, max(fairLevel(demands, room), leastLimit))
	}
	// Closed lanes report no demand. If all have closed, each would think that the whole room is its own
	// when they reopen, just as the waiting wallets come back. So the limit stays until the reports are true again.
	if l.limit != 0 && (l.machines.capacity != 0 || now < l.links.boundUntil) && now-l.closedAt < reopening {
		limit = min(limit, l.limit)
	}
	return limit
}

// fairLevel returns the limit under which the lanes together admit the room. Quiet lanes
// get all that they ask for, and the others share the rest equally. It sorts the demands.
func fairLevel(demands []float64, room float64) float64 {
	slices.Sort(demands)
	for i, demand := range demands[:len(demands)-1] {
		if share := room / float64(len(demands)-i); demand >= share {
			return share
		}
		room -= demand
	}
	return room
}

// State returns what to tell the other validators about the lane.
func (l *Limiter) State() LaneState {
	state := LaneState{Demand: l.wanted, Admitting: l.wanted, Full: l.lacksRoom() && !l.alone}
	if l.limit != 0 {
		state.Admitting = min(l.wanted, l.limit)
	}
	return state
}

func (l *Limiter) lacksRoom() bool { return len(l.held) > 0 || l.observedAt < l.refusingUntil }

// LinksShort reports whether the lanes ask for more than the links have room for.
func (l *Limiter) LinksShort() bool { return l.linksShort }

// LinksBind reports whether payments are being refused because of the links, ours or everyone's.
func (l *Limiter) LinksBind() bool {
	return l.observedAt < max(l.links.boundUntil, l.ownLink.boundUntil)
}

// Limit returns the lane's limit in payments a second, or 0 if there is room to spare.
func (l *Limiter) Limit() float64 {
	if !l.lacksRoom() && l.machines.capacity == 0 && l.observedAt >= l.overloadedUntil {
		return 0
	}
	return l.limit
}
