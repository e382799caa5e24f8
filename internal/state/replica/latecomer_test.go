package replica_test

import (
	"errors"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestANewReadNodeGivesUpItsSideOnceOnlyAnotherRuns(t *testing.T) {
	for name, c := range map[string]struct {
		winnerChanges, loserChanges int
		// These are reasons to stay.
		halts, bothRun, older, forged bool
	}{
		"in the same epoch":             {},
		"in an earlier epoch":           {winnerChanges: 1},
		"in a later epoch":              {loserChanges: 1},
		"in other epochs":               {winnerChanges: 2, loserChanges: 1},
		"the other side has halted":     {halts: true},
		"its own side runs too":         {bothRun: true},
		"it saw its own side run":       {older: true},
		"all the evidence came at once": {forged: true},
	} {
		network, winner, loser := forked(replica.Options{}, 1, 1)
		for node, changes := range map[*chaintest.Node]int{winner: c.winnerChanges, loser: c.loserChanges} {
			for range changes {
				node.ChangeValidators(network.Rekey(0))
			}
			node.Finalize()
		}
		network.Slot += 10
		reader := network.NewNode(replica.Options{DefersOldForks: true, Started: network.Slot})
		if c.older {
			loser.Finalize()
		}
		reader.Follow(loser)
		winner.Finalize()
		var now time.Duration
		var stopped error
		for second := 0; second < 20 && stopped == nil; second++ {
			if !c.forged {
				now += time.Second
			}
			if network.Slot += chain.Slot(time.Second / chain.SlotDuration); !c.halts {
				winner.Finalize()
			}
			if stopped = reader.Forks().Reconsider(winner.Forks().OwnSide(reader.Tips().Locked.Seq), now); stopped != nil && second < 10 {
				t.Errorf("%s: it left the validators no time to halt: %v", name, stopped)
			}
			if c.bothRun {
				loser.Finalize()
			}
			stopped = errors.Join(stopped, reader.Forks().Reconsider(loser.Forks().OwnSide(reader.Tips().Locked.Seq), now))
		}
		if stays := c.halts || c.bothRun || c.older || c.forged; stays != (stopped == nil) || !stays && !errors.Is(stopped, replica.ErrLosingSide) {
			t.Errorf("%s: it stops with %v", name, stopped)
		}
	}
}

func TestSettlingAForkForgetsTheOtherSidesEpochs(t *testing.T) {
	network, chosen, loser := forked(replica.Options{}, 5, 1)
	for range 2 {
		loser.ChangeValidators(network.Rekey(0))
	}
	expectError(t, "the other side's epochs", chosen.Learn(loser.Network().ProofsAfter(0)...), nil)
	chosen.Restart()
	expectError(t, "before the settlement", chosen.Obstacle(), replica.ErrAbandoned)
	chosen.Options.ForksSettledThrough, chosen.Options.Started = 1000, network.Slot
	chosen.Restart()
	expectError(t, "after it", chosen.Obstacle(), nil)
	expectError(t, "the same epochs again", chosen.Learn(loser.Network().ProofsAfter(0)...), chain.ErrEpochEnded)
	chosen.ChangeValidators(network.Rekey(1))
	if chosen.Restart(); chosen.Network().Epoch != 1 || chosen.Obstacle() != nil {
		t.Errorf("after a change of its own it is in epoch %d, and says %v", chosen.Network().Epoch, chosen.Obstacle())
	}
}
