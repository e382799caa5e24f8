package consensus

import (
	"errors"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// draftRestart returns a signed restart after a validator's lock, which nobody has consented to.
func (c *cluster) draftRestart(after *node, epoch chain.Epoch, edits ...chain.Edit) *chain.EpochProof {
	proof := c.RestartProof(after.Replica.LatestLock(), epoch, edits...)
	proof.Consents = nil
	proof.Submit(chaintest.Submitter)
	return proof
}

// gatherConsents adds the consents of those validators that give one, and returns how many the proof then has.
func (c *cluster) gatherConsents(restart *chain.EpochProof, nodes ...*node) int {
	for _, n := range nodes {
		if consent, err := n.Consent(restart, false); err == nil {
			restart.Consents = append(restart.Consents, chain.Vote{Voter: consent.Validator, Signature: *consent.Signature})
			restart.Submit(chaintest.Submitter)
		} else {
			c.expect(errors.Is(err, replica.ErrNoConsent), "validator %d refuses with: %v", n.Self, err)
		}
	}
	return len(restart.Consents)
}

// stall stops the chain with every validator at the same lock, until c.lose changes.
func (c *cluster) stall() {
	c.proposerAfter(2)
	c.lose, c.wire = func(packet) bool { return true }, nil
	c.run(time.Second)
}

func TestARestartIsRefusedOnceTheChainHasMovedOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.stall()
	restart := c.draftRestart(c.nodes[0], 8)
	c.isolate(c.nodes[4])
	c.expectProgress(c.nodes[:4]...)
	id, acceptance := c.pay(c.nodes[0])
	c.expectVerdict(c.nodes[:4], id, acceptance, api.StateFinal)

	c.start(3, new(store.Memory)) // it has not gone beyond the base either, as far as it knows
	c.expect(c.gatherConsents(restart, c.nodes...) == 1, "the consents are %v, but only the last validator is still at the base", restart.Consents)
	for _, n := range c.nodes {
		c.expect(errors.Is(n.Replica.Learn(restart), chain.ErrUnauthorized), "validator %d took the restart", n.Self)
	}
	c.lose = nil
	c.expectProgress(c.nodes[:4]...)
	c.expectVerdict(c.nodes[:4], id, acceptance, api.StateFinal)

	// An ordinary change into that epoch frees the one that has stopped, and nobody who was shown the restart first refuses it.
	c.Slot = c.slot()
	payment := c.Wrap(c.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 8, Protocol: 1}}))
	_, refusal := c.nodes[payment.Lane].Admit(payment)
	c.expect(refusal == nil, "the act was refused: %v", refusal)
	c.until("the epoch begins", func() bool { return c.nodes[0].Network.Epoch == 8 })
	c.check(c.nodes[4].Replica.Learn(c.nodes[0].Network.Proof))
	c.expectProgress()
}

// The restart would remove two of four, so one that is still at the base is half of what is left.
func TestOneLaggardCannotCompleteALateRestart(t *testing.T) {
	c := newCluster(t, 4)
	c.stall()
	restart := c.draftRestart(c.nodes[0], 1, chain.Edit{Kind: chain.RemoveValidator, Validator: 2}, chain.Edit{Kind: chain.RemoveValidator, Validator: 3})
	c.isolate(c.nodes[1])
	c.expectProgress(c.others(c.nodes[1])...)
	c.expect(c.gatherConsents(restart, c.nodes...) == 1, "the consents are %v", restart.Consents)
	for _, n := range c.nodes {
		c.expect(errors.Is(n.Replica.Learn(restart), chain.ErrUnauthorized), "validator %d took the restart", n.Self)
	}
}

