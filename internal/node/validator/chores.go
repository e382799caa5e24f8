package validator

import (
	"time"

	"kestrel/chain"
)

// chores paces the replica's deferred work, which is mostly the state root of each final
// block. Done in one go it would take a processor just when the next block's first
// partial blocks need it, and on every validator at once.
type chores struct {
	restUntil time.Duration
	// spent is the time that the present bout of work has taken, and previous that of the last.
	spent, previous time.Duration
}

// choreSpan is the time over which a bout is spread. The root is due a little later.
const choreSpan = 220 * time.Millisecond

// work does a step if it is time, and returns when to call again at the latest.
func (c *chores) work(n *node) (wake time.Duration) {
	start := n.steady()
	if start < c.restUntil {
		return c.restUntil
	}
	if !n.core.Replica.Work() {
		if c.spent > 0 {
			c.spent, c.previous = 0, c.spent
		}
		return start + chain.SlotDuration
	}
	step := n.steady() - start
	c.spent += step
	if c.restUntil = start + step; c.spent < c.previous { // a longer bout than expected hurries
		c.restUntil = start + min(step*choreSpan/c.previous, 10*step)
	}
	return c.restUntil
}
