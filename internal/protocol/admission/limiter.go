// Package admission decides whether a payment may enter the chain now.
//
// An accepted payment must be in a block within about a second, so a validator has to refuse what the
// chain cannot carry. Nobody configures a capacity, and nothing here knows what the bottleneck is.
// A Monitor measures how late the work is. When it is too late, a Limiter finds the rate that is being
// carried, shares that fairly among the lanes and their payers, and refuses the rest.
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
	// maxCheckWait is the longest that a payment may wait for its signature check before it is accepted.
	maxCheckWait = 250 * time.Millisecond
)

// A Limiter admits payments to one lane. The zero value has no limit.
//
// It keeps two estimates of capacity. One is the chain's: every validator sees the same delay and the same
// demands, so all find the same level up to which each lane may admit. Lanes below that level never notice.
// The other is the lane's own, for when only its sub-blocks are late, as they are behind a thin link.
type Limiter struct {
	chain, lane capacityEstimate
	// limit is in payments a second, and 0 if there is none.
	limit    float64
	tokens   float64
	filledAt time.Duration
	// overloadedUntil is a little after the lanes last asked for more than the chain had room for.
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

// Decide takes room for a payment and returns nil, or returns the refusal to give. Every answer about room is chosen here.
// The caller follows a nil with Settle.
//
// A wallet that is told "overloaded" waits, and one that is told "cut off" tries another lane.
// So the answer is "cut off" only if another lane is likely to do better.
func (l *Limiter) Decide(now time.Duration, r Request) *api.Error {
	wait := chain.SlotDuration
	if r.LaneOpen && !r.Stopping {
		l.asked++
		if r.CheckWait > maxCheckWait || r.CheckWait > maxCheckWait/2 && l.isBulk(r.Payer) {
			return Overloaded(wait)
		}
		if wait = l.take(now, r.Payer); wait == 0 {
			return nil
		}
	}
	// Overload can make the chain late enough to close every lane, but only for a moment.
	if !r.Stopping && now < l.overloadedUntil && now-l.openAt < memory {
		return Overloaded(wait)
	}
	return CutOff()
}

// CutOff returns the refusal that sends a wallet to another lane.
func CutOff() *api.Error {
	return api.Refusef(api.CodeCutOff, "this validator cannot get payments into the chain just now; sign for another lane")
}

// Overloaded returns the refusal that tells a wallet to wait.
func Overloaded(wait time.Duration) *api.Error {
	return api.Refusef(api.CodeOverloaded, "the chain has no room for this payment now").After(wait)
}

// take takes a token and returns 0, or says how long to wait. A bulk payer cannot take the last half of them.
func (l *Limiter) take(now time.Duration, payer chain.Address) (wait time.Duration) {
	if l.limit == 0 {
		return 0
	}
	depth := max(l.limit*smoothing.Seconds(), leastBurst)
	l.tokens = min(l.tokens+l.limit*max(now-l.filledAt, 0).Seconds(), depth)
	l.filledAt = max(now, l.filledAt)
	if l.isBulk(payer) && l.tokens < depth/2 {
		return 2 * chain.SlotDuration
	}
	if l.tokens < 1 {
		return chain.SlotDuration
	}
	l.tokens--
	return 0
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
func (l *Limiter) Observe(now time.Duration, load Load, laneOpen bool) {
	elapsed := now - l.observedAt
	if elapsed <= 0 {
		return
	}
	l.demand = max(approach(l.demand, float64(l.asked)/elapsed.Seconds(), elapsed, smoothing), 0)
	kept := float32(approach(1, 0, elapsed, smoothing))
	for i := range l.payers {
		l.payers[i] *= kept
	}
	l.recent *= kept
	if l.asked, l.observedAt = 0, now; laneOpen {
		l.openAt = now
	} else {
		l.closedAt = now
	}

	limit := l.lane.update(now, elapsed, reading{delay: load.LaneDelay, throughput: load.LaneThroughput, demand: l.demand}, leastLimit)
	l.wanted = min(l.demand, limit)
	demands, total := append(slices.Clip(load.Demands), l.wanted), 0.0
	for _, demand := range demands {
		total += demand
	}
	// A lane at its own limit is cut off only if others do better. They do not if it is merely
	// asked for far more than they are, or if it is only the first to notice that all links are filling.
	hot := l.demand > hotFactor*(total-l.wanted)/float64(max(len(load.Demands), 1))
	if !math.IsInf(limit, 1) && (hot || load.LinkUse > 2*easyLink || l.LinkBound()) {
		l.overloadedUntil = now + memory
	}
	if !laneOpen {
		l.chain.keep(now) // a demand that stops because the lanes have closed will be back
	}
	if room := l.chain.update(now, elapsed, reading{load.Delay, load.Throughput, total, load.LinkUse}, leastOffer); total > room {
		limit, l.overloadedUntil = min(limit, max(fairLevel(demands, room), leastLimit)), now+memory
	}
	// Closed lanes report no demand. If all have closed, each would think that the whole room is its own
	// when they reopen, just as the waiting wallets come back. So the limit stays until the reports are true again.
	if l.limit != 0 && l.chain.capacity != 0 && now-l.closedAt < reopening {
		limit = min(limit, l.limit)
	}
	if l.limit = limit; math.IsInf(limit, 1) {
		l.limit = 0
	}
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

// LinkBound reports whether payments are limited because the links between validators were full.
func (l *Limiter) LinkBound() bool { return l.chain.linkBound(l.observedAt) }

// Demand returns how many payments a second the lane would like to admit, for a Report.
func (l *Limiter) Demand() float64 { return l.wanted }

// Limit returns the lane's limit in payments a second, or 0 if it has none.
func (l *Limiter) Limit() float64 { return l.limit }
