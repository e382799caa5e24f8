package sim

import "testing"

// The link has room for the read node's stream, but not for a proof of each purchase.
func TestWalletsThatFetchProofsDoNotStarveAThinRegion(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	s := lightScenario(t, `"validators": 5, "rate": 2500, "duration": "8s", "faults": [{"at": "1s", "do": "squeeze", "target": "region:4", "mbit": 3}]`)
	for _, s.GoClientPercent = range []int{0, 100} {
		if median := runSafely(t, s).Sites[4].P50; median > 300*ms {
			t.Errorf("with proofs for %d%% the region's median is %v", s.GoClientPercent, median)
		}
	}
}
