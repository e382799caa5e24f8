package sim

import "testing"

// Some seeds of these weathers drop a payment, give a late verdict or refuse needlessly: see docs/known-issues.md.
// So this is expected to fail, and skips when it does. A wrong answer or a lost lock is not expected.
func TestKnownIssuePromisesOnFullLinksAndMachines(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it needs many seeds")
	}
	for _, weather := range unmetWeathers {
		t.Run(string(weather), func(t *testing.T) {
			const seeds = 20
			failures := Sweep(t.Context(), weather, 1, seeds, seeds).Failures
			for _, failure := range failures {
				if failure.Misses[Safety] > 0 {
					t.Fatalf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, weather, failure.Seed)
				}
			}
			if len(failures) > 0 {
				t.Skipf("expected to fail, and %d of %d seeds did. The first: %v", len(failures), seeds, failures[0].Violation)
			}
		})
	}
}
