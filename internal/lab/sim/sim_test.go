package sim

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestPromisesHold(t *testing.T) {
	few := testing.Short() || raceDetector
	seeds := uint64(1360) // 1,000 before beginningsShare took its part of the ordinary runs
	if few {
		seeds = 10
	}
	summary := Sweep(t.Context(), AnyWeather, 1, seeds, 10)
	for _, failure := range summary.Failures {
		t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --first %d", failure.Violation, failure.Seed)
	}
	if few {
		return
	}
	for _, moment := range []Moment{
		Adoption, Revocation, CatchUp, Brief, Restore, Amnesia, ProvenDisk, WrongClocks, ColdRestart, Drop, Duplicate, Transfer, VoidTransfer, Rollback, Reset, NewEpoch,
		FoundersWiped, SecondChain, UnsyncedCampaign, ExecutedAhead,
	} {
		if runs := summary.Reached[moment]; runs < 10 {
			t.Errorf("only %d runs reached %q", runs, moment)
		}
	}
}

func TestPromisesHoldWhileTheValidatorsChange(t *testing.T) {
	for _, weather := range []Weather{stormyChanges, stormyCheckedChanges} {
		t.Run(string(weather), func(t *testing.T) { sweepChanges(t, weather) })
	}
}

func sweepChanges(t *testing.T, weather Weather) {
	seeds := uint64(300)
	if testing.Short() || raceDetector {
		seeds = 5
	}
	summary := Sweep(t.Context(), weather, 1, seeds, 10)
	for _, failure := range summary.Failures {
		t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, weather, failure.Seed)
	}
	for _, moment := range []Moment{NewEpoch, Amnesia, Restore, Revocation} {
		if seeds > 5 && summary.Reached[moment] == 0 {
			t.Errorf("no run reached %q", moment)
		}
	}
}

func TestPromisesHoldThroughCrashesAsAnEpochBegins(t *testing.T) {
	seeds := uint64(200)
	if testing.Short() || raceDetector {
		seeds = 5
	}
	for _, failure := range Sweep(t.Context(), stormyEpochEnds, 1, seeds, 10).Failures {
		t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, stormyEpochEnds, failure.Seed)
	}
}

func TestPromisesHoldWhenChangesComeInHaste(t *testing.T) {
	seeds := uint64(200)
	if testing.Short() || raceDetector {
		seeds = 5
	}
	for _, failure := range Sweep(t.Context(), stormyHastyChanges, 1, seeds, 10).Failures {
		t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, stormyHastyChanges, failure.Seed)
	}
}

func TestPromisesHoldWithRealCalls(t *testing.T) {
	seeds, wanted := uint64(100), 5
	if testing.Short() || raceDetector {
		seeds, wanted = 2, 0
	}
	for weather, moments := range map[Weather][]Moment{
		stormyMoves:         {MovedBack},
		stormyMovedMajority: {MovedBack},
		stormyOldEpochs:     {PastCommittee},
		stormyFounders:      {BarredStart, SecondChain},
		stormyEnds:          {LostMajority, Ended, RefusedExport, UnlockedBase, Successor},
		stormyForks:         {Fork, Halted, Successor},
	} {
		summary := Sweep(t.Context(), weather, 1, seeds, 10)
		for _, failure := range summary.Failures {
			t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, weather, failure.Seed)
		}
		for _, moment := range moments {
			if runs := summary.Reached[moment]; runs < wanted {
				t.Errorf("only %d runs of %s reached %q", runs, weather, moment)
			}
		}
	}
}

func TestTheTotalHoldsWhileMoneyIsIssued(t *testing.T) {
	sweepReaching(t, stormyMoney, 150, Issue, Redemption, StaleAct, Restore, Revocation)
}

