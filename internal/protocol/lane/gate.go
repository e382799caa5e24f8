package lane

import (
	"math"
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// At easyBacklog the gates offer the chain just what it can carry. They offer
	// maxOffer of that without a backlog, and minOffer from hardBacklog on.
	easyBacklog = 80 * time.Millisecond
	hardBacklog = 380 * time.Millisecond
	maxOffer    = 1.1
	minOffer    = 0.1
	// In a flood they aim for floodBacklog. They believe at least leastTrust of the capacity,
	// and each second change that by learning for each second by which they miss the aim.
	floodBacklog = 100 * time.Millisecond
	leastTrust   = 0.55
	learning     = 3
	// A demand below lightLoad of the capacity is not the cause of a backlog, however overrated that is.
	lightLoad = 0.4
	// Rates are averaged over smoothing.
	smoothing = 100 * time.Millisecond
	// ceiling is the most payments a second that are admitted, however fast the validators:
	// half of what partial blocks can hold, so that the one after a missed beat has room for both.
	ceiling = chain.MaxPartialPayments / 2 * float64(time.Second/chain.PartialInterval)
	// The chain is always offered leastOffer payments a second, and each lane leastLimit.
	// So few are not what causes a backlog, and refusing them would not cure it.
	leastOffer = 2500
	leastLimit = 20
	// burst is how much of its limit a lane may spend at once.
	burst = 100 * time.Millisecond
	// A payer with more than bulkShare of the lane's recent payments, and more than
	// a shopper's few, is a bulk payer.
	bulkShare = 0.05
	bulkLeast = 4
)

// A Workload is how hard pressed one validator is, or the validators that the chain depends on.
type Workload struct {
	// Capacity is how many payments a second they get through while they are busy.
	Capacity float64
	// Backlog is how long the payments that wait for them will take.
	Backlog time.Duration
}

// Idle is the workload of validators that nothing holds back.
var Idle = Workload{Capacity: idleRate}

// A Gate refuses payments at the door when the chain has no room for them.
//
// Nobody configures a capacity: validators measure theirs. They tell each other that and
// their lanes' demand, so each gate derives the same limit: the level at which the lanes
// together fill the room. Lanes below the level never notice. Within capacity the limit follows from
// the latest news alone, so refusals end when their cause does. The zero value is an open gate.
type Gate struct {
	limit    float64 // payments per second; 0 while the gate is open
	tokens   float64
	filledAt time.Duration
	// trust is how far beyond leastTrust the capacity is believed in a flood.
	trust float64
	// strainedUntil is a little after a heavy demand last exceeded the room.
	strainedUntil time.Duration
	// eased is the demand that was light then. A validator that has since fallen behind knows no capacity.
	eased float64

	demand     float64
	asked      int // since the last observation
	observedAt time.Duration

	// Recent payments by payer, hashed. A collision only costs priority, and only under overload.
	payers [1024]float32
	recent float32
}

// Observe adjusts the limit to the chain's workload, and the Demand of the other live lanes.
func (g *Gate) Observe(now time.Duration, w Workload, others []float64) {
	elapsed := (now - g.observedAt).Seconds()
	if elapsed <= 0 {
		return
	}
	kept := math.Exp(-elapsed / smoothing.Seconds())
	g.demand = max(kept*g.demand+(1-kept)*float64(g.asked)/elapsed, 0)
	for i := range g.payers {
		g.payers[i] *= float32(kept)
	}
	g.recent *= float32(kept)
	g.asked, g.observedAt, g.limit = 0, now, 0
	asked := credible(g.demand, others, w.Backlog)
	room := g.room(w, asked, elapsed)
	demands, claimed := append([]float64{g.demand}, others...), g.demand
	for _, demand := range others {
		claimed += min(demand, ceiling/2)
	}
	if asked > room {
		if g.limit = max(level(demands, room), leastLimit); asked > lightLoad*w.Capacity {
			g.strainedUntil, g.eased = now+2*chain.SlotDuration, lightLoad*w.Capacity
		}
	} else if claimed > ceiling { // which is too late to mind once it shows as a backlog
		g.limit = level(demands, ceiling)
	}
	if asked <= g.eased && w.Backlog < easyBacklog {
		g.strainedUntil = 0
	}
}

