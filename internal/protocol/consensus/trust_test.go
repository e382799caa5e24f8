package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/store"
)

// payFinally pays through a validator's lane, and runs until that validator knows the payment to be final.
func (c *cluster) payFinally(n *node) (chain.ID, api.Acceptance) {
	c.t.Helper()
	c.expectProgress(n)
	id, acceptance := c.pay(n)
	c.expectVerdict([]*node{n}, id, acceptance, api.StateFinal)
	return id, acceptance
}

// restartWithKey starts another process with a new key, which has heard from a peer of the epoch that names it.
func (c *cluster) restartWithKey(n *node, key chain.PrivateKey, peer *node) *node {
	n.memory.Crash(0)
	s := store.New(n.memory)
	c.check(errors.Join(c.open(s).Epochs.Learn(peer.Network.ProofsAfter(0)...), s.Sync()))
	c.ValidatorKeys[n.Self] = key
	return c.restartProcess(n)
}

// Validator 0 is cut off while a stand-in with another key has its seat. It is then given that key, and finds only the validator that is behind.
// After a short absence it relies on its disk, as after a short stop, but cannot find witnesses who do not know better.
func TestADiskThatMissedAStandInIsOld(t *testing.T) {
	t.Parallel()
	for name, giveKey := range map[string]func(*cluster, *node, chain.PrivateKey) *node{
		"as its next key": func(_ *cluster, n *node, key chain.PrivateKey) *node { n.AddKey(key); return n },
		"at a new start":  func(c *cluster, n *node, key chain.PrivateKey) *node { return c.restartWithKey(n, key, c.nodes[1]) },
	} {
		for _, away := range []time.Duration{0, markerLifetime} {
			t.Run(fmt.Sprint(name, " after ", away), func(t *testing.T) {
				c := newCluster(t, 3)
				home, knower, behind, edit := c.nodes[0], c.nodes[1], c.nodes[2], c.Rekey(0)
				home.dead = true
				c.expectProgress()
				c.expect(c.propose(knower, 1, edit) == nil, "the act was refused")
				c.untilEpoch(1)
				c.ValidatorKeys[0] = c.KeyOf(edit.Key)
				memory := new(store.Memory)
				c.check(c.open(store.New(memory)).Epochs.Learn(knower.Network.ProofsAfter(0)...))
				c.start(0, memory)
				c.expectProgress()
				c.run(away)
				c.isolate(behind)
				c.run(time.Second)
				id, acceptance := c.payFinally(knower)

				c.nodes[0], home.dead, c.wire = home, false, nil
				home.SetTime(c.time())
				home = giveKey(c, home, c.KeyOf(edit.Key))
				c.check(home.Replica.Epochs.Learn(knower.Network.ProofsAfter(0)...))
				home.Advance()
				c.expect(!home.election.Rejoined() && (away == 0 || !home.election.Sure()), "it relies on its disk")
				c.isolate(knower)
				c.expectHalt(home)
				c.lose = nil
				c.expectProgress()
				c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
				c.payFinally(home)
			})
		}
	}
}

func TestAValidatorThatMissedItsRemovalOpensANewLane(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	away := c.nodes[2]
	c.isolate(away)
	c.expectProgress(c.others(away)...)
	for i, key := range []chain.PublicKey{c.NewValidatorKey().Public(), away.Key.Public()} {
		remove, add := chain.Edit{Kind: chain.RemoveValidator, Validator: 2}, chain.Edit{Kind: chain.AddValidator, Validator: 2, Key: key, Address: "h:1"}
		c.expect(c.propose(c.nodes[0], 1, remove, add) == nil, "the act was refused")
		c.until("the epoch has a lock", func() bool { return int(c.nodes[0].locked().Term.Epoch()) > i })
		c.expectProgress(c.others(away)...)
	}
	c.check(away.Replica.Epochs.Learn(c.nodes[0].Network.ProofsAfter(0)...))
	c.lose = nil
	c.expectProgress()
	_, acceptance := c.payFinally(away)
	c.expect(chain.Round(acceptance.Mark.Epoch).Epoch() == 2, "its mark %v may be below the stand-in's", acceptance.Mark)
}

