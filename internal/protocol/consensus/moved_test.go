package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/store"
)

// cutLinks loses all that is on its way, and from then on whatever passes between the first validator of a group and the others of that group.
func (c *cluster) cutLinks(groups ...[]chain.Validator) {
	c.wire = nil
	c.lose = func(p packet) bool {
		return slices.ContainsFunc(groups, func(g []chain.Validator) bool {
			return p.from == g[0] && slices.Contains(g[1:], p.to) || p.to == g[0] && slices.Contains(g[1:], p.from)
		})
	}
}

// standIn runs a validator on another host, from a copy of its disk.
func (c *cluster) standIn(home *node) *node {
	n := c.start(home.Self, home.memory.Clone())
	c.until("the stand-in votes", n.election.Rejoined)
	c.run(300 * time.Millisecond)
	return n
}

func (c *cluster) expectKeptOnceLinksHeal(id chain.ID, acceptance api.Acceptance) {
	c.t.Helper()
	c.expectHalt()
	c.lose = nil
	c.expectProgress()
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}

// Of six, three witnesses were enough for the stand-in. The two others and the old disk must not be enough for a backup.
func TestHalfOfTheValidatorsAreNoWitnessesIfOneMayHaveMoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	home, backup := c.nodes[0], c.nodes[3].memory.Clone()
	c.isolate(c.nodes[4], c.nodes[5])
	id, acceptance := c.payFinally(c.standIn(home))

	c.restartProcess(home)
	c.start(3, backup)
	c.wire = nil
	c.isolate(c.nodes[1], c.nodes[2])
	c.expectKeptOnceLinksHeal(id, acceptance)
}

// Validator 3 knows of the stand-in, and does not hear the old disk. The empty one hears that first.
func TestAnEmptyDiskBelievesAWitnessThatAPeerHasMoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	home := c.nodes[0]
	c.cutLinks([]chain.Validator{0, 4})
	standIn := c.standIn(home)
	c.isolate(c.nodes[3], c.nodes[4])
	c.run(2 * time.Second)
	id, acceptance := c.payFinally(standIn)

	c.restartProcess(home)
	emptied := c.start(2, new(store.Memory))
	away := []chain.Validator{1, 0, 2, 3, 4}
	c.cutLinks(away, []chain.Validator{3, 0, 2})
	c.run(time.Second)
	c.cutLinks(away, []chain.Validator{3, 0})
	c.expectHalt(emptied)
	c.expect(!c.nodes[0].election.Sure(), "it has not passed the word on to the old disk")
	c.expectKeptOnceLinksHeal(id, acceptance)
}

// Validators 0 and 1 both move and return. Validator 2 knows only of the first move, and is heard only by the old disk of the second.
func TestOneMovedDiskIsNoWitnessForAnother(t *testing.T) {
	t.Parallel()
	for _, found := range []func(failer, int) *cluster{newCluster, foundedByThePreviousRelease} {
		c := found(t, 5)
		first, second := c.nodes[0], c.nodes[1]
		c.cutLinks([]chain.Validator{0, 1})
		firstStandIn := c.standIn(first)
		c.cutLinks([]chain.Validator{1, 2})
		c.standIn(second)
		c.isolate(c.nodes[2], c.nodes[3])
		c.run(2 * time.Second)
		id, acceptance := c.payFinally(firstStandIn)

		c.restartProcess(first)
		c.restartProcess(second)
		c.cutLinks([]chain.Validator{4, 0, 1, 2, 3}, []chain.Validator{3, 0, 1}, []chain.Validator{2, 0})
		c.expectKeptOnceLinksHeal(id, acceptance)
	}
}

// foundedByThePreviousRelease returns a cluster whose first incarnations have no ids.
func foundedByThePreviousRelease(t failer, size int) *cluster {
	c := unstartedCluster(t, size)
	for v := range size {
		c.start(chain.Validator(v), new(store.Memory)).log.Incarnation.ID = 0
	}
	c.order(c.nodes[0], recovery.Order{First: true})
	c.expectProgress()
	return c
}

// The first incarnation of a founder of the previous release needs no receipts, so it would take a silent peer for a witness.
func TestAWitnessThatHasJustRebootedTellsAFounderOfItsStandInAtOnce(t *testing.T) {
	t.Parallel()
	c := foundedByThePreviousRelease(t, 4)
	home, knower := c.nodes[0], c.nodes[2]
	c.start(0, home.memory.Clone())
	c.until("the witness has saved the stand-in", func() bool {
		seen, durable := knower.log.Sighted(0)
		return durable && seen.ID != 0
	})
	returned := c.restartProcess(home)
	c.wire = nil
	c.isolate(returned, c.restart(knower))
	c.within(time.Second, "the old disk is in doubt", func() bool { return !returned.election.Sure() })
}

func TestHalfOfTheValidatorsAreWitnessesEnoughIfTheyHaveAnchors(t *testing.T) {
	t.Parallel()
	c := unstartedWithAnchors(t, 6)
	c.Network = chaintest.NewNetworkIn(chain.LatestProtocol, 6, 8, firstSlot)
	c.begin()
	c.expectProgress()
	c.blackOut(0, 4, 5)
	c.start(3, new(store.Memory))
	c.expectProgress()
}

