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
	c.checkWaits(after, before)
	longest := c.longestHalt(after, before, c.majorityUp)
	c.figures.LongestHaltMS = max(c.figures.LongestHaltMS, longest.Milliseconds())
	if longest > c.outer.halt || c.longestHalt(after, before, c.majorityReady) > c.promised.halt {
		c.blame(longest <= c.outer.halt).violate(Durable, "a running majority stopped finalizing", "for %v between slots %d and %d", longest, after, before)
	}
}

func (c *checker) longestHalt(after, before chain.Slot, hasMajority func(time.Time) bool) (longest time.Duration) {
	var halt time.Duration
	for slot := after + 1; slot < min(before, c.clock.slotAt(c.lastSend)); slot++ {
		if halt += chain.SlotDuration; !hasMajority(c.clock.startOf(slot)) {
			halt = 0
		}
		longest = max(longest, halt)
	}
	return longest
}
