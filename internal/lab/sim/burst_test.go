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
