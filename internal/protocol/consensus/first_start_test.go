package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/store"
)

// grow adds validators by one act each, and waits until each votes.
func (c *cluster) grow(size int) {
	c.t.Helper()
	for len(c.nodes) < size {
		v, key, epoch := chain.Validator(len(c.nodes)), c.NewValidatorKey(), c.nodes[0].Network.Epoch+1
		c.expect(c.propose(c.nodes[0], 1, chain.Edit{Kind: chain.AddValidator, Validator: v, Key: key.Public(), Address: "h:1"}) == nil, "the act was refused")
		c.lose = func(p packet) bool { return p.to >= v }
		c.untilEpoch(epoch)
		memory := new(store.Memory)
		c.check(c.open(store.New(memory)).Epochs.Learn(c.nodes[0].Network.ProofsAfter(0)...))
		c.ValidatorKeys, c.nodes, c.lose = append(c.ValidatorKeys[:v:v], key), append(c.nodes, nil), nil
		c.start(v, memory)
		c.expectProgress()
	}
}

func (c *cluster) expectNoChain(nodes ...*node) {
	c.t.Helper()
	c.run(5 * time.Second)
	for _, n := range nodes {
		c.expect(n.log.Raft.Last().Term.Round() == 0 && !n.election.Rejoined(), "validator %d has begun a chain", n.Self)
	}
}

func TestAChainBeginsOnlyOnAnOrderWithEveryFounderInTouch(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2, 4, 5} {
		c := unstartedCluster(t, size)
		for v := range size {
			c.start(chain.Validator(v), new(store.Memory))
		}
		c.expectNoChain(c.nodes...)
		c.expect(errors.Is(c.nodes[0].Resume(recovery.Order{}), recovery.ErrRefused), "an order for epoch 0 begins a chain")
		c.nodes[1].paused = true
		c.run(time.Second)
		c.expect(c.nodes[0].Resume(recovery.Order{First: true}) != nil, "the order was taken")
		c.nodes[1].paused = false
		c.order(c.nodes[0], recovery.Order{First: true})
		c.expectProgress()
	}
}

// Before the first lock any founder may lose its power or its disk, and at worst the order is needed again.
func TestAFirstStartCanBeFinishedAfterAnyInterruption(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < time.Second; after += after/2 + tick {
		for _, struck := range []int{1, 2, 3} {
			c := unstartedCluster(t, 3)
			c.begin()
			for _, n := range c.nodes {
				n.delay = time.Duration(n.Self) * 10 * time.Millisecond
			}
			c.run(after)
			for _, n := range c.nodes[:struck] {
				if c.wire = nil; len(c.held) == 1 {
					n.memory = new(store.Memory)
				}
				c.restart(n)
			}
			c.run(2 * time.Second)
			if wait := c.nodes[0].View().Wait; wait.Waiting() {
				c.order(c.nodes[0], recovery.Order{First: wait.NoChain})
			}
			c.expectProgress()
		}
	}
}

// The first leader loses its disk while its entries are on their way. Nobody shows any, so the order is given again.
// Its vote for them still counts, so it must not help to elect a leader who lacks them.
func TestAFounderThatGetsASecondOrderHasNoProvenDisk(t *testing.T) {
	t.Parallel()
	c := unstartedCluster(t, 3)
	c.begin()
	var leader *node
	c.lose = func(p packet) bool {
		if leader == nil && p.isRaft(raftlog.KindAppend) {
			leader = c.nodes[p.from]
		}
		return leader != nil && p.from == leader.Self
	}
	c.until("there is a leader", func() bool { return leader != nil })
	holder, other := c.others(leader)[0], c.others(leader)[1]
	c.lose = func(p packet) bool {
		return p.from == leader.Self && (p.to == other.Self || !p.isRaft(raftlog.KindAppend))
	}
	holder.diskHangs = true
	c.until("one follower has an entry", func() bool { return holder.log.Raft.Last().Term.Round() > 0 })

	again := c.start(leader.Self, new(store.Memory))
	c.lose, c.wire = nil, nil
	for range time.Second / tick {
		_ = again.Resume(recovery.Order{First: true}) // The command repeats an order that is not taken.
		c.step()
	}
	holder.paused = true
	c.run(5 * time.Second)
	c.expect(other.locked().Seq == 0, "two founders went on without the one that holds the first entries")

	holder.paused, holder.diskHangs, c.attended = false, false, true
	c.expectProgress()
}

