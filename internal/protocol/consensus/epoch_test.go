package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// propose has a validator's lane take the operators' decision on the next epoch, whether or not its validators are ready.
func (c *cluster) propose(n *node, protocol chain.Protocol, edits ...chain.Edit) *api.Error {
	return c.offer(n, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: n.Network.Epoch + 1, Protocol: protocol, Edits: edits}, Follows: n.Network.BegunBy(), AllowHalt: true})
}

func (c *cluster) offer(n *node, change *chain.SetValidators) *api.Error {
	c.Slot = c.slot()
	payment := c.Wrap(c.Act(n.Replica.Head().Governance().Version(change.Subject()), change))
	payment.Lane = n.Self
	_, refusal := n.Admit(payment)
	return refusal
}

func (c *cluster) untilEpoch(epoch chain.Epoch) {
	c.t.Helper()
	c.until("all know of the epoch", func() bool {
		return !slices.ContainsFunc(c.running(), func(n *node) bool { return n.Network.Epoch != epoch })
	})
}

func (c *cluster) rekey(n *node) chain.Edit {
	edit := c.Rekey(n.Self)
	n.AddKey(c.KeyOf(edit.Key))
	return edit
}

func TestEveryKeyChangesWithoutAPauseOrADrop(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	var edits []chain.Edit
	for _, n := range c.nodes {
		edits = append(edits, c.rekey(n))
	}
	before := c.total(failovers)
	c.expect(c.propose(c.nodes[0], 1, edits...) == nil, "the act was refused")
	acceptances := map[chain.ID]api.Acceptance{}
	for range 150 {
		for _, n := range c.nodes {
			id, acceptance := c.pay(n)
			acceptances[id] = acceptance
		}
		c.run(5 * tick)
	}
	c.expect(c.nodes[0].locked().Term.Epoch() == 1, "the new epoch has locked nothing")
	for id, acceptance := range acceptances {
		c.expectVerdict(c.nodes[:1], id, acceptance, api.StateFinal)
	}
	c.expect(c.total(failovers) == before && c.total(revoked)+c.total(rejections) == 0, "the change was not smooth: %v", c.nodes)
}

func TestARemovedValidatorFallsSilentAndNoLongerCounts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	removed := c.nodes[1]
	c.expect(c.propose(removed, 1, chain.Edit{Kind: chain.RemoveValidator, Validator: 1}) == nil, "the act was refused")
	c.untilEpoch(1)
	c.run(tick)
	c.lose = func(p packet) bool {
		c.expect(p.from != removed.Self, "the removed validator sent a message of kind %d", p.data[0])
		return false
	}
	payment := c.payment(removed.Self)
	_, refusal := removed.Admit(&payment)
	c.expect(refusal != nil && !removed.View().Seated && !removed.View().Voting, "the removed validator is still open for business")
	c.nodes[2].dead = true // two of three are a majority, where two of four were none
	c.expectProgress(c.nodes[0], c.nodes[3])
}

func TestAValidatorThatMissedTheVotesAsksForTheProof(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	away := c.nodes[4]
	c.isolate(away)
	for epoch := range chain.Epoch(2) {
		c.expect(c.propose(c.nodes[0], 1, c.rekey(c.nodes[epoch])) == nil, "the act was refused")
		c.until("the epoch has locked something", func() bool { return c.nodes[0].locked().Term.Epoch() > epoch })
	}
	c.lose = nil
	c.expectProgress()
	c.expect(c.total(rejections) == 0, "a validator of another epoch was taken for a liar")
}

func TestAMajorityThatLacksTheBaseWaitsForIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	holder, behind := c.nodes[0], c.nodes[3:]
	c.isolate(behind...)
	c.expectProgress(c.nodes[:3]...)
	c.expect(c.propose(holder, 1, chain.Edit{Kind: chain.RemoveValidator, Validator: 1}, chain.Edit{Kind: chain.RemoveValidator, Validator: 2}) == nil, "the act was refused")
	c.until("the epoch has ended", func() bool { return holder.Network.Epoch == 1 })
	holder.paused, c.lose = true, nil
	for _, n := range behind {
		c.check(n.Replica.Epochs.Learn(holder.Network.Proof))
	}
	c.run(3 * time.Second)
	for _, n := range behind {
		c.expect(n.head().Term.Epoch() == 0, "validator %d has begun the epoch in the wrong place", n.Self)
	}
	holder.paused = false
	c.expectProgress(holder, behind[0], behind[1])
}

func TestAFenceHoldsOnlyInItsOwnEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.proposerAfter(1)
	c.expect(c.propose(c.nodes[0], 1, c.rekey(c.nodes[0])) == nil, "the act was refused")
	n := c.restart(c.others(c.proposerAfter(2))[1])
	c.until("it has a fence", func() bool { return n.fence() != 0 })
	c.expect(n.Network.Epoch == 0, "the epoch ended too soon for this test")
	c.expectProgress()
	c.until("it votes in the new epoch", func() bool { return n.View().Voting && n.Network.Epoch == 1 })
	c.expect(n.fence() > n.Network.Epoch.FirstRound(), "it took part from round %d on, though an earlier run may have", n.fence())
}

func TestAKeyThatIsInstalledLateMakesItsValidatorRejoin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	late, edit := c.nodes[1], c.Rekey(1)
	c.expect(c.propose(c.nodes[0], 1, edit) == nil, "the act was refused")
	c.untilEpoch(1)
	c.expectProgress(c.others(late)...)
	late.AddKey(c.KeyOf(edit.Key))
	c.expect(late.View().Seated && !late.election.Rejoined(), "it trusts its disk, though the key may have run elsewhere")
	c.expectProgress()
}

func TestAProposerCannotStreamBeyondTheEndOfItsEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.proposerAfter(1)
	c.expect(c.propose(c.nodes[0], 1, c.rekey(c.nodes[0])) == nil, "the act was refused")
	c.proposerAfter(4)
	c.lose = func(p packet) bool { return p.data[0] == kindStatus } // so that nobody locks the end
	c.until("all hold the end of the epoch", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.epochIsOver() })
	})
	n := c.nodes[c.nodes[0].head().Proposer()]
	l := &liar{node: n, c: c, honest: c.others(n)}
	l.stream(l.honest, l.draft())
	for _, honest := range l.honest {
		c.expect(honest.epochIsOver() && honest.Counts.Rejected == 1, "validator %d took a partial block after the end", honest.Self)
	}
}

func TestAProtocolIsSwitchedOnOnlyAfterMostHaveUpgraded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.protocol = chain.LatestProtocol + 1
	for v := range 3 {
		refusal := c.propose(c.nodes[0], c.protocol)
		c.expect(refusal != nil && refusal.Code == api.CodeActNotAllowed, "with %d upgraded, the answer is %v", v, refusal)
		c.restartProcess(c.nodes[v])
		c.expectProgress()
	}
	c.expect(c.propose(c.nodes[0], c.protocol) == nil, "the act was refused")
	c.untilEpoch(1)
	c.expectProgress(c.nodes[:3]...)
	c.run(time.Second)
	c.expect(!c.nodes[3].View().Seated, "the old build takes part")
	c.restartProcess(c.nodes[3])
	c.expectProgress()
}

// Nobody needs such a vote, since the epoch's proof settles all that came before it. And it may be for a chain that the validator has left.
func TestStatusesRepeatNoVoteOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.lose = func(p packet) bool {
		if sender := c.nodes[p.from]; p.data[0] == kindStatus {
			message, _, err := Decode(sender.Network, p.from, p.data)
			c.check(err)
			ballots, _ := Inspect(message)
			for _, b := range ballots {
				c.expect(b.Term.Epoch() == sender.Network.Epoch, "validator %d repeats a vote of epoch %d in epoch %d", p.from, b.Term.Epoch(), sender.Network.Epoch)
			}
		}
		return false
	}
	c.expect(c.propose(c.nodes[0], 1, chain.Edit{Kind: chain.MoveValidator, Validator: 1, Address: "h:1"}) == nil, "the act was refused")
	c.until("the epoch has begun", func() bool { return c.nodes[0].Network.Epoch == 1 })
	c.expectProgress()
}

// Such a proposer names any peer that is not gone, and one that has just been removed was heard a moment ago.
func TestAProposerOnAFullLinkNamesNoRemovedValidator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.expect(c.propose(c.nodes[0], 1, chain.Edit{Kind: chain.RemoveValidator, Validator: 1}) == nil, "the act was refused")
	c.untilEpoch(1)
	successors := slices.Collect(c.nodes[0].election.Successors(nil, true))
	c.expect(slices.Equal(successors, []chain.Validator{2, 3}), "it would name %v", successors)
}
