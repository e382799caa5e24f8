package sim

import (
	"slices"
	"testing"
	"time"
)

// lagsOfSlow has the slow validators execute only half of the load. It returns the least of their lags, at each beat from the fifth second on.
func (r slowRun) lagsOfSlow() (lags []uint64, result Result) {
	r.w.after(r.start+time.Second, func() {
		for _, v := range r.slow {
			v.process.perPayment = time.Second / 3000
		}
	})
	for at := r.start + 5*time.Second; at < r.end; at += 100 * ms {
		r.w.after(at, func() {
			lock, nearest := r.w.validators[9].process.view.Locked, uint64(0)
			for _, v := range r.slow {
				nearest = max(nearest, v.process.view.Locked)
			}
			lags = append(lags, lock-min(lock, nearest))
		})
	}
	r.w.after(r.end, r.recover)
	result = r.play()
	return lags, result
}

func TestTheChainGoesNoFasterThanTheValidatorsThatASealNeeds(t *testing.T) {
	r := newSlowRun(t, 4, "7s")
	lags, result := r.lagsOfSlow()
	if slices.Max(lags) > 10 || result.Misses[Safety]+result.Misses[Dropped]+result.Misses[LateVerdict] > 0 {
		t.Errorf("the seventh of ten trailed by %v partial blocks, with %v", lags, result.Misses)
	}
}

func TestValidatorsThatNoSealNeedsDoNotSlowTheChain(t *testing.T) {
	r := newSlowRun(t, 3, "4s")
	if _, result := r.lagsOfSlow(); result.Figures[Overloaded] > 0 {
		t.Errorf("the figures are %v", result.Figures)
	}
}

func TestAValidatorThatIsOnlyFarDoesNotSlowTheChain(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	r, schedule, err := lightScenario(t, `"validators": 3, "readers": 0, "rate": 2500, "duration": "10s"`).prepare(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	r.w.after(r.start+time.Second, func() { r.wires.hosts[2].delay = 700 * ms })
	if result := r.w.play(1, func() { r.play(schedule); r.report() }); result.Figures[Overloaded] > 0 {
		t.Errorf("the figures are %v", result.Figures)
	}
}