// As above, but the restarted or the rebooted disk is old. Only the other of them still has the payment, and nothing but its statuses gets through.
func TestOneOldAndOneEmptyDiskOfSixUndoNothing(t *testing.T) {
	t.Parallel()
	for _, old := range []string{"moved", "moved after a reboot", "restored"} {
		c := newCluster(t, 6)
		if old == "moved after a reboot" {
			c.restart(c.nodes[2])
			c.expectProgress()
		}
		home, backup := c.nodes[2], c.nodes[3].memory.Clone()
		c.isolate(c.nodes[0], c.nodes[1])
		if c.run(time.Second); old != "restored" {
			c.standIn(home)
		}
		id, acceptance := c.payFinally(c.nodes[5])

		holder := chain.Validator(3)
		if c.restartProcess(home); old == "restored" {
			holder = 2
			c.start(3, backup)
		} else {
			c.restart(c.nodes[3])
		}
		c.start(4, new(store.Memory))
		c.nodes[5].dead, c.wire = true, nil
		c.lose = func(p packet) bool { return (p.from == holder || p.to == holder) && p.data[0] != kindStatus }
		c.run(5 * time.Second)
		c.nodes[5].dead = false
		c.lose = func(p packet) bool { return p.data[0] != kindStatus }
		c.expectKeptOnceLinksHeal(id, acceptance)
	}
}

func TestACopyIsNoWitnessBesideAMovedDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	home, backup := c.nodes[0], c.nodes[1].memory.Clone()
	c.isolate(c.nodes[3])
	id, acceptance := c.payFinally(c.standIn(home))

	c.restartProcess(home)
	c.start(1, backup)
	c.wire = nil
	c.isolate(c.nodes[2])
	c.run(5 * time.Second)
	c.expectKeptOnceLinksHeal(id, acceptance)
}

// If both rebooted disks were backups, more would be lost than the promise allows. Nothing is staked on that.
func TestAnEmptyDiskCountsForNothingBesideTwoRebootedOnes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.nodes[5].dead = true
	c.restart(c.nodes[2])
	c.restart(c.nodes[3])
	c.start(4, new(store.Memory))
	c.expectHalt(c.nodes[2:5]...)
}

// Only validators 1 to 3 know of the stand-in. Once two of them are removed, the old disk and validator 4 are a majority.
func TestAMarkerProvesNothingToACommitteeWithOtherMembers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	home := c.nodes[0]
	c.cutLinks([]chain.Validator{0, 4})
	standIn := c.standIn(home)
	refusal := c.propose(c.nodes[3], home.Network.Protocol, chain.Edit{Kind: chain.RemoveValidator, Validator: 1}, chain.Edit{Kind: chain.RemoveValidator, Validator: 2})
	c.expect(refusal == nil, "the change is refused: %v", refusal)
	c.untilEpoch(1)
	c.nodes[1].dead, c.nodes[2].dead = true, true
	c.isolate(c.nodes[4])
	c.run(2 * time.Second)
	id, acceptance := c.payFinally(standIn)

	c.restartProcess(home)
	c.cutLinks([]chain.Validator{3, 0, 4})
	c.expectHalt()
	c.lose = nil
	c.expectProgress()
	c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
}

// Without one, a process that was only stopped looks just like the old host.
func TestAnAnchorProvesADiskAcrossAChangeOfMembers(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 4)
	stopped := c.nodes[1]
	stopped.dead = true
	c.run(time.Second)
	c.removeLast()
	c.run(time.Second)
	c.nodes[2].dead = true
	c.expectProgress(c.restart(stopped))
}

func TestCrashesJustAsTheMembersChangeNeedNoOrder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.removeLast()
	for _, n := range c.nodes {
		c.restartProcess(n)
	}
	c.expectProgress(c.nodes[:4]...)
}

// removeLast returns as soon as all know that the last founder has been removed.
func (c *cluster) removeLast() {
	c.t.Helper()
	refusal := c.propose(c.nodes[0], c.nodes[0].Network.Protocol, chain.Edit{Kind: chain.RemoveValidator, Validator: chain.Validator(len(c.nodes) - 1)})
	c.expect(refusal == nil, "the change is refused: %v", refusal)
	c.untilEpoch(1)
}

// Validator 1 alone hears a majority, and cannot vote until the other two do.
func TestAMajorityWithAnchorsRestartsAcrossACutLink(t *testing.T) {
	t.Parallel()
	for _, restarted := range [][]int{{0, 1, 2}, {0, 1}} {
		c := anchoredCluster(t, 5)
		c.nodes[3].dead, c.nodes[4].dead = true, true
		c.cutLinks([]chain.Validator{0, 2})
		c.expectProgress(c.nodes[1])
		for _, v := range restarted {
			c.restart(c.nodes[v])
		}
		c.expectProgress(c.nodes[1])
		c.lose = nil
		c.expectProgress()
	}
}

// Without an anchor, its one witness could not rule out that another machine has had the seat meanwhile.
func TestAValidatorWithAnAnchorRejoinsBehindACutLink(t *testing.T) {
	t.Parallel()
	for _, restart := range []func(*cluster, *node) *node{(*cluster).restartProcess, (*cluster).restart} {
		c := anchoredCluster(t, 5)
		c.nodes[3].dead, c.nodes[4].dead = true, true
		c.cutLinks([]chain.Validator{0, 2})
		c.expectProgress(c.nodes[1])
		restart(c, c.nodes[0])
		c.expectProgress(c.nodes[1])
		c.lose = nil
		c.expectProgress()
	}
}