func TestAKeyThatCameInTimeStaysSoAcrossARestartOfTheProcess(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	n := c.nodes[0]
	edit := c.rekey(n)
	c.expectProgress()
	n.dead = true
	c.expectProgress()
	c.expect(c.propose(c.nodes[1], 1, edit) == nil, "the act was refused")
	c.untilEpoch(1)
	c.nodes[2].dead = true
	c.restartWithKey(n, c.KeyOf(edit.Key), c.nodes[1])
	c.expectProgress()
}

// Validator 0 runs on another host for a moment. Its first host then has a disk and a marker that agree, and are both old.
func TestPeersKnowThatAnotherMachineHasHadTheSeat(t *testing.T) {
	t.Parallel()
	for _, later := range []bool{false, true} { // if so, the first host has rebooted once, and the witness restarts too
		c := newCluster(t, 3)
		if later {
			c.restart(c.nodes[0])
			c.expectProgress()
		}
		home, knower := c.nodes[0], c.nodes[1]
		c.start(0, home.memory.Clone())
		c.expectProgress()
		c.isolate(c.nodes[2])
		c.run(time.Second)
		id, acceptance := c.payFinally(knower)

		if c.restartProcess(home); later {
			c.restartProcess(c.nodes[2])
		}
		c.wire = nil
		c.isolate(knower)
		c.expectHalt(c.nodes[0])
		c.lose = nil
		c.expectProgress()
		c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	}
}

func TestAPeerThatMissedARebootStillBelievesTheDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.isolate(c.nodes[4])
	c.restart(c.nodes[0])
	c.expectProgress(c.nodes[:4]...)
	c.nodes[2].dead, c.nodes[3].dead, c.lose = true, true, nil
	c.restartProcess(c.nodes[0])
	c.expectProgress()
}

func TestOneOfTwoIsNotItsOwnWitness(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	backup := c.nodes[0].memory.Clone()
	c.run(5 * time.Second)
	c.restartProcess(c.nodes[0])
	c.payFinally(c.nodes[0])
	restored := c.start(0, backup)
	c.isolate(restored)
	c.run(3 * time.Second)
	c.expect(restored.fence() == 0, "it has found the fence %d by itself", restored.fence())
	c.lose = nil
	c.payFinally(restored)
}

func TestAKillBeforeTheFirstMarkerLeavesTheDiskProven(t *testing.T) {
	t.Parallel()
	c := bareMajority(t)
	n := c.nodes[0]
	marker := n.asPredecessor()
	for range 3 {
		n.memory.Crash(0)
		c.now += tick // for another boot number
		c.startAfter(marker, n.Self, n.memory)
	}
	c.expectProgress()
}

func TestAWitnessWhoseDiskHangsIsWaitedForByName(t *testing.T) {
	t.Parallel()
	for _, hangsFirst := range []bool{true, false} {
		c := newCluster(t, 3)
		hung := c.nodes[0]
		hung.diskHangs = hangsFirst
		c.run(2 * time.Second)
		rebooted := c.restart(c.nodes[1])
		if !hangsFirst {
			c.until("it has a fence", func() bool { return rebooted.fence() != 0 })
			hung.diskHangs = true
		}
		c.run(10 * time.Second)
		wait := rebooted.View().Wait
		c.expect(slices.Equal(wait.Absent, []chain.Validator{0}) && slices.Equal(wait.Stuck, wait.Absent), "it waits for %+v", wait)
		hung.dead = true
		c.replaceDeadAndResume()
	}
}

