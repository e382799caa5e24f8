package consensus

import (
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/attest"
)

// newSharingCluster returns validators that share the checks of every partial block, however few payments it has.
func newSharingCluster(t *testing.T, size int) *cluster {
	c := newCluster(t, size)
	for _, n := range c.nodes {
		n.sharing.ShareFrom = 0
	}
	c.until("they share", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.sharing.Defers(c.now) })
	})
	return c
}

// forgeTogether has the proposer and another lane's owner stream a forged payment, and returns the honest validators.
func forgeTogether(c *cluster) (honest []*node, forged *chain.Whole) {
	l := c.corruptProposer(2)
	owner := &liar{node: l.honest[0], c: c}
	forged = l.draft(owner.subBlock(func(s *chain.SubBlock) { s.Payments[1].Signature[0]++ }))
	l.dead, owner.dead = true, true
	l.tell(l.honest[1:], encodeSubBlock(forged.SubBlocks[0]))
	l.tellAppend(l.honest[1:], l.log.Last(), l.entry(forged))
	for _, n := range l.honest[1:] {
		l.tell([]*node{n}, (&attest.Attestation{Partial: forged.Hash, Checked: []byte{1}}).Append([]byte{kindAttestation}))
	}
	c.until("it is shown", func() bool { return c.held[forged.Hash] })
	return l.honest[1:], forged
}

func TestTwoLiarsOfSevenGetAForgeryShownButNoVoteForIt(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		c := newSharingCluster(t, 7)
		honest, forged := forgeTogether(c)
		for i, n := range honest {
			if restart {
				c.check(n.Store.Sync())
				honest[i] = c.restartProcess(n)
			}
		}
		c.lose = func(p packet) bool {
			message, _, _ := Decode(c.Network.Network, p.from, p.data)
			ballots, _ := Inspect(message)
			c.expect(!slices.ContainsFunc(ballots, func(b chain.Ballot) bool { return b.Hash == forged.Hash }), "validator %d voted for it", p.from)
			return false
		}
		c.expectProgress(honest...)
		c.expect(c.header(honest[0], forged.Seq).Hash != forged.Hash, "it is in the chain")
	}
}

func TestValidatorsCheckForThemselvesOnlyWhenAttestationsFail(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		c := newSharingCluster(t, 19)
		before := c.total(failovers)
		c.lose = func(p packet) bool { return lost && p.data[0] == kindAttestation }
		for _, n := range c.nodes[:3] {
			id, acceptance := c.pay(n)
			c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
		}
		var takeovers uint64
		for _, n := range c.nodes {
			takeovers += n.View().Counts.Takeovers
		}
		c.expect(takeovers > 0 == lost && c.total(failovers) == before, "lost is %v: %d takeovers, %d failovers", lost, takeovers, c.total(failovers)-before)
	}
}

func TestARelayIsNotBlamedForAForgeryThatItDidNotCheck(t *testing.T) {
	t.Parallel()
	c := newSharingCluster(t, 7)
	proposer := c.nodes[0].log.Term().Proposer()
	owner, relay := &liar{node: c.nodes[(proposer+3)%7], c: c}, c.nodes[(proposer+4)%7]
	owner.dead = true
	forged := owner.subBlock(func(s *chain.SubBlock) { s.Payments[1].Signature[0]++ })
	owner.tell([]*node{relay}, encodeRelayed([]chain.Validator{proposer}, encodeSubBlock(forged)))
	c.run(5 * tick)
	c.expect(relay.checks.Verdict(forged) == attest.Unchecked, "the relay has checked it")
	c.expect(c.nodes[proposer].shuns(owner.Self) && !c.nodes[proposer].shuns(relay.Self), "the wrong one is shunned")
}
