package check

import (
	"time"

	"kestrel/chain"
)

// checkProgress looks for slots without a block, from the run's start to its last
// send. Those, and blocks that were cut short, are also stalls.
func (c *checker) checkProgress() {
	previous := max(c.clock.slotAt(c.start), c.partials[1].header.Slot-1)
	for i := range c.partials {
		if h := &c.partials[i].header; h.Closes && h.Slot > previous {
			c.checkHalt(previous, h.Slot)
			if h.Slot > previous+1 || h.Part < chain.PartialsPerBlock {
				c.upsets.chainStalls.mark(c.clock.startOf(previous+1), c.clock.startOf(h.Slot+1))
			}
			previous = h.Slot
		}
	}
	c.checkHalt(previous, c.clock.slotAt(c.lastSend))
}

// checkHalt judges the slots strictly between two others, which have no block.
func (c *checker) checkHalt(after, before chain.Slot) {
	var halt, longest time.Duration
	end := min(before, c.clock.slotAt(c.lastSend))
	for slot := after + 1; slot < end; slot++ {
		if halt += chain.SlotDuration; !c.majorityUp(c.clock.startOf(slot)) {
			halt = 0
		}
		longest = max(longest, halt)
	}
	c.figures.LongestHaltMS = max(c.figures.LongestHaltMS, longest.Milliseconds())
	if longest > c.limits.Halt {
		c.violate(Durable, "a running majority stopped finalizing", "for %v between slots %d and %d", longest, after, before)
	}
}

func (c *checker) majorityUp(at time.Time) bool {
	down := map[string]bool{}
	for _, f := range c.faults {
		if !takesOut(f) || at.Before(f.From) || !f.Until.IsZero() && at.After(f.Until) {
			continue
		}
		for _, node := range f.Nodes {
			if !isReader(node) {
				down[node] = true
			}
		}
	}
	return c.network.Members()-len(down) >= c.network.Quorum()
}
