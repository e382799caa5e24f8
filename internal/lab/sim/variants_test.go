package sim

import "testing"

func TestPromisesHoldWhenTheChainStallsAmidChanges(t *testing.T) {
	sweepReaching(t, stormyStalls, 250, NewEpoch)
}

func TestPromisesHoldWhenANetworkGrowsUnderWrongClocks(t *testing.T) {
	sweepReaching(t, stormyGrowthClocks, 100, WrongClocks, NewEpoch)
}

func TestSealsHoldWhenLostDisksChangeSidesInAFork(t *testing.T) {
	sweepReaching(t, stormyTwinsLosses, 100, ChangedSides, OldRecord, SealedInFork)
}

func TestPromisesHoldWithOldRecords(t *testing.T) {
	sweepReaching(t, stormyOldRecords, 100, OldRecord, Sealed, ColdRestart)
}

func TestOutcomesHoldWhileTheUnitChanges(t *testing.T) {
	sweepReaching(t, stormyUnits, 100, OddAmount, MovedRest, Capture)
}

var (
	unitPlants = []plant{
		{"an odd amount on the short path", "not the model's", []edit{{"internal/state/ledger/post.go", " || amount.Odd(x.layer.governance.Unit) != 0", ""}}},
		{"an odd capture", "not the model's", []edit{{"chain/hold.go", "case total.Odd(h.Unit) != 0 || ", "case "}}},
	}
	turncoatPlants = []plant{
		{"a lost disk that signs at once", "sealed", []edit{{"internal/protocol/seal/memory.go", "m.sure = s.holdsNote();", "m.sure = true;"}}},
	}
	forkPlants = []plant{
		{"a validator that never becomes stale", "which is .* old", []edit{{"internal/protocol/consensus/view.go", "view.FreshUntil = min(", "view.FreshUntil = time.Hour + min("}}},
	}
)

func TestPlantedBugsAreFoundInTheVariants(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyUnits, 100, unitPlants)
	findPlants(t, stormyTwinsLosses, 100, turncoatPlants)
	findPlants(t, stormyForks, 100, forkPlants)
}
