package consensus

import (
	"testing"
	"time"
)

// The validator cannot know whether the votes that it missed before the outage made a block final.
func TestAfterAnOutageAValidatorIsStaleUntilItHasANewLock(t *testing.T) {
	c := newCluster(t, 4)
	c.proposerAfter(4)
	c.isolate(c.nodes[:2]...)
	c.run(10 * time.Second)
	old := c.nodes[0].locked().Seq
	for _, n := range c.nodes {
		old = max(old, n.head().Seq)
	}
	c.lose = nil
	c.until("all are current", func() bool {
		all := true
		for _, n := range c.nodes {
			current := c.time().Steady < n.View().FreshUntil
			c.expect(!current || n.locked().Seq > old, "validator %d is current with a lock from before the outage", n.Self)
			all = all && current
		}
		return all
	})
}
