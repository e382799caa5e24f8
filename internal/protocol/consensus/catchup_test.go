package consensus

import (
	"testing"
	"time"

	"kestrel/internal/state/store"
)

// The peers have pruned all before their snapshot, and that snapshot lies within the unlocked tail of a validator that returns.
// No later snapshot comes to its rescue, as none would if the chain were waiting for it.
func TestAValidatorCatchesUpFromASnapshotWithinItsTail(t *testing.T) {
	for name, getTail := range map[string]func(*cluster, *node) *node{
		"the tail was kept": func(c *cluster, proposer *node) *node {
			n := c.nodes[(int(proposer.Self)+4)%5]
			c.lose = func(p packet) bool { return p.to == n.Self && p.data[0] == kindStatus }
			c.until("it has the next block's first part", func() bool { return n.head().Block > n.locked().Block })
			return n
		},
		"the tail was overruled": func(c *cluster, proposer *node) *node {
			c.isolate(proposer)
			c.until("it has closed its block alone", func() bool { return proposer.head().Closes })
			return proposer
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 5)
			c.until("a checkpoint's block begins", func() bool { return c.nodes[0].locked().Block%4 == 0 })
			n := getTail(c, c.proposerAfter(3))
			c.check(n.Store.Sync())
			n.dead, c.lose = true, nil
			for _, peer := range c.running() {
				c.until("the checkpoint is saved", func() bool { seq, _, _ := peer.Replica.Snapshot(); return seq > n.locked().Seq })
			}
			c.noSnapshots = true
			snapshot, _, _ := c.running()[0].Replica.Snapshot()
			c.expect(snapshot <= n.head().Seq, "the snapshot at %d is beyond the tail", snapshot)
			for _, peer := range c.running() {
				peer.Store.DeleteBelow(store.Wholes, snapshot)
			}
			c.run(5 * time.Second) // so that Raft no longer has those entries either
			c.restart(n)
			c.expectProgress()
		})
	}
}
