package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

// A hiccups stops some of a cluster's validators for a part of each period, each at another phase.
type hiccups struct {
	nodes           []*node
	stopped, period time.Duration
	// unnoticed keeps that from the validators themselves.
	unnoticed bool
}

// runStalling returns who proposed meanwhile.
func (c *cluster) runStalling(d time.Duration, h hiccups) (proposers map[chain.Validator]bool) {
	proposers = map[chain.Validator]bool{}
	for end := c.now + d; c.now < end; c.step() {
		for i, n := range h.nodes {
			paused := (c.now+time.Duration(i)*h.period/time.Duration(len(h.nodes)))%h.period < h.stopped
			if n.paused && !paused && !h.unnoticed {
				n.Stalled(health.Stall{From: c.now - h.stopped, To: c.now + tick})
			}
			n.paused = paused
		}
		proposers[c.nodes[0].locked().Proposer()] = true
	}
	return proposers
}

func TestAValidatorThatStallsIsPassedOverUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	for _, unnoticed := range []bool{false, true} {
		c := newCluster(t, 5)
		limping, before := c.nodes[2], c.total(failovers)
		h := hiccups{[]*node{limping}, 20 * time.Millisecond, 38 * time.Millisecond, unnoticed}
		c.runStalling(3*time.Second, h)
		proposers := c.runStalling(5*time.Second, h)
		c.expect(len(proposers) == 4 && !proposers[limping.Self], "unnoticed: %v, and the proposers were %v", unnoticed, proposers)
		c.expect(!c.nodes[0].health.Relays()[limping.Self], "it still relays")
		for _, n := range c.nodes {
			c.expect(n.View().Slow == (n == limping && !unnoticed), "validator %d says that it is slow: %v", n.Self, n.View().Slow)
		}
		limping.paused = false
		c.run(7 * time.Second)
		c.expect(slices.Contains(c.proposersOf(6), limping.Self) && !limping.View().Slow, "it has not regained its turn")
		c.expect(c.total(failovers) == before, "a proposer was deposed")
	}
}

func TestValidatorsThatAllStallTakeTurnsAndDeposeNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.runStalling(3*time.Second, hiccups{nodes: c.nodes, stopped: 10 * time.Millisecond, period: 30 * time.Millisecond})
	before := c.total(failovers)
	proposers := c.runStalling(10*time.Second, hiccups{nodes: c.nodes, stopped: 190 * time.Millisecond, period: 730 * time.Millisecond})
	c.expect(len(proposers) == 5 && c.total(failovers) == before, "%v proposed, after %d failovers", proposers, c.total(failovers)-before)
	c.expect(!slices.ContainsFunc(c.nodes, func(n *node) bool { return n.View().Slow }), "one sends its wallets to others that are no better")
}

func TestTheOnlySteadyValidatorStillHandsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	h := hiccups{nodes: c.nodes[1:], stopped: 10 * time.Millisecond, period: 30 * time.Millisecond}
	c.runStalling(3*time.Second, h)
	c.expect(len(c.runStalling(3*time.Second, h)) > 1, "the turn stays with it")
}

func TestOnlyABuildThatCanReadItIsToldOfStalls(t *testing.T) {
	t.Parallel()
	for protocol, told := range map[chain.Protocol]bool{4: false, 5: true} {
		c := unstartedCluster(t, 3)
		c.protocol = protocol
		c.begin()
		c.expectProgress()
		c.runStalling(2*time.Second, hiccups{nodes: c.nodes[1:2], stopped: 10 * time.Millisecond, period: 30 * time.Millisecond})
		got := c.nodes[0].heard[1].health.LostPercent
		c.expect((got > 0) == told, "a build of version %d was told %d", protocol, got)
	}
}