// sweepReaching fails if a seed does. Ten must reach each of the moments, for which it takes up to three times as many.
func sweepReaching(t *testing.T, weather Weather, seeds uint64, moments ...Moment) {
	if testing.Short() || raceDetector {
		seeds, moments = 5, nil
	}
	reached := map[Moment]int{}
	for first := uint64(1); first == 1 || len(moments) > 0 && first <= 3*seeds; first += seeds {
		summary := Sweep(t.Context(), weather, first, seeds, 10)
		for _, failure := range summary.Failures {
			t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, weather, failure.Seed)
		}
		for moment, runs := range summary.Reached {
			reached[moment] += runs
		}
		moments = slices.DeleteFunc(moments, func(moment Moment) bool { return reached[moment] >= 10 })
	}
	for _, moment := range moments {
		t.Errorf("only %d runs reached %q", reached[moment], moment)
	}
}

func TestForgersGetNothingLocked(t *testing.T) {
	seeds := uint64(150)
	if testing.Short() || raceDetector {
		seeds = 3
	}
	summary := Sweep(t.Context(), stormyForgers, 1, seeds, 10)
	for _, failure := range summary.Failures {
		t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, stormyForgers, failure.Seed)
	}
	for _, moment := range []Moment{Forgery, Failover, Revocation} {
		if runs := summary.Reached[moment]; seeds > 3 && runs < 10 {
			t.Errorf("only %d runs reached %q", runs, moment)
		}
	}
}

func TestThirteenForgersOfFortyGetNothingLockedHoweverManyDie(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates 40 validators")
	}
	summary := Sweep(t.Context(), fortyForgers, 1, 12, 10)
	for _, failure := range summary.Failures {
		t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, fortyForgers, failure.Seed)
	}
	if runs := summary.Reached[Forgery]; runs < 4 {
		t.Errorf("only %d runs reached %q", runs, Forgery)
	}
}

func TestPromisesHoldUnderLoad(t *testing.T) {
	seeds := uint64(20)
	if testing.Short() || raceDetector {
		seeds = 1
	}
	reached := map[Moment]int{}
	for _, weather := range loadedWeathers {
		count := seeds
		if weather == lossyLinks && seeds > 1 {
			count *= 3 // TCP has much to repair only in the fifth of them that block UDP
		}
		summary := Sweep(t.Context(), weather, 1, count, 3)
		for _, failure := range summary.Failures {
			t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, weather, failure.Seed)
		}
		for moment, runs := range summary.Reached {
			reached[moment] += runs
		}
	}
	for _, moment := range []Moment{Relayed, Refusal, Retransmission} {
		if seeds > 1 && reached[moment] < 10 {
			t.Errorf("only %d runs reached %q", reached[moment], moment)
		}
	}
}

// Only here do the lanes' fair shares bind. Some seeds still carry too little, which must not hide any other miss.
func TestLanesGetFairSharesOfTheDisks(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates many networks")
	}
	t.Parallel()
	for seed := uint64(1); seed <= 20; seed++ {
		result := Run(seed, hotLaneOnDisks, nil)
		if delete(result.Misses, TooLittle); len(result.Misses) > 0 {
			t.Error(result.Violation)
		}
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	traces := map[uint32]bool{}
	for i, weather := range []Weather{AnyWeather, AnyWeather, AnyWeather, AnyWeather, lossyLinks, linkOverload} {
		seed := uint64(i)
		var first, second strings.Builder
		quiet := Run(seed, weather, nil)
		if told := Run(seed, weather, &first); !reflect.DeepEqual(quiet, told) {
			t.Errorf("seed %d gave %+v, and with a transcript %+v", seed, quiet, told)
		}
		if Run(seed, weather, &second); first.String() != second.String() {
			t.Errorf("seed %d told two stories", seed)
		}
		traces[quiet.Trace] = true
	}
	if len(traces) == 1 {
		t.Error("every seed gave the same run")
	}
}

// This seed lies beyond the sweep of TestPromisesHoldWithRealCalls.
func TestPromisesHoldInASeedThatRestoresAPastCommittee(t *testing.T) {
	for _, failure := range Sweep(t.Context(), stormyOldEpochs, 627, 1, 10).Failures {
		t.Error(failure.Violation)
	}
}
