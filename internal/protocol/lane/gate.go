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
	// The capacity is averaged over memory, and rates over smoothing.
	memory    = 1500 * time.Millisecond
	smoothing = 200 * time.Millisecond
	// Without a backlog the capacity may be higher than it seemed. The estimate grows
	// by probing each second, and faster the longer the calm lasts, until it is forgotten.
	probing     = 0.15
	forgetAfter = 5 * time.Second
	// A backlog below alarmBacklog delays payments a little and loses none, so an open gate stays open.
	alarmBacklog = 160 * time.Millisecond
	// A backlog that lasts no longer than hiccup limits nothing.
	hiccup = 50 * time.Millisecond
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

// Load is what a validator knows of the whole chain's traffic.
type Load struct {
	// Carried counts the payments of all lanes that it has checked so far.
	Carried uint64
	// Demands holds each live lane's Gate.Demand.
	Demands []float64
	// Backlog is how long work waits at the validators that the chain depends on.
	Backlog time.Duration
}

// A Gate refuses payments at the door when the chain has no room for them.
//
// Nobody configures a capacity. The sign of overload is a backlog of work at
// the validators, and what the chain carries meanwhile is its capacity. Lanes
// tell each other their demand, so each derives the same limit: the level at
// which they together fill that capacity. Lanes below the level never notice.
// The zero value is an open gate.
type Gate struct {
	limit    float64 // payments per second; 0 while the gate is open
	tokens   float64
	filledAt time.Duration

	capacity float64 // payments per second; 0 unless there has been an overload lately
	measured float64 // the seconds of backlog that the capacity rests on
	busyAt   time.Duration

	demand     float64
	offered    float64 // the demand of all lanes, lately
	asked      int     // since the last observation
	carried    uint64
	observedAt time.Duration

	// Recent payments by payer, hashed. A collision only costs priority, and only under overload.
	payers [1024]float32
	recent float32
}

// Observe adjusts the limit.
func (g *Gate) Observe(now time.Duration, load Load) {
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
	g.estimate(now, elapsed, float64(load.Carried-g.carried)/elapsed, load.Backlog)
	g.asked, g.carried, g.observedAt = 0, load.Carried, now
	// Peers that seem to be gone take their demand with them, so the total falls only slowly.
	g.offered = max(sum(load.Demands), g.offered*math.Exp(-elapsed/memory.Seconds()))
	switch {
	case g.measured > hiccup.Seconds():
		g.limit = max(level(load.Demands, min(max(g.capacity*offer(load.Backlog), leastOffer), ceiling)), leastLimit)
	case sum(load.Demands) > ceiling:
		g.limit = level(load.Demands, ceiling)
	default:
		g.limit = 0
	}
}

// estimate updates the capacity, given the rate carried in the seconds elapsed.
func (g *Gate) estimate(now time.Duration, elapsed, rate float64, backlog time.Duration) {
	switch calm := now - g.busyAt; {
	case backlog > alarmBacklog || backlog > easyBacklog/2 && g.capacity > 0:
		g.busyAt, g.measured = now, min(g.measured+elapsed, max(memory.Seconds(), elapsed))
		g.capacity = max(g.capacity+(rate-g.capacity)*elapsed/g.measured, leastLimit)
	case calm > forgetAfter:
		g.capacity, g.measured = 0, 0
	default:
		// An estimate that rests on little, as after a hiccup, is doubted the most.
		doubt := memory.Seconds() / max(g.measured, smoothing.Seconds()/2)
		g.capacity *= math.Exp(probing * doubt * (1 + calm.Seconds()) * elapsed)
	}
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

// Strained reports whether the load can be what makes the chain late: it is more than
// the least offer, and the chain has had a backlog within the last two slots, or we have one.
func (g *Gate) Strained(now time.Duration, ownBacklog bool) bool {
	return g.offered > leastOffer && (ownBacklog || g.capacity > 0 && now-g.busyAt < 2*chain.SlotDuration)
}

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
