package consensus

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/store"
)

// asArchive returns what an archive node would hold in a validator's place: no
// promises, and of its latest locked partial blocks and all after them only the headers and receipts.
func (n *node) asArchive() *store.Memory {
	disk, rows := n.memory.Clone(), []store.Change{{Key: store.Key{Table: store.Raft}}}
	for seq := n.locked().Seq - 7; seq <= n.head().Seq; seq++ {
		rows = append(rows, store.Change{Key: store.Key{Table: store.Wholes, N: seq}})
		if header, _ := n.Replica.Header(seq); seq <= n.locked().Seq {
			rows = append(rows, store.Change{Key: store.Key{Table: store.Bodiless, N: seq}, Value: header.Append(nil)})
		}
	}
	n.cluster.check(disk.Apply(rows))
	return disk
}

func TestTheChainResumesFromAnArchiveNodesFolder(t *testing.T) {
	t.Parallel()
	for _, closes := range []bool{false, true} {
		c := newCluster(t, 3)
		c.noSnapshots = true
		c.pay(c.nodes[1])
		c.until("the lock is in its place", func() bool { l := c.nodes[0].locked(); return l.Seq > 20 && l.Closes == closes })
		archive, last := c.nodes[0].asArchive(), c.nodes[0].locked().Seq
		c.wire = nil
		c.start(0, archive)
		c.start(1, archive.Clone())
		c.start(2, new(store.Memory))
		c.until("all hold what the archive did", func() bool { return c.nodes[1].locked().Seq == last && c.nodes[2].locked().Seq == last })
		c.resume()
		c.until("the chain has resumed", func() bool {
			return c.nodes[1].log.Trust == chainlog.DiskRejoined && c.nodes[1].locked().Seq > last+2*chain.PartialsPerBlock
		})
		c.expectProgress()
		id, acceptance := c.pay(c.nodes[1])
		c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	}
}

func TestAValidatorOnAnArchiveNodesFolderFollowsAProposerThatNeedsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.until("it has some history", func() bool { return c.nodes[0].locked().Seq > 20 })
	c.nodes[1].dead = true
	c.run(chain.SlotDuration)
	last := c.nodes[0].locked().Seq
	c.start(1, c.nodes[0].asArchive())
	c.until("the chain has resumed", func() bool { return c.nodes[1].locked().Seq > last+2*chain.PartialsPerBlock })
}
