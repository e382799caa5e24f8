package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/store"
)

func (c *cluster) deliver(restart *chain.EpochProof, nodes ...*node) {
	for _, n := range nodes {
		c.check(n.Replica.Learn(restart))
	}
}

func (c *cluster) expectInChain(final chain.Header, nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		hash, _ := n.Replica.Ancestry().Hash(final.Seq)
		c.expect(hash == final.Hash, "validator %d has lost the final block", n.Self)
	}
}

func TestARestartKeepsABlockThatWasFinalOnlyAtTheLostValidators(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 5} {
		for _, laggard := range []bool{false, true} {
			c := newCluster(t, size)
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
			c.run(2 * time.Second)
			edits := []chain.Edit{removal(lost[0].Self), removal(lost[1].Self)}
			c.expectRefusal(kept[1], c.draftAfterLock(kept[1], 8, edits...), "others may have locked what it has voted for")

			restart := c.draftRestart(kept[0], 8, edits...)
			c.expect(c.gatherConsents(restart, kept...) == len(kept), "too few consent")
			c.deliver(restart, kept...)
			c.expectProgress(kept...)
			c.expectInChain(final, kept...)
		}
	}
}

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

	restart := c.draftRestart(others[0], 8)
	c.expect(c.gatherConsents(restart, c.nodes...) == 5, "too few consent")
	c.deliver(restart, c.nodes...)
	c.lose = nil
	c.expectProgress()
}

func TestARestartDoesNotBeginOnceAValidatorHasSeenTheChainGoOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	removed := c.others(c.proposerAfter(2))
	kept := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(removed[:3], n) })
	removed = removed[:3]
	c.lose, c.wire = func(packet) bool { return true }, nil
	restart := c.draftRestart(kept[0], 8, removal(removed[0].Self), removal(removed[1].Self), removal(removed[2].Self))
	c.expect(c.gatherConsents(restart, kept...) == 2, "too few consent")
	c.isolate(kept...)
	c.expectProgress(removed...)

	c.check(kept[1].Replica.TakeContinuation(removed[0].Replica.ContinuationOf(kept[1].Replica.Pending())))
	kept[1] = c.restart(kept[1])
	c.deliver(restart, kept...)
	c.run(15 * time.Second)
	for _, n := range kept {
		c.expect(n.log.Head().Term.Epoch() == 0, "validator %d has begun the restart", n.Self)
	}
}

// The proposer is cut off, and goes on for a few partial blocks, which the majority replaces.
func TestAChainThatHasReplacedARestartsUnlockedBaseOutrunsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept := c.proposerAfter(1)
	removed := c.others(kept)
	c.lose = func(p packet) bool { return p.from == kept.Self && p.data[0] != kindStatus }
	c.until("it has a tail of its own", func() bool { return kept.log.Head().Seq >= kept.locked().Seq+2 })
	c.isolate(kept)
	restart := c.draftRestart(kept, 8, removal(removed[0].Self), removal(removed[1].Self), removal(removed[2].Self), removal(removed[3].Self))
	c.expect(c.gatherConsents(restart, kept) == 1, "it does not consent")
	c.expectProgress(removed...)

	continuation := removed[0].Replica.ContinuationOf(kept.Replica.Pending())
	if continuation == nil {
		t.Fatal("the majority takes itself for the losing side of a fork")
	}
	c.check(kept.Replica.TakeContinuation(continuation))
	kept, c.allowForks = c.restart(kept), true // It locks the base on entering the epoch, and must then go no further.
	c.deliver(restart, kept)
	c.run(15 * time.Second)
	c.expect(kept.log.Head().Term.Epoch() == 0, "it has begun the restart")
}

func TestAnEmptyDiskDoesNotMakeAMajorityOfTheValidatorsThatARestartRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.stall()
	kept, removed := slices.Clone(c.nodes[:2]), c.nodes[2:]
	restart := c.draftRestart(kept[0], 8, removal(2), removal(3))
	c.expect(c.gatherConsents(restart, kept...) == 2, "too few consent")
	c.deliver(restart, kept...)
	c.isolate(kept...)
	c.expectProgress(kept...)

	c.isolate(kept[0])
	c.start(1, new(store.Memory))
	c.run(10 * time.Second)
	c.expect(removed[0].locked().Seq <= restart.Certificate.Seq, "the old epoch has gone on")
}

func TestARestartThatTheChainHasOutrunDoesNotSpreadOverALink(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, running := c.nodes[:2], c.nodes[2:]
	c.proposerAfter(2)
	c.lose, c.wire = func(packet) bool { return true }, nil
	restart := c.draftRestart(kept[0], 8, c.Rekey(2), removal(3), removal(4))
	c.expect(c.gatherConsents(restart, kept...) == 2, "too few consent")
	c.isolate(kept...)
	c.expectProgress(running...)
	c.deliver(restart, kept[1])
	c.lose = nil
	c.run(5 * time.Second)
	c.expect(running[0].Network.Epoch == 0, "validator 2 has taken the restart")
	c.expectProgress(running...)
}
