package consensus

import (
	"testing"
	"time"

	"kestrel/internal/state/store"
)

func TestHashesCountAsMissingWhileAValidatorMayHaveThem(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.lose = func(p packet) bool { return p.data[0] == kindTiles }
	holder := replaceDisksBehind(c)
	n := c.nodes[1]
	c.expect(n.Replica.History.AwaitsHashes(), "it lacks the skipped tiles, and does not say so")
	c.lose = nil
	c.run(5 * time.Second)
	c.expect(n.Replica.History.AwaitsHashes(), "it gave up while a validator was silent")
	c.start(holder.Self, new(store.Memory))
	c.run(10 * time.Second)
	_, wanted := n.Replica.AncestryLog().Want()
	c.expect(wanted && !n.Replica.History.AwaitsHashes(), "it still awaits what nobody has")
}

// The partial block at which a snapshot ends comes without its marks. The only other survivor holds later ones, which nobody has locked.
func TestAValidatorWithoutItsHeadsMarksTakesAnUnlockedTail(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.expectProgress()
	c.payFinally(c.nodes[0]) // or every partial block would be blank, and need no marks
	source := c.proposerAfter(2)
	bare, survivor := c.others(source)[0], c.others(source)[1]
	c.until("all have locked their heads", func() bool {
		return bare.locked().Seq == source.head().Seq && survivor.locked().Seq == source.head().Seq
	})
	head := bare.locked().Seq
	bare.Store.Delete(store.Wholes, head)
	bare.Store.Commit()
	c.check(bare.Store.Sync())
	bare.dead = true
	c.lose = func(p packet) bool { return p.data[0] == kindStatus }
	c.until("the survivor has more", func() bool { return survivor.head().Seq > head })
	source.dead, c.lose = true, nil
	bare = c.restartProcess(bare)
	c.expect(bare.log.Head().Marks == nil && survivor.locked().Seq == head, "the case was not staged: marks %v, and locks %d and %d for %d", bare.log.Head().Marks, bare.locked().Seq, survivor.locked().Seq, head)
	c.expectProgress()
}
