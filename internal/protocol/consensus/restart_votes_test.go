package consensus

import (
	"testing"
	"time"

	"kestrel/chain"
)

// The longer log is of an earlier term, and a majority has replaced it.
func TestARestartGoesOnFromTheLatestTermAndNotFromTheLongestLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	deposed := c.proposerAfter(1)
	c.lose = func(p packet) bool { return p.from == deposed.Self && p.data[0] != kindStatus }
	c.until("it has a tail of its own", func() bool { return deposed.log.Head().Seq >= deposed.locked().Seq+2 })
	c.isolate(deposed)
	others := c.others(deposed)
	c.until("another has taken over", func() bool { return others[0].log.Raft.Last().Term > deposed.log.Raft.Last().Term })
	c.wire, c.lose = nil, func(packet) bool { return true }
	longest := chain.UnlockedBase(deposed.log.Head().Header)
	c.expectRefusal(others[0], c.draftAfter(&longest, deposed.log.Raft.Last().Term, 8), "others may have locked what it has voted for")

	c.run(markerLifetime + time.Second)
	c.carryOut(c.draftRestart(others[0], 8), c.nodes...)
}

// carryOut gathers the consents of all these validators, and expects them to go on after the restart.
func (c *cluster) carryOut(restart *chain.EpochProof, kept ...*node) {
	c.t.Helper()
	c.expect(c.gatherConsents(restart, kept...) == len(kept), "too few consent")
	for _, n := range kept {
		c.check(n.Replica.Epochs.Learn(restart))
	}
	c.lose = nil
	c.expectProgress(kept...)
}

func TestARestartKeepsABlockThatWasFinalOnlyAtTheLostValidators(t *testing.T) {
	t.Parallel()
	for _, laggard := range []bool{false, true} {
		c := newCluster(t, 5)
		first := c.proposerAfter(4)
		lost, kept := []*node{first, c.others(first)[0]}, c.others(first)[1:]
		c.lose = func(p packet) bool {
			return p.data[0] == kindStatus && p.to != first.Self || laggard && p.to == kept[0].Self
		}
		c.until("the block is final at one", func() bool { return first.locked().Part == 5 })
		final := first.locked().Header
		lost[0].dead, lost[1].dead, c.wire, c.lose = true, true, nil, nil
		for i, n := range kept {
			kept[i] = c.restart(n)
		}
		c.run(markerLifetime + 2*time.Second)
		edits := []chain.Edit{removal(lost[0].Self), removal(lost[1].Self)}
		c.expectRefusal(kept[1], c.draftAfterLock(kept[1], 8, edits...), "others may have locked what it has voted for")

		c.carryOut(c.draftRestart(kept[0], 8, edits...), kept...)
		for _, n := range kept {
			hash, _ := n.Replica.Ancestry().Hash(final.Seq)
			c.expect(hash == final.Hash, "validator %d has lost the final block", n.Self)
		}
	}
}
