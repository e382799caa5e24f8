package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// chokeUplink loses the sub-blocks that a validator sends, and lets its small messages through.
func (c *cluster) chokeUplink(n *node) {
	c.lose = func(p packet) bool { return p.from == n.Self && p.data[0] == wire.KindSubBlock }
}

func TestAProposerWhoseSubBlocksReachNobodyIsReplacedAndPassedOver(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 4, 7} {
		c := newCluster(t, size)
		choked := c.proposerAfter(1)
		witness, before := c.others(choked)[0], c.total(failovers)
		c.chokeUplink(choked)
		c.pay(choked)
		c.until("it has named its sub-block", func() bool { return len(choked.head().Refs) > 0 })
		took := c.untilLockedBeyond(witness)
		c.expect(took < 600*time.Millisecond && c.total(failovers) == before+1, "%d validators stood for %v, with %d failovers", size, took, c.total(failovers)-before)
		c.expect(!slices.Contains(c.proposersOf(15), choked.Self), "it had another turn at once")
		c.lose = nil
		c.expect(slices.Contains(c.proposersOf(50), choked.Self), "it never had another turn")
	}
}

func TestAChokedProposerThatTheMajorityNeedsIsElectedAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	choked := c.proposerAfter(1)
	c.others(choked)[0].dead = true
	c.chokeUplink(choked)
	c.pay(choked)
	c.run(2 * time.Second)
	c.lose = nil
	c.expectProgress()
}

func TestAStallOfTheDisksIsNotTakenForTheirUsualSpeed(t *testing.T) {
	t.Parallel()
	for late := range 3 {
		c := newCluster(t, 3)
		c.proposerAfter(1)
		for _, n := range c.nodes {
			n.diskHangs = true
		}
		c.run(20 * time.Second)
		sound := c.others(c.nodes[late])
		for _, n := range sound {
			n.diskHangs = false
		}
		goal := sound[0].finalBlock() + 3
		c.within(2*time.Second, "three more blocks are final", func() bool { return sound[0].finalBlock() >= goal })
	}
}

func TestSlowSyncsDeposeNobody(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{150 * time.Millisecond, 250 * time.Millisecond, 400 * time.Millisecond} {
		c := newCluster(t, 3)
		for _, n := range c.nodes {
			n.syncTime = syncTime
		}
		c.run(5 * time.Second)
		before := c.total(failovers)
		c.run(40 * chain.SlotDuration)
		c.expect(c.total(failovers) == before, "with syncs of %v there were %d failovers", syncTime, c.total(failovers)-before)
	}
}
