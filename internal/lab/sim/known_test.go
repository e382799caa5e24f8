package sim

import (
	"testing"
)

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

// Each of these is an entry under "Load" in docs/known-issues.md. It is expected to fail, and skips when it does.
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
		"links lose 3% of their packets": {
			`"validators": 40, "rate": 25000, "duration": "2s", "faults": [{"at": "500ms", "do": "loss", "target": "validators:0-39", "percent": 3}]`,
			func(r Report) bool { return r.Figures[WorstSecond] >= 300 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := runSafely(t, lightScenario(t, test.fields)); test.fails(r) {
				t.Skipf("expected to fail, and did: %v", r.Figures)
			}
		})
	}
}

// Few seeds show it. After a change to the protocol, find another with 'kestrel sim --weather crashes-under-load --seeds 300'.
func TestKnownIssueLateVerdictAfterCrashesInAnOverload(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	switch result := Run(34, loadedCrashes, nil); {
	case result.Misses[Safety] > 0:
		t.Fatal(result.Violation)
	case result.Misses[LateVerdict] > 0:
		t.Skipf("expected to fail, and did: %v", result.Violation)
	}
}

// Few seeds show it. After a change to the protocol, find another with 'kestrel sim --seeds 10000'.
func TestKnownIssueAHotLaneRefusesWithinCapacity(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	switch result := Run(2144, AnyWeather, nil); {
	case result.Misses[Safety] > 0:
		t.Fatal(result.Violation)
	case result.Misses[NeedlessRefusal] > 0:
		t.Skipf("expected to fail, and did: %v", result.Violation)
	}
}

// Few seeds show it. After a change to the protocol, find another with 'scripts/scorecard overload-sites'.
func TestKnownIssueALaggardOnANearlyFullLinkStaysBehind(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	switch result := Run(32, siteOverload, nil); {
	case result.Misses[Safety] > 0:
		t.Fatal(result.Violation)
	case result.Misses[NoRecovery] > 0:
		t.Skipf("expected to fail, and did: %v", result.Violation)
	}
}
