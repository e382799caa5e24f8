package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// answerCalls does what package epochsync does in the calls of a node that has no links. It needs no core of that node.
func (c *cluster) answerCalls(r *replica.Reader, s *store.Store) {
	for _, n := range c.running() {
		c.check(n.Replica.Epochs.Learn(r.Network().ProofsAfter(0)...))
		if n.Advance(); n.View().Stranded {
			c.giveHistory(n, r, s)
		}
	}
}

// giveHistory brings a stranded validator as far as another node's certificates reach.
func (c *cluster) giveHistory(n *node, r *replica.Reader, s *store.Store) {
	var assembler catchup.Assembler
	for stored := range catchup.Certified(r, s).Runs(n.locked().Seq + 1) {
		history, err := chain.Decode[catchup.History](stored.Append(nil))
		c.check(err)
		c.check(history.Check(n.Network))
		c.check(history.DecodeReceipts(n.Replica.Reader))
		run, err := assembler.Add(history)
		if c.check(err); run != nil {
			c.check(n.TakeHistory(run, history.Certificate))
		}
	}
}

// withoutSeat opens the disk of a validator that has died, as a process does that finds no seat for its key.
func (c *cluster) withoutSeat(n *node) (*replica.Reader, *store.Store) {
	s := store.New(n.memory)
	r, err := replica.Open(c.Genesis, s, replica.Options{CheckpointEvery: 4})
	c.check(err)
	return r.Reader, s
}

// dieBeforeTheLock lets a validator vote for the end of the epoch, and cuts its power before it has the others' votes.
func (c *cluster) dieBeforeTheLock(n *node) {
	lose := c.lose
	c.lose = func(p packet) bool {
		ends := p.data[0] == kindStatus && c.nodes[p.from].Replica.Head().EndsEpoch()
		return lose(p) || ends && p.to == n.Self
	}
	c.until("another knows of the epoch", func() bool {
		return slices.ContainsFunc(c.nodes, func(other *node) bool { return other.Network.Epoch == 1 })
	})
	n.memory.Crash(0)
	n.dead, c.lose = true, lose
	c.expect(n.Network.Epoch == 0 && n.epochIsOver(), "validator %d should hold the end of the epoch, without its lock", n.Self)
}

func removal(v chain.Validator) chain.Edit {
	return chain.Edit{Kind: chain.RemoveValidator, Validator: v}
}

// Two of five are removed. They and validator 0 hold the epoch's last block, and validator 0 then loses its disk.
func TestRemovedValidatorsHandOverTheLastBlock(t *testing.T) {
	t.Parallel()
	for name, locks := range map[string]bool{"that it has locked": true, "that it has only voted for": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			holder := c.nodes[3]
			c.isolate(c.nodes[1:3]...)
			c.expectProgress(c.nodes[0], holder, c.nodes[4])
			id, acceptance := c.pay(c.nodes[0])
			c.expect(c.propose(c.nodes[0], 1, removal(3), removal(4)) == nil, "the act was refused")
			r, s := holder.Replica.Reader, holder.Store
			if !locks {
				c.dieBeforeTheLock(holder)
				r, s = c.withoutSeat(holder)
			}
			c.until("the epoch has ended", func() bool { return c.nodes[0].Network.Epoch == 1 && (!locks || holder.Network.Epoch == 1) })
			c.check(r.Epochs.Learn(c.nodes[0].Network.Proof))
			c.start(0, new(store.Memory))
			holder.dead, c.nodes[4].dead, c.lose = true, true, nil
			for _, n := range c.running() {
				c.check(n.Replica.Epochs.Learn(r.Network().Proof))
			}
			c.run(2 * time.Second)
			c.expect(!c.nodes[1].hasBase(), "the new committee did not need the removed validators")

			c.answerCalls(r, s)
			c.expectProgress()
			c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
		})
	}
}

// Four of seven finalize a new key for validator 5, which dies with the last block but not its lock. The other three go back to
// old disks, and its old key is destroyed. Only the old key can say that nothing else was locked, so the chain must wait for it.
func TestAKeyThatIsRetiredBeforeItsEpochIsKnownLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.attended = true
	rekeyed, restored := c.nodes[5], []*node{c.nodes[3], c.nodes[4], c.nodes[6]}
	var backups []*store.Memory
	for _, n := range restored {
		backups = append(backups, n.memory.Clone())
	}
	c.isolate(c.nodes[:3]...)
	c.expectProgress(c.nodes[3:]...)
	c.run(2 * time.Second)
	c.until("it does not propose next", func() bool { return rekeyed.head().Closes && rekeyed.head().Next == 3 })
	edit := c.rekey(rekeyed)
	c.expect(c.propose(rekeyed, 1, edit) == nil, "the act was refused")
	c.dieBeforeTheLock(rekeyed)
	base := rekeyed.head().Header
	for i, n := range restored {
		c.start(n.Self, backups[i])
	}
	c.lose, c.wire = nil, nil

	r, s := c.withoutSeat(rekeyed)
	for range 4 {
		c.run(time.Second)
		c.answerCalls(r, s)
	}
	for _, n := range c.running() {
		c.expect(n.locked().Seq == r.Tips().Locked.Seq, "validator %d has locked %d, and the disk has certificates up to %d", n.Self, n.locked().Seq, r.Tips().Locked.Seq)
	}

	c.start(rekeyed.Self, rekeyed.memory).AddKey(c.KeyOf(edit.Key)) // the old key is put back
	c.run(markerLifetime)                                           // for a cold start that finishes a change
	c.expectProgress()
	c.expect(c.nodes[0].Network.Base.Hash == base.Hash, "the chain has gone on without the final block that ended the epoch")
}

func TestAValidatorWhosePeersCanHelpTakesNoHistoryFromOutside(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.expect(!c.nodes[0].View().Stranded, "a current validator asks for history")
	n := c.start(0, new(store.Memory))
	c.lose = func(p packet) bool { return p.data[0] == kindHistory || p.data[0] == kindSnapshotChunk }
	c.run(time.Second)
	c.expect(n.locked().Seq == 0 && !n.View().Stranded && n.TakeHistory(nil, nil) != nil, "it takes history that its peers offer too")
}
