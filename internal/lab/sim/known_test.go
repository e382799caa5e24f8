package sim

import (
	"testing"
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
	if ran == len(unmetWeathers) && missed == 0 {
		t.Error("every seed keeps the promises: remove the known issue")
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
			for seed := range uint64(10) {
				r, err := lightScenario(t, test.fields).Run(1+seed, nil)
				if err != nil || r.Misses[Safety] > 0 {
					t.Fatal(err, r.Violation)
				}
				if test.fails(r) {
					t.Logf("seed %d shows it: %v", 1+seed, r.Figures)
					return
				}
			}
			t.Error("no seed shows it: remove the known issue")
		})
	}
}
