package sim

import "testing"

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
