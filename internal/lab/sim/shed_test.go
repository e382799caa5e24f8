package sim

import (
	"slices"
	"testing"
	"time"
)

// A slowRun has ten validators at 6,000 payments a second. From its second second, the first few can check only a third of those.
type slowRun struct {
	*scenarioRun
	slow []*validator
	play func() Result
}

func newSlowRun(t *testing.T, slow int, duration string) slowRun {
	t.Helper()
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	s := lightScenario(t, `"rate": 6000, "duration": "`+duration+`"`)
	r, schedule, err := s.prepare(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	r.w.after(r.start+time.Second, func() {
		for _, v := range r.w.validators[:slow] {
			v.process.checker.perSignature = time.Second / 2000
		}
	})
	return slowRun{r, r.w.validators[:slow], func() Result { return r.w.play(1, func() { r.play(schedule); r.report() }) }}
}

// recover gives the slow validators their processors back.
func (r slowRun) recover() {
	for _, v := range r.slow {
		v.process.runAt(1)
	}
}

func TestValidatorsThatCannotCheckEverySignatureStayNearTheHead(t *testing.T) {
	r := newSlowRun(t, 3, "10s")
	var lags []uint64
	for at := r.start + 2*time.Second; at < r.end; at += 50 * ms {
		r.w.after(at, func() {
			for _, v := range r.slow {
				head := r.w.validators[9].process.view.Head
				lags = append(lags, head-min(head, v.process.view.Head))
			}
		})
	}
	r.w.after(r.end, r.recover)
	result := r.play()
	slices.Sort(lags)
	if usual, worst := lags[len(lags)/2], lags[len(lags)-1]; usual > 1 || worst > 6 || result.Misses[Safety]+result.Misses[Dropped] > 0 {
		t.Errorf("they trailed by %d partial blocks, and at worst by %d, with %v and %v", usual, worst, result.Violation, result.Figures)
	}
}

func TestValidatorsThatShedVoteAgainAtOnceWhenTheMajorityNeedsThem(t *testing.T) {
	r := newSlowRun(t, 3, "8s")
	var strike func()
	struck := false
	strike = func() {
		if slices.ContainsFunc(r.slow, func(v *validator) bool { return !v.process.view.Sheds }) {
			r.w.after(10*ms, strike)
			return
		}
		struck = true
		r.recover()
		for _, v := range r.w.validators[7:] {
			v.process.pause(3 * time.Second)
		}
		locked := r.w.validators[5].process.view.Locked
		r.w.after(time.Second, func() {
			if gained := r.w.validators[5].process.view.Locked - locked; gained < 5 {
				t.Errorf("%d partial blocks were locked in the next second", gained)
			}
		})
	}
	r.w.after(r.start+4*time.Second, strike)
	if result := r.play(); !struck || result.Misses[Safety] > 0 {
		t.Errorf("struck is %v, with %v", struck, result.Violation)
	}
}
