package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/api"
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

func TestADeposedProposerWhoseTailNobodyHasIsNoCandidate(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 4, 7} {
		c := newCluster(t, size)
		thin := c.proposerAfter(1)
		before := thin.Counts.Failovers
		c.lose = func(p packet) bool { return p.from == thin.Self && p.data[0] == wire.KindRaft }
		took := c.untilLockedBeyond(c.others(thin)[0])
		c.expect(took < 600*time.Millisecond, "%d validators stood for %v", size, took)
		c.expect(thin.Counts.Failovers == before, "it campaigned to succeed itself among %d", size)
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

// runPaying runs with a steady flow of payments in every lane that takes them.
func (c *cluster) runPaying(d time.Duration) {
	for end := c.now + d; c.now < end; c.run(40 * time.Millisecond) {
		for _, n := range c.running() {
			payment := c.payment(n.Self)
			_, _ = n.Admit(&payment)
		}
	}
}

func TestAPeersRestartLeavesNoHealthyProposerChoked(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		size, dead          int
		delay, after, pause time.Duration
	}{
		"the only peer is below its fence":    {3, 1, 10 * time.Millisecond, 2950 * time.Millisecond, 300 * time.Millisecond},
		"the last votes are still on the way": {5, 0, 30 * time.Millisecond, 3470 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, story.size)
			for i, n := range c.nodes {
				n.delay, n.dead = story.delay, i >= story.size-story.dead
			}
			c.runPaying(story.after)
			c.nodes[0].dead = true
			c.runPaying(story.pause)
			c.restartProcess(c.nodes[0]).delay = story.delay
			c.runPaying(3 * time.Second)
			for _, n := range c.running() {
				c.expect(!n.election.State().Choked, "validator %d takes itself for choked", n.Self)
			}
		})
	}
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

func slowDisks(t *testing.T, syncTime time.Duration) *cluster {
	c := newCluster(t, 3)
	for _, n := range c.nodes {
		n.syncTime = syncTime
	}
	c.run(10 * time.Second) // in which they learn how slow the disks are
	return c
}

func TestVerdictsComeInTimeOnSlowDisks(t *testing.T) {
	t.Parallel()
	for syncTime := 100 * time.Millisecond; syncTime <= 350*time.Millisecond; syncTime += 50 * time.Millisecond {
		c := slowDisks(t, syncTime)
		for i := range 30 {
			c.run(time.Duration(i) * 17 * time.Millisecond)
			n := c.nodes[i%len(c.nodes)]
			id, acceptance := c.pay(n)
			c.within(3*chain.SlotDuration, fmt.Sprint("it is final, with syncs of ", syncTime), func() bool {
				payment, err := n.Replica.Payments.Payment(id, acceptance.LastSlot, false)
				return err == nil && payment.State == api.StateFinal
			})
		}
	}
}

func TestVerdictsComeInTimeWhileAValidatorRejoinsOnSlowDisks(t *testing.T) {
	t.Parallel()
	for syncTime := 300 * time.Millisecond; syncTime <= 400*time.Millisecond; syncTime += 50 * time.Millisecond {
		for _, phase := range []time.Duration{0, 250 * time.Millisecond} {
			c := slowDisks(t, syncTime)
			c.run(phase)
			n := c.nodes[c.nodes[0].head().Proposer()]
			restarted := c.restart(c.others(n)[0])
			restarted.syncTime = syncTime
			slowest := c.slowestVerdict(n)
			c.expect(slowest <= 3*chain.SlotDuration, "with syncs of %v a verdict took %v", syncTime, slowest)
			c.expect(restarted.View().Voting, "with syncs of %v it has not rejoined", syncTime)
		}
	}
}

func TestAValidatorRejoinsOnDisksThatMakeEveryBlockOverdue(t *testing.T) {
	t.Parallel()
	const syncTime = 700 * time.Millisecond
	c := slowDisks(t, syncTime)
	restarted := c.restart(c.others(c.nodes[c.nodes[0].head().Proposer()])[0])
	restarted.syncTime = syncTime
	c.within(30*time.Second, "it votes", func() bool {
		if c.now%chain.PartialInterval == 0 {
			for _, n := range c.others(restarted) {
				if n.Now < n.acceptUntil() {
					c.pay(n)
				}
			}
		}
		return restarted.View().Voting
	})
}

// slowestVerdict pays through a lane for ten seconds, whenever that is open.
func (c *cluster) slowestVerdict(n *node) (slowest time.Duration) {
	type send struct {
		lastSlot chain.Slot
		at       time.Duration
	}
	open := map[chain.ID]send{}
	for range 200 {
		if c.run(50 * time.Millisecond); n.Now < n.acceptUntil() {
			id, acceptance := c.pay(n)
			open[id] = send{acceptance.LastSlot, c.now}
		}
		for id, s := range open {
			payment, err := n.Replica.Payments.Payment(id, s.lastSlot, false)
			if c.check(err); payment.State == api.StateFinal || payment.State == api.StateDropped {
				delete(open, id)
			} else {
				slowest = max(slowest, c.now-s.at)
			}
		}
	}
	return slowest
}

