package consensus

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// draftRestart returns a signed restart, which nobody has consented to. It goes
// on from a validator's lock, or from the furthest log among those that run and are kept.
func (c *cluster) draftRestart(after *node, epoch chain.Epoch, edits ...chain.Edit) *chain.EpochProof {
	base, rank := *after.Replica.LatestLock(), after.Replica.LatestLock().Certificate.Ballot
	for _, n := range c.running() {
		end := n.log.Head().Ballot()
		end.Term = n.log.Raft.Last().Term
		if end.Compare(rank) > 0 && !(&chain.NewEpoch{Edits: edits}).Touches(n.Self, chain.RemoveValidator) {
			if rank = end; end.Hash != base.Certificate.Hash {
				base = chain.UnlockedBase(n.log.Head().Header)
			}
		}
	}
	proof := c.draftAfter(&base, rank.Term, epoch, edits...)
	restart := *proof.Act.Change.(*chain.Restart)
	restart.Certified = after.Network.Certified(after.Replica.LatestLock().Certificate)
	proof.Act = c.Act(0, &restart)
	proof.Submit(chaintest.Submitter)
	return proof
}

// draftAfterLock is the same for operators who have asked only one validator for its lock.
func (c *cluster) draftAfterLock(after *node, epoch chain.Epoch, edits ...chain.Edit) *chain.EpochProof {
	lock := after.Replica.LatestLock()
	return c.draftAfter(lock, lock.Certificate.Term, epoch, edits...)
}

func (c *cluster) draftAfter(base *chain.Anchor, term chain.Term, epoch chain.Epoch, edits ...chain.Edit) *chain.EpochProof {
	proof := c.OrdinaryRestartProof(base, epoch, edits...)
	restart := *proof.Act.Change.(*chain.Restart)
	restart.Term = term
	proof.Act = c.Act(0, &restart)
	proof.Consents = nil
	proof.Submit(chaintest.Submitter)
	return proof
}

// request returns the submitter's request for consents, as after a dry run just now.
func (c *cluster) request(restart *chain.EpochProof) replica.ConsentRequest {
	request := replica.ConsentRequest{EpochProof: new(*restart), Round: c.highestRound()}
	request.Request(chaintest.Submitter, request.Round)
	return request
}

// draftOrdinary is draftAfterLock for a restart that only removes validators.
func (c *cluster) draftOrdinary(after *node, epoch chain.Epoch, removed ...*node) *chain.EpochProof {
	var edits []chain.Edit
	for _, n := range removed {
		edits = append(edits, chain.Edit{Kind: chain.RemoveValidator, Validator: n.Self})
	}
	return c.editOrdinary(after, epoch, edits...)
}

func (c *cluster) editOrdinary(after *node, epoch chain.Epoch, edits ...chain.Edit) *chain.EpochProof {
	return c.draftAfterLock(after, epoch, edits...)
}

// gatherConsents adds the consents of those validators that give one, and returns how many the proof then has.
func (c *cluster) gatherConsents(restart *chain.EpochProof, nodes ...*node) int {
	for _, n := range nodes {
		if consent, err := n.Consent(c.request(restart)); err == nil {
			restart.Consents = append(restart.Consents, chain.Vote{Voter: consent.Validator, Signature: *consent.Signature})
			restart.Submit(chaintest.Submitter)
		} else {
			c.expect(errors.Is(err, replica.ErrNoConsent), "validator %d refuses with: %v", n.Self, err)
		}
	}
	return len(restart.Consents)
}

func (c *cluster) highestRound() (round chain.Round) {
	for _, n := range c.nodes {
		round = max(round, n.log.Raft.Term().Round())
	}
	return round
}

// expectRefusal asks a validator for its consent, which it must refuse for this reason.
func (c *cluster) expectRefusal(n *node, restart *chain.EpochProof, reason string) {
	c.t.Helper()
	_, err := n.Consent(c.request(restart))
	c.expect(err != nil && strings.Contains(err.Error(), reason), "validator %d answers %v, and not that %s", n.Self, err, reason)
}

