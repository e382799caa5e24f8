package consensus

import (
	"bytes"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/raftlog"
)

// signs reports whether one half of a proof carries the validator's signature, and at which place.
func signs(network *chain.Network, v chain.Validator, kind string, data []byte) (place any, ok bool) {
	d := chain.NewDecoder(data)
	switch kind {
	case "header":
		var h chain.Header
		h.Read(d)
		place, ok = chain.Ballot{Term: h.Term, Seq: h.Seq}, h.Proposer() == v && network.VerifyHeader(&h) == nil
	case "sub_block":
		var sub chain.SubBlock
		sub.Read(d)
		place, ok = sub.Mark, sub.Lane == v && network.Validators[v].Verify(sub.ID, sub.Signature)
	case "vote":
		var vote chainlog.SignedBallot
		vote.Read(d)
		d.Fill(vote.Signature[:])
		place, ok = chain.Ballot{Term: vote.Term, Seq: vote.Seq}, network.Validators[v].Verify(vote.Digest(network.ID), vote.Signature)
	}
	return place, ok && d.Finish() == nil
}

// expectOnlyTheLiarAccused checks every proof that honest validators hold, as a stranger would.
func (l *liar) expectOnlyTheLiarAccused() {
	l.c.t.Helper()
	for _, n := range l.c.others(l.node) {
		for _, proof := range n.Evidence() {
			first, firstSigned := signs(l.Network, l.Self, proof.Kind, proof.First)
			second, secondSigned := signs(l.Network, l.Self, proof.Kind, proof.Second)
			l.c.expect(proof.Validator == l.Self, "validator %d accuses honest validator %d over a %s", n.Self, proof.Validator, proof.Kind)
			l.c.expect(firstSigned && secondSigned && first == second && !bytes.Equal(proof.First, proof.Second), "no proof: %+v", proof)
			l.c.expect(proof.Holds(l.Network), "a read node would not pass on %+v", proof)
		}
	}
}

func TestConflictingSignaturesAreKeptAcrossARestart(t *testing.T) {
	t.Parallel()
	for kind, equivocate := range map[string]func(*liar){
		"header": func(l *liar) {
			l.stream(l.honest, l.draft())
			other := l.draft(l.subBlock(nil))
			other.Seq, other.Index = l.honest[0].head().Seq, l.honest[0].head().Index
			l.stream(l.honest, other)
		},
		"sub_block": func(l *liar) {
			for range 3 {
				l.tell(l.honest, mempool.EncodeSubBlock(l.subBlock(func(s *chain.SubBlock) { s.Mark.Number = 1 })))
			}
		},
		"vote": func(l *liar) {
			vote := l.signed(chain.Ballot{Term: l.log.Raft.Term(), Seq: l.head().Seq, Hash: chain.Hash{1}})
			l.tellStatus(l.honest, func(s *status) { s.votes = []chainlog.SignedBallot{vote} })
		},
	} {
		t.Run(kind, func(t *testing.T) {
			c := newCluster(t, 4)
			l := c.corruptProposer(2)
			l.dead = true
			equivocate(l)
			c.expectProgress()
			evidence := c.restart(l.honest[0]).Evidence()
			c.expect(len(evidence) == 1 && evidence[0].Kind == kind, "the evidence is %+v", evidence)
			l.expectOnlyTheLiarAccused()
		})
	}
}

func TestAnUnsignedVoteIsNoEvidence(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptFollower()
	vote := chainlog.SignedBallot{Ballot: chain.Ballot{Term: l.log.Raft.Term(), Seq: l.head().Seq, Hash: chain.Hash{1}}}
	l.tellStatus(l.honest, func(s *status) { s.votes = []chainlog.SignedBallot{vote} })
	c.run(5 * tick)
	c.expect(l.honest[0].Counts.Rejected == 1 && len(l.honest[0].Evidence()) == 0, "the vote was ignored, or kept")
}

func TestTheChainOutlivesAProposerThatToldEachValidatorAnotherStory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptProposer(2)
	l.dead = true
	for _, n := range l.honest {
		l.stream([]*node{n}, l.draft(l.subBlock(nil)))
	}
	c.expectProgress()
	c.expect(c.total(revoked) > 0 && c.total(rejections) == 0, "revoked %d, rejected %d", c.total(revoked), c.total(rejections))
	l.expectOnlyTheLiarAccused()
}

func TestALeaderCannotMakeAnHonestValidatorVoteTwice(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	l := c.corruptProposer(2)
	l.dead = true
	victim, locked := l.honest[:1], l.log.Raft.Last()
	first := l.draft()
	l.stream(victim, first)
	later := (locked.Term.Round() + 1).Term(l.Self)
	l.tellAppend(victim, raftlog.PlaceOf(&first.Header), raftlog.Entry{Term: later}) // earns a vote for first
	c.run(5 * tick)

	second := l.draft()
	second.Term, second.Index = later, locked.Index+2
	l.tellAppend(victim, locked, raftlog.Entry{Term: later}, l.entry(second))
	c.run(5 * tick)
	l.expectOnlyTheLiarAccused()
	c.run(time.Second)
	c.expectProgress()
}