func TestAMajorityOfEmptyDisksNeverGoesOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.isolate(c.nodes[2])
	c.expectProgress(c.nodes[:2]...)
	c.start(0, new(store.Memory))
	c.start(1, new(store.Memory))
	c.lose, c.wire = nil, nil
	c.untilWait(c.nodes[0], recovery.DisksLost)
	c.run(time.Second)
	for _, n := range c.nodes {
		c.expect(n.Resume(recovery.Order{}) != nil && n.Resume(recovery.Order{First: true}) != nil, "validator %d takes an order", n.Self)
	}
	c.expectHalt(c.nodes[:2]...)
}

// The validators of the genesis have become a minority. With one more they finalize a payment, and then forget everything while cut off.
// Whatever they do among themselves, they must not help those who never saw the payment to go on without it.
func TestFoundersThatForgetUndoNothing(t *testing.T) {
	t.Parallel()
	rejoined := func(n *node) bool { return n.election.Rejoined() }
	voting := func(n *node) bool { return n.View().Voting }
	for name, test := range map[string]struct {
		backups bool
		// They hear of the present epoch once a mistaken order has brought them all this far, or else have stood still for a while.
		reached        func(*node) bool
		restartProcess bool
	}{
		"empty disks":                            {},
		"begun again, before a lock":             {reached: rejoined},
		"begun again, and restarted":             {reached: rejoined, restartProcess: true},
		"begun again, with a chain of their own": {reached: voting},
		"backups, before a lock":                 {backups: true, reached: rejoined},
		"backups, with a chain of their own":     {backups: true, reached: voting},
	} {
		for _, size := range []int{1, 2, 3} {
			t.Run(fmt.Sprint(name, "/", size), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, size)
				var backups []*store.Memory
				for _, n := range c.nodes {
					backups = append(backups, n.memory.Clone())
				}
				c.run(3 * time.Second) // so that a chain of their own is shorter than epoch 0
				c.grow(2*size + 1)
				founders, knower, unaware := c.nodes[:size], c.nodes[size], c.nodes[size+1:]
				c.isolate(unaware...)
				c.run(2 * time.Second)
				id, acceptance := c.pay(knower)
				c.expectVerdict([]*node{knower}, id, acceptance, api.StateFinal)

				knower.paused, c.allowForks, c.wire = true, true, nil
				for v := range founders {
					if !test.backups {
						backups[v] = new(store.Memory)
					}
					c.start(chain.Validator(v), backups[v])
				}
				if c.isolate(founders...); test.reached == nil {
					c.expectNoChain(founders...)
				} else {
					c.order(founders[0], recovery.Order{First: !test.backups})
					c.until("the founders have found each other", func() bool {
						return !slices.ContainsFunc(founders, func(n *node) bool { return !test.reached(n) })
					})
				}
				for _, n := range founders {
					if test.restartProcess {
						c.advance(n)
						n = c.restartProcess(n)
					}
					c.check(n.Replica.Epochs.Learn(knower.Network.ProofsAfter(0)...))
				}
				c.step()
				c.lose = func(p packet) bool {
					c.expect(int(p.from) >= size || p.data[0] != kindRaft, "founder %d takes part in the real epoch", p.from)
					return false
				}
				c.run(5 * time.Second)
				c.lose = nil
				for _, n := range unaware {
					for v, p := range n.heard[:size] {
						c.expect(p.state.Trust < chainlog.DiskProven, "founder %d would count as a witness that remembers", v)
					}
					c.expect(n.locked().Seq < knower.locked().Seq, "validator %d went on without the only one that remembers", n.Self)
				}

				knower.paused = false
				c.expectProgress(c.nodes[size:]...)
				c.expectVerdict(c.nodes[size:], id, acceptance, api.StateFinal)
			})
		}
	}
}

// A founder that has rejoined on a second chain can be sent the real history before it hears of the next epoch.
// It then holds that epoch's base, but remembers nothing of what it has said there.
func TestHoldingTheBaseCarriesNothingIntoAnEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.noSnapshots = true
	c.expect(c.propose(c.nodes[0], 1, chain.Edit{Kind: chain.MoveValidator, Validator: 1, Address: "h:1"}) == nil, "the act was refused")
	c.until("validator 1 has locked the base", func() bool { return c.nodes[1].Network.Epoch == 1 })
	c.check(c.nodes[1].Store.Sync())
	atBase := c.nodes[1].memory.Clone()
	c.expectProgress()

	c.allowForks, c.wire = true, nil
	c.begin()
	forgetful := c.nodes[0]
	c.until("validator 0 has rejoined", forgetful.election.Rejoined)
	c.start(1, atBase)
	c.wire, c.lose = nil, func(p packet) bool { return p.data[0] == kindEpochs }
	c.until("it is in epoch 1", func() bool { return forgetful.Network.Epoch == 1 })
	c.expect(forgetful.log.Trust < chainlog.DiskProven, "it is a sure witness of epoch 1")
}

