package sim

import "testing"

// homePlants are bugs in how a sliced node knows its members.
var homePlants = []plant{
	{"a revoked move that stays in the roster", "the sliced node", []edit{
		{"internal/state/replica/sliced.go", "s.members.undo(cut.Header.Seq)", ""},
	}},
	{"a move that holds in its own partial block", "the sliced node", []edit{
		{"internal/state/replica/sliced_members.go", "if c.seq >= seq {", "if c.seq > seq {"},
	}},
}

func TestPlantedBugsInHomesAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyHomes, 200, homePlants)
}

func TestASlicedNodeKnowsItsMembersThroughRollbacksAndRestarts(t *testing.T) {
	sweepReaching(t, stormyHomes, 100, Crossing, SlicedRollback, Restore)
}
