package sim

import (
	"math"
	"testing"
	"time"

	"kestrel/internal/lab/knownissue"
)

// knownMisses has how many of a weather's first hundred seeds had each kind of miss. Lower a figure with its cure, and never raise one.
var knownMisses = map[Weather]map[Miss]int{
	loopOverload:          {TooLittle: 4, LateVerdict: 2},
	loopOverloadWithSlack: {LateVerdict: 1},
	linkOverload:          {LateVerdict: 1, NeedlessRevocation: 1},
	siteOverload:          {NeedlessRefusal: 8, WrongCode: 13, Dropped: 1, LateVerdict: 1, NeedlessRevocation: 1, TooLittle: 1},
	regionOverload:        {NeedlessRefusal: 2, LateVerdict: 2, Dropped: 1, TooLittle: 1},
	shrunkLinks:           {NeedlessRefusal: 10, LateVerdict: 3, TooLittle: 1},
	shrunkShortQueues:     {NeedlessRefusal: 31, LateVerdict: 4, Dropped: 1, TooLittle: 1},
	thinLinks:             {NeedlessRefusal: 2},
	busyThinLinks:         {NeedlessRefusal: 12},
	thinUplinks:           {Dropped: 3, Unfair: 1},
	largeHotLane:          {Unfair: 2},
	hotLaneOnDisks:        {Unfair: 1},
	loadedCrashes:         {LateVerdict: 1},
}

// likelyCounts returns how few and how many seeds have a miss of this rate, but for one draw in a hundred on either side.
// Any change to the protocol gives each seed another story, as if it had been drawn anew.
func likelyCounts(percent, seeds int) (least, most int) {
	p, ways, sum := float64(percent)/100, 1.0, 0.0
	for n := range seeds {
		sum += ways * math.Pow(p, float64(n)) * math.Pow(1-p, float64(seeds-n))
		if sum < 0.01 {
			least = n + 1
		} else if sum >= 0.99 {
			return least, n
		}
		ways *= float64(seeds-n) / float64(n+1)
	}
	return least, seeds
}

// Each kind of miss in each weather is a test of its own, which fails if that miss is new, has grown, or was common and is gone.
func TestKnownIssuePromisesOnFullLinksAndMachines(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it needs many seeds")
	}
	for _, weather := range unmetWeathers {
		t.Run(string(weather), func(t *testing.T) {
			const seeds = 20
			seedsWith := map[Miss][]uint64{}
			for miss := range knownMisses[weather] {
				seedsWith[miss] = nil
			}
			for _, failure := range Sweep(t.Context(), weather, 1, seeds, seeds).Failures {
				for miss := range failure.Misses {
					seedsWith[miss] = append(seedsWith[miss], failure.Seed)
				}
			}
			for miss, failed := range seedsWith {
				t.Run(string(miss), func(t *testing.T) {
					least, most := likelyCounts(knownMisses[weather][miss], seeds)
					if len(failed) > most {
						t.Fatalf("the seeds %v have it, and at most %d may\nreplay one: go run ./cmd/kestrel sim --verbose --weather %s --first %d", failed, most, weather, failed[0])
					}
					if least > 0 {
						knownissue.Expect(t, string(miss), len(failed) >= least)
					}
				})
			}
		})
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
			expectInSomeSeed(t, "payments are refused", func(seed uint64) bool { return test.fails(runSeedSafely(t, lightScenario(t, test.fields), seed)) })
		})
	}
}

