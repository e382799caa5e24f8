package lane

import (
	"math"
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// At easyBacklog the gates offer the chain just what it carries. They offer
	// maxOffer of that without a backlog, and minOffer from hardBacklog on.
	easyBacklog = 80 * time.Millisecond
	hardBacklog = 320 * time.Millisecond
	maxOffer    = 1.15
	minOffer    = 0.1
	// The estimate of the capacity follows what the chain carries within memory,
	// so that it outlasts the lull after a backlog has drained.
	memory = 1500 * time.Millisecond
	// After calmAfter without a backlog, the offer doubles every doubling until the gate is open.
	calmAfter = time.Second
	doubling  = time.Second
	// A lane that uses more than hungry of the limit is taken to want more.
	hungry = 0.75
	// maxRise is how much the limit may rise above an equal share with each observation.
	maxRise = 1.04
	// leastLimit keeps a trickle flowing, in payments per second, from which the limit can grow.
	leastLimit = 20
	// burst is how much of its limit a lane may spend at once.
	burst = 100 * time.Millisecond
	// smoothing is the time over which rates are averaged.
	smoothing = 200 * time.Millisecond
	// A payer with more than bulkShare of the lane's recent payments, and more than
	// a shopper's few, is a bulk payer.
	bulkShare = 0.05
	bulkLeast = 4
)

// A Gate refuses payments at the door when the chain has no room for them.
//
// Nobody configures a capacity. The sign of overload is a backlog of work at
// the validators, and what the chain carries meanwhile is its capacity. Every
// validator sees all lanes' traffic, so each derives the same limit for a lane:
// the level at which the lanes together fill that capacity. Lanes below the
// level never notice. The zero value is an open gate.
type Gate struct {
	limit    float64 // payments per second; 0 while the gate is open
	tokens   float64
	filledAt time.Duration

	capacity float64 // of the chain, in payments per second
	busyAt   time.Duration

	rates      []float64
	totals     []uint64
	observedAt time.Duration

	// Recent payments by payer, hashed. A collision only costs priority, and only under overload.
	payers [1024]float32
	recent float32
}

// Observe adjusts the limit. Totals counts each lane's payments so far, and
// backlog is how long work waits at the validators that the chain depends on.
func (g *Gate) Observe(now time.Duration, totals []uint64, backlog time.Duration) {
	elapsed := (now - g.observedAt).Seconds()
	if g.totals == nil || elapsed <= 0 {
		g.rates, g.totals, g.observedAt = make([]float64, len(totals)), totals, now
		return
	}
	kept := math.Exp(-elapsed / smoothing.Seconds())
	carried := 0.0
	for i := range totals {
		g.rates[i] = kept*g.rates[i] + (1-kept)*float64(totals[i]-g.totals[i])/elapsed
		carried += g.rates[i]
	}
	g.totals, g.observedAt = totals, now
	for i := range g.payers {
		g.payers[i] *= float32(kept)
	}
	g.recent *= float32(kept)

	if backlog > easyBacklog/2 {
		g.busyAt = now
	}
	if g.limit == 0 && backlog <= easyBacklog {
		g.capacity = carried
		return
	}
	g.capacity += (carried - g.capacity) * min(elapsed/memory.Seconds(), 1)
	if backlog > easyBacklog {
		g.capacity = max(g.capacity, carried)
	}
	offer := offer(backlog, now-g.busyAt)
	if g.limit = max(g.level(g.capacity*offer), leastLimit); offer > 4 {
		g.limit = 0
	}
}

// offer returns what part of its capacity the chain should be offered.
func offer(backlog, calm time.Duration) float64 {
	if backlog > easyBacklog {
		return 1 - (1-minOffer)*min(float64(backlog-easyBacklog)/float64(hardBacklog-easyBacklog), 1)
	}
	offer := maxOffer - (maxOffer-1)*float64(backlog)/float64(easyBacklog)
	return offer * math.Exp2(max(calm-calmAfter, 0).Seconds()/doubling.Seconds())
}

// level returns the limit under which the lanes together send the total.
// Quiet lanes get all that they send, and the others share the rest.
func (g *Gate) level(total float64) float64 {
	sorted := slices.Sorted(slices.Values(g.rates))
	for i, rate := range sorted {
		share := total / float64(len(sorted)-i)
		if rate >= share || g.limit > 0 && rate > hungry*g.limit || i == len(sorted)-1 {
			// Lanes that were held back look quiet for a moment. Giving their room
			// to one of them would give it to each, as each does this same sum.
			if g.limit > 0 {
				return min(share, max(g.limit*maxRise, g.capacity*maxOffer/float64(len(sorted))))
			}
			return share
		}
		total -= rate
	}
	return 0
}

// Enter takes room for one payment, or says how long to wait. A bulk payer
// cannot take the last half of the room, which is kept for everyone else.
func (g *Gate) Enter(now time.Duration, payer chain.Address) (wait time.Duration, ok bool) {
	if g.limit == 0 {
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

// Settle follows a successful Enter. Only an accepted payment counts against its
// payer, so forged payments can neither use up the room nor frame a shopper.
func (g *Gate) Settle(payer chain.Address, accepted bool) {
	if !accepted {
		g.tokens++
		return
	}
	g.payers[bucket(payer)]++
	g.recent++
}

// Limit returns the lane's limit in payments per second, or 0 if it has none.
func (g *Gate) Limit() float64 { return g.limit }

func bucket(payer chain.Address) int { return (int(payer[0])<<8 | int(payer[1])) % len(Gate{}.payers) }
