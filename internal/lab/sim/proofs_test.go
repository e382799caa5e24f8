package sim

import "testing"

// thinRegion has a link with room for the read node's stream, but not for a proof of each purchase.
func thinRegion(t *testing.T, otherFaults string) Scenario {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	return lightScenario(t, `"validators": 5, "rate": 2500, "duration": "8s", "faults": [`+otherFaults+`{"at": "1s", "do": "squeeze", "target": "region:4", "mbit": 3}]`)
}

func TestWalletsThatFetchProofsDoNotStarveAThinRegion(t *testing.T) {
	s := thinRegion(t, "")
	for _, s.GoClientPercent = range []int{0, 100} {
		if median := runSafely(t, s).Sites[4].P50; median > 300*ms {
			t.Errorf("with proofs for %d%% the region's median is %v", s.GoClientPercent, median)
		}
	}
}

// The region's read node has died, so every proof and every shop's events come from afar.
func TestKnownIssueProofsFromAfarStarveAThinRegion(t *testing.T) {
	s := thinRegion(t, `{"at": "0s", "do": "kill", "target": "readers:4"},`)
	s.GoClientPercent = 100
	expectInSomeSeed(t, "with proofs the region's median is over 500 ms", func(seed uint64) bool {
		median := runSeedSafely(t, s, seed).Sites[4].P50
		t.Log("seed", seed, median)
		return median > 500*ms
	})
}
