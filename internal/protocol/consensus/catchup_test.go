package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/store"
)

// The peers have pruned all before their snapshot, and that snapshot lies within the unlocked tail of a validator that returns.
// No later snapshot comes to its rescue, as none would if the chain were waiting for it.
func TestAValidatorCatchesUpFromASnapshotWithinItsTail(t *testing.T) {
	t.Parallel()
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
				c.until("the checkpoint is saved", func() bool { seq, _, _ := peer.Replica.Snapshots.Snapshot(); return seq > n.locked().Seq })
			}
			c.noSnapshots = true
			snapshot, _, _ := c.running()[0].Replica.Snapshots.Snapshot()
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

// briefCluster returns validators that send any payment's history in brief, and one of them that has missed some payments.
func briefCluster(t *testing.T) (c *cluster, away *node, ids []chain.ID) {
	t.Helper()
	c = newCluster(t, 5)
	c.briefFrom, c.noSnapshots = 1, true
	for _, n := range c.nodes {
		c.restartProcess(n)
	}
	c.expectProgress()
	away = c.nodes[0]
	c.isolate(away)
	for range 40 {
		id, _ := c.pay(c.nodes[1])
		ids = append(ids, id)
		c.run(chain.PartialInterval)
	}
	c.run(time.Second)
	return c, away, ids
}

func (c *cluster) expectFinal(n *node, ids []chain.ID) {
	c.t.Helper()
	for _, id := range ids {
		payment, err := n.Replica.Payments.Payment(id, 0, false)
		c.expect(err == nil && payment.State == api.StateFinal, "validator %d says %s, %v", n.Self, payment.State, err)
	}
}

func TestAValidatorThatCaughtUpInBriefAnswersVotesAndPassesItOn(t *testing.T) {
	t.Parallel()
	c, away, ids := briefCluster(t)
	c.lose = nil
	c.expectProgress()
	c.expectFinal(away, ids)
	c.expect(away.Replica.History.Missing() > 0, "it does not count the blocks whose sub-blocks it lacks")

	wiped := c.start(1, new(store.Memory))
	c.lose = func(p packet) bool { return p.to == wiped.Self && p.from != away.Self && p.data[0] == kindHistory }
	c.expectProgress()
	c.expectFinal(wiped, ids)
}

// Its head then came in brief, and only that partial block's marks let it follow or propose the next.
func TestAChainThatWaitsForAValidatorGoesOnFromABriefHeadAfterARestart(t *testing.T) {
	t.Parallel()
	c, away, ids := briefCluster(t)
	c.nodes[3].dead, c.nodes[4].dead = true, true
	c.lose = func(p packet) bool { return p.data[0] == kindRaft }
	c.until("it is level", func() bool { return away.locked().Seq == c.nodes[1].locked().Seq })
	head, _ := away.Replica.Bodies.Bodiless(away.head().Seq)
	c.expect(head != nil, "its head came whole")
	c.run(10 * tick)
	c.check(away.Store.Sync())
	away, c.lose = c.restartProcess(away), func(p packet) bool { return p.data[0] == kindHistory }
	c.expectProgress()
	c.expectFinal(away, ids)
}

func TestAChainThatWaitedForAValidatorDoesNotWaitForItsStateRootToo(t *testing.T) {
	t.Parallel()
	c, away, _ := briefCluster(t)
	c.until("a block has begun", func() bool { return c.nodes[1].locked().Part == 2 })
	c.nodes[3].dead, c.nodes[4].dead = true, true
	c.run(2 * time.Second)
	signed, final := c.nodes[1].head().StateBlock, c.nodes[1].finalBlock()
	c.lose = nil
	c.until("two more blocks are final", func() bool { return away.finalBlock() >= final+2 })
	c.expect(away.locked().StateBlock == signed, "they needed the root of block %d", away.locked().StateBlock)
	c.until("no root is owed", func() bool { return away.locked().StateBlock == away.finalBlock() })
}

func TestFalseReceiptsInBriefAreNotTaken(t *testing.T) {
	t.Parallel()
	c, away, ids := briefCluster(t)
	spoiled := 0
	c.lose = func(p packet) bool {
		m, _, _ := Decode(away.Network, p.from, p.data)
		if m, ok := m.(*catchUpMessage); ok && spoiled < 2 {
			if history, ok := m.body.(*catchup.History); ok {
				if i := slices.IndexFunc(history.Receipts, func(b []byte) bool { return len(b) > 0 }); i >= 0 {
					history.Receipts[i][0] ^= 1 // paid becomes declined, in the packet itself
					spoiled++
				}
			}
		}
		return false
	}
	c.expectProgress()
	c.expect(spoiled == 2, "it took false receipts")
	c.expectFinal(away, ids)
}