// starve lets only statuses reach these validators. They follow the rounds, and get no partial blocks.
func (c *cluster) starve(nodes ...*node) {
	c.wire, c.lose = nil, func(p packet) bool { return p.data[0] != kindStatus && slices.Contains(nodes, c.nodes[p.to]) }
}

// starveMajority stalls a chain of five. It returns three validators that hold nothing beyond their lock, and the others.
func (c *cluster) starveMajority() (kept, removed []*node) {
	proposer := c.proposerAfter(2)
	others := c.others(proposer)
	c.starve(others[:3]...)
	c.run(time.Second)
	return others[:3], []*node{proposer, others[3]}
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
	restart := c.draftAfterLock(c.nodes[4], 8)
	c.isolate(c.nodes[4])
	c.expectProgress(c.nodes[:4]...)
	id, acceptance := c.pay(c.nodes[0])
	c.expectVerdict(c.nodes[:4], id, acceptance, api.StateFinal)

	c.start(3, new(store.Memory)) // it has not gone beyond the base either, as far as it knows
	c.expect(c.gatherConsents(restart, c.nodes...) == 1, "the consents are %v, but only the last validator is still at the base", restart.Consents)
	for _, n := range c.nodes {
		c.expect(errors.Is(n.Replica.Epochs.Learn(restart), chain.ErrUnauthorized), "validator %d took the restart", n.Self)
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
	c.check(c.nodes[4].Replica.Epochs.Learn(c.nodes[0].Network.Proof))
	c.expectProgress()
}

func TestAnOrdinaryRestartKeepsAMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.stall()
	c.expectRefusal(c.nodes[0], c.draftOrdinary(c.nodes[0], 8, c.nodes[2:]...), "no majority")
	c.expectRefusal(c.nodes[0], c.editOrdinary(c.nodes[0], 8, c.Rekey(2), chain.Edit{Kind: chain.RemoveValidator, Validator: 3}), "no majority")
	c.expectRefusal(c.nodes[0], c.RestartProof(c.nodes[0].Replica.LatestLock(), 8, removal(2), removal(3)), "can no longer be forced")
}

func TestAnOrdinaryRestartEndsAStall(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart := c.draftOrdinary(kept[0], 8, removed...)
	c.expect(c.gatherConsents(restart, kept...) == 3, "too few consent")
	c.lose = nil
	for _, n := range c.nodes {
		c.check(n.Replica.Epochs.Learn(restart))
	}
	c.expectProgress(kept...)
}

// Validators 2, 3 and 4 finalize blocks. Then 2 forgets them, and is back at the base with 0 and 1.
func TestAValidatorThatMayHaveForgottenFinalBlocksDoesNotConsent(t *testing.T) {
	t.Parallel()
	for _, empty := range []bool{false, true} {
		c := newCluster(t, 5)
		c.proposerAfter(2)
		disk := c.nodes[2].memory.Clone()
		if empty {
			disk = new(store.Memory)
		}
		restart := c.draftOrdinary(c.nodes[0], 8, c.nodes[3:]...)
		c.isolate(c.nodes[:2]...)
		c.expectProgress(c.nodes[2:]...)
		c.isolate(c.nodes[3:]...)
		forgetful := c.start(2, disk)
		c.nodes[0].dead, c.nodes[1].dead = len(c.nodes[0].partials()) > 1, len(c.nodes[1].partials()) > 1 // so that it gets no tail
		c.until("it is at the base", func() bool { return forgetful.locked().Hash == restart.Certificate.Hash })
		if empty {
			c.expectRefusal(forgetful, restart, "disk was empty")
		} else {
			c.expectRefusal(forgetful, restart, "cannot show that its disk is current")
		}
	}
}

func TestAValidatorThatHasVotedBeyondTheBaseDoesNotConsent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	proposer := c.proposerAfter(2)
	voter, absent := c.others(proposer)[0], c.others(proposer)[1]
	c.lose = func(p packet) bool { return p.to == absent.Self || p.to == voter.Self && p.data[0] == kindStatus }
	c.until("only the proposer has locked the next", func() bool { return proposer.locked().Part == 3 })
	c.expectRefusal(voter, c.draftOrdinary(voter, 8, proposer), "others may have locked what it has voted for")
}

