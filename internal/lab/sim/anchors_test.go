package sim

import "testing"

func TestPromisesHoldWithAnchors(t *testing.T) {
	sweepReaching(t, stormyAnchors, 200, ProvenByAnchor, TornAnchor, Amnesia, NewEpoch, Sealed)
}

func TestPromisesHoldWhenAnchorsAreFewLostOrAdopted(t *testing.T) {
	sweepReaching(t, stormySomeAnchors, 200, ProvenByAnchor, LostAnchor, Adopted, RetiredDisk)
}

const (
	signStateFile = "internal/protocol/signstate/state.go"
	signTableFile = "internal/protocol/signstate/table.go"
)

var anchorPlants = []plant{
	{"an anchor that moves only at a start", forgot, []edit{
		{signStateFile, "\tif s.Stage != Anchored {", "\tif s.Stage != Anchored || synced.Ticket > 0 {"},
		{signTableFile, " || disk.Head < m.OnceLocked()", ""},
	}},
	{"an anchor that proves nothing after a reboot", "needs an order", []edit{
		{signTableFile, "Unmatched: lost, Doubted: unproven, Matched: proven}", "Unmatched: lost, Doubted: unproven, Matched: unproven}"},
	}},
	{"an anchor that stays fresh", forgot, []edit{
		{signStateFile, "\t\ts.Stage = Adopting\n", "\t\treturn\n"},
	}},
}

func TestPlantedBugsInAnchorsAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyAnchors, 600, anchorPlants)
}
