package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/state/store"
)

func TestIdleChainRotatesAndStreamsFivePartsABlock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	witness, before := c.nodes[0], c.total(failovers)
	start := witness.Replica.Tips().Final
	c.proposersOf(8)

	for i := range uint64(8 * chain.PartialsPerBlock) {
		h, blocks := c.header(witness, start.Seq+1+i), 1+i/5
		c.expect(h.Block == start.Block+blocks && h.Slot == start.Slot+chain.Slot(blocks), "block or slot of %+v", h)
		c.expect(uint64(h.Part) == 1+i%5 && h.Closes == (h.Part == 5), "part of %+v", h)
		c.expect(uint64(h.Proposer()) == (uint64(start.Proposer())+blocks)%4, "block %d is validator %d's", h.Block, h.Proposer())
	}
	c.expect(witness.locked().StateBlock+2 >= witness.locked().Block, "the state roots fall behind")
	c.expect(c.total(failovers) == before && c.total(revoked)+c.total(rejections) == 0, "a healthy network was disturbed")
}

func TestOneValidatorIsItsOwnMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	id, acceptance := c.pay(c.nodes[0])
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}

func TestNothingIsPromisedBeforeTheSync(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	proposer := c.proposerAfter(1)
	follower, seq := c.others(proposer)[0], proposer.head().Seq
	c.others(proposer)[1].dead = true // so every certificate needs the follower
	c.run(10 * tick)

	replies, votes := 0, 0
	c.lose = func(p packet) bool {
		m, _, _ := Decode(follower.Network, p.from, p.data)
		if s, ok := m.(*status); ok && p.from == follower.Self && s.votes[len(s.votes)-1].Seq > seq {
			votes++
		}
		if p.from == follower.Self && p.isRaft(raftlog.KindAppendReply) {
			replies++
		}
		return false
	}
	follower.diskHangs = true
	c.run(300 * time.Millisecond)
	c.expect(follower.head().Seq > seq, "the follower took no partial block")
	c.expect(replies+votes == 0, "%d replies and %d votes left before the sync", replies, votes)
	c.expect(proposer.locked().Seq == seq && follower.locked().Seq == seq, "an unsynced entry was locked")

	follower.diskHangs = false
	c.run(5 * tick)
	c.expect(replies > 0 && votes > 0 && proposer.locked().Seq > seq, "the sync released nothing")
}

func TestASuccessorGathersVotesWhileItSyncsButDoesNotLeadBefore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	proposer := c.proposerAfter(4)
	next := c.nodes[proposer.head().Next]
	appends := 0
	c.lose = func(p packet) bool {
		if p.from == next.Self && p.isRaft(raftlog.KindAppend) {
			appends++
		}
		return false
	}
	next.diskHangs = true
	c.run(2*chain.PartialInterval + 10*tick)
	c.expect(next.log.Raft.Leading(), "the successor has waited for its sync before it asked for votes")
	c.expect(appends == 0 && next.head().Closes, "it has acted on a vote of its own that it could forget")

	next.diskHangs = false
	c.run(3 * tick)
	c.expect(proposer.head().Proposer() == next.Self, "its first partial block has not followed the sync at once")
}

func TestNoCandidateIsSupportedBeforeTheSync(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	proposer := c.proposerAfter(4)
	next := c.nodes[proposer.head().Next]
	for _, n := range c.others(next) {
		n.diskHangs = true
	}
	c.lose = func(p packet) bool {
		c.expect(!p.isRaft(raftlog.KindVoteReply), "validator %d answered a vote request before its sync", p.from)
		return false
	}
	c.run(200 * time.Millisecond)
	c.expect(proposer.log.Raft.Term().Proposer() == next.Self, "the successor did not ask for votes")
}

func TestTheHolderFinishesADeadProposersBlock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer := c.proposerAfter(2)
	holder := c.nodes[(proposer.Self+3)%5] // not the next in the rotation
	id, acceptance := c.pay(holder)

	c.lose = func(p packet) bool { return p.from == proposer.Self && p.to != holder.Self }
	c.until("the holder shows part 3", func() bool { return holder.Replica.Tips().Shown.Part == 3 })
	third := holder.head().Header
	proposer.dead = true
	c.expectProgress()

	for _, n := range c.running() {
		c.expect(c.header(n, third.Seq).Hash == third.Hash && third.Count == 1, "validator %d lost part 3", n.Self)
		fourth := c.header(n, third.Seq+1)
		c.expect(fourth.Block == third.Block && fourth.Part == 4, "the block was not continued: %+v", fourth)
		c.expect(fourth.Proposer() == holder.Self, "validator %d took over, not the holder", fourth.Proposer())
	}
	c.expect(c.total(revoked) == 0 && holder.Counts.Adopted > 0, "revoked %d, adopted %d", c.total(revoked), holder.Counts.Adopted)
	c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
}

func TestACutOffProposerShowsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	proposer := c.proposerAfter(2)
	shown := proposer.shown()
	c.isolate(proposer)
	id, acceptance := c.pay(proposer)

	c.run(2 * time.Second)
	c.expect(proposer.head().Seq > shown, "the proposer cut nothing that it could have shown")
	c.expect(proposer.shown() == shown && proposer.View().FreshUntil < c.now, "the proposer shows more, or passes for fresh")
	_, refusal := proposer.Admit(new(c.payment(proposer.Self)))
	c.expect(refusal != nil && refusal.Code == api.CodeCutOff, "a cut-off validator answered %v", refusal)

	c.lose = nil
	c.expectProgress()
	c.expectVerdict(c.nodes, id, acceptance, api.StateDropped)
}

