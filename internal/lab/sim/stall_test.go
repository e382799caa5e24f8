package sim

import (
	"slices"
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

// Its shops leave it, so their waits do not show the fault.
func TestAReadNodeThatStallsIsTheOnlyOneToSaySlow(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	r, schedule, err := lightScenario(t, `"duration": "6s", "faults": [{"at": "1s", "do": "stall", "percent": 90, "target": "readers:2"}]`).prepare(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	var slow []int
	r.w.after(r.end, func() {
		for i, s := range r.servers[r.w.size:] {
			if s.slow() {
				slow = append(slow, i)
			}
		}
	})
	result := r.w.play(1, func() { r.play(schedule); r.report() })
	if !slices.Equal(slow, []int{2}) || result.Misses[Safety] > 0 || result.Figures[NeverPaid] != 0 {
		t.Errorf("the read nodes %v said so, with %v and %v", slow, result.Violation, result.Figures)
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