func TestNoOrdinaryRestartFollowsTheEndOfAnEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.proposerAfter(1)
	c.expect(c.propose(c.nodes[0], 1, c.rekey(c.nodes[0])) == nil, "the act was refused")
	c.until("the epoch begins", func() bool { return c.nodes[1].Network.Epoch == 1 })
	c.expectRefusal(c.nodes[1], c.draftOrdinary(c.nodes[1], 8), "another branch than our epoch 1")
}

func TestAValidatorConsentsToOnlyOneOrdinaryRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	first := c.draftOrdinary(kept[0], 8, removed...)
	c.expect(c.gatherConsents(first, kept[0], kept[0]) == 2, "it does not repeat its consent")
	c.expectRefusal(kept[0], c.draftOrdinary(kept[0], 16, kept[1:]...), "has consented to another restart")
}

func TestValidatorsThatHaveStoppedVouchForNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart, backup := c.draftOrdinary(kept[0], 8, removed...), kept[2].memory.Clone()
	c.expect(c.gatherConsents(restart, kept...) == 3, "too few consent")
	c.lose = nil
	for _, disk := range []*store.Memory{backup, new(store.Memory)} {
		c.start(kept[2].Self, disk)
		c.run(5 * time.Second)
		c.expect(removed[0].locked().Seq == restart.Certificate.Seq, "the old epoch has gone on")
	}
	c.isolate(removed...)
	for _, n := range c.nodes {
		c.check(n.Replica.Epochs.Learn(restart))
	}
	c.expectProgress(kept[0], kept[1], c.nodes[kept[2].Self])
}

// One validator consents, loses its disk, and rejoins on the word of two whose requests are still on their way.
func TestAConsentThatWasForgottenCannotBeCompleted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart := c.draftOrdinary(kept[0], 8, removed...)
	late := c.request(restart)
	c.expect(c.gatherConsents(restart, kept[2]) == 1, "it does not consent")
	withConsent := kept[2].memory.Clone()
	c.expectProgress(append(removed, c.start(kept[2].Self, new(store.Memory)))...)
	c.isolate(removed...)
	restored := c.start(kept[2].Self, withConsent)
	c.run(time.Second)

	_, err := kept[0].Consent(late)
	c.expect(err != nil && strings.Contains(err.Error(), "later round"), "a witness answers %v", err)
	c.expectRefusal(restored, restart, "cannot show that its disk is current")
	c.run(markerLifetime)
	c.expect(c.gatherConsents(restart, restored) == 2, "it does not consent once it has waited")
}

// stopOne interrupts an ordinary restart after one validator's consent, and lets the others go on.
func (c *cluster) stopOne() (stopped *node, restart *chain.EpochProof) {
	stopped = c.others(c.proposerAfter(2))[0]
	c.isolate(stopped)
	c.wire, restart = nil, c.draftOrdinary(stopped, 8)
	c.expect(c.gatherConsents(restart, stopped) == 1, "it does not consent")
	c.expectProgress(c.others(stopped)...)
	return stopped, restart
}

func TestALockBeyondTheBaseFreesAValidatorThatStoppedForAnOrdinaryRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	stopped, restart := c.stopOne()
	lost, survivor := c.others(stopped)[0], c.others(stopped)[1]
	id, acceptance := c.pay(lost)
	c.expectVerdict([]*node{lost}, id, acceptance, api.StateFinal)
	lost.dead, c.lose = true, nil
	c.run(2 * time.Second)
	c.expect(stopped.Replica.Epochs.Obstacle() == nil, "it is still stopped")
	c.replaceDeadAndResume() // it rejoins as usual, and one witness is too few
	c.expectProgress(stopped, survivor)
	c.expectVerdict([]*node{stopped, survivor}, id, acceptance, api.StateFinal)
	c.expectRefusal(stopped, restart, "moved on")
}

