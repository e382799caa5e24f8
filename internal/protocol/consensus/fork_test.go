package consensus

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// splitWithTwin runs the key of validator 2 twice, so that five validators make two majorities.
// The left cluster has validators 0, 1 and 2. The right one has 3, 4 and a second copy of 2.
// They share their first blocks, and when this returns each has finalized a purchase that the other lacks.
func splitWithTwin(t *testing.T) (left, right *cluster) {
	left = newCluster(t, 5)
	left.run(time.Second)
	right = &cluster{Network: left.Network, t: t, now: left.now, nodes: make([]*node, 5), locked: maps.Clone(left.locked), held: map[chain.Hash]bool{}}
	for v, n := range left.nodes {
		right.start(chain.Validator(v), n.memory.Clone())
	}
	right.resume()
	right.expectProgress()
	left.nodes[3].dead, left.nodes[4].dead, right.nodes[0].dead, right.nodes[1].dead = true, true, true, true
	for _, c := range []*cluster{left, right} {
		c.expectProgress()
		id, acceptance := c.pay(c.nodes[2])
		c.expectVerdict(c.running(), id, acceptance, "final")
	}
	return left, right
}

// reconnect stops the right copy of validator 2, and lets validators 3 and 4 reach the left cluster.
func reconnect(left, right *cluster) {
	left.now, left.wire, left.allowForks = max(left.now, right.now), nil, true
	for _, n := range right.nodes[3:] {
		n.cluster, left.nodes[n.Self] = left, n
	}
}

func TestBothSidesOfAForkHaltWhenTheyMeet(t *testing.T) {
	t.Parallel()
	for name, runs := range map[string][2]time.Duration{
		"level":                       {0, 0},
		"the majority is a bit ahead": {3 * time.Second, 0},
		"the majority is far ahead":   {80 * time.Second, 0},
		"the minority is a bit ahead": {0, 3 * time.Second},
		"the minority is far ahead":   {0, 80 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, right := splitWithTwin(t)
			c.run(runs[0])
			right.run(runs[1])
			reconnect(c, right)
			c.run(5 * time.Second)
			c.expectHalted(c.nodes...)

			// Alone again and restarted, the left majority would carry on, but for the evidence on its disks.
			c.isolate(c.restart(c.nodes[3]), c.restart(c.nodes[4]))
			for _, n := range c.nodes[:3] {
				c.restart(n)
			}
			c.wire = nil
			c.expectHalted(c.nodes...)
		})
	}
}

// expectHalted checks that the validators hold true evidence, and then watches them do nothing but pass it on.
func (c *cluster) expectHalted(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		c.expect(n.Counts.Restored == 0, "validator %d loaded the other side's snapshot", n.Self)
		evidence := n.Replica.Forks().Open()
		c.expect(evidence != nil, "validator %d has not noticed the fork", n.Self)
		c.check(evidence.Verify(c.Genesis.Network))
		view := n.View()
		c.expect(!view.Voting && view.FreshUntil == 0, "validator %d calls itself current", n.Self)
		_, refusal := n.Admit(new(c.payment(n.Self)))
		c.expect(refusal != nil, "validator %d accepts payments", n.Self)
	}
	c.run(time.Second)
	lose := c.lose
	c.lose = func(p packet) bool {
		c.expect(p.data[0] == kindFork || !slices.Contains(nodes, c.nodes[p.from]), "validator %d sends a message of kind %d", p.from, p.data[0])
		return lose != nil && lose(p)
	}
	c.run(3 * time.Second)
	c.lose = lose
}

// Each case loses the announcements that would otherwise reveal the fork first.
func TestEveryRouteRevealsAConflictingCertificate(t *testing.T) {
	t.Parallel()
	for name, lead := range map[string]time.Duration{"history": 3 * time.Second, "a snapshot": 80 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, right := splitWithTwin(t)
			c.run(lead)
			reconnect(c, right)
			c.lose = func(p packet) bool { return p.data[0] == kindFork }
			c.run(5 * time.Second)
			c.expectHalted(c.nodes[3:]...)
		})
	}
	t.Run("votes", func(t *testing.T) {
		t.Parallel()
		c, right := splitWithTwin(t)
		c.run(3 * time.Second)
		c.allowForks = true
		theirs := right.nodes[3].Replica.Certificate(right.nodes[3].locked().Seq)
		for _, vote := range theirs.Votes {
			c.expect(!c.nodes[0].forks.halted(), "less than a majority halted a validator")
			c.nodes[0].log.HearVote(vote.Voter, chainlog.SignedBallot{Ballot: theirs.Ballot, Signature: vote.Signature})
		}
		c.expectHalted(c.nodes[0])
	})
}

