package chain

import "testing"

// No restart can be made any more, but stored chains have them.

func TestAPastRestartKeptAMajorityUnlessItWasForced(t *testing.T) {
	previous := &Committee{Protocol: 2}
	for v := range byte(5) {
		previous.Seats = append(previous.Seats, Seat{Key: NewKey(Hash{v}).Public()})
	}
	previous.members = len(previous.Seats)
	for _, c := range []struct {
		removed       Validator
		forced, holds bool
	}{{2, false, true}, {3, false, false}, {3, true, true}} {
		restart := &Restart{NewEpoch: NewEpoch{Epoch: 8, Protocol: 2}, AcceptLoss: c.forced}
		for v := range c.removed {
			restart.Edits = append(restart.Edits, Edit{Kind: RemoveValidator, Validator: v})
		}
		if _, err := restart.Seats(previous); (err == nil) != c.holds {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

func TestAChangeThatARestartHasCutShortEndsNoLaterEpoch(t *testing.T) {
	g := &Governance{validators: &SetValidators{NewEpoch: NewEpoch{Epoch: 1}}}
	for epoch, ends := range map[Epoch]bool{0: true, 1: false, 8: false} {
		if (g.Ending(epoch) != nil) != ends {
			t.Errorf("it ends epoch %d: %v", epoch, !ends)
		}
	}
}