func TestALaterEpochFreesAValidatorThatStoppedForAnOrdinaryRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	stopped, _ := c.stopOne()
	running := c.others(stopped)[0]
	c.expect(c.propose(running, 1, c.rekey(running)) == nil, "the act was refused")
	c.until("the epoch begins", func() bool { return running.Network.Epoch == 1 })
	c.check(stopped.Replica.Epochs.Learn(running.Network.Proof))
	c.lose = nil
	c.expectProgress()
}

func TestAValidatorThatRebootsBeforeItsConsentCanFinishTheRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart := c.draftOrdinary(kept[0], 8, removed...)
	c.expect(c.gatherConsents(restart, kept[:2]...) == 2, "too few consent")
	rebooted := c.start(kept[2].Self, kept[2].memory)
	c.run(3 * time.Second)
	wait := rebooted.View().Wait
	c.expect(wait.Missing > 0 && slices.Contains(wait.Absent, kept[0].Self) && slices.Contains(wait.Absent, kept[1].Self), "it waits for %+v", wait)
	c.run(markerLifetime)
	c.expect(c.gatherConsents(restart, rebooted) == 3, "it does not consent once it has waited")
}

func TestAnOrdinaryRestartLeavesAMajorityAtItsAddresses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, _ := c.starveMajority()
	var moves []chain.Edit
	for v := range chain.Validator(3) {
		moves = append(moves, chain.Edit{Kind: chain.MoveValidator, Validator: v, Address: "wrong:7401"})
	}
	c.expectRefusal(kept[0], c.editOrdinary(kept[0], 8, moves...), "addresses")
	c.expectRefusal(kept[0], c.editOrdinary(kept[0], 8, moves[0], moves[1], c.Rekey(4)), "addresses")
	c.expect(c.gatherConsents(c.editOrdinary(kept[0], 8, moves[:2]...), kept[0]) == 1, "it refuses to move a minority")
}

func TestAValidatorAtTheBaseRefusesWhileItHearsAMajorityBeyondIt(t *testing.T) {
	c := newCluster(t, 3)
	c.proposerAfter(2)
	restart := c.draftAfterLock(c.nodes[0], 1, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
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
	c.proposerAfter(2)
	backup := c.nodes[1].memory.Clone()
	c.run(3 * time.Second)
	c.proposerAfter(2)
	restart := c.draftRestart(c.nodes[0], 1, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
	c.expect(c.gatherConsents(restart, c.nodes[0]) == 1, "it does not consent")
	c.nodes[2].dead, c.lose = true, nil
	restored := c.start(1, backup)
	c.until("it has the base", func() bool { return restored.locked().Hash == restart.Certificate.Hash })
	c.run(markerLifetime + time.Second)
	c.expect(c.gatherConsents(restart, restored) == 2, "it does not consent once it has waited")
}

func TestConsentsStayGoodHoweverLongTheyAreKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart := c.draftOrdinary(kept[0], 1, removed...)
	c.expect(c.gatherConsents(restart, kept...) == 3, "too few consent")
	kept[0] = c.restart(kept[0])
	c.restartProcess(kept[1])
	kept[1] = c.nodes[kept[1].Self]
	c.lose = nil
	c.expectHalt(kept...)
	c.expect(errors.Is(kept[0].Replica.Epochs.Obstacle(), replica.ErrConsented), "it does not say why it has stopped")

	for _, n := range c.nodes {
		c.check(n.Replica.Epochs.Learn(restart))
	}
	c.expectProgress(kept...)
}

func TestADryRunStopsNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart := c.draftOrdinary(kept[0], 1, removed...)
	offered := false
	for _, n := range kept {
		consent, err := n.Consent(replica.ConsentRequest{EpochProof: restart, DryRun: true})
		c.expect(err == nil && consent.HasBase == n.log.Holds(restart.Certificate.Seq, restart.Certificate.Hash) && consent.Signature == nil, "it answers %+v, %v", consent, err)
		offered = offered || consent.HasBase
	}
	c.expect(offered, "nobody offers the base")
	c.lose = nil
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
	c.expectRefusal(c.nodes[0], c.draftRestart(c.nodes[0], 1), "may have begun in another way")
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
		c.check(n.Replica.Epochs.Learn(restart))
	}
	c.lose = nil
	c.expectProgress()
}

