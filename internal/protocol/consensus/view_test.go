package consensus

import (
	"testing"
	"time"

	"kestrel/chain"
)

// The validator cannot know whether the votes that it missed before the outage made a block final.
func TestAfterAnOutageAValidatorIsStaleUntilItHasANewLock(t *testing.T) {
	t.Parallel()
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

func TestAValidatorThatOwesAVerdictIsStale(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	n := c.nodes[(c.proposerAfter(4).Self+3)%4]
	// It goes on getting partial blocks, and statuses without their votes.
	c.lose = func(p packet) bool {
		if p.to != n.Self || p.data[0] != kindStatus {
			return p.data[0] == kindHistory
		}
		m, _, _ := Decode(n.Network, p.from, p.data)
		s := m.(*status)
		s.votes = nil
		c.wire = append(c.wire, packet{p.from, p.to, s.encode(s.encodeShared()), p.due})
		return true
	}
	accepted := n.Replica.Tips().Final.Slot
	c.until("a payment of the last final slot is owed its verdict", func() bool {
		return c.now >= time.Duration(accepted+3-firstSlot)*chain.SlotDuration
	})
	c.expect(n.Replica.Tips().Final.Slot == accepted, "it has finalized a block without votes")
	c.expect(c.now >= n.View().FreshUntil, "it is current for another %v", n.View().FreshUntil-c.now)
}
