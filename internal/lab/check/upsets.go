package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/lab/history"
)

// An upset is what the promises allow only when something has failed: a drop, a revocation, a send turned away.
// A shared machine that stalls can cause one too, and that shows only once all is read, so upsets are kept by the second till then.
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
	// nearFault says that some fault did not reach them, but might have on a starved machine.
	nearFault bool
}

type upsets struct {
	bySecond map[upsetKey]*upset
	// The seconds near a slot without a whole block, and near a slow reply to a send.
	chainStalls, slowReplies seconds
	// lastExcuse is tried first, since one fault usually excuses a whole crowd.
	lastExcuse *history.Fault
}

const (
	// slowReply is a stall: a node that is running accepts or refuses within a round trip.
	slowReply = 400 * time.Millisecond
	// stallReach is how many seconds either side of itself a stall of a shared machine can explain.
	stallReach = 2
)

// upset notes an upset unless a fault excuses it.
func (c *checker) upset(h harm, promise Promise, rule, format string, args ...any) {
	mayExcuse := func(f *history.Fault) bool { return mayTouch(f, h.node) && c.mayExcuse(f, h.kind, h.at) }
	excuses := func(f *history.Fault) bool {
		found := mayExcuse(f) && c.reaches(f, h)
		if found {
			c.upsets.lastExcuse = f
		}
		return found
	}
	if last := c.upsets.lastExcuse; last != nil && excuses(last) || c.felts.anyAt(h.began, excuses) {
		return
	}
	nearFault := c.nearby.anyAt(h.at, mayExcuse)
	onWeakLinks := c.weakLinks.anyAt(h.at, func(f *history.Fault) bool {
		return mayTouch(f, h.node) && covers(f, h.at, foresight, stallReach*time.Second)
	})
	key := upsetKey{h.at.Unix(), promise, rule, nearFault}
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
		blamed := c.blame(key.nearFault || stalled && !c.limits.Strict)
		blamed.violateTimes(u.count, key.promise, key.rule, "%s, %d s into the run", u.evidence, key.second-c.start.Unix())
	}
}