// room returns how many payments a second all lanes together may admit.
//
// Validators that share processors overrate their capacity, and would settle at a long
// backlog. So in a flood the gate learns how far to trust the figure, and minds a backlog more.
// Both fade out as the demand falls to the capacity, so neither can outlast the flood.
func (g *Gate) room(w Workload, asked, elapsed float64) float64 {
	flood, backlog := min(max(asked/max(w.Capacity, leastOffer)-1, 0), 1), min(w.Backlog, hardBacklog)
	if flood > 0 {
		spare := (floodBacklog - min(backlog, 2*easyBacklog)).Seconds()
		g.trust = min(max(g.trust+learning*spare*min(elapsed, smoothing.Seconds()), 0), 1-leastTrust)
	}
	share := (1 - flood*(1-leastTrust-g.trust)) * offer(backlog+time.Duration(flood*float64(backlog)/2))
	if asked <= lightLoad*w.Capacity && w.Backlog < chain.SlotDuration {
		share = max(share, lightLoad) // what a rush has left behind clears nearly as soon, and loses nothing
	}
	return min(max(w.Capacity*share, leastOffer), ceiling)
}

// credible adds up our demand and the other lanes'. So that no one validator can strain an easy chain by its word, the
// highest of theirs counts only once a backlog bears it out, and then as the next highest. A lane that is so hot limits itself.
func credible(own float64, others []float64, backlog time.Duration) float64 {
	if len(others) == 0 {
		return own
	}
	sorted := slices.Sorted(slices.Values(others))
	highest, rest := sorted[len(sorted)-1], append([]float64{own}, sorted[:len(sorted)-1]...)
	if backlog < easyBacklog/2 {
		return sum(rest)
	}
	return sum(rest) + min(highest, slices.Max(rest))
}

// offer returns what part of its capacity the chain should be offered.
func offer(backlog time.Duration) float64 {
	if backlog < easyBacklog {
		return maxOffer - (maxOffer-1)*float64(backlog)/float64(easyBacklog)
	}
	return 1 - (1-minOffer)*min(float64(backlog-easyBacklog)/float64(hardBacklog-easyBacklog), 1)
}

// level returns the limit under which the lanes together send the total. Quiet lanes
// get all that they ask, and the others share the rest. The busiest may have all that is left.
func level(demands []float64, total float64) float64 {
	for i, demand := range slices.Sorted(slices.Values(demands)) {
		if share := total / float64(len(demands)-i); demand >= share || i == len(demands)-1 {
			return share
		}
		total -= demand
	}
	return total
}

func sum(rates []float64) (total float64) {
	for _, rate := range rates {
		total += rate
	}
	return total
}

// Strained reports whether the load can be what makes the chain late.
func (g *Gate) Strained(now time.Duration) bool { return now < g.strainedUntil }

// Admitted returns how many payments a second have been taking a place in the lane.
func (g *Gate) Admitted() float64 { return float64(g.recent) / smoothing.Seconds() }

// Demand returns how many payments a second have been asking for room, refused or not.
func (g *Gate) Demand() float64 { return g.demand }

// Enter takes room for one payment, or says how long to wait. A bulk payer
// cannot take the last half of the room, which is kept for everyone else.
func (g *Gate) Enter(now time.Duration, payer chain.Address) (wait time.Duration, ok bool) {
	if g.asked++; g.limit == 0 {
		return 0, true
	}
	depth := max(g.limit*burst.Seconds(), 4)
	g.tokens = min(g.tokens+g.limit*max(now-g.filledAt, 0).Seconds(), depth)
	g.filledAt = max(now, g.filledAt)
	if sent := g.payers[bucket(payer)]; sent > bulkLeast && sent > g.recent*bulkShare && g.tokens < depth/2 {
		return 2 * chain.SlotDuration, false
	}
	if g.tokens < 1 {
		return chain.SlotDuration, false
	}
	g.tokens--
	return 0, true
}

// Settle follows a successful Enter. Only a payment that took a place counts against its
// payer, so forged and replayed ones can neither use up the room nor frame a shopper.
func (g *Gate) Settle(payer chain.Address, placed bool) {
	if !placed {
		g.tokens++
		g.asked--
		return
	}
	g.payers[bucket(payer)]++
	g.recent++
}

// Limit returns the lane's limit in payments per second, or 0 if it has none.
func (g *Gate) Limit() float64 { return g.limit }

func bucket(payer chain.Address) int { return (int(payer[0])<<8 | int(payer[1])) % len(Gate{}.payers) }