func TestAValidatorWhoseDiskHangsIsNotReadyForAChange(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	hung := c.nodes[0]
	hung.diskHangs = true
	c.run(3 * time.Second)
	change := &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 1, Edits: []chain.Edit{{Kind: chain.RemoveValidator, Validator: 2}}}}
	for _, n := range c.nodes {
		c.expect(c.offer(n, change) != nil, "validator %d takes the act", n.Self)
		c.expect(!n.Peers()[hung.Self].Voting, "validator %d counts on it", n.Self)
	}
	hung.diskHangs = false
	c.expectProgress()
	c.expect(c.offer(c.nodes[1], change) == nil, "the act is still refused")
}

// Validator 3 is a witness to a stand-in, and then loses its disk. With validator 4, which never met the stand-in, it would vouch for the first host.
func TestAWitnessThatLosesItsDiskIsToldOfTheStandInAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	home := c.nodes[0]
	hideFrom := func(first chain.Validator) {
		c.lose = func(p packet) bool { return p.from == 0 && p.to >= first || p.to == 0 && p.from >= first }
	}
	hideFrom(4)
	standIn := c.start(0, home.memory.Clone())
	c.until("the stand-in votes", standIn.election.Rejoined)
	hideFrom(3)
	c.wire = nil
	c.until("the witness votes again", c.start(3, new(store.Memory)).election.Rejoined)
	c.isolate(c.nodes[3], c.nodes[4])
	c.run(2 * time.Second)
	id, acceptance := c.payFinally(c.nodes[1])

	c.restartProcess(home)
	c.wire = nil
	c.isolate(c.nodes[1], c.nodes[2])
	c.expectHalt(c.nodes[0])
	c.lose = nil
	c.expectProgress()
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}

func TestAKeyThatComesLateIsForgivenForAsLongAsAStop(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{markerLifetime - 2*time.Second, markerLifetime} {
		c := newCluster(t, 3)
		n, edit := c.nodes[2], c.Rekey(2)
		c.expect(c.propose(c.nodes[0], 1, edit) == nil, "the act was refused")
		c.untilEpoch(1)
		c.run(late)
		c.nodes[1].dead = true
		if n.AddKey(c.KeyOf(edit.Key)); late < markerLifetime {
			c.expectProgress()
			c.payFinally(n)
		} else {
			c.expectHalt(n)
		}
	}
}

func TestALateKeyIsForgivenAcrossARestart(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{markerLifetime - 2*time.Second, markerLifetime} {
		c := newCluster(t, 3)
		edit := c.Rekey(2)
		c.expect(c.propose(c.nodes[0], 1, edit) == nil, "the act was refused")
		c.untilEpoch(1)
		c.run(late)
		c.nodes[1].dead, c.ValidatorKeys[2] = true, c.KeyOf(edit.Key)
		c.check(c.nodes[2].Store.Sync())
		if n := c.restartProcess(c.nodes[2]); late < markerLifetime {
			c.expectProgress()
			c.payFinally(n)
		} else {
			c.expectHalt(n)
		}
	}
}

func TestAKeyThatIsChangedDuringAnAbsenceIsForgivenForAsLongAsAStop(t *testing.T) {
	t.Parallel()
	for name, giveKey := range map[string]func(*cluster, *node, chain.PrivateKey) *node{
		"as its next key": func(_ *cluster, n *node, key chain.PrivateKey) *node { n.AddKey(key); return n },
		"at a new start":  func(c *cluster, n *node, key chain.PrivateKey) *node { return c.restartWithKey(n, key, c.nodes[0]) },
	} {
		for _, away := range []time.Duration{markerLifetime - time.Second, markerLifetime} {
			t.Run(fmt.Sprint(name, " after ", away), func(t *testing.T) {
				c := newCluster(t, 3)
				n, edit, cutAt := c.nodes[2], c.Rekey(2), c.now
				c.isolate(n)
				c.expectProgress(c.others(n)...)
				c.expect(c.propose(c.nodes[0], 1, edit) == nil, "the act was refused")
				c.run(cutAt + away + 10*tick - c.now)
				c.nodes[1].dead = true
				n, c.lose = giveKey(c, n, c.KeyOf(edit.Key)), nil
				c.check(n.Replica.Epochs.Learn(c.nodes[0].Network.ProofsAfter(0)...))
				if away < markerLifetime {
					c.payFinally(n)
				} else {
					c.expectHalt(n)
				}
			})
		}
	}
}