// These seeds once showed a late verdict, a needless refusal, a validator that stayed behind, and a thin proposer that closed every lane. The judge once blamed a paused validator in 332.
func TestSeedsThatOnceBrokeAPromiseKeepThemAll(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates busy networks")
	}
	t.Parallel()
	for seed, weather := range map[uint64]Weather{34: loadedCrashes, 2144: AnyWeather, 32: siteOverload, 332: stormyAnchors, 19: thinUplinks} {
		if result := Run(seed, weather, nil); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// amongFive returns the misses in each seed of five validators that are 5 ms apart, at 300 payments a second. The change strikes each host after a second.
func amongFive(t *testing.T, change func(h *host, all []*host)) func(seed uint64) map[Miss]int {
	if testing.Short() || raceDetector {
		t.Skip("it needs many seeds")
	}
	t.Parallel()
	s := lightScenario(t, `"validators": 5, "readers": 0, "rate": 300, "duration": "7s"`)
	for from, roundTrips := range s.Map.RoundTripsMS {
		for to := range roundTrips {
			if to != from {
				roundTrips[to] = 10
			}
		}
	}
	return func(seed uint64) map[Miss]int {
		r, schedule, err := s.prepare(seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		hosts := r.wires.hosts[:s.Validators]
		for _, h := range hosts {
			speed := h.up.bytesPerSecond
			r.w.after(r.start+time.Second, func() { change(h, hosts) })
			r.w.after(r.start+6*time.Second, func() { h.largest, h.delay, h.up.bytesPerSecond, r.w.syncTime = nil, 0, speed, hostSync })
		}
		result := r.w.play(seed, func() { r.play(schedule) })
		if result.Misses[Safety]+result.Misses[NoRecovery] > 0 {
			t.Fatal(result.Violation)
		}
		t.Log("seed", seed, result.Misses)
		return result.Misses
	}
}

func TestLinksThatBeginToLoseLargePacketsDropNoPayment(t *testing.T) {
	missesOf := amongFive(t, func(h *host, all []*host) {
		h.largest = map[*host]int{}
		for _, to := range all {
			h.largest[to] = 1000
		}
	})
	for seed := uint64(1); seed <= 3; seed++ {
		if m := missesOf(seed); m[Dropped]+m[LateVerdict]+m[NeedlessRefusal] > 0 {
			t.Error("payments are dropped, late or refused in seed", seed)
		}
	}
}

func TestKnownIssueUplinksThatAllFillMakeVerdictsLate(t *testing.T) {
	missesOf := amongFive(t, func(h *host, _ []*host) { h.up.limit(0.4) })
	shown := 0
	for seed := uint64(1); seed <= 3; seed++ { // Each must be safe and recover, also once the symptom has shown.
		m := missesOf(seed)
		shown += m[Dropped] + m[LateVerdict]
	}
	knownissue.Expect(t, "accepted payments are dropped, or their verdicts are late", shown > 0)
}

func TestWhatBrakingCannotHelpGetsHardlyAPaymentRefused(t *testing.T) {
	const purchases = 3 * 7 * 300
	for name, change := range map[string]func(*host, []*host){
		"a longer route": func(h *host, _ []*host) { h.delay = 100 * ms },
		"a route too long for a handover in each slot": func(h *host, _ []*host) { h.delay = 150 * ms },
		"slow syncs": func(h *host, _ []*host) { h.w.syncTime = 450 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			missesOf, refused, dropped := amongFive(t, change), 0, 0
			for seed := uint64(1); seed <= 3; seed++ {
				m := missesOf(seed)
				refused, dropped = refused+m[NeedlessRefusal], dropped+m[Dropped]
			}
			if refused > purchases/20 || dropped > 0 {
				t.Errorf("of %d purchases, %d are refused and %d dropped", purchases, refused, dropped)
			}
		})
	}
}

func TestKnownIssueRoutesThatJumpByAFifthOfASecondDropPayments(t *testing.T) {
	missesOf := amongFive(t, func(h *host, _ []*host) { h.delay = 200 * ms })
	expectInSomeSeed(t, "accepted payments are dropped", func(seed uint64) bool { return missesOf(seed)[Dropped] > 0 })
}

func TestKnownIssueALaneOnAThinLinkRefusesABurstThatFits(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	s := lightScenario(t, `"validators": 5, "readers": 0, "rate": 2100, "duration": "3s", "bursts": "2000/1s",
		"faults": [{"at": "0s", "do": "throttle", "target": "validators:0-4", "mbit": 22}]`)
	expectInSomeSeed(t, "payments are refused", func(seed uint64) bool { return runSeedSafely(t, s, seed).Misses[NeedlessRefusal] > 0 })
}