func TestAPausedProposerWakesAndShowsNothingOfItsOwn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	proposer := c.proposerAfter(2)
	proposer.paused = true
	c.run(2 * time.Second)
	c.expect(proposer.View().FreshUntil < c.now, "the view from before the pause still passes for fresh")

	proposer.paused = false
	witness := c.others(proposer)[0]
	for range 500 {
		c.step()
		if shown := proposer.Replica.Tips().Shown; shown.Seq <= witness.shown() {
			c.expect(c.header(witness, shown.Seq).Hash == shown.Hash, "the proposer shows a partial block of its own")
		}
	}
	c.expectProgress()
}

func TestACutOffMinorityRevokesWhatItShowed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer := c.proposerAfter(1)
	companion := c.others(proposer)[0]
	c.isolate(proposer, companion)
	id, acceptance := c.pay(companion)
	c.run(2 * time.Second)
	payment, err := companion.Replica.Payments.Payment(id, 0, false)
	c.expect(err == nil && payment.State == api.StateProvisional, "the companion says %s, %v", payment.State, err)

	c.lose = nil
	c.expectProgress()
	c.expect(companion.Counts.Revoked > 0, "nothing was revoked")
	c.expectVerdict(c.nodes, id, acceptance, api.StateDropped)
}

func TestACutOffValidatorDeposesNobody(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(packet, chain.Validator) bool{
		"both ways":   func(p packet, v chain.Validator) bool { return p.from == v || p.to == v },
		"deaf only":   func(p packet, v chain.Validator) bool { return p.to == v },
		"silent only": func(p packet, v chain.Validator) bool { return p.from == v },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			proposer := c.proposerAfter(1)
			loner, before, block := (proposer.Self+4)%5, c.total(failovers), proposer.head().Block
			c.lose = func(p packet) bool { return lose(p, loner) }
			c.run(3 * time.Second)
			c.lose = nil
			c.run(3 * time.Second)

			c.expect(c.total(failovers) == before, "there was a failover")
			c.expect(proposer.head().Block == block+12, "%d blocks in 12 slots", proposer.head().Block-block)
			c.expect(slices.Contains(c.proposersOf(5), loner), "the loner did not regain its turn")
		})
	}
}

func TestASlowValidatorLosesItsTurnAndRegainsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	slow := c.nodes[2]
	slow.delay = 80 * time.Millisecond
	c.run(2 * time.Second)
	c.expect(!slices.Contains(c.proposersOf(6), slow.Self), "the slow validator kept its turn")
	id, acceptance := c.pay(slow)
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)

	slow.delay = 0
	c.run(time.Second)
	c.expect(slices.Contains(c.proposersOf(6), slow.Self), "the validator did not regain its turn")
}

func TestAProposerLeavesWithoutAFailover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	proposer, before := c.proposerAfter(1), c.total(failovers)
	id, acceptance := c.pay(proposer)
	proposer.Leave()
	_, refusal := proposer.Admit(new(c.payment(proposer.Self)))
	c.expect(refusal != nil, "a leaving validator accepted a payment")

	c.until("it has left", proposer.Left)
	proposer.dead = true
	c.expect(!slices.Contains(c.proposersOf(5)[1:], proposer.Self) && c.total(failovers) == before, "the others waited for it")
	c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
}

func TestAValidatorOnAnEmptyDiskCatchesUpBeforeItVotes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	id, acceptance := c.pay(c.nodes[1])
	c.run(2 * time.Second)
	locked := c.nodes[0].locked().Seq
	wiped := c.start(1, new(store.Memory))
	c.until("it votes", func() bool { return len(wiped.ownVotes()) > 0 || wiped.View().Voting })
	c.expect(wiped.locked().Seq >= locked, "it votes with %d of %d partial blocks", wiped.locked().Seq, locked)
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)

	_, later := c.pay(wiped)
	c.expect(later.Mark.Epoch > acceptance.Mark.Epoch, "the lane reuses epoch %d", later.Mark.Epoch)
}

func TestAPowerCutEverywhereLosesNothingFinal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.attended = true
	id, acceptance := c.pay(c.nodes[1])
	c.expectVerdict(c.nodes[:1], id, acceptance, api.StateFinal)
	for _, n := range c.nodes {
		c.restart(n)
	}
	c.expectProgress()
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}

func TestALoneValidatorPassesNoRoundThatItHasNotSynced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	lone := c.nodes[0]
	lone.diskHangs = true
	c.run(3 * time.Second)
	round, synced := lone.log.Raft.Term().Round(), lone.log.Durable().Term.Round()
	c.expect(round <= synced+1, "it is in round %d, and has synced round %d", round, synced)

	lone.diskHangs = false
	c.expectProgress()
}

func TestADeposedProposerCutsNothingWhenThePartitionHeals(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer := c.proposerAfter(1)
	c.isolate(proposer, c.others(proposer)[0])
	c.run(8 * time.Second) // so long that the others' round is not plausible at first hearing
	proposed, term := proposer.Counts.Proposed, proposer.log.Raft.Term()

	// Only statuses get through, so the majority is live before anything deposes the proposer.
	c.lose = func(p packet) bool { return p.to == proposer.Self && p.data[0] != kindStatus }
	for range 1000 {
		if c.step(); proposer.log.Raft.Term() == term {
			c.expect(proposer.Counts.Proposed == proposed, "it proposed in a term that the majority has left")
		}
	}
	c.lose = nil
	c.expectProgress()
}
