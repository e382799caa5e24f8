package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// pastRestart returns the proof of a restart after a validator's lock, as release 0.3.0 made it.
func (c *cluster) pastRestart(after *node, removed ...*node) *chain.EpochProof {
	var edits []chain.Edit
	for _, n := range removed {
		edits = append(edits, removal(n.Self))
	}
	return c.OrdinaryRestartProof(after.Replica.LatestLock(), 8, edits...)
}

// upgradeWithConsent starts each of the validators again, on a folder in which release 0.3.0 has left a consent.
func (c *cluster) upgradeWithConsent(restart *chain.EpochProof, withdrawn bool, nodes []*node) {
	for i, n := range nodes {
		c.check(errors.Join(n.Store.Write(chaintest.ConsentRow(restart, withdrawn)), n.Store.Sync()))
		nodes[i] = c.restartProcess(n)
	}
}

func (c *cluster) deliver(restart *chain.EpochProof, nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		c.check(n.Replica.Epochs.Learn(restart))
	}
}

// starve lets only statuses reach these validators. They follow the rounds, and get no partial blocks.
func (c *cluster) starve(nodes ...*node) {
	c.wire, c.lose = nil, func(p packet) bool { return p.data[0] != kindStatus && slices.Contains(nodes, c.nodes[p.to]) }
}

// starveMajority stalls a chain of five. It returns three validators that hold nothing beyond their lock, and the others.
func (c *cluster) starveMajority() (kept, removed []*node) {
	proposer := c.proposerAfter(2)
	others := c.others(proposer)
	c.starve(others[:3]...)
	c.run(time.Second)
	return others[:3], []*node{proposer, others[3]}
}

// stopThree leaves three of five validators with their consents to a restart that removes the others.
func (c *cluster) stopThree() (kept, removed []*node, restart *chain.EpochProof) {
	kept, removed = c.starveMajority()
	restart = c.pastRestart(kept[0], removed...)
	c.upgradeWithConsent(restart, false, kept)
	c.lose = nil
	return kept, removed, restart
}

func TestValidatorsKeepTheConsentsInTheirFoldersWhateverTheyAreOrdered(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed, restart := c.stopThree()
	kept[0], c.attended = c.restart(kept[0]), true
	c.run(markerLifetime + time.Second)
	c.expectHalt(kept...)
	c.expect(removed[0].locked().Seq == restart.Certificate.Seq, "the old epoch has gone on")
	for _, n := range kept {
		c.expect(errors.Is(n.Replica.Epochs.Obstacle(), replica.ErrConsented), "validator %d does not say why it has stopped", n.Self)
	}
	c.deliver(restart, c.nodes...)
	c.expectProgress(kept...)
}

func TestValidatorsThatHaveStoppedVouchForNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed := c.starveMajority()
	restart, backup := c.pastRestart(kept[0], removed...), kept[2].memory.Clone()
	c.upgradeWithConsent(restart, false, kept)
	c.lose = nil
	for _, disk := range []*store.Memory{backup, new(store.Memory)} {
		c.start(kept[2].Self, disk)
		c.run(5 * time.Second)
		c.expect(removed[0].locked().Seq == restart.Certificate.Seq, "the old epoch has gone on")
	}
	c.isolate(removed...)
	c.deliver(restart, c.nodes...)
	c.attended = true
	c.expectProgress(kept[0], kept[1], c.nodes[kept[2].Self])
}

// stopOne leaves one validator with its consent, and lets the others go on.
func (c *cluster) stopOne() *node {
	stopped := c.others(c.proposerAfter(2))[:1]
	c.isolate(stopped...)
	c.wire = nil
	c.upgradeWithConsent(c.pastRestart(stopped[0]), false, stopped)
	c.expectProgress(c.others(stopped[0])...)
	c.expect(stopped[0].Replica.Epochs.Consented() == 8, "it has not stopped")
	return stopped[0]
}

func TestALockBeyondTheBaseFreesAValidatorThatStoppedForARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	stopped := c.stopOne()
	lost, survivor := c.others(stopped)[0], c.others(stopped)[1]
	id, acceptance := c.pay(lost)
	c.expectVerdict([]*node{lost}, id, acceptance, api.StateFinal)
	lost.dead, c.lose = true, nil
	c.run(2 * time.Second)
	c.expect(stopped.Replica.Epochs.Obstacle() == nil, "it is still stopped")
	c.replaceDeadAndResume() // it rejoins as usual, and one witness is too few
	c.expectVerdict([]*node{stopped, survivor}, id, acceptance, api.StateFinal)
}

func TestALaterEpochFreesAValidatorThatStoppedForARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	stopped := c.stopOne()
	running := c.others(stopped)[0]
	c.expect(c.propose(running, 1, c.rekey(running)) == nil, "the act was refused")
	c.until("the epoch begins", func() bool { return running.Network.Epoch == 1 })
	c.check(stopped.Replica.Epochs.Learn(running.Network.Proof))
	c.lose = nil
	c.expectProgress()
}

// A restart was sent, and then cancelled with an old copy of the submitter's key. Its proof turns up later.
func TestARestartThatWasCancelledCostsNoFinalBlock(t *testing.T) {
	t.Parallel()
	for _, resumed := range []bool{true, false} {
		c := newCluster(t, 5)
		kept, removed := c.starveMajority()
		restart, base := c.pastRestart(kept[0], removed...), kept[0].locked().Seq
		c.upgradeWithConsent(restart, true, kept)
		if old := kept[0].log.Raft.Last().Term; resumed {
			c.lose = func(p packet) bool { // The three hear no vote.
				return p.data[0] == kindStatus && slices.Contains(kept, c.nodes[p.to]) && c.nodes[p.from].log.Raft.Last().Term > old
			}
			c.until("another locks more", func() bool { return removed[0].locked().Seq > base })
		}
		enter := 0
		for _, n := range kept {
			if n.Replica.Epochs.Learn(restart) == nil {
				enter++
			}
		}
		c.expect((enter == len(kept)) != resumed, "resumed: %t, and %d enter the restart", resumed, enter)
	}
}

func TestACopyFromBeforeARestartDoesNotShowThatItsEpochNeverBegan(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	kept, removed, restart := c.stopThree()
	removed[0].dead, removed[1].dead, c.attended = true, true, true
	backup := kept[0].memory.Clone()
	c.deliver(restart, kept...)
	c.expectProgress()
	c.payFinally(kept[0])
	c.wire = nil
	kept = []*node{c.start(kept[0].Self, backup), c.start(kept[1].Self, new(store.Memory)), c.start(kept[2].Self, new(store.Memory))}
	c.deliver(restart, kept...)
	c.expectHalt(kept...)
}
