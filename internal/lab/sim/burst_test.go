package sim

import "testing"

func TestBurstsThatFitAreTakenAtOnce(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	if r := runSafely(t, smallBursts()); r.Violation != nil || r.Figures[PaidP99] > 300 {
		t.Errorf("got %v and %v", r.Violation, r.Figures)
	}
}

// Only in a large network can a lane flood its own link with a burst's copies.
func TestABurstOnAnIdleLaneAmongFortyIsPaidInTime(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates 40 validators")
	}
	t.Parallel()
	r := runSafely(t, lightScenario(t, `"validators": 40, "rate": 3000, "duration": "2s", "bursts": "3000/1s"`))
	if r.Violation != nil || r.Figures[PaidP99] > 300 {
		t.Errorf("got %v and %v", r.Violation, r.Figures)
	}
}

func TestNewPurchasesDoNotWaitForTheCrowdThatARushLeaves(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	s := lightScenario(t, `"validators": 5, "readers": 0, "rate": 400, "duration": "9s", "surges": ["1s-6s=6000"]`)
	s.Capacity = 2000
	r := runSafely(t, s)
	if f := r.Figures; r.Misses[Dropped]+r.Misses[LateVerdict] > 0 || f[CarriedShare] < 90 || f[LastSecond] > 600 || f[Overloaded] > 100_000 {
		t.Errorf("got %v and %v", r.Misses, f)
	}
}