func TestAKeyThatComesLateFromAStandInLeavesTheDiskOld(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	home, knower, edit := c.nodes[0], c.nodes[1], c.Rekey(0)
	c.expect(c.propose(knower, 1, edit) == nil, "the act was refused")
	c.untilEpoch(1)
	c.run(100 * time.Millisecond)
	c.ValidatorKeys[0] = c.KeyOf(edit.Key)
	memory := new(store.Memory)
	c.check(c.open(store.New(memory)).Epochs.Learn(knower.Network.ProofsAfter(0)...))
	c.start(0, memory)
	c.expectProgress()
	c.isolate(c.nodes[2])
	c.run(time.Second)
	id, acceptance := c.payFinally(knower)

	c.nodes[0], c.wire = home, nil
	home.SetTime(c.time())
	home.AddKey(c.KeyOf(edit.Key))
	c.expect(home.election.Sure(), "the key came too late for this test")
	c.isolate(knower)
	c.expectHalt(home)
	c.lose = nil
	c.expectProgress()
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}

// Four validators become seven. Then all but two have empty disks. Only the newcomers' anchors know whether they have voted.
func TestNewcomersCountAsLostDisksOnlyIfTheyMayHaveVoted(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ anchors, voted bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		c, voted := newCluster(t, 4), test.voted
		if test.anchors {
			c = anchoredCluster(t, 4)
		}
		var edits []chain.Edit
		for v := chain.Validator(4); v < 7; v++ {
			key := c.NewValidatorKey()
			edits, c.ValidatorKeys = append(edits, chain.Edit{Kind: chain.AddValidator, Validator: v, Key: key.Public(), Address: "h:1"}), append(c.ValidatorKeys[:v:v], key)
		}
		c.expect(c.propose(c.nodes[0], 1, edits...) == nil, "the act was refused")
		c.lose = func(p packet) bool { return p.to >= 4 }
		c.untilEpoch(1)
		c.payFinally(c.nodes[2])
		startEmpty := func(from chain.Validator) {
			for v := from; v < 7; v++ {
				memory := new(store.Memory)
				c.check(c.open(store.New(memory)).Epochs.Learn(c.nodes[0].Network.ProofsAfter(0)...))
				c.start(v, memory)
			}
		}
		if c.nodes, c.lose = append(c.nodes, nil, nil, nil), nil; voted {
			startEmpty(4)
			c.until("a newcomer has a fence", func() bool { return c.nodes[4].fence() != 0 })
			c.isolate(c.nodes[0], c.nodes[1]) // so they never see it vote
			c.run(5 * time.Second)
			c.lose = nil
		}
		if startEmpty(2); !voted && test.anchors { // Nothing is lost then.
			c.expectProgress()
		} else {
			c.expectHalt(c.nodes[2:]...)
		}
	}
}

// As above, but the newcomers' processes may be older than the epoch. Only then can no earlier one have voted.
func TestNewcomersThatHaveWaitedSinceBeforeTheirEpochHaveLostNothing(t *testing.T) {
	t.Parallel()
	for _, startedFirst := range []bool{true, false} {
		c := newCluster(t, 4)
		var edits []chain.Edit
		for v := chain.Validator(4); v < 7; v++ {
			key := c.NewValidatorKey()
			edits, c.ValidatorKeys = append(edits, chain.Edit{Kind: chain.AddValidator, Validator: v, Key: key.Public(), Address: "h:1"}), append(c.ValidatorKeys[:v:v], key)
		}
		startedAt := c.now
		c.run(time.Second)
		c.expect(c.propose(c.nodes[0], 1, edits...) == nil, "the act was refused")
		c.lose = func(p packet) bool { return p.to >= 4 }
		if c.untilEpoch(1); !startedFirst {
			startedAt = c.now
		}
		id, acceptance := c.payFinally(c.nodes[2])
		c.nodes, c.lose = append(c.nodes, nil, nil, nil), nil
		for v := chain.Validator(2); v < 7; v++ {
			memory := new(store.Memory)
			c.check(c.open(store.New(memory)).Epochs.Learn(c.nodes[0].Network.ProofsAfter(0)...))
			if v >= 4 {
				c.waited = c.now - startedAt
			}
			c.start(v, memory)
		}
		if !startedFirst {
			c.expectHalt(c.nodes[2:]...)
			continue
		}
		c.nodes[1].dead = true
		c.expectProgress()
		c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
	}
}

