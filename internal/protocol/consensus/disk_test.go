package consensus

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"kestrel/internal/state/store"
)

// A killed process leaves its last writes in the kernel's cache. The next process reads them, and
// tells its peers of them as if they were durable, so they must be before it says anything.
func TestWhatAValidatorReadsAtItsStartSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	follower := c.others(c.proposerAfter(1))[0]
	follower.diskHangs = true
	synced := follower.log.Raft.Last()
	c.until("it has written more than it has synced", func() bool { return follower.log.Raft.Last() != synced })

	afterKill := c.start(follower.Self, follower.memory)
	claimed := afterKill.log.Raft.Last()
	c.expect(claimed != synced, "the kill lost what was written, so this test shows nothing")

	afterPowerCut := c.restart(afterKill)
	c.expect(afterPowerCut.log.Raft.Last() == claimed, "its log ended at %v when it started, and at %v after a power cut", claimed, afterPowerCut.log.Raft.Last())
}

// unreadable is a disk on which one table cannot be read just now.
type unreadable struct {
	store.Engine
	table store.Table
}

func (u unreadable) Get(key store.Key) ([]byte, error) {
	if key.Table == u.table {
		return nil, syscall.EIO
	}
	return u.Engine.Get(key)
}

func TestAFailedReadAtAStartIsNotDamage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, table := range []store.Table{store.Raft, store.Wholes, store.Bodiless} {
		s := store.New(unreadable{c.nodes[0].memory.Clone(), table})
		_, err := New(Config{Key: c.ValidatorKeys[0], Store: s, Replica: c.open(s), Host: c.nodes[0], Log: slog.New(slog.DiscardHandler)}, c.time())
		c.expect(errors.Is(err, syscall.EIO) && !errors.Is(err, store.ErrCorrupt), "with table %d unreadable: %v", table, err)
	}
}

// A read node stores the provisional partial blocks that it shows, without their sub-blocks, and has promised nothing.
func TestAValidatorDropsTheProvisionalTailOfAReadNodesFolder(t *testing.T) {
	t.Parallel()
	for _, hadRaftRow := range []bool{false, true} { // an archive may have begun on a validator's copy
		c := newCluster(t, 3)
		n := c.nodes[0]
		oldRow, _ := n.Store.Get(store.Raft, 0)
		c.expectProgress()
		c.until("it has a provisional partial block", func() bool { return n.head().Seq > n.locked().Seq })
		locked, copied := n.locked().Seq, n.memory.Clone()
		if !hadRaftRow {
			oldRow = nil
		}
		c.check(copied.Apply([]store.Change{{Key: store.Key{Table: store.Raft}, Value: oldRow}, {Key: store.Key{Table: store.Wholes, N: locked + 1}}}))
		n = c.start(0, copied)
		c.expect(n.head().Seq == locked, "its head is %d, and its lock was %d", n.head().Seq, locked)
		c.expectProgress()
	}
}