func TestAValidatorAtTheBaseRefusesWhileItHearsAMajorityBeyondIt(t *testing.T) {
	c := newCluster(t, 3)
	c.stall()
	restart := c.draftRestart(c.nodes[0], 1, chain.Edit{Kind: chain.RemoveValidator, Validator: 1}, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
	backup := c.nodes[0].memory.Clone()
	c.lose = nil
	c.expectProgress()
	c.lose, c.wire = func(p packet) bool { return p.to == 0 && p.data[0] != kindStatus }, nil // its history is slow to come
	restored := c.start(0, backup)
	c.run(time.Second)
	c.expect(restored.locked().Seq == restart.Certificate.Seq && c.gatherConsents(restart, restored) == 0, "it has consented, or left the base")
}

func TestAValidatorThatHasStoppedStillBringsOthersToTheBase(t *testing.T) {
	c := newCluster(t, 3)
	c.run(3 * time.Second)
	c.stall()
	restart := c.draftRestart(c.nodes[0], 1, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
	c.gatherConsents(restart, c.nodes[0])
	c.nodes[2].dead, c.lose = true, nil
	emptied := c.start(1, new(store.Memory))
	c.until("it has the base", func() bool { return emptied.locked().Hash == restart.Certificate.Hash })
	c.expect(c.gatherConsents(restart, emptied) == 2, "it does not consent")
}

func TestConsentsStayGoodHoweverLongTheyAreKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.stall()
	restart := c.draftRestart(c.nodes[0], 1)
	c.expect(c.gatherConsents(restart, c.nodes...) == 5, "too few consent")
	c.restart(c.nodes[0])
	c.restartProcess(c.nodes[1])
	c.lose = nil
	c.expectHalt(c.nodes...)
	c.expect(errors.Is(c.nodes[0].Replica.Obstacle(), replica.ErrConsented), "it does not say why it has stopped")

	for _, n := range c.nodes {
		c.check(n.Replica.Learn(restart))
	}
	c.expectProgress()
}

func TestADryRunStopsNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.stall()
	restart := c.draftRestart(c.nodes[0], 1)
	for _, n := range c.nodes {
		consent, err := n.Consent(restart, true)
		c.expect(err == nil && consent.HasBase && consent.Signature == nil, "it answers %+v, %v", consent, err)
	}
	c.lose = nil
	c.expectProgress()
}

func TestASecondRestartFollowsOneThatStoppedOnlySome(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.stall()
	c.gatherConsents(c.draftRestart(c.nodes[0], 1), c.nodes[:2]...)
	c.lose = nil
	c.expectProgress(c.nodes[2:]...)
	id, acceptance := c.pay(c.nodes[2])
	c.expectVerdict(c.nodes[2:], id, acceptance, api.StateFinal)
	c.nodes[3].dead, c.nodes[4].dead = true, true
	c.run(time.Second)

	edits := []chain.Edit{{Kind: chain.RemoveValidator, Validator: 3}, {Kind: chain.RemoveValidator, Validator: 4}}
	c.expect(c.gatherConsents(c.draftRestart(c.nodes[2], 1, edits...), c.nodes[:2]...) == 0, "a validator consents to two restarts into one epoch")
	second := c.draftRestart(c.nodes[2], 2, edits...)
	c.gatherConsents(second, c.running()...)
	for _, n := range c.running() {
		c.check(n.Replica.Learn(second))
	}
	c.expectProgress()
	c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
}

func TestASecondRestartFollowsOneThatNeverGotGoing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.stall()
	c.nodes[3].dead, c.nodes[4].dead, c.lose = true, true, nil
	edits := []chain.Edit{c.Rekey(3), c.Rekey(4)}
	for epoch := range chain.Epoch(2) {
		restart := c.draftRestart(c.nodes[0], 1+epoch, edits...)
		c.gatherConsents(restart, c.running()...)
		for _, n := range c.running() {
			c.check(n.Replica.Learn(restart))
		}
		if epoch == 0 {
			c.expectHalt(c.running()...) // it waits for the two that were to be rebuilt
			edits = []chain.Edit{{Kind: chain.RemoveValidator, Validator: 3}, {Kind: chain.RemoveValidator, Validator: 4}}
		}
	}
	c.expectProgress()
}

func TestARestartCannotTakeTheNumberOfAnEpochThatItsValidatorsVotedFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.proposerAfter(1)
	c.expect(c.propose(c.nodes[0], 1, c.rekey(c.nodes[0])) == nil, "the act was refused")
	c.proposerAfter(4)
	c.lose = func(p packet) bool { return p.data[0] == kindStatus && p.to != 2 }
	c.until("one has counted the votes for the epoch's end", func() bool { return c.nodes[2].Network.Epoch == 1 })
	c.expect(c.gatherConsents(c.draftRestart(c.nodes[0], 1), c.nodes[:2]...) == 0, "epoch 1 can begin twice")
	c.expect(c.gatherConsents(c.draftRestart(c.nodes[0], c.nodes[0].Replica.RestartEpoch()), c.nodes[:2]...) == 2, "too few consent")
}

func TestValidatorsCatchUpWithABaseThatOnlyALostNodeHadLocked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	lost := c.proposerAfter(2)
	c.lose = func(p packet) bool { return p.data[0] == kindStatus && p.to != lost.Self }
	c.until("one has locked more", func() bool { return lost.locked().Part == 3 })
	restart := c.draftRestart(lost, 1, chain.Edit{Kind: chain.RemoveValidator, Validator: lost.Self})
	lost.dead = true
	c.expect(c.gatherConsents(restart, c.running()...) == 4, "too few consent")
	for _, n := range c.running() {
		c.check(n.Replica.Learn(restart))
	}
	c.lose = nil
	c.expectProgress()
}