// backUpAGuess returns a backup of validator 1 from a moment when validator 0 was rejoining. It cannot tell whether 0's present incarnation came before that one.
func (c *cluster) backUpAGuess() *store.Memory {
	rejoining := c.restart(c.nodes[0])
	c.until("validator 1 has saved the incarnation", func() bool {
		seen, durable := c.nodes[1].log.Sighted(0)
		return durable && seen == rejoining.log.Incarnation
	})
	backup := c.nodes[1].memory.Clone()
	c.expectProgress()
	c.restart(c.nodes[0])
	c.expectProgress()
	return backup
}

func TestAnOldDisksGuessCostsNoProofThatOthersVouchFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	backup := c.backUpAGuess()
	c.nodes[4].dead = true
	c.start(1, backup)
	c.restartProcess(c.nodes[0])
	c.expectProgress()
}

func TestAnOldDiskWithholdsItsGuessOnceAColdStartHasLostAValidator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	guesser := c.start(1, c.backUpAGuess())
	c.restart(c.nodes[2])
	for _, v := range []chain.Validator{0, 3, 4} {
		c.restartProcess(c.nodes[v])
	}
	c.wire, c.lose = nil, func(p packet) bool { return p.data[0] == wire.KindRaft }
	c.until("it takes an order", func() bool { return guesser.Resume(recovery.Order{}) == nil })
	c.nodes[4].dead = true
	c.run(500 * time.Millisecond)
	c.expect(c.nodes[0].election.Sure(), "the guess has cost validator 0 its proof")
}

// The backup has run for over 1.5 s, and hears validator 0 again before it knows that enough others are sure.
func TestAnOldDisksGuessCostsNoAnchorsProof(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 7)
	c.replaceAnchor(c.nodes[0]) // so that its next start begins an incarnation
	backup := c.backUpAGuess()
	c.replaceAnchor(c.nodes[0])
	c.restart(c.nodes[0])
	c.expectProgress()
	c.nodes[0].dead, c.nodes[3].dead, c.nodes[6].dead = true, true, true
	c.start(1, backup)
	c.start(2, new(store.Memory))
	c.run(2 * time.Second)
	c.restartProcess(c.nodes[0])
	c.restartProcess(c.nodes[3])
	c.expectProgress()
}

// Here the guess is right, and the validator that makes it is the only one in touch who knows of the stand-in.
func TestAWitnessThatRebootedStillTellsOfAStandInThatItNeverSawVote(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	home, knower := c.nodes[0], c.nodes[2]
	c.isolate(c.nodes[1])
	standIn := c.start(0, home.memory.Clone())
	c.until("the stand-in votes", standIn.election.Rejoined)
	seen, _ := knower.log.Sighted(0)
	c.expect(seen.ID != 0 && seen.Since == 0, "the witness has saved %+v", seen)
	knower.dead = true
	id, acceptance := c.payFinally(standIn)

	c.restart(knower)
	c.restartProcess(home)
	c.wire = nil
	c.isolate(c.nodes[3], c.nodes[4])
	c.expectHalt(c.nodes[0])
	c.expect(!c.nodes[0].election.Sure(), "the old disk still counts as proven")
	c.lose = nil
	c.expectProgress()
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}
