package consensus

import (
	"fmt"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// leaveAClockBehind cuts the last validator off, and has the others go on with a time that is ahead. It returns both sides.
func (c *cluster) leaveAClockBehind(skew time.Duration) (behind *node, rest []*node) {
	c.t.Helper()
	last := len(c.nodes) - 1
	behind, rest = c.nodes[last], c.nodes[:last]
	c.isolate(behind)
	c.run(time.Second)
	c.skew = skew
	for _, n := range rest {
		ahead := n.asPredecessor()
		ahead.ChainTime = ahead.ChainTime.Add(skew)
		c.startAfter(ahead, n.Self, n.memory)
	}
	c.attended = true
	c.expectProgress(rest...)
	return behind, rest
}

// payByChainTime is pay for a chain whose time is wrong.
func (c *cluster) payByChainTime(n *node) (chain.ID, api.Acceptance) {
	c.t.Helper()
	c.Slot = chain.SlotAt(n.ChainTime())
	purchase := c.Purchase(0, 1, chain.Unit)
	payment := purchase.Sign(c.Genesis.Network.ID, n.Self, 1, c.AccountKeys[0])
	acceptance, refusal := n.Admit(&payment)
	c.expect(refusal == nil, "validator %d refused a payment: %v", n.Self, refusal)
	return payment.ID, acceptance
}

// cutPower stops the validators for five seconds, in which the wall clocks are mended and the network heals.
func (c *cluster) cutPower(nodes []*node) {
	c.skew, c.wire, c.lose = 0, nil, nil
	for _, n := range nodes {
		n.dead = true
	}
	c.run(5 * time.Second)
}

// Its clock is raised to fit each old block that it fetches, and nobody else has a time to correct it with.
func TestAValidatorThatIsBehindIsNotCurrentWhateverItsClockSays(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.noSnapshots = true
	behind, rest := c.leaveAClockBehind(time.Hour)
	c.run(time.Minute)
	final := rest[0].finalBlock()
	c.cutPower(rest)
	for _, n := range rest {
		c.restart(n).delay = 30 * time.Millisecond
	}
	c.until("it is current", func() bool {
		view := behind.View()
		c.expect(c.now >= max(view.FreshUntil, view.AcceptUntil) || behind.finalBlock() >= final,
			"it is current, or accepts payments, at block %d, long after %d became final", behind.finalBlock(), final)
		return c.now < view.FreshUntil
	})
}

// The only clock that still runs has missed a cold start, and so is behind the one that dated an acceptance.
// By some of these errors it is behind the last block too, and by others nothing shows that it is wrong.
func TestATimeBorrowedFromAMinorityLeavesNoVerdictOwed(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 5} {
		for _, skew := range []time.Duration{0, 4 * time.Second, 5 * time.Second, 6 * time.Second, 10 * time.Second, time.Hour} {
			for _, stagger := range []time.Duration{0, 1500 * time.Millisecond} {
				t.Run(fmt.Sprintf("%d validators, %v ahead, starting %v apart", size, skew, stagger), func(t *testing.T) {
					t.Parallel()
					c := newCluster(t, size)
					_, rest := c.leaveAClockBehind(skew)
					c.run(2 * time.Second)
					_, acceptance := c.payByChainTime(rest[0])
					c.cutPower(rest)
					watch := func(d time.Duration) {
						for end := c.now + d; c.now < end; c.step() {
							for _, n := range c.running() {
								c.expect(c.now >= n.View().FreshUntil || n.Replica.Tips().Final.Slot >= acceptance.LastSlot, "validator %d is current, and has no verdict", n.Self)
							}
						}
					}
					for _, n := range rest {
						c.restart(n).delay = 30 * time.Millisecond
						watch(stagger)
					}
					watch(6 * time.Second)
					for _, n := range c.nodes {
						c.expect(c.now < n.View().FreshUntil, "validator %d is still stale", n.Self)
					}
				})
			}
		}
	}
}

// Those that started first have seen more time pass since the last block than the first leader may have.
func TestValidatorsThatHaveWaitedLongerTakeTheTimeOfAColdStart(t *testing.T) {
	t.Parallel()
	for first := range 3 {
		c := newCluster(t, 3)
		c.cutPower(c.nodes)
		c.attended = true
		c.skew = -time.Hour
		c.restart(c.nodes[first])
		c.run(10 * time.Second)
		for _, n := range c.nodes {
			if n.dead {
				c.restart(n)
			}
		}
		c.until("it is current", func() bool {
			for _, n := range c.nodes {
				for _, other := range c.nodes {
					off := n.ChainTime().Sub(other.ChainTime())
					c.expect(!n.Clock.Running() || !other.Clock.Running() || off < 100*time.Millisecond, "validator %d is %v ahead of %d", n.Self, off, other.Self)
				}
			}
			return c.now < c.nodes[first].View().FreshUntil
		})
	}
}
