package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/lab/history"
)

// An upset is what the promises allow only when something has failed: a drop,
// a revocation, a send turned away. A machine that stalls is such a failure too,
// and that shows only once all is read, so upsets are kept by the second till then.
type upset struct {
	count int
	// onWeakLinks says that a throttle, a squeeze or a loss was in force. Those can stall the chain themselves,
	// so a stalled chain is then no sign of a starved machine.
	onWeakLinks bool
	evidence    string
}

type upsetKey struct {
	second  int64
	promise Promise
	rule    string
}

type upsets struct {
	bySecond map[upsetKey]*upset
	// The seconds near a slot without a whole block, and near a slow reply to a send.
	chainStalls, slowReplies seconds
}

const (
	// slowReply is a stall: a node that is running accepts or refuses within a round trip.
	slowReply = 400 * time.Millisecond
	// stallReach is how many seconds either side of itself a stall excuses.
	stallReach = 2
)

// upset notes an upset unless a fault excuses it.
func (c *checker) upset(kind harm, at time.Time, node string, promise Promise, rule, format string, args ...any) {
	onWeakLinks := false
	for _, f := range c.faults {
		if !touches(f, node) {
			continue
		}
		if c.excuses(f, kind, at) {
			return
		}
		onWeakLinks = onWeakLinks || weakensLinks(f) && covers(f, at, foresight, stallReach*time.Second)
	}
	key := upsetKey{at.Unix(), promise, rule}
	if c.upsets.bySecond[key] == nil {
		c.upsets.bySecond[key] = &upset{evidence: fmt.Sprintf(format, args...)}
	}
	u := c.upsets.bySecond[key]
	u.count++
	u.onWeakLinks = u.onWeakLinks || onWeakLinks
}

// timeReply notes a slow reply as a stall, unless a fault on its way explains it.
func (c *checker) timeReply(e history.Exchange) {
	if e.Answered.Sub(e.Asked) > slowReply && !c.heldUp(e) {
		c.upsets.slowReplies.mark(e.Asked, e.Answered)
	}
}

type seconds map[int64]bool

func (s seconds) mark(from, until time.Time) {
	for second := from.Unix() - stallReach; second <= until.Unix()+stallReach; second++ {
		s[second] = true
	}
}

func (c *checker) checkUpsets() {
	keys := slices.SortedFunc(maps.Keys(c.upsets.bySecond), func(a, b upsetKey) int { return cmp.Compare(a.second, b.second) })
	for _, key := range keys {
		u := c.upsets.bySecond[key]
		stalled := c.upsets.slowReplies[key.second] || c.upsets.chainStalls[key.second] && !u.onWeakLinks
		if stalled && !c.limits.Strict {
			c.figures.Excused += u.count
		} else {
			c.violateTimes(u.count, key.promise, key.rule, "%s, %d s into the run", u.evidence, key.second-c.start.Unix())
		}
	}
}
