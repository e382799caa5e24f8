package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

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
