package datagram

import (
	"math"
	"slices"
	"time"

	"kestrel/internal/transport/rtt"
)

const (
	// reorderWait is how long a missing packet may still turn up before it counts as lost.
	reorderWait = 50 * time.Millisecond
	// congestedDelay is the time in queues from which a loss is blamed on a full queue.
	congestedDelay = 30 * time.Millisecond
	// maxRandomRun is the most packets in a row that chance is blamed for. More is an outage.
	maxRandomRun = 2
	// maxGaps bounds the gaps that wait for reorderWait.
	maxGaps = 32

	// Loss is averaged over two spans, and the higher figure counts: so it rises quickly and falls slowly.
	shortMemory = time.Second
	longMemory  = 10 * time.Second
	// forgottenLoss is the weight, in packets, below which past losses count as none.
	forgottenLoss = 0.1
	// minSample keeps one loss among a session's first few packets from counting as a high rate.
	minSample = 20
)

// counts is a receiver's report on a session's packets so far. Each figure wraps.
type counts struct {
	received uint16
	lost     uint16
	// random is the part of lost that parity is meant for: neither congestion nor an outage.
	// Answering congestion with more packets would make it worse.
	random uint16
}

// A lossCounter finds the gaps in the sequence numbers that arrive, and judges their cause.
type lossCounter struct {
	counts counts
	next   uint64 // the sequence number after the highest seen
	gaps   []gap  // the oldest first

	// The two clocks have an unknown offset, so only changes in the one-way delay mean anything.
	delay     time.Duration
	transit   timestamp // the last packet's arrival minus its timestamp
	floor     rtt.Floor
	congested bool // whether the last packet waited long in queues
}

type gap struct {
	from, to  uint64 // to is the first packet after it
	missing   uint64
	noticed   time.Time
	congested bool
}

// add records a packet that is no duplicate, and reports whether it is the newest so far.
func (c *lossCounter) add(now time.Time, sequence uint64, transit timestamp) (newest bool) {
	c.counts.received++
	if sequence < c.next {
		for i := range c.gaps {
			if gap := &c.gaps[i]; gap.from <= sequence && sequence < gap.to {
				gap.missing--
			}
		}
		return false
	}
	c.delay, c.transit = c.delay+transit.sub(c.transit), transit
	congested := c.floor.Add(now, c.delay) >= congestedDelay
	// Before the first packet, this end may not have had the keys yet.
	if sequence > c.next && c.next > 0 {
		if len(c.gaps) == maxGaps {
			c.settleOldest()
		}
		// A full queue delays the packet just before those it drops. It may have drained before the next.
		c.gaps = append(c.gaps, gap{c.next, sequence, sequence - c.next, now, congested || c.congested})
	}
	c.next, c.congested = sequence+1, congested
	return true
}

func (c *lossCounter) report(now time.Time) counts {
	for len(c.gaps) > 0 && now.Sub(c.gaps[0].noticed) >= reorderWait {
		c.settleOldest()
	}
	return c.counts
}

func (c *lossCounter) settleOldest() {
	gap := c.gaps[0]
	c.gaps = slices.Delete(c.gaps, 0, 1)
	c.counts.lost += uint16(gap.missing)
	if gap.missing <= maxRandomRun && !gap.congested {
		c.counts.random += uint16(gap.missing)
	}
}

// A lossRate is a share of packets, in which older packets weigh exponentially less.
type lossRate struct{ lost, total float64 }

func (r *lossRate) add(lost, total uint16, elapsed, memory time.Duration) {
	keep := math.Exp(-float64(elapsed) / float64(memory))
	r.lost, r.total = r.lost*keep+float64(lost), r.total*keep+float64(total)
}

func (r *lossRate) value() float64 {
	if r.lost < forgottenLoss {
		return 0
	}
	return min(1, r.lost/max(r.total, minSample))
}

// A lossEstimate follows one peer's reports on the packets that we sent it.
type lossEstimate struct {
	all                     lossRate // whatever the cause
	randomShort, randomLong lossRate
	updated                 time.Time
}

// add takes two successive reports of one session.
func (e *lossEstimate) add(now time.Time, before, after counts) {
	received, lost, random := after.received-before.received, after.lost-before.lost, after.random-before.random
	elapsed := now.Sub(e.updated)
	e.updated = now
	e.all.add(lost, received+lost, elapsed, longMemory)
	e.randomShort.add(random, received+random, elapsed, shortMemory)
	e.randomLong.add(random, received+random, elapsed, longMemory)
}

func (e *lossEstimate) random() float64 { return max(e.randomShort.value(), e.randomLong.value()) }

// pooledLoss estimates the loss that all paths share from each one's rate, and reorders the rates. One
// path carries too few packets to show 1% loss within a second, but all together do. The worst
// eighth of the paths count as no worse than the next, so that a few bad ones raise nothing.
func pooledLoss(rates []float64) float64 {
	outliers := (len(rates) + 7) / 8
	if len(rates) <= outliers {
		return 0
	}
	slices.Sort(rates)
	limit, sum := rates[len(rates)-1-outliers], 0.0
	for _, rate := range rates {
		sum += min(rate, limit)
	}
	return sum / float64(len(rates))
}
