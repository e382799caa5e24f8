package sim

import (
	"testing"

	"kestrel/internal/lab/knownissue"
)

// Some seeds of these weathers drop a payment, give a late verdict or refuse needlessly: see docs/known-issues.md.
// This fails once none does, and on any wrong answer or lost lock.
func TestKnownIssuePromisesOnFullLinksAndMachines(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it needs many seeds")
	}
	ran, missed := 0, 0
	for _, weather := range unmetWeathers {
		t.Run(string(weather), func(t *testing.T) {
			const seeds = 20
			failures := Sweep(t.Context(), weather, 1, seeds, seeds).Failures
			for _, failure := range failures {
				if failure.Misses[Safety] > 0 {
					t.Fatalf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failure.Violation, weather, failure.Seed)
				}
			}
			ran, missed = ran+1, missed+len(failures)
		})
	}
	if ran == len(unmetWeathers) {
		knownissue.Expect(t, "some seeds break a promise", missed > 0)
	}
}

// Each of these is an entry under "Load" in docs/known-issues.md. It fails once none of its seeds shows that.
func TestKnownIssueRefusalsAndWaitsAfterAChange(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates busy networks")
	}
	refusesNeedlessly := func(r Report) bool { return r.Misses[NeedlessRefusal] > 0 }
	for name, test := range map[string]struct {
		fields string
		fails  func(Report) bool
	}{
		"delays suddenly grow": {
			`"rate": 6000, "duration": "3s", "faults": [{"at": "1s", "do": "delay", "target": "validators:5-7", "by": "120ms"}]`, refusesNeedlessly,
		},
		"a halt ends": {
			`"rate": 6000, "duration": "6s", "faults": [{"at": "1s", "do": "pause", "target": "validators:0-5", "for": "3s"}]`,
			func(r Report) bool { return r.Figures[Overloaded] > 0 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shows := false
			for seed := uint64(1); seed <= 10 && !shows; seed++ {
				r, err := lightScenario(t, test.fields).Run(seed, nil)
				if err != nil || r.Misses[Safety] > 0 {
					t.Fatal(err, r.Violation)
				}
				shows = test.fails(r)
			}
			knownissue.Expect(t, "payments are refused", shows)
		})
	}
}

// These seeds once showed a late verdict, a needless refusal, and a validator that stayed behind.
func TestSeedsThatOnceBrokeAPromiseAreSafe(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates busy networks")
	}
	t.Parallel()
	for seed, weather := range map[uint64]Weather{34: loadedCrashes, 2144: AnyWeather, 32: siteOverload} {
		if result := Run(seed, weather, nil); result.Misses[Safety] > 0 {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