func TestALiarCannotFakeAFork(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	l := c.corruptFollower()
	own, _ := l.Replica.Forks().Prove(l.locked().Seq - 1)
	ballot := chain.Ballot{Term: l.locked().Term, Seq: own.Seq, Hash: chain.Hash{1}}
	vote := chain.Vote{Voter: l.Self, Signature: l.signed(ballot).Signature}
	proofs := []chain.LockProof{{Ancestor: own.Ancestor, Anchor: own.Anchor}}
	proofs[0].Hash = ballot.Hash
	for _, votes := range [][]chain.Vote{{vote}, {vote, vote, vote}, own.Certificate.Votes} {
		proofs = append(proofs, chain.LockProof{
			Ancestor: chain.Ancestor{Seq: ballot.Seq, Hash: ballot.Hash}, Anchor: chain.Anchor{Certificate: &chain.Certificate{Ballot: ballot, Votes: votes}},
		})
	}
	const kindProof, kindEvidence = 2, 3
	for _, proof := range proofs {
		for _, lie := range [][]byte{proof.Append([]byte{kindFork, kindProof}), (&chain.Fork{First: *own, Second: proof}).Append([]byte{kindFork, kindEvidence})} {
			rejected := l.honest[0].Counts.Rejected
			l.tell(l.honest[:1], lie)
			c.run(banFor + time.Second) // the cluster fails the test if anyone halts
			c.expect(l.honest[0].Counts.Rejected == rejected+1, "the lie went unnoticed")
		}
	}
	c.expectProgress()
}

// replaceDisksBehind stops validator 0, and much later gives each of the others an empty disk in turn.
func replaceDisksBehind(c *cluster) (absent *node) {
	absent = c.nodes[0]
	absent.dead = true
	c.run(70 * time.Second)
	for v := range chain.Validator(4) {
		n := c.start(v+1, new(store.Memory))
		c.expectProgress()
		c.run(time.Second)
		c.expect(n.Counts.Restored == 1, "validator %d loaded no snapshot", n.Self)
	}
	return absent
}

func TestValidatorsThatStartedFromSnapshotsBringOnOneThatStoppedBefore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	absent := c.restart(replaceDisksBehind(c))
	c.expectProgress()
	c.expect(absent.Counts.Restored == 1, "it loaded %d snapshots", absent.Counts.Restored)
}

func TestASnapshotThatNobodyCanProveIsNotLoaded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.lose = func(p packet) bool { return p.data[0] == kindTiles }
	absent := c.restart(replaceDisksBehind(c))
	var log strings.Builder
	*absent.Logger = *slog.New(slog.NewTextHandler(&log, nil))
	c.run(5 * time.Second)
	c.expect(absent.Counts.Restored == 0 && !absent.View().Voting && c.total(rejections) == 0, "it loaded the snapshot, or blamed a peer")
	c.expect(strings.Count(log.String(), replica.ErrUnprovenSnapshot.Error()) == 1, "its log is:\n%s", &log)
}

// After a fork each side gives new accounts its own numbers, so an honest peer's receipts can seem to differ from their header.
func TestUnreadableReceiptsAreALieOnlyIfTheyExtendOurChain(t *testing.T) {
	t.Parallel()
	left, right := splitWithTwin(t)
	n := left.nodes[0]
	for side, lies := range map[*cluster]bool{left: true, right: false} {
		sender := side.others(n)[1]
		child := sender.head().Child()
		child.Parent, child.Count = sender.head().Hash, 1
		history := &catchup.History{Wholes: []chain.Whole{{Partial: chain.Partial{Header: child}}}, Receipts: [][]byte{{0}}}
		n.Receive(sender.Self, &catchUpMessage{body: history}, n.Now)
		left.expect(n.Banned(sender.Self) == lies, "validator %d lies: %v, but is shunned: %v", sender.Self, lies, !lies)
	}
}
