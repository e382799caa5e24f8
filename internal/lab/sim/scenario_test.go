package sim

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/scenario"
)

// lightScenario has ten validators in the five regions and 1,000 purchases a second, where the fields do not say otherwise.
func lightScenario(t testing.TB, fields string) Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"rate": 1000, "duration": "4s", `+fields+`}`),
		scenario.Scenario{Validators: 10, Readers: 5, Accounts: 100_000, Balance: 1e9, Map: geo.Regions()})
	if err != nil {
		t.Fatal(err)
	}
	return Scenario{Scenario: s}
}

// runSafely runs seed 1, and fails the test on any violation of safety.
func runSafely(t *testing.T, s Scenario) Report {
	t.Helper()
	return runSeedSafely(t, s, 1)
}

func runSeedSafely(t *testing.T, s Scenario, seed uint64) Report {
	t.Helper()
	report, err := s.Run(seed, nil)
	if err != nil || report.Misses[Safety] > 0 {
		t.Fatal(err, report.Violation)
	}
	return report
}

// amongForty has one fault, two seconds into a light load. The time is simulated, so the tests' limits do not depend on the machine.
func amongForty(t *testing.T, duration, fault string) Scenario {
	t.Helper()
	if testing.Short() || raceDetector {
		t.Skip("it simulates 40 validators")
	}
	t.Parallel()
	return lightScenario(t, `"validators": 40, "duration": "`+duration+`", "faults": [{"at": "2s", "after_partial": 3, `+fault+`}]`)
}

func TestAProposerThatVanishesAmongFortyCostsOneShortFailover(t *testing.T) {
	f := runSafely(t, amongForty(t, "6s", `"do": "vanish", "target": "proposer"`)).Figures
	if f[Failovers] != 1 || f[LongestSilence] < float64(chain.PartialInterval*3/2/ms) || f[LongestSilence] > 330 || f[WorstSecond] > 380 {
		t.Errorf("got %v", f)
	}
}

func TestPaidIsSoonUnder300AgainWhenThirteenValidatorsBecomeSlower(t *testing.T) {
	report := runSafely(t, amongForty(t, "8s", `"do": "delay", "by": "80ms", "target": "proposer+12"`))
	slow := func(g Group) bool { return g.P99 >= 300*ms }
	if f := report.Figures; f[Failovers] != 0 || f[WorstSecond] > 450 || slices.ContainsFunc(report.Seconds[4:], slow) || slow(report.AfterFault) {
		t.Errorf("got %v, and the seconds %v", f, report.Seconds)
	}
}

func TestValidatorsThatAreFarApartDoNotDeposeEachSuccessor(t *testing.T) {
	s := lightScenario(t, `"validators": 5, "readers": 0, "rate": 100, "duration": "8s"`)
	s.Map.JitterMS = 1
	for from, roundTrips := range s.Map.RoundTripsMS {
		for to := range roundTrips {
			if to != from {
				roundTrips[to] = 260
			}
		}
	}
	if r := runSafely(t, s); r.Figures[Failovers] > 0 || r.Misses[LateVerdict] > 0 {
		t.Errorf("got %v, and the misses %v", r.Figures, r.Misses)
	}
}

// The proposer is among those who are cut off, so some of what it streamed is revoked.
func TestPurchasesThatAreRevokedAreSentAgain(t *testing.T) {
	s := amongForty(t, "6s", `"do": "isolate", "target": "proposer+18", "followers": true, "for": "3s"`)
	if !inSomeSeed(func(seed uint64) bool {
		f := runSeedSafely(t, s, seed).Figures
		if f[NeverPaid] != 0 {
			t.Errorf("seed %d gave %v", seed, f)
		}
		return f[Revoked] > 0
	}) {
		t.Error("no purchase is revoked")
	}
}

// The cut never heals, so the majority alone must get every purchase paid. With few read nodes, all their seeds may be cut off.
func TestEveryPurchaseIsPaidWhileNineteenStayCutOff(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates 40 validators")
	}
	t.Parallel()
	const cut = `{"at": "2s", "after_partial": 3, "do": "isolate", "target": "proposer+18"}`
	if f := runSafely(t, lightScenario(t, `"validators": 40, "readers": 40, "duration": "6s", "faults": [`+cut+`]`)).Figures; f[NeverPaid] != 0 {
		t.Errorf("got %v", f)
	}
}

// Each fault must leave the mark that only it leaves, or a scenario that names it would pass for nothing.
func TestEveryFaultOfAScenarioTakesEffect(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates many networks")
	}
	failsOver := func(r Report) bool { return r.Figures[Failovers] > 0 }
	forgets := func(r Report) bool { return r.Reached[Amnesia] == 1 && r.Reached[CatchUp] > 0 }
	calm := runSafely(t, lightScenario(t, `"faults": []`))
	for fault, shows := range map[string]func(Report) bool{
		`"kill", "target": "proposer"`:       func(r Report) bool { return r.Reached[ProvenDisk] == 1 },
		`"reboot", "target": "proposer"`:     func(r Report) bool { return r.Reached[Boot] == 11 && r.Reached[ProvenDisk] == 0 },
		`"wipe", "target": "validators:3"`:   forgets,
		`"rewind", "target": "validators:3"`: forgets,
		`"pause", "target": "proposer"`:      failsOver,
		`"mute", "target": "proposer"`:       failsOver,
		`"isolate", "target": "proposer"`:    func(r Report) bool { return failsOver(r) && r.Figures[CutOff] > 0 },
		`"vanish", "target": "proposer"`:     func(r Report) bool { return failsOver(r) && r.Figures[SentTwice] > 0 },
		`"kill", "target": "readers:0-4"`:    func(r Report) bool { return r.Seconds[1].P50 > 500*ms && !failsOver(r) },
		`"slow", "by": "150ms", "target": "readers:2"`: func(r Report) bool {
			return r.Sites[2].P99 > 240*ms && r.Sites[0].P99 < 220*ms
		},
		`"stall", "percent": 90, "target": "readers:0-4"`:    func(r Report) bool { return r.Seconds[1].P99 > r.Seconds[0].P99+30*ms },
		`"stall", "percent": 80, "target": "validators:0-9"`: func(r Report) bool { return r.Seconds[1].P50 > r.Seconds[0].P50+30*ms },
		`"delay", "by": "80ms", "target": "validators:0-9"`:  func(r Report) bool { return r.Seconds[1].P50 > r.Seconds[0].P50+80*ms },
		`"loss", "percent": 30, "target": "validators:0-9"`:  func(r Report) bool { return r.Seconds[1].P99 > r.Seconds[0].P99+50*ms },
		`"loss", "percent": 3, "target": "validators:0-9"`:   func(r Report) bool { return r.Reached[RandomLoss] > 0 && r.Reached[FullQueue] == 0 },
		`"throttle", "mbit": 1, "target": "validators:0-9"`:  func(r Report) bool { return r.Reached[FullQueue] > 0 && r.Figures[Overloaded] > 0 },
		`"squeeze", "mbit": 0.5, "target": "region:2"`:       func(r Report) bool { return r.Reached[FullQueue] > 0 && r.Sites[2].P99 > 2*r.Sites[0].P99 },
		`"clock", "by": "2m", "target": "validators:0-9"`:    func(r Report) bool { return r.Reached[WrongClocks] > 0 },
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			r := runSafely(t, lightScenario(t, `"faults": [{"at": "1s", "after_partial": 2, "for": "2s", "do": `+fault+`}]`))
			if !shows(r) || r.Figures[NeverPaid] != 0 {
				t.Errorf("got %+v", r)
			}
			if shows(calm) {
				t.Error("a run without the fault has its mark too")
			}
		})
	}
	if f := calm.Figures; calm.Violation != nil || failsOver(calm) || f[WorstSecond] > 250 || f[SentTwice]+f[CutOff]+f[Overloaded] > 0 || calm.Reached[Retransmission]+calm.Reached[RandomLoss]+calm.Reached[FullQueue] > 0 {
		t.Errorf("without a fault, got %+v", calm)
	}
}

func TestOneSeedOfAScenarioGivesOneRun(t *testing.T) {
	t.Parallel()
	s := lightScenario(t, `"validators": 5, "rate": 200, "duration": "2s", "faults": [{"at": "500ms", "do": "kill", "target": "proposer", "for": "1s"}]`)
	s.DrawMap = true
	quiet := runSafely(t, s)
	if told, err := s.Run(1, new(strings.Builder)); err != nil || !reflect.DeepEqual(quiet, told) {
		t.Errorf("got %+v, and with a transcript %+v and %v", quiet, told, err)
	}
	// Only the shops' packets change, and those only in their time.
	s.Faults = append(s.Faults, scenario.Fault{At: scenario.Duration(2 * time.Second), Do: scenario.Slow, By: 1000, Target: "readers:0-4"})
	if other := runSafely(t, s); other.Trace == quiet.Trace {
		t.Error("the trace misses a change in the packets of read nodes")
	}
}

func TestDrawnMapsAreValidAndUneven(t *testing.T) {
	sizes := map[int]bool{}
	for seed := range uint64(200) {
		s := lightScenario(t, `"validators": 40, "faults": [{"at": "1s", "do": "squeeze", "mbit": 12, "target": "region:4"}]`)
		s.Map = drawContinent(newDice(seed), s.Validators)
		if err := errors.Join(s.Map.Check(), s.Check()); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		validators, _ := s.Targets(&s.Faults[0], 0, 0)
		sizes[len(validators)] = true
	}
	if len(sizes) < 5 {
		t.Errorf("site 4 had only these numbers of validators: %v", sizes)
	}
}

func TestAScenarioThatCannotBeSimulatedIsRefused(t *testing.T) {
	if _, err := lightScenario(t, `"faults": [{"at": "1s", "do": "rekey", "target": "validators:3"}]`).Run(1, nil); err == nil {
		t.Error("a rekey was passed over")
	}
}

func TestEveryBuiltInScenarioIsAKindOfRun(t *testing.T) {
	var names []string
	for _, kind := range Kinds() {
		names = append(names, kind.Name)
	}
	for _, name := range onUnevenMaps {
		if !slices.Contains(names, name) || !slices.Contains(names, name+"@drawn") {
			t.Errorf("%s is not among %v", name, names)
		}
	}
	if slices.Sort(names); len(slices.Compact(slices.Clone(names))) != len(names) {
		t.Errorf("two kinds have one name: %v", names)
	}
}

// The link has room for the stream and the wallets, but not for half of the sub-blocks beside them.
func TestAThinRegionsShopsAreServedWhileItsValidatorsBackOff(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	run := runsOf(t, lightScenario(t, `"readers": 10, "rate": 6000, "duration": "12s",
		"faults": [{"at": "1s", "do": "squeeze", "target": "region:2", "mbit": 5, "for": "7s"}]`))
	slow := func(g Group) bool { return g.P99 >= 500*ms }
	usually(t, "no promise is missed", func(seed uint64) bool { return run(seed).Violation == nil })
	usually(t, "after five seconds no shop waits long", func(seed uint64) bool { return !slices.ContainsFunc(run(seed).Seconds[6:], slow) })
	expectInSomeSeed(t, "shops wait over a second as the link shrinks", func(seed uint64) bool { return run(seed).Figures[WorstSecond] > 1000 })
}

func TestFortyValidatorsGoOnWhenFourFifthsOfTheDatagramsAreLost(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates 40 validators")
	}
	t.Parallel()
	usually(t, "nothing is refused or slow", func(seed uint64) bool {
		r, schedule, err := lightScenario(t, `"validators": 40, "readers": 0, "rate": 100, "duration": "5s"`).prepare(seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, h := range r.wires.hosts {
			r.w.after(r.start+time.Second, func() { h.datagramLoss = 0.8 })
		}
		result := r.w.play(seed, func() { r.play(schedule); r.report() })
		t.Log(result.Violation, result.Figures)
		if delete(result.Misses, NeedlessRefusal); len(result.Misses) > 0 {
			t.Error(result.Violation)
		}
		return result.Violation == nil && result.Figures[LongestFinalGap] <= 1500 && result.Figures[LastSecond] <= 300
	})
}