func (c *cluster) withdraw(restart *chain.EpochProof, n *node) {
	c.t.Helper()
	c.check(n.Replica.Epochs.Withdraw(restart.Act, chaintest.Submitter.Sign(chain.WithdrawalDigest(restart.Act.Digest()))))
}

// One validator stops for a restart. The others finalize a block, and the only one that sees that loses its disk. No lock is left to free the first.
func TestAWithdrawnRestartCostsNoFinalBlock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	proposer := c.proposerAfter(4)
	stopped, survivor := c.others(proposer)[0], c.others(proposer)[1]
	restart := c.draftOrdinary(stopped, 8)
	c.expect(c.gatherConsents(restart, stopped) == 1, "it does not consent")
	c.lose = func(p packet) bool { return p.data[0] == kindStatus && p.from == proposer.Self }
	c.until("the block is final at one", func() bool { return proposer.locked().Part == 5 })
	final := proposer.locked().Header
	c.wire, c.lose = nil, nil
	c.start(proposer.Self, new(store.Memory))
	c.run(10 * time.Second)
	c.expect(survivor.locked().Seq < final.Seq, "a lock is left")

	c.withdraw(restart, stopped)
	c.resume()
	c.expectProgress()
	hash, _ := stopped.Replica.Ancestry().Hash(final.Seq)
	c.expect(hash == final.Hash, "the final block is lost")
}

func TestAWithdrawalFreesEveryValidatorForGood(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart := c.draftOrdinary(kept[0], 8, removed...)
	c.expect(c.gatherConsents(restart, kept...) == 3, "too few consent")
	c.lose = nil
	for _, n := range c.nodes {
		c.withdraw(restart, n)
	}
	c.expectProgress()
	c.restart(c.nodes[0])
	c.expectProgress()
}

func TestOnlyTheSubmitterWithdrawsARestartAndOnlyThatOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.stall()
	n := c.nodes[0]
	first, second := c.draftRestart(n, 8), c.draftRestart(n, 16)
	c.expect(c.gatherConsents(first, n) == 1, "it does not consent")
	n, act := c.restart(n), second.Act.Digest()
	for _, forged := range []chain.Signature{n.Key.Sign(chain.WithdrawalDigest(act)), c.request(second).Submission, second.Submission} {
		c.expect(errors.Is(n.Replica.Epochs.Withdraw(second.Act, forged), chain.ErrUnauthorized), "it takes a false withdrawal")
	}
	c.withdraw(second, n)
	n = c.restart(n)
	c.expect(n.Replica.Epochs.Consented() == 8, "it has stopped for epoch %d, though the first restart may be complete", n.Replica.Epochs.Consented())
	c.withdraw(first, n)
	c.check(c.restart(n).Replica.Epochs.Obstacle())
}

func TestARequestThatArrivesAfterItsWithdrawalStopsNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.stall()
	restart := c.draftRestart(c.nodes[0], 8)
	c.expect(c.gatherConsents(restart, c.nodes[0]) == 1, "it does not consent")
	for _, n := range c.nodes {
		c.withdraw(restart, n)
	}
	c.restart(c.nodes[1])
	c.run(5 * time.Second)
	for _, n := range c.nodes {
		_, err := n.Consent(c.request(restart))
		c.expect(errors.Is(err, replica.ErrNoConsent) && n.Replica.Epochs.Consented() == 0, "validator %d has stopped for a withdrawn restart: %v", n.Self, err)
	}
	c.lose = nil
	c.resume()
	c.expectProgress()
}

// Anyone can make up an act with a submitter's key of their own, and must not be able to fill a validator's disk with those.
func TestAValidatorNotesNoWithdrawalOfAnActThatTheOperatorsHaveNotSigned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.stall()
	n, restart := c.nodes[0], c.draftRestart(c.nodes[0], 8)
	unsigned := *restart.Act
	unsigned.Approvals = nil
	err := n.Replica.Epochs.Withdraw(&unsigned, chaintest.Submitter.Sign(chain.WithdrawalDigest(unsigned.Digest())))
	c.expect(errors.Is(err, chain.ErrUnauthorized), "it answers %v", err)
	c.expect(c.gatherConsents(restart, n) == 1, "it has noted the withdrawal")
}

