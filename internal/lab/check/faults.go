package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// An upset is what the promises allow only when something has failed: a drop,
// a revocation, a send turned away. A machine that stalls is such a failure too,
// and that shows only once all is read, so upsets are kept by the second till then.
type upset struct {
	count    int
	evidence string
}

type upsetKey struct {
	second  int64
	promise Promise
	rule    string
}

type upsets struct {
	bySecond map[upsetKey]*upset
	stalls   map[int64]bool
}

const (
	// foresight is how long before a fault something can have been accepted and be harmed by it.
	foresight = 2 * time.Second
	// slowReply is a stall: a node that is running accepts or refuses within a round trip.
	slowReply = 400 * time.Millisecond
	// stallReach is how many seconds either side of itself a stall excuses.
	stallReach = 2
)

func isReader(node string) bool { return strings.HasPrefix(node, "r") }

// upset notes an upset unless a fault excuses it. A fault on read nodes alone
// excuses only what happened at a read node, which may have followed one of them.
func (c *checker) upset(at time.Time, node string, promise Promise, rule, format string, args ...any) {
	if c.clocks.unsettled(at, c.limits.Recovery) {
		return
	}
	for _, f := range c.faults {
		during := at.After(f.From.Add(-foresight)) && (f.Until.IsZero() || at.Before(f.Until.Add(c.limits.Recovery)))
		if during && (isReader(node) || slices.ContainsFunc(f.Nodes, func(n string) bool { return !isReader(n) })) {
			return
		}
	}
	key := upsetKey{at.Unix(), promise, rule}
	if c.upsets.bySecond[key] == nil {
		c.upsets.bySecond[key] = &upset{evidence: fmt.Sprintf(format, args...)}
	}
	c.upsets.bySecond[key].count++
}

func (u *upsets) timeReply(e history.Exchange) {
	if e.Answered.Sub(e.Asked) > slowReply {
		u.stall(e.Asked, e.Answered)
	}
}

func (u *upsets) stall(from, until time.Time) {
	for second := from.Unix() - stallReach; second <= until.Unix()+stallReach; second++ {
		u.stalls[second] = true
	}
}

func (c *checker) checkUpsets() {
	keys := slices.SortedFunc(maps.Keys(c.upsets.bySecond), func(a, b upsetKey) int { return cmp.Compare(a.second, b.second) })
	for _, key := range keys {
		if u := c.upsets.bySecond[key]; c.upsets.stalls[key.second] && !c.limits.Strict {
			c.figures.Excused += u.count
		} else {
			c.violateTimes(u.count, key.promise, key.rule, "%s, %d s into the run", u.evidence, key.second-c.start.Unix())
		}
	}
}

// checkProgress looks for slots without a block, from the run's start to its last
// send. Those, and blocks that were cut short, are also stalls.
func (c *checker) checkProgress() {
	previous := max(chain.SlotAt(c.start), c.partials[1].header.Slot-1)
	for i := range c.partials {
		if h := &c.partials[i].header; h.Closes && h.Slot > previous {
			c.checkHalt(previous, h.Slot)
			if h.Slot > previous+1 || h.Part < chain.PartialsPerBlock {
				c.upsets.stall((previous + 1).Start(), (h.Slot + 1).Start())
			}
			previous = h.Slot
		}
	}
	c.checkHalt(previous, chain.SlotAt(c.lastSend))
}

// checkHalt judges the slots strictly between two others, which have no block.
func (c *checker) checkHalt(after, before chain.Slot) {
	var halt, longest time.Duration
	end := min(before, chain.SlotAt(c.clocks.reached(c.lastSend)))
	for slot := after + 1; slot < end; slot++ {
		if halt += chain.SlotDuration; !c.majorityUp(slot.Start()) {
			halt = 0
		}
		longest = max(longest, halt)
	}
	longest -= c.clocks.skipped(after.Start(), before.Start())
	c.figures.LongestHaltMS = max(c.figures.LongestHaltMS, longest.Milliseconds())
	if longest > c.limits.Halt {
		c.violate(Durable, "a running majority stopped finalizing", "for %v between slots %d and %d", longest, after, before)
	}
}

func (c *checker) majorityUp(at time.Time) bool {
	down := map[string]bool{}
	for _, f := range c.faults {
		if f.Do == "delay" || at.Before(f.From) || !f.Until.IsZero() && at.After(f.Until) {
			continue
		}
		for _, node := range f.Nodes {
			if !isReader(node) {
				down[node] = true
			}
		}
	}
	return c.network.Size()-len(down) >= c.network.Quorum()
}