// Receipts that name an account which the validator has yet to open can be checked only when their turn comes.
func TestFalseReceiptsInBriefThatCannotBeCheckedAtOnceAreNotTaken(t *testing.T) {
	t.Parallel()
	c, away, ids := briefCluster(t)
	spoiled := 0
	c.lose = func(p packet) bool {
		m, _, _ := Decode(away.Network, p.from, p.data)
		if m, ok := m.(*catchUpMessage); ok && spoiled < 2 {
			if history, ok := m.body.(*catchup.History); ok {
				if i := slices.IndexFunc(history.Receipts, func(b []byte) bool { return len(b) > 0 }); i >= 0 {
					history.Receipts[i][2] = 127 // the payer's number
					frame, err := away.Replica.DecodeReceipts(&history.Wholes[i].Header, history.Receipts[i])
					c.expect(err == nil && frame.Postponed(), "the receipts are not postponed: %v", err)
					spoiled++
				}
			}
		}
		return false
	}
	c.expectProgress()
	c.expect(spoiled == 2, "it took false receipts")
	c.expectFinal(away, ids)
}

// needsHistory returns five validators of which the last is cut off, and lacks 3,600 payments in so many partial blocks.
func needsHistory(t *testing.T, partials int) (c *cluster, behind *node) {
	t.Helper()
	c = newCluster(t, 5)
	c.noSnapshots, behind = true, c.nodes[4]
	c.isolate(behind)
	c.expectProgress(c.nodes[:4]...)
	for range partials {
		for range 3600 / partials {
			c.pay(c.nodes[0])
		}
		c.run(chain.PartialInterval)
	}
	c.run(time.Second)
	return c, behind
}

// Each link is first in, first out. So an answer holds up its sender's statuses, and the sender seems dead until the answer has arrived.
func TestAValidatorCatchesUpOverLinksThatOneAnswerFills(t *testing.T) {
	t.Parallel()
	const history, bytesPerSecond = 600_000, 50_000
	for name, partials := range map[string]int{"for 0.4 s": 30, "for 2 s": 6, "for 6 s": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, behind := needsHistory(t, partials)
			c.nodes[2].dead, c.nodes[3].dead = true, true // Now the majority needs it.
			var busyUntil [5]time.Duration
			c.lose = func(p packet) bool {
				if p.to == behind.Self {
					busyUntil[p.from] = max(busyUntil[p.from], c.now) + time.Duration(len(p.data))*time.Second/bytesPerSecond
					p.due = busyUntil[p.from] + tick
					c.wire = append(c.wire, p)
				}
				return p.to == behind.Self
			}
			began, block := c.now, c.nodes[0].head().Block
			c.within(10*time.Minute, "the majority finalizes again", func() bool { return c.nodes[0].finalBlock() > block })
			least := history * time.Second / bytesPerSecond
			c.expect(c.now-began < 2*least, "the chain stood still for %v, although one link carries the history in %v", c.now-began, least)
		})
	}
}

func TestASourceThatVanishesIsSoonReplaced(t *testing.T) {
	t.Parallel()
	c, behind := needsHistory(t, 30)
	c.nodes[3].dead = true
	var source *node
	var diedAt time.Duration
	c.lose = func(p packet) bool {
		if source == nil && p.data[0] == kindWantHistory {
			source, diedAt = c.nodes[p.to], c.now
			source.dead = true // Now the majority needs the one that is behind.
		}
		return false
	}
	locked := behind.locked().Seq
	c.until("history has come", func() bool { return behind.locked().Seq > locked })
	c.expect(c.now-diedAt < 400*time.Millisecond, "history came %v after the source had died", c.now-diedAt)
	c.expectProgress()
}

// After a cut the first request, or its answer, is often written to a connection that is about to be replaced.
func TestARequestForHistoryThatIsLostAfterACutIsSoonRepeated(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.noSnapshots = true
	away := c.others(c.proposerAfter(1))[0]
	c.isolate(away)
	c.run(3 * time.Second)
	goal, lost := c.others(away)[0].locked().Seq, false
	c.lose = func(p packet) bool {
		first := !lost && p.data[0] == wire.KindWantHistory
		lost = lost || first
		return first
	}
	c.until("the request is lost", func() bool { return lost })
	c.within(chain.SlotDuration, "it has caught up", func() bool { return away.locked().Seq >= goal })
}

// History ends at the lock. Beyond that the leader has as many partial blocks as may be unlocked, and an entry for each election.
func TestALaggardThatIsNeededGetsTheWholeTailWithoutAnotherFailover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.noSnapshots = true
	away := c.others(c.proposerAfter(1))[0]
	c.isolate(away)
	c.run(3 * time.Second)
	leader := c.proposerAfter(1)
	c.lose = func(p packet) bool { return p.data[0] == wire.KindHistory }
	c.until("it is in touch", func() bool { return away.health.Alive == 3 })
	for _, n := range c.others(leader) {
		n.dead = n != away
	}
	c.until("the tail is full", func() bool { return leader.head().Seq == leader.locked().Seq+env.MaxUnlocked })
	var held []packet
	c.lose = func(p packet) bool {
		if p.data[0] == wire.KindHistory {
			held = append(held, p)
		}
		return p.data[0] == wire.KindHistory
	}
	term := leader.log.Raft.Term()
	c.until("it is elected again", func() bool { return len(held) > 0 && leader.log.Raft.Term() > term && leader.log.Raft.Leading() })
	c.run(50 * time.Millisecond)
	c.lose, c.wire = nil, append(c.wire, held...)
	locked, before := leader.locked().Seq, c.total(failovers)
	c.within(300*time.Millisecond, "the tail is locked", func() bool { return leader.locked().Seq > locked })
	c.expect(c.total(failovers) == before, "that took another failover")
}
