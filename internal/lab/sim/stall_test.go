package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

func TestValidatorsThatStallRefuseAndDeposeOnlyAfterALongStop(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates busy networks")
	}
	for name, test := range map[string]struct {
		target     string
		lastSecond float64
	}{"a third": {"validators:0-2", 300}, "all": {"validators:0-9", 1000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := runsOf(t, lightScenario(t, `"rate": 3000, "duration": "8s", "bursts": "2500/1s",
				"faults": [{"at": "0s", "do": "stall", "percent": 50, "target": "`+test.target+`"}]`))
			usually(t, "nothing is refused, and nobody deposed", func(seed uint64) bool { return run(seed).Violation == nil })
			usually(t, "the last second is not slow", func(seed uint64) bool { return run(seed).Figures[LastSecond] <= test.lastSecond })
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

func TestNoBurstIsRefusedWhileAllHostsStall(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates busy networks")
	}
	t.Parallel()
	s := lightScenario(t, `"validators": 20, "rate": 3000, "duration": "8s", "bursts": "2500/1s",
		"faults": [{"at": "0s", "do": "stall", "percent": 55, "target": "validators:0-19"}]`)
	for seed := uint64(1); seed <= 3; seed++ {
		if r, err := s.Run(seed, nil); err != nil || r.Misses[Safety]+r.Misses[NeedlessRefusal] > 0 {
			t.Errorf("seed %d: %v %v", seed, err, r.Violation)
		}
	}
}

// Its own wallets have left it by then, so the burst is from a gateway that has not heard.
func TestAValidatorThatStallsTakesABurstWhileItHasABacklog(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	const burst = 2500
	s := lightScenario(t, `"rate": 3000, "duration": "6s", "faults": [{"at": "0s", "do": "stall", "percent": 90, "target": "validators:2"}]`)
	s.execution = 45_000
	r, schedule, err := s.prepare(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	w, accepted := r.w, 0
	var slowed time.Duration
	var strike func()
	strike = func() {
		p := w.validators[2].process
		if p.view.Load.OwnBacklog < health.TargetDelay {
			p.perPayment = slowed // Each stall sets it back.
			w.after(ms, strike)
			return
		}
		purchase := chain.Purchase{Payer: w.addresses[0], Payee: w.addresses[1], Amount: 1, Expiry: chain.ExpiryAt(w.chainClock.now().Add(chain.DefaultLifetime))}
		for i := range burst {
			purchase.Reference = strconv.Itoa(i)
			payment := w.wallets.sign(purchase, 2)
			p.submit(&payment, func(acceptance api.Acceptance, refusal *api.Error) {
				if refusal == nil {
					accepted++
					w.wallets.accepted(p, payment, acceptance)
				}
			})
		}
	}
	w.after(r.start+time.Second, func() {
		p := w.validators[2].process
		slowed = 3 * p.perPayment
		p.pace.Sample = health.ExecutionSample * s.Rate / realExecution // Its meter learns as fast as at full load.
		strike()
	})
	if result := w.play(1, func() { r.play(schedule); r.report() }); accepted < burst || result.Violation != nil {
		t.Errorf("it accepted %d, with %v", accepted, result.Violation)
	}
}

// slowSuccessor has a validator's execution fall to the pace of the chain once that part has named it. Its process runs on, as on a host whose other cores are stolen.
func slowSuccessor(t *testing.T, seed uint64, part uint8) (result Result, proposed uint64) {
	t.Helper()
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	s := lightScenario(t, `"rate": 3000, "duration": "3s"`)
	s.execution = 45_000
	r, schedule, err := s.prepare(seed, nil)
	if err != nil {
		t.Fatal(err)
	}
	var victim *process
	var strike func()
	strike = func() {
		if head := r.w.validators[0].process.replica.Head().Header; head.Part == part {
			victim = r.w.validators[head.Next].process
			victim.perPayment, proposed = 18*victim.perPayment, victim.view.Counts.Proposed
		} else {
			r.w.after(ms, strike)
		}
	}
	r.w.after(r.start+time.Second, strike)
	result = r.w.play(seed, func() { r.play(schedule); r.report() })
	return result, victim.view.Counts.Proposed - proposed
}

func TestASuccessorThatGrowsSlowAfterItWasNamedGetsNoTurn(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		if result, proposed := slowSuccessor(t, seed, 2); proposed > 0 || result.Violation != nil {
			t.Errorf("in seed %d it proposed %d times, with %v and %v", seed, proposed, result.Violation, result.Figures)
		}
	}
}

func TestKnownIssueAProposerThatGrowsSlowAsItsTurnBeginsDelaysEveryone(t *testing.T) {
	t.Parallel()
	expectInSomeSeed(t, "the worst second is over 300 ms", func(seed uint64) bool {
		result, _ := slowSuccessor(t, seed, 4)
		if result.Misses[Safety]+result.Misses[Dropped] > 0 {
			t.Error(result.Violation)
		}
		return result.Figures[WorstSecond] > 300
	})
}

func TestValidatorsThatExecuteMoreSlowlyThanTheChainDelayFewPayments(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	s := lightScenario(t, `"rate": 3000, "duration": "12s"`)
	s.execution = 45_000
	r, schedule, err := s.prepare(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	r.w.after(r.start+time.Second, func() {
		for _, v := range r.w.validators[:3] {
			p, sample := v.process, health.ExecutionSample*s.Rate/realExecution // Their meters learn as fast as at full load.
			p.perPayment, p.pace.Sample, p.speculation.pace.Sample = 17*p.perPayment, sample, sample
			r.w.after(r.end-r.w.now, func() { p.runAt(1) })
		}
	})
	if result := r.w.play(1, func() { r.play(schedule); r.report() }); result.Violation != nil || result.Figures[PaidP99] > 300 {
		t.Errorf("got %v and %v", result.Violation, result.Figures)
	}
}
