package consensus

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
)

// bystander returns a validator that neither proposes now nor is about to.
func (c *cluster) bystander() *node {
	c.t.Helper()
	proposer := c.proposerAfter(1)
	return c.nodes[(int(proposer.Self)+len(c.nodes)-1)%len(c.nodes)]
}

func TestOnlyAValidatorThatWasAskedToLeaveHasLeft(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.expect(!c.bystander().Left(), "it left unasked")
}

// A proposer that has not yet heard of the leave may still hand it the next turn.
func TestALeavingValidatorGivesItsPeersTimeToHearOfIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	leaver := c.bystander()
	leaver.Leave()
	c.run(chain.PartialInterval)
	c.expect(!leaver.Left(), "it left before a slow link could have carried the news")
	c.until("it has left", leaver.Left)
}

func TestALeavingValidatorStaysUntilItsPaymentsAreLocked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	leaver := c.bystander()
	leaver.delay = 250 * time.Millisecond // so that its sub-block is still on its way when it could otherwise go
	id, acceptance := c.pay(leaver)
	leaver.Leave()
	c.until("it has left", leaver.Left)
	payment, err := leaver.Replica.Payments.Payment(id, acceptance.LastSlot, false)
	c.check(err)
	c.expect(payment.State == api.StateLocked || payment.State == api.StateFinal, "it left while its payment was %s", payment.State)
}

func TestALeavingValidatorFirstTakesTheTurnThatItWasHanded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer := c.proposerAfter(1)
	leaver := c.nodes[(int(proposer.Self)+1)%len(c.nodes)]
	// The proposer does not hear of the leave in time, and names the leaver as its successor.
	c.proposerAfter(4)
	c.run(chain.PartialInterval / 2)
	c.lose = func(p packet) bool { return p.from == leaver.Self && p.data[0] == kindStatus }
	leaver.Leave()
	c.until("it is named", func() bool { return leaver.head().Closes })
	c.expect(leaver.head().Next == leaver.Self, "validator %d was named instead, so this test shows nothing", leaver.head().Next)
	c.lose = nil
	before := c.total(failovers)
	c.until("it has left", leaver.Left)
	leaver.dead = true
	c.expectProgress()
	c.expect(c.total(failovers) == before, "the others waited for it")
}

// Its successor may need its copy of the closing partial block, and its vote.
func TestALeavingProposerStaysUntilItsSuccessorHasTakenOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	leaver := c.proposerAfter(1)
	leaver.Leave()
	c.until("it has left", leaver.Left)
	c.expect(leaver.log.Raft.Term().Proposer() != leaver.Self, "it left while the latest term was still its own")
}

// Advance normally starts a validator's turn as soon as it has read that it was named.
// This test stops in between, so that Left does not come to depend on that.
func TestALeavingValidatorHasNotLeftOnceItIsNamed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer := c.proposerAfter(4)
	leaver := c.nodes[(int(proposer.Self)+1)%len(c.nodes)]
	c.run(chain.PartialInterval / 2)
	c.lose = func(p packet) bool { return p.from == leaver.Self && p.data[0] == kindStatus }
	leaver.Leave()
	leaver.leavingAt -= 2 * chain.PartialInterval // had it really been silent so long, it would not be named
	c.until("the block is closed", func() bool { return proposer.head().Closes })
	c.expect(leaver.Left(), "it could not leave even before it was named, so this test shows nothing")
	for _, p := range c.wire {
		if p.to == leaver.Self {
			leaver.receive(p.from, p.data)
		}
	}
	leaver.follower.Drain(func(p *chainlog.Pending, _ bool) error {
		return leaver.follower.Follow(p, func() bool { return false })
	})
	c.expect(leaver.head().Closes && leaver.head().Next == leaver.Self, "it was not named, so this test shows nothing")
	c.expect(!leaver.Left(), "it left, though the others wait for its turn")
}