// A restart was sent, and is then cancelled with an old copy of the submitter's key. Its proof turns up after a cold start.
func TestCancellingARestartThatWasSentCostsNoFinalBlock(t *testing.T) {
	t.Parallel()
	for _, resumed := range []bool{true, false} {
		c := newCluster(t, 5)
		kept, removed := c.starveMajority()
		restart, base := c.draftOrdinary(kept[0], 8, removed...), kept[0].locked().Seq
		c.expect(c.gatherConsents(restart, kept...) == 3, "too few consent")
		for _, n := range kept {
			c.withdraw(restart, n)
		}
		if old := kept[0].log.Raft.Last().Term; resumed {
			c.lose = func(p packet) bool { // The three hear no vote.
				return p.data[0] == kindStatus && slices.Contains(kept, c.nodes[p.to]) && c.nodes[p.from].log.Raft.Last().Term > old
			}
			c.until("another locks more", func() bool { return removed[0].locked().Seq > base })
		}
		enter := 0
		for _, n := range kept {
			if n.Replica.Epochs.Learn(restart) == nil {
				enter++
			}
		}
		c.expect((enter == len(kept)) != resumed, "resumed: %t, and %d enter the restart", resumed, enter)
	}
}

// The three disks are just as in TestKnownIssueARestartIsStrandedIfMostOfItsDisksAreLostAndTheRestRestart.
func TestACopyFromBeforeARestartDoesNotShowThatItsEpochNeverBegan(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart := c.draftOrdinary(kept[0], 8, removed...)
	c.expect(c.gatherConsents(restart, kept...) == len(kept), "too few consent")
	removed[0].dead, removed[1].dead, c.lose = true, true, nil
	deliver := func() {
		for _, n := range kept {
			c.check(n.Replica.Epochs.Learn(restart))
		}
	}
	backup := kept[0].memory.Clone()
	deliver()
	c.expectProgress()
	c.payFinally(kept[0])
	c.wire = nil
	kept = []*node{c.start(kept[0].Self, backup), c.start(kept[1].Self, new(store.Memory)), c.start(kept[2].Self, new(store.Memory))}
	deliver()
	c.attended = true
	c.expectHalt(kept...)
}

func TestDisksThatWereLostBeforeARestartBeganHaveLostNothingOfItsEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart := c.draftOrdinary(kept[0], 8, removed...)
	c.expect(c.gatherConsents(restart, kept...) == len(kept), "too few consent")
	removed[0].dead, removed[1].dead, c.lose = true, true, nil
	kept = []*node{kept[0], c.start(kept[1].Self, new(store.Memory)), c.start(kept[2].Self, new(store.Memory))}
	for _, n := range kept {
		c.check(n.Replica.Epochs.Learn(restart))
	}
	c.until("both have the order", func() bool { return kept[1].election.Report().Ordered != 0 && kept[2].election.Report().Ordered != 0 })
	c.wire, c.lose = nil, func(packet) bool { return true }
	c.run(100 * time.Millisecond)
	c.restartProcess(kept[1])
	c.lose = nil
	c.attended = true
	c.expectProgress()
}

// Validators 1 and 2 finalize blocks. Then 2 is lost, and the whole host of 1 goes back to an image. Only its anchor shows that.
func TestAnImageGivesNoConsentToARestart(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	c.proposerAfter(2)
	image := c.nodes[1].memory.Clone()
	c.isolate(c.nodes[0])
	c.payFinally(c.nodes[2])
	final := c.nodes[2].Replica.Tips().Final.Seq
	c.nodes[2].dead, c.wire, c.lose = true, nil, nil
	c.start(1, image)
	c.run(markerLifetime + 3*time.Second)
	restart := c.draftRestart(c.nodes[0], 8, removal(2))
	c.expect(restart.Certificate.Seq < final && c.gatherConsents(restart, c.running()...) < 2, "both consent to a base before the final block")
}
