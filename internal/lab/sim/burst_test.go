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

// With a beat's payments in one sub-block, the copies would queue for most of a beat on a link that is half used.
func TestABusyLaneOnAThinLinkSendsSmallSubBlocks(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	s := lightScenario(t, `"validators": 17, "readers": 0, "rate": 300, "duration": "6s", "surges": ["2s-6s=1100"], "bursts": "1/1s@3",
		"faults": [{"at": "0s", "do": "throttle", "target": "validators:0-16", "mbit": 7}]`)
	s.Map = nil
	if f := runSafely(t, s).Figures; f[Overloaded]+f[CutOff] > 0 || f[LastSecond] > 170 {
		t.Errorf("got %v", f)
	}
}
