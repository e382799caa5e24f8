package sim

import (
	"testing"

	"kestrel/internal/lab/knownissue"
)

// Any change to the protocol gives each seed another story. So a claim that chance has a part in is put to as many seeds as it takes.

// usually fails unless a claim holds in the first seed, which no others may outvote, and in most. It goes on until those that keep it lead by two, or trail by six.
func usually(t *testing.T, claim string, holds func(seed uint64) bool) {
	t.Helper()
	var broken []uint64
	for seed, lead := uint64(1), 0; lead < 2; seed++ {
		if lead++; !holds(seed) {
			lead, broken = lead-2, append(broken, seed)
		}
		if lead == -6 || lead < 0 && seed == 1 {
			t.Errorf("of %d seeds, %v break this: %s", seed, broken, claim)
			return
		}
	}
}

// inSomeSeed reports whether one of the first ten seeds has something.
func inSomeSeed(has func(seed uint64) bool) bool {
	for seed := uint64(1); seed <= 10; seed++ {
		if has(seed) {
			return true
		}
	}
	return false
}

// expectInSomeSeed is knownissue.Expect for a symptom that not every seed has.
func expectInSomeSeed(t *testing.T, symptom string, shows func(seed uint64) bool) {
	t.Helper()
	knownissue.Expect(t, symptom, inSomeSeed(shows))
}

// runsOf runs each seed that it is asked for once, and fails the test on any miss that has no known cause.
func runsOf(t *testing.T, s Scenario) func(seed uint64) Report {
	reports := map[uint64]Report{}
	return func(seed uint64) Report {
		t.Helper()
		if _, ok := reports[seed]; !ok {
			if reports[seed] = runSeedSafely(t, s, seed); reports[seed].Unexplained != nil {
				t.Error(reports[seed].Unexplained)
			}
			t.Log("seed", seed, reports[seed].Explained, reports[seed].Figures)
		}
		return reports[seed]
	}
}
