package consensus

import (
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/attest"
)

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
	for _, restart := range []bool{false, true} {
		c := newCluster(t, 7)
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
	for _, lost := range []bool{false, true} {
		c := newCluster(t, 19)
		c.run(chain.SlotDuration)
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