func TestAProposerThatStaysMakesWayForARejoinAndOnceTheDisksAreQuick(t *testing.T) {
	t.Parallel()
	c := slowDisks(t, 250*time.Millisecond)
	turns := func() int { return len(slices.Compact(c.proposersOf(6))) }
	c.expect(turns() == 1, "the proposer changes on slow disks")
	before := c.total(failovers)
	c.restart(c.others(c.nodes[c.nodes[0].head().Proposer()])[0]).syncTime = 250 * time.Millisecond
	c.expectProgress()
	c.expect(c.total(failovers) <= before, "the rejoin took a failover")
	for _, n := range c.nodes {
		n.syncTime = 0
	}
	c.run(3 * time.Second)
	c.expect(turns() == 6, "the proposer stays on quick disks")
}

func TestSyncsThatSuddenlySlowDownDeposeNobody(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		for syncTime := 150 * time.Millisecond; syncTime <= 350*time.Millisecond; syncTime += 100 * time.Millisecond {
			for phase := time.Duration(0); phase < chain.SlotDuration; phase += 50 * time.Millisecond {
				c := newCluster(t, size)
				c.run(time.Second + phase)
				for _, n := range c.nodes {
					n.syncTime = syncTime
				}
				before := c.total(failovers)
				c.run(6 * time.Second)
				if got := c.total(failovers) - before; got > 0 {
					t.Errorf("%d validators, with syncs of %v from %v into a slot, had %d failovers", size, syncTime, phase, got)
				}
			}
		}
	}
}

func TestAProposerThatStaysMakesWayForARejoinThatItDoesNotHear(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	for _, n := range c.nodes {
		n.syncTime = 250 * time.Millisecond
	}
	c.run(10 * time.Second)
	proposer := c.nodes[c.nodes[0].head().Proposer()]
	away := c.others(proposer)[0]
	away.dead = true
	c.run(5 * time.Second)
	c.lose = func(p packet) bool {
		return p.from == away.Self && p.to == proposer.Self || p.from == proposer.Self && p.to == away.Self
	}
	away = c.restart(away)
	away.syncTime = 250 * time.Millisecond
	c.within(8*time.Second, "it votes", func() bool { return away.View().Voting })
}

// depose cuts the proposer off until another has taken over.
func (c *cluster) depose() *node {
	c.t.Helper()
	deposed := c.proposerAfter(1)
	c.isolate(deposed)
	c.untilLockedBeyond(c.others(deposed)[0])
	c.lose = nil
	return deposed
}

func TestAProposerThatHasJustFailedIsPassedOverForAWhile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	first, second := c.depose(), c.depose()
	turns := c.proposersOf(16)[1:] // whoever wins the failover finishes the open block
	c.expect(!slices.Contains(turns, first.Self) && !slices.Contains(turns, second.Self), "after %d and %d had failed, the turns went to %v", first.Self, second.Self, turns)
	turns = c.proposersOf(12)
	c.expect(slices.Contains(turns, first.Self) && slices.Contains(turns, second.Self), "later turns went only to %v", turns)
}

func TestAProposerThatLeavesHandsOverToOneThatHasJustFailed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.depose()
	c.depose()
	last := c.proposerAfter(1)
	last.Leave()
	c.within(2*time.Second, "it has left", last.Left)
}

// The new leader closes an overdue block at once, and names itself. Its only voter lacks an entry from before the failover.
func TestALeaderThatNamesItselfFirstBringsItsVotersUpToDate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	proposer := c.proposerAfter(3)
	leader, voter := c.others(proposer)[0], c.others(proposer)[1]
	voter.election.Leaving = true // so it is not named
	c.lose = func(p packet) bool { return p.to == voter.Self && p.data[0] == kindRaft && p.from == proposer.Self }
	c.until("the leader holds more", func() bool { return leader.head().Seq > voter.head().Seq })
	proposer.dead = true
	c.until("it has closed the block", func() bool { return leader.head().Closes && leader.head().Proposer() == leader.Self })
	closed := leader.head().Seq
	c.within(chain.PartialInterval, "that is locked", func() bool { return leader.locked().Seq >= closed })
}

// It passes both others over, so it names itself. If it campaigned, they would elect it in the round that they open to replace it.
func TestAChokedProposerThatNamesItselfIsReplacedAtTheFirstTry(t *testing.T) {
	t.Parallel()
	for _, part := range []uint8{2, 4} {
		c := newCluster(t, 3)
		c.depose()
		c.depose()
		c.run(chain.SlotDuration)
		choked := c.proposerAfter(part - 1)
		c.pay(choked)
		c.chokeUplink(choked)
		c.until("it has named its sub-block", func() bool { return len(choked.head().Refs) > 0 })
		c.expect(choked.head().Next == choked.Self, "it hands over to %d", choked.head().Next)
		witness, term := c.others(choked)[0], choked.log.Raft.Term()
		c.until("another term begins", func() bool { return witness.log.Raft.Term() > term && witness.log.Raft.Term().Proposer() < 3 })
		c.expect(witness.log.Raft.Term().Proposer() != choked.Self, "choked at part %d, it was elected again", part)
		c.expectProgress(c.others(choked)...)
	}
}
