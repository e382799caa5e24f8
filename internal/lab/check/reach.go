package check

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// This file says which nodes and moments a fault really touches.

const (
	// inFlight is how long a payment is on its way into a block: the rest of its slot, and the next.
	inFlight = 2 * chain.SlotDuration
	// rejoining is what a process needs after its start, besides the recovery: see docs/consensus.md.
	rejoining = 1500 * time.Millisecond
)

var validatorNames = func() (names [math.MaxUint8 + 1]string) {
	for v := range names {
		names[v] = fmt.Sprint("v", v)
	}
	return names
}()

func validatorName(v chain.Validator) string { return validatorNames[v] }

func validatorsOf(f *history.Fault) []string {
	return slices.DeleteFunc(slices.Clone(f.Nodes), isReader)
}

// recovery returns how long after its end a fault is still felt.
func (c *checker) recovery(f *history.Fault) time.Duration {
	if f.RecoversWithin > 0 {
		return time.Duration(f.RecoversWithin)
	}
	if c.limits.Recovery == 0 && f.StartsProcesses() {
		return c.promised.recovery + rejoining
	}
	return c.promised.recovery
}

// felt reports whether the fault's own nodes can feel it in what they do at this time.
func (c *checker) felt(f *history.Fault, at time.Time) bool {
	return f.Do != history.DoRekey && covers(f, at, inFlight, c.recovery(f))
}

// reaches reports whether a fault can have caused a harm.
func (c *checker) reaches(f *history.Fault, h harm) bool {
	switch {
	case !c.felt(f, h.began):
		return false
	case slices.Contains(f.Nodes, h.node) || slices.Contains(f.Nodes, h.lane):
		return true
	case h.kind == harmNoFarReply || h.kind == harmOvertaking:
		return true // The history does not say which link, or which lane, lost something.
	case isReader(h.node) && h.began.Before(f.From.Add(c.promised.recovery)):
		return true // It may have followed one of the fault's nodes, and needs a moment to find another.
	case h.kind == harmRefusal && !takesOut(f) && len(validatorsOf(f)) > c.network.Members()/4:
		return true // Admission follows all but the slowest quarter.
	}
	return takesOut(f) && !c.majorityReady(h.began) || slices.ContainsFunc(f.Nodes, func(node string) bool { return c.leads(node, f, h.began) })
}

// leads reports whether a node was the proposer, or the named successor, within a payment's flight of this time, and while it had the fault.
func (c *checker) leads(node string, f *history.Fault, at time.Time) bool {
	first, last := c.clock.slotAt(at.Add(-inFlight)), c.clock.slotAt(at.Add(inFlight))
	first = max(first, c.clock.slotAt(f.From)-1)
	if !f.Until.IsZero() {
		last = min(last, c.clock.slotAt(f.Until))
	}
	from := sort.Search(len(c.partials), func(i int) bool { return c.partials[i].header.Slot >= first })
	for i := max(from, 1); i < len(c.partials) && c.partials[i].header.Slot <= last; i++ {
		if h := &c.partials[i].header; node == validatorName(h.Proposer()) || node == validatorName(h.Next) {
			return true
		}
	}
	return false
}

// majorityReady reports whether a majority was up, and had had its time to recover, for all of a payment's flight from this time.
func (c *checker) majorityReady(at time.Time) bool { return c.readiness.at(at) }

// findMajorityReady is what readiness holds.
func (c *checker) findMajorityReady(at time.Time) bool {
	return c.majorityWithout(at, func(f *history.Fault) bool { return c.felt(f, at) })
}

func (c *checker) majorityUp(at time.Time) bool {
	return c.majorityWithout(at, func(f *history.Fault) bool { return inForce(f, at) })
}

func inForce(f *history.Fault, at time.Time) bool {
	return !at.Before(f.From) && (f.Until.IsZero() || !at.After(f.Until))
}

// majorityWithout reports whether a majority is left without the validators of those faults, of the ones near this time, that count.
func (c *checker) majorityWithout(at time.Time, counts func(*history.Fault) bool) bool {
	up := c.network.Members()
	for _, faults := range c.takenOut {
		if faults.anyAt(at, counts) {
			up--
		}
	}
	return up >= c.network.Quorum()
}

// onlyOutages reports whether faults can be felt at this time, and none of them leaves a link or a node with less capacity.
func (c *checker) onlyOutages(at time.Time) bool {
	felt := func(f *history.Fault) bool { return c.felt(f, at) }
	return c.outages.anyAt(at, felt) && !c.weakenings.anyAt(at, felt)
}

// hindered reports whether, at this time, a fault can have kept news from a client that was connected as in the exchange.
func (c *checker) hindered(e history.Exchange, at time.Time) bool {
	lasts := func(f *history.Fault) bool { return covers(f, at, 0, c.recovery(f)) }
	return c.silenced[e.Node].anyAt(at, lasts) || c.squeezes.anyAt(at, func(f *history.Fault) bool { return lasts(f) && crosses(f, e) })
}
