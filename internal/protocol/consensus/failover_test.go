package consensus

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/chain"
)

// untilLockedBeyond returns how long it takes until a validator locks a partial block that nobody has yet.
func (c *cluster) untilLockedBeyond(witness *node) time.Duration {
	c.t.Helper()
	start, seq := c.now, uint64(0)
	for _, n := range c.running() {
		seq = max(seq, n.head().Seq)
	}
	c.until("the chain goes on", func() bool { return witness.locked().Seq > seq })
	return c.now - start
}

func TestASilentDeathCostsLittleMoreThanAClosedConnection(t *testing.T) {
	t.Parallel()
	silence := func(closes bool, victims int) time.Duration {
		c := newCluster(t, 7)
		proposer := c.proposerAfter(3)
		for i := range victims {
			victim := c.nodes[(int(proposer.Self)+i)%len(c.nodes)]
			victim.dead = true
			for _, n := range c.running() {
				if closes {
					n.Disconnected(victim.Self)
				}
			}
		}
		return c.untilLockedBeyond(c.running()[0])
	}
	for _, victims := range []int{1, 3} {
		if closed, silent := silence(true, victims), silence(false, victims); silent > closed+chain.PartialInterval+10*tick {
			t.Errorf("with %d dead, the chain stood for %v if their links closed, and otherwise for %v", victims, closed, silent)
		}
	}
}

func TestASuccessorThatFallsSilentIsPassedOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer, before := c.proposerAfter(3), c.total(failovers)
	c.nodes[proposer.head().Next].paused = true
	c.expectProgress()
	c.expect(c.total(failovers) == before, "it took a failover")
}

func TestLossAndJitterDeposeNobody(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 7} {
		c, random := newCluster(t, size), rand.New(rand.NewPCG(1, 0))
		before := c.total(failovers)
		c.lose = func(p packet) bool {
			if p.due += time.Duration(random.Int64N(int64(20 * time.Millisecond))); random.Float64() >= 0.03 {
				c.wire = append(c.wire, p)
			}
			return true
		}
		c.run(time.Minute)
		c.expect(c.total(failovers) == before, "%d failovers among %d validators", c.total(failovers)-before, size)
	}
}

func TestAProposerThatIsOnlyBusyIsNotTakenForDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer, before := c.proposerAfter(1), c.total(failovers)
	proposer.paused = true
	for range 9 {
		Pulse(proposer.Network, proposer.Self, proposer)
		c.run(10 * tick)
	}
	proposer.paused = false
	c.expectProgress()
	c.expect(c.total(failovers) == before, "it was deposed")
}

func TestRoundsThatAValidatorMissedDoNotLengthenItsTimeout(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	away := c.nodes[0]
	c.isolate(away)
	c.run(3 * time.Second)
	round := away.log.Raft.Term().Round()
	c.lose = func(p packet) bool { return p.to == away.Self && p.data[0] != kindStatus }
	c.until("it joins a later round", func() bool { return away.log.Raft.Term().Round() > round+1 })
	c.within(progressTimeout+5*tick, "it notices that it gets nothing", away.stalled)
}

func TestAValidatorThatHasCaughtUpWithAHaltedChainJoinsTheFailoverAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	away := c.nodes[0]
	c.isolate(away)
	c.until("validator 1 is well ahead, and proposes", func() bool {
		return c.nodes[1].locked().Seq > away.locked().Seq+40 && c.nodes[1].locked().Proposer() == 1 && c.nodes[1].locked().Part == 1
	})
	c.nodes[2].dead = true
	c.run(time.Second)
	c.lose = func(p packet) bool { return p.data[0] == kindRaft }
	c.until("it is level", func() bool { return away.locked().Seq == c.nodes[1].locked().Seq })
	c.expect(away.stalled(), "it takes old history for progress")
}

// A full link drops heartbeats and pulses, which have no parity, while appends still get through.
func TestAProposerWhosePartialBlocksArriveIsNotTakenForDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.until("a block closes", func() bool { return c.nodes[0].head().Closes })
	proposer, before := c.nodes[c.nodes[0].head().Next], c.total(failovers)
	c.until("it leads", proposer.log.Raft.Leading)
	c.run(chain.PartialInterval)
	c.lose = func(p packet) bool { return p.from == proposer.Self && p.data[0] != kindRaft }
	c.run(4 * chain.PartialInterval)
	c.lose = nil
	c.expectProgress()
	c.expect(c.total(failovers) == before, "it was deposed")
}

// Validators 0, 1 and 2 fail one election after another, so their rounds rise with no lock to show for it.
func TestAMajorityClimbsToAFarRoundWithoutTimeouts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.lose = func(p packet) bool { return (p.from < 3) != (p.to < 3) || p.data[0] == kindRaft }
	c.run(time.Minute)
	c.expect(!c.nodes[3].hearsCandidate(c.nodes[0].log.Raft.Term().Round(), c.nodes[0]), "the round is within reach")

	c.nodes[1].dead, c.nodes[2].dead, c.lose = true, true, nil
	healed, block := c.now, c.nodes[0].head().Block
	c.within(time.Hour, "a block is final", func() bool { return c.nodes[0].finalBlock() > block })
	c.expect(c.now-healed < 5*time.Second, "a connected majority finalized nothing for %v", c.now-healed)
}

// Each majority needs a validator that was cut off until then.
func TestBlocksStayFinalWhileOneWayCutsKeepChanging(t *testing.T) {
	t.Parallel()
	c := latestCluster(t, 5)
	c.noSnapshots = true
	for _, n := range c.nodes {
		n.delay = 20 * time.Millisecond
	}
	final, finalAt := uint64(0), c.now
	for i := range 40 {
		few := func(v chain.Validator) bool { return (int(v)+5-i%5)%5 < 2 }
		c.lose = func(p packet) bool { return few(p.from) != few(p.to) && few(p.from) == (i%2 == 1) }
		for end := c.now + 2030*time.Millisecond; c.now < end; c.step() {
			for _, n := range c.nodes {
				if c.now%chain.PartialInterval == 0 {
					_, _ = n.Admit(new(c.payment(n.Self))) // those that are cut off refuse
				}
				if n.finalBlock() > final {
					final, finalAt = n.finalBlock(), c.now
				}
			}
			c.expect(c.now-finalAt < 1100*time.Millisecond, "nothing has been final since %v\n%v", finalAt, c.nodes)
		}
	}
}
