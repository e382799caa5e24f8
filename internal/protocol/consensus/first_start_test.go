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
		c.check(c.open(store.New(memory)).Learn(c.nodes[0].Network.ProofsAfter(0)...))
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

func TestAChainBeginsOnlyWhenEveryFounderHasPermission(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 2, 4, 5} {
		c := unstartedCluster(t, size)
		last := chain.Validator(size - 1)
		for v := range last {
			c.start(v, c.preparedDisk())
		}
		forgotten := c.start(last, new(store.Memory))
		c.expect(forgotten.TrustDisk() != nil, "the order was taken")
		c.expectNoChain(c.nodes...)
		for _, n := range c.nodes {
			wait := n.View().Wait
			c.expect(wait.Missing > 0 && wait.NoChain && slices.Equal(wait.Empty, []chain.Validator{last}), "of %d, validator %d waits for %+v", size, n.Self, wait)
		}

		c.check(chainlog.PermitFirstStart(forgotten.Store))
		prepared := c.restart(forgotten)
		prepared.paused = true
		c.expectNoChain(c.nodes...)
		prepared.paused = false
		c.expectProgress()
		for _, n := range c.nodes {
			c.expect(errors.Is(chainlog.PermitFirstStart(n.Store), chainlog.ErrDiskUsed), "a disk that has been used was prepared again")
		}
	}
}

// The founders use their permissions at different moments, and any of them may stop in between.
func TestAFirstStartSurvivesARebootAtAnyMoment(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < time.Second; after += after/4 + tick {
		for _, rebooted := range []int{1, 2, 3} {
			c := unstartedCluster(t, 3)
			for v := range chain.Validator(3) {
				c.start(v, c.preparedDisk()).delay = time.Duration(v) * 10 * time.Millisecond
			}
			c.run(after)
			for _, n := range c.nodes[:rebooted] {
				c.restart(n)
			}
			c.expectProgress()
		}
	}
}

// The first leader loses its disk while its entries are on their way. Nobody shows any, so it is prepared again.
// Its vote for them still counts, so it must not help to elect a leader who lacks them.
func TestAFounderPreparedAgainHasNoProvenDisk(t *testing.T) {
	t.Parallel()
	c := unstartedCluster(t, 3)
	for v := range chain.Validator(3) {
		c.start(v, c.preparedDisk())
	}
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

	again := c.start(leader.Self, c.preparedDisk())
	c.lose, c.wire = nil, nil
	c.until("it has used its permission", func() bool { return again.log.Trust > chainlog.DiskNew })
	holder.paused = true
	c.run(5 * time.Second)
	c.expect(other.locked().Seq == 0, "two founders went on without the one that holds the first entries")

	holder.paused, holder.diskHangs = false, false
	c.expectProgress()
}

// The first entry voids the permission of a founder that has not used it. If another disk is then lost, only one is not empty.
func TestOperatorsCanEndAWaitBeforeTheFirstLock(t *testing.T) {
	t.Parallel()
	c := unstartedCluster(t, 3)
	for v := range chain.Validator(3) {
		c.start(v, c.preparedDisk())
	}
	late := c.nodes[2]
	c.lose = func(p packet) bool {
		return p.to == late.Self && p.from == 1 && c.now > tick || p.isRaft(raftlog.KindAppend)
	}
	c.until("there is a leader", func() bool { return c.nodes[0].log.Raft.Leading() || c.nodes[1].log.Raft.Leading() })
	lost := c.nodes[0]
	if lost.log.Raft.Leading() {
		lost = c.nodes[1]
	}
	c.start(lost.Self, new(store.Memory))
	c.lose, c.wire = nil, nil
	c.run(5 * time.Second)
	wait := late.View().Wait
	c.expect(late.locked().Seq == 0 && wait.Missing > 0 && !wait.NoChain, "it waits for %+v", wait)

	c.check(late.TrustDisk())
	c.expectProgress()
}

func TestASignOfTheChainVoidsThePermissionForGood(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.lose = func(p packet) bool { return p.from == 0 || p.to == 0 && p.data[0] != kindStatus }
	mistaken := c.start(0, c.preparedDisk())
	c.run(time.Second)

	c.lose = nil
	c.restart(mistaken)
	c.start(1, c.preparedDisk())
	c.start(2, c.preparedDisk())
	c.wire = nil
	c.expectNoChain(c.nodes...)
}

func TestAMajorityOfEmptyDisksNeverGoesOnByItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.isolate(c.nodes[2])
	c.expectProgress(c.nodes[:2]...)
	c.start(0, new(store.Memory))
	c.start(1, new(store.Memory))
	c.lose, c.wire = nil, nil
	c.expectHalt(c.nodes[:2]...)
	wait := c.nodes[0].View().Wait
	c.expect(wait.Missing == 1 && !wait.NoChain && slices.Equal(wait.Empty, []chain.Validator{0, 1}), "it waits for %+v", wait)

	c.allowForks = true // the operator accepts the loss of what only those disks held
	c.check(c.nodes[0].TrustDisk())
	c.expectProgress()
}

// The validators of the genesis have become a minority. With one more they finalize a payment, and then forget everything while cut off.
// Whatever they do among themselves, they must not help those who never saw the payment to go on without it.
func TestFoundersThatForgetUndoNothing(t *testing.T) {
	t.Parallel()
	prepared := func(c *cluster, _ *store.Memory) *store.Memory { return c.preparedDisk() }
	backup := func(_ *cluster, backup *store.Memory) *store.Memory { return backup }
	rejoined := func(n *node) bool { return n.election.Rejoined() }
	voting := func(n *node) bool { return n.View().Voting }
	for name, test := range map[string]struct {
		disk func(*cluster, *store.Memory) *store.Memory
		// They hear of the present epoch once they have all come this far, or else have stood still for a while.
		reached        func(*node) bool
		restartProcess bool
	}{
		"empty disks":                               {disk: func(*cluster, *store.Memory) *store.Memory { return new(store.Memory) }},
		"prepared again, before a lock":             {disk: prepared, reached: rejoined},
		"prepared again, and restarted":             {disk: prepared, reached: rejoined, restartProcess: true},
		"prepared again, with a chain of their own": {disk: prepared, reached: voting},
		"backups, before a lock":                    {disk: backup, reached: rejoined},
		"backups, with a chain of their own":        {disk: backup, reached: voting},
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
					c.start(chain.Validator(v), test.disk(c, backups[v]))
				}
				if c.isolate(founders...); test.reached == nil {
					c.expectNoChain(founders...)
				} else {
					c.until("the founders have found each other", func() bool {
						return !slices.ContainsFunc(founders, func(n *node) bool { return !test.reached(n) })
					})
				}
				for _, n := range founders {
					if test.restartProcess {
						c.advance(n)
						n = c.restartProcess(n)
					}
					c.check(n.Replica.Learn(knower.Network.ProofsAfter(0)...))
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
	forgetful := c.start(0, c.preparedDisk())
	c.start(1, c.preparedDisk())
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
	c.check(founder.Replica.Learn(c.nodes[1].Network.ProofsAfter(0)...))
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
