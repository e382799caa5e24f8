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

// The setting does not say which side has been chosen.
func TestSettlingAForkRevivesNoAbandonedNode(t *testing.T) {
	network, abandoned, other := forked(replica.Options{}, 5, 1)
	other.ChangeValidators(network.Rekey(0))
	expectError(t, "the other side's epochs", abandoned.Learn(other.Network().ProofsAfter(0)...), nil)
	abandoned.Options.ForksSettledThrough, abandoned.Options.Started = 1000, network.Slot
	abandoned.Restart()
	expectError(t, "after the settlement", abandoned.Obstacle(), replica.ErrAbandoned)
}
