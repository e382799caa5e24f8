package consensus

import (
	"testing"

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
}
