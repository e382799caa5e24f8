package sim

import (
	"testing"

	"kestrel/internal/lab/knownissue"
)

func TestValidatorsThatStallRefuseNothingAndDeposeNobody(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates busy networks")
	}
	for name, test := range map[string]struct {
		target     string
		lastSecond float64
	}{"a third": {"validators:0-2", 300}, "all": {"validators:0-9", 1000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runSafely(t, lightScenario(t, `"rate": 3000, "duration": "8s", "bursts": "2500/1s",
				"faults": [{"at": "0s", "do": "stall", "percent": 50, "target": "`+test.target+`"}]`))
			if r.Violation != nil || r.Figures[LastSecond] > test.lastSecond {
				t.Errorf("got %v and %v", r.Violation, r.Figures)
			}
			t.Log(r.Figures)
		})
	}
}

func TestKnownIssueABurstIsRefusedWhileAllHostsStall(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates busy networks")
	}
	t.Parallel()
	s := lightScenario(t, `"validators": 20, "rate": 3000, "duration": "8s", "bursts": "2500/1s",
		"faults": [{"at": "0s", "do": "stall", "percent": 55, "target": "validators:0-19"}]`)
	refused := false
	for seed := uint64(1); seed <= 10 && !refused; seed++ {
		r, err := s.Run(seed, nil)
		if err != nil || r.Misses[Safety] > 0 {
			t.Fatal(err, r.Violation)
		}
		refused = r.Misses[NeedlessRefusal] > 0
	}
	knownissue.Expect(t, "payments are refused", refused)
}
