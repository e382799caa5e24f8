package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/store"
)

// expectHalt runs for a while, in which none of the validators may lock anything.
func (c *cluster) expectHalt(nodes ...*node) {
	c.t.Helper()
	c.expect(c.standsStill(), "the chain has gone on")
	for _, n := range nodes {
		c.expect(!n.View().Voting, "validator %d votes", n.Self)
	}
}

// expectKnownHalt is expectHalt for a wait that is a known issue.
func (c *cluster) expectKnownHalt(waiting *node) {
	c.t.Helper()
	knownissue.Expect(c.t, "the chain waits for a validator that runs", c.standsStill() && !waiting.View().Voting)
}

// standsStill runs for a while, and reports whether nothing was locked.
func (c *cluster) standsStill() bool {
	c.run(time.Second) // for the history that some have locked to reach the rest
	locked := len(c.locked)
	c.run(8 * time.Second)
	return len(c.locked) == locked
}

// A bare majority finalizes a purchase alone. As many of them as the promise allows then restart
// from a backup, and can reach only those that never saw it.
func TestOldDisksOfAMinorityUndoNothing(t *testing.T) {
	t.Parallel()
	for name, keepsMarker := range map[string]bool{"after a reboot": false, "with the host's memory intact": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7)
			c.run(time.Second)
			backups := []*store.Memory{c.nodes[0].memory.Clone(), c.nodes[1].memory.Clone(), c.nodes[2].memory.Clone()}
			c.isolate(c.nodes[:4]...)
			c.run(2 * time.Second)
			id, acceptance := c.pay(c.nodes[3])
			c.expectVerdict(c.nodes[3:4], id, acceptance, api.StateFinal)
			for v, backup := range backups {
				if n := c.nodes[v]; keepsMarker {
					c.startAfter(n.asPredecessor(), n.Self, backup)
				} else {
					c.start(n.Self, backup)
				}
			}
			c.isolate(c.nodes[3])
			c.expectHalt(c.nodes[:3]...)

			wait := c.nodes[0].View().Wait
			c.expect(wait.Missing == 1 && slices.Equal(wait.Absent, []chain.Validator{3}) && slices.Equal(wait.Unsure, []chain.Validator{0, 1, 2}), "it waits for %+v", wait)

			c.lose = nil
			c.expectProgress()
			c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
			c.expect(!c.nodes[0].View().Wait.Waiting(), "it still waits")
		})
	}
}

func bareMajority(t *testing.T) *cluster {
	c := newCluster(t, 7)
	for _, n := range c.nodes[4:] {
		n.dead = true
	}
	c.expectProgress()
	return c
}

func TestABareMajorityCarriesOnWhenItsProcessesRestart(t *testing.T) {
	t.Parallel()
	for _, restarts := range []int{2, 4} {
		c := bareMajority(t)
		for range 2 { // the second time, they have not yet rejoined
			for _, n := range c.nodes[:restarts] {
				c.restartProcess(n)
			}
			c.run(20 * time.Millisecond)
		}
		c.expectProgress()
	}
}

func TestARestartDoesNotMakeAnUnprovenDiskProven(t *testing.T) {
	t.Parallel()
	c := bareMajority(t)
	for _, n := range c.nodes[:2] {
		c.restart(n)
	}
	c.run(time.Second)
	for _, n := range c.nodes[:2] {
		c.restartProcess(n)
	}
	c.expectHalt(c.nodes[:2]...)
}

func TestAColdStartGoesOnWithEmptyDisksInPlaceOfLostHosts(t *testing.T) {
	t.Parallel()
	c := bareMajority(t)
	id, acceptance := c.pay(c.nodes[0])
	c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
	for _, n := range c.running() {
		c.restart(n)
	}
	c.expectHalt(c.running()...)
	c.replaceDeadAndResume()
	c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
}

// Validators 1 and 2 reboot while 3 and 4 are cut off, so the chain must wait. Later 1 and 2 fail, and the cut heals.
func TestAMajorityResumesAtOnceAfterALongWaitForWitnesses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.isolate(c.nodes[3:]...)
	c.expectProgress(c.nodes[:3]...)
	c.restart(c.nodes[1])
	c.restart(c.nodes[2])
	c.isolate(c.nodes[3:]...)
	c.run(5 * time.Second)
	round := c.nodes[0].log.Raft.Term().Round()
	c.run(time.Minute)
	risen := c.nodes[0].log.Raft.Term().Round() - round

	c.nodes[1].dead, c.nodes[2].dead, c.lose = true, true, nil
	healed := c.now
	c.within(time.Hour, "someone proposes", func() bool { return c.nodes[0].head().Term.Round() > round })
	c.expectProgress()
	c.expect(c.now-healed < 5*time.Second, "a connected majority with sound disks finalized nothing for %v", c.now-healed)
	c.expect(risen == 0, "%d rounds were opened in which no election could be held", risen)
}
