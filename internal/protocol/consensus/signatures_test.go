package consensus

import (
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/mempool"
)

// forgeTogether has the proposer and another lane's owner stream a forged payment, and returns the honest validators.
func forgeTogether(c *cluster, prepare func(honest []*node, sub *chain.SubBlock)) (honest []*node, forged *chain.Whole) {
	l := c.corruptProposer(2)
	owner := &liar{node: l.honest[0], c: c}
	forged = l.draft(owner.subBlock(func(s *chain.SubBlock) { s.Payments[1].Signature[0]++ }))
	l.dead, owner.dead = true, true
	prepare(l.honest[1:], forged.SubBlocks[0])
	l.tellAppend(l.honest[1:], l.log.Raft.Last(), l.entry(forged))
	return l.honest[1:], forged
}

// expectNoVoteFor runs until the chain has gone on without a partial block.
func (c *cluster) expectNoVoteFor(forged *chain.Whole, honest []*node) {
	c.lose = func(p packet) bool {
		message, _, _ := Decode(c.Network.Network, p.from, p.data)
		ballots, _ := Inspect(message)
		c.expect(!slices.ContainsFunc(ballots, func(b chain.Ballot) bool { return b.Hash == forged.Hash }), "validator %d voted for it", p.from)
		return false
	}
	c.expectProgress(honest...)
	c.expect(c.header(honest[0], forged.Seq).Hash != forged.Hash, "it is in the chain")
}

func TestTwoLiarsGetAForgeryNeitherShownNorVotedFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	honest, forged := forgeTogether(c, func(honest []*node, sub *chain.SubBlock) {
		for _, n := range honest {
			n.receive(sub.Lane, mempool.EncodeSubBlock(sub))
		}
	})
	c.expectNoVoteFor(forged, honest)
	c.expect(!c.held[forged.Hash], "an honest validator has had it in its log")
}

func TestAForgeryOnTheDiskIsDroppedAtTheNextStart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	nodes, forged := forgeTogether(c, func(nodes []*node, sub *chain.SubBlock) {
		for _, n := range nodes { // for now they are dishonest too, but their votes never leave
			n.AddSubBlock(lane.Recalled(sub))
			n.diskHangs = true
		}
	})
	c.until("they hold it", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return n.head().Hash != forged.Hash })
	})
	for i, n := range nodes {
		c.check(n.Store.Sync())
		nodes[i] = c.restartProcess(n)
	}
	c.expectNoVoteFor(forged, nodes)
}

func TestAForgeryIsFetchedOnceAndNotBlamedOnItsRelay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	proposer := c.nodes[c.nodes[0].log.Raft.Term().Proposer()]
	owner, relay := &liar{node: c.nodes[(proposer.Self+3)%7], c: c}, c.nodes[(proposer.Self+4)%7]
	owner.dead = true
	forged := owner.subBlock(func(s *chain.SubBlock) { s.Payments[1].Signature[0]++ })
	owner.tell([]*node{relay}, mempool.EncodeRelayed([]chain.Validator{proposer.Self}, mempool.EncodeSubBlock(forged)))
	c.run(5 * tick)
	c.expect(proposer.Banned(owner.Self) && !proposer.Banned(relay.Self), "the wrong one is banned")
	c.expect(len(proposer.log.Pool.Missing(owner.Self, proposer.head().Marks[owner.Self], forged.Mark)) == 0, "it would be fetched again")
	c.expectProgress()
	c.expect(proposer.locked().Marks[owner.Self] != forged.Mark, "it is in the chain")
}
