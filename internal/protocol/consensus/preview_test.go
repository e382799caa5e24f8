package consensus

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func TestFollowersExecuteAPreviewOnceAndBeforeItIsSigned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for _, n := range c.nodes {
		n.loads.loopSpeed = 10
	}
	id, acceptance := c.pay(c.nodes[0])
	ahead := map[*node]bool{}
	c.until("all have executed the payment", func() bool {
		for _, n := range c.nodes {
			if n.counts.Work > n.counts.Executed {
				ahead[n] = true
			}
		}
		return c.total(func(counts Counts) uint64 { return counts.Executed }) == 4
	})
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	work := c.total(func(counts Counts) uint64 { return counts.Work })
	c.expect(len(ahead) == 3 && work == 4, "%d executed it ahead, and all did so %d times", len(ahead), work)
}

func TestFalsePreviewsCostOneExecutionAndChangeNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.corruptProposer(2)
	l.dead = true
	victim := l.honest[0]
	decoy := l.subBlock(func(*chain.SubBlock) {})
	l.tell([]*node{victim}, encodeSubBlock(decoy))
	before := victim.counts.Work
	for range 3 {
		l.tell([]*node{victim}, (&preview{parent: l.head().Hash, slot: l.head().Slot, refs: []chain.Ref{decoy.Ref()}}).encode())
		c.run(2 * tick)
	}
	c.expect(victim.counts.Work-before == uint64(len(decoy.Payments)), "it executed %d payments", victim.counts.Work-before)
	empty := l.draft()
	l.tellAppend(l.honest, l.log.Last(), l.entry(empty))
	c.until("the signed one is taken", func() bool { return victim.holds(empty.Seq, empty.Hash) })
	c.expect(victim.counts.Rejected == 0 && victim.counts.Executed == 0, "the preview has left a trace: %+v", victim.counts)
}
