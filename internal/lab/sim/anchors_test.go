package sim

import (
	"testing"
	"time"
)

func TestPromisesHoldWithAnchors(t *testing.T) {
	sweepReaching(t, stormyAnchors, 200, ProvenByAnchor, TornAnchor, Amnesia, NewEpoch, Sealed)
}

func TestPromisesHoldWhenAnchorsAreFewLostOrAdopted(t *testing.T) {
	sweepReaching(t, stormySomeAnchors, 200, ProvenByAnchor, LostAnchor, Adopted, RetiredDisk)
}

// The judge fails any process that speaks in a round of an earlier one, or answers without what was locked before it started.
func TestAFenceFoundBehindACutLinkHolds(t *testing.T) {
	t.Parallel()
	const seeds = 20
	rejoined := 0
	for seed := uint64(1); seed <= seeds; seed++ {
		d := newDice(seed)
		p := drawPlan(d, stormy)
		p.size, p.healAt, p.faults, p.anchorShare = 4+d.IntN(3), 11*time.Second, nil, 1
		p.story = func(w *world) {
			w.after(2*time.Second, func() { w.restartBehindCut(pick(d, w.validators...), d.between(ms, 2*time.Second)) })
		}
		w := newPlannedWorld(d, p, false, nil)
		result := w.play(seed, w.run)
		if rejoined += result.Reached[BehindCut]; result.Violation != nil {
			t.Error(result.Violation)
		}
	}
	if rejoined < seeds/4 {
		t.Errorf("only %d of %d validators rejoined through a single peer", rejoined, seeds)
	}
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
	findPlants(t, stormyAnchors, 4000, anchorPlants) // An anchor that stays fresh shows in about one seed of a thousand.
}