func TestALoneFounderOnABackupWaitsForACallBeforeItGoesOn(t *testing.T) {
	c := newCluster(t, 1)
	backup := c.nodes[0].memory.Clone()
	c.grow(3)
	founder := c.start(0, backup)
	founder.AwaitCalls(c.now + 2*time.Second)
	c.isolate(founder)
	c.run(1900 * time.Millisecond)
	c.expect(!founder.election.Rejoined(), "it carries on epoch 0")
	c.check(founder.Replica.Epochs.Learn(c.nodes[1].Network.ProofsAfter(0)...))
	c.lose = nil
	c.expectProgress()
}

// The founders stand for a second chain, of which later validators have yet to tell them.
func TestAnEmptyDiskWaitsForACallBeforeItFetchesFromFounders(t *testing.T) {
	for name, test := range map[string]struct {
		size, away int
		waits      bool
	}{"a small committee": {3, 0, true}, "a minority": {5, 3, true}, "a large committee that runs": {5, 0, false}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, test.size)
			c.run(3 * time.Second)
			c.lose = func(p packet) bool { return int(max(p.from, p.to)) >= test.size-test.away }
			emptied := c.start(0, new(store.Memory))
			emptied.AwaitCalls(c.now + 2*time.Second)
			c.run(1900 * time.Millisecond)
			c.expect((emptied.log.Locked().Seq == 0) == test.waits, "it has fetched up to %d", emptied.log.Locked().Seq)
			c.expect(!test.waits || !emptied.View().Stranded, "it asks its callers for history")
			c.until("it has fetched", func() bool { return emptied.log.Locked().Seq > 0 })
		})
	}
}

func TestStrangersWhoPutOffTheWaitForCallsDoNotKeepALargeCommitteeHalted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.run(3 * time.Second)
	emptied := []*node{c.start(2, new(store.Memory)), c.start(3, new(store.Memory))}
	for range 10 {
		for _, n := range emptied {
			n.AwaitCalls(c.now + 2*time.Second)
		}
		c.run(time.Second)
	}
	for _, n := range emptied {
		c.expect(n.View().Voting, "validator %d does not vote, and has fetched up to %d", n.Self, n.log.Locked().Seq)
	}
}

func TestAnActCannotAddAMajorityOfEmptyDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	var edits []chain.Edit
	for v := range chain.Validator(3) {
		edits = append(edits, chain.Edit{Kind: chain.AddValidator, Validator: 2 + v, Key: c.NewValidatorKey().Public(), Address: "h:1"})
		change := chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 1, Edits: edits}}
		_, err := change.Seats(c.nodes[0].Network.Committee)
		c.expect((err == nil) == (len(edits) <= 2), "adding %d to 2 gives %v", len(edits), err)
	}
}

// Founders that were emptied one at a time would otherwise fetch a second chain back from each other.
func TestAnEmptyDiskTakesItsFirstHistoryOnlyFromAPeerThatHasTheBase(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.grow(4)
	network := c.nodes[0].Network
	short, whole := &status{locked: network.Base.Seq - 1}, &status{locked: network.Base.Seq}
	short.state.Term, whole.state.Term = c.nodes[0].log.Raft.Term(), c.nodes[0].log.Raft.Term()

	emptied := c.start(1, new(store.Memory))
	c.expect(!short.mayFillEmptyDisk(emptied.Network), "it would fetch before it knows the peer's epoch")
	c.check(emptied.Replica.Epochs.Learn(network.ProofsAfter(0)...))
	emptied.followEpoch()
	c.expect(!short.mayFillEmptyDisk(emptied.Network), "it would fetch from a peer that lacks the base")
	c.expect(whole.mayFillEmptyDisk(emptied.Network), "it would not fetch from one that has it")
	c.expectProgress()
}

func TestAnEmptyDiskWaitsForTheBaseOnlyUntilAPeerHasIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	behind, holders := c.nodes[4], c.nodes[:3]
	c.isolate(behind)
	c.expectProgress(holders...)
	c.expect(c.offerMove(holders[0]) == nil, "the act was refused")
	c.until("the epoch has locked something", func() bool { return holders[0].locked().Term.Epoch() == 1 })
	for _, n := range holders {
		n.paused = true
	}
	c.check(behind.Replica.Epochs.Learn(holders[0].Network.Proof))
	c.run(time.Second)

	c.lose, c.wire = nil, nil
	emptied := c.start(3, new(store.Memory))
	c.run(3 * time.Second)
	c.expect(emptied.Network.Epoch == 1, "it has not asked for the epoch")
	c.expect(emptied.locked().Seq == 0, "it has fetched from a peer that lacks the base")
	c.expect(emptied.View().Stranded, "it would not ask a node without a seat")

	for _, n := range holders {
		n.paused = false
	}
	c.expectProgress()
}
