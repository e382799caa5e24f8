package sim

import (
	"testing"
	"time"

	"kestrel/internal/lab/knownissue"
)

// The link has room for the read node's stream, but not for a proof of each purchase.
func TestKnownIssueProofsFromAfarStarveAThinRegion(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	medianWith := func(percent int) time.Duration {
		s := lightScenario(t, `"validators": 5, "rate": 2500, "duration": "8s", "faults": [{"at": "1s", "do": "squeeze", "target": "region:4", "mbit": 3}]`)
		s.GoClientPercent = percent
		return runSafely(t, s).Sites[4].P50
	}
	without, with := medianWith(0), medianWith(100)
	if without > 300*ms {
		t.Errorf("without proofs the region's median is %v", without)
	}
	knownissue.Expect(t, "with proofs the region's median is over 500 ms", with > 500*ms)
}
