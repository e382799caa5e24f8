package tree_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/lab/netem"
	"kestrel/internal/protocol/tree"
)

var (
	seeds = flag.Uint64("seeds", 2, "how many seeds each scenario runs with; also the one seed of the large tree")
	large = flag.Int("readers", 4000, "read nodes in the large tree")
)

// settled runs a scenario for each seed, on a tree that has had time to form.
func settled(t *testing.T, validators, readers int, scenario func(*world)) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, validators, readers)
			w.settle()
			scenario(w)
		})
	}
}

func (w *world) settle() {
	w.run(8 * time.Second)
	w.requireConverged()
	w.forgetSilences()
}

func (w *world) forgetSilences() {
	for _, h := range w.readers {
		h.silence = 0
	}
}

// requireConverged checks that every honest, running read node is current, in a tree without loops.
func (w *world) requireConverged() {
	w.t.Helper()
	depths, costs := map[int]int{}, []time.Duration{}
	for _, h := range w.readers {
		if !h.running() || h.conduct != honest {
			continue
		}
		if !h.current() {
			w.t.Fatalf("at %s, %s is stale: %s", w.now, h, h.view.Stale(h.clock()))
		}
		root, depth := h, 0
		for ; root.upstream() != nil && depth <= tree.MaxDepth; depth++ {
			root = root.upstream()
		}
		if !root.validator && root.conduct == honest {
			w.t.Fatalf("at %s, the path of %s leads to no validator", w.now, h)
		}
		depths[depth]++
		costs = append(costs, h.view.Cost)
	}
	slices.Sort(costs)
	links := 0
	for _, h := range w.validators {
		if h.process != nil {
			links += len(h.sessions)
		}
	}
	w.t.Logf("at %s: depths %v, cost p50 %s p99 %s, %d moves, %d dials, %d links to validators",
		w.now, depths, costs[len(costs)/2], costs[len(costs)*99/100], w.moves, w.dials, links)
}

// requireSilence bounds the time between partial blocks at the read nodes that no fault touched.
func (w *world) requireSilence(limit time.Duration) {
	w.t.Helper()
	var longest time.Duration
	for _, h := range w.readers {
		if !h.touched {
			longest = max(longest, h.silence, w.now-h.advanced)
		}
	}
	if w.t.Logf("longest silence %s", longest); longest > limit {
		w.t.Fatalf("at %s, an untouched read node was silent for %s, over %s", w.now, longest, limit)
	}
	w.forgetSilences()
}

// stall stops the chain, as a failover does.
func (w *world) stall(duration time.Duration) {
	w.stalled = true
	w.run(duration)
	w.stalled = false
}

func each(hosts []*host, do func(*host)) {
	for _, h := range hosts {
		do(h)
	}
}

func (w *world) some(hosts []*host, count int) (chosen []*host) {
	for _, i := range w.random.Perm(len(hosts))[:count] {
		chosen = append(chosen, hosts[i])
	}
	return chosen
}

func (w *world) burst() {
	// The first to start sit at the top of the tree.
	paused, wiped := w.readers[:len(w.readers)/4], w.readers[len(w.readers)/3:len(w.readers)/2]
	each(paused, (*host).pause)
	w.run(2 * time.Second)
	w.validators[3].kill()
	w.stall(300 * ms)
	w.run(1700 * ms)
	each(paused, (*host).resume)
	w.run(2 * time.Second)
	each(wiped, func(h *host) { h.kill(); h.head = 0 })
	w.run(time.Second)
	each(wiped, (*host).start)
	w.validators[3].start()
	w.run(4 * time.Second)
}

func (w *world) corrupt(count int) {
	for i, h := range w.some(w.readers[:len(w.readers)/4], count) {
		h.conduct, h.touched = withholding+conduct(i%3), true
	}
}

// partition cuts off a minority of the validators, with a third of the read nodes.
func (w *world) partition() {
	minority := append(w.some(w.validators, len(w.validators)/3), w.some(w.readers, len(w.readers)/3)...)
	each(minority, func(h *host) { h.side, h.touched = 1, true })
	w.run(4 * time.Second)
	each(minority, func(h *host) { h.side = 0 })
	w.run(4 * time.Second)
}

func TestABurstOfPausesAndWipesHardlyTouchesTheOthers(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		w.burst()
		w.requireSilence(700 * ms)
		w.requireConverged()
	})
}

func TestTheProposersReadersMoveWhileTheChainFailsOver(t *testing.T) {
	settled(t, 40, 20, func(w *world) {
		for _, h := range w.readers[:3] {
			h.upstream().kill()
			w.stall(300 * ms)
			w.run(4 * time.Second)
		}
		w.requireSilence(500 * ms)
	})
}

func TestNineteenValidatorsDie(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		each(w.validators[10:29], (*host).kill)
		w.stall(500 * ms)
		w.run(3 * time.Second)
		w.requireSilence(1000 * ms)
		w.requireConverged()
	})
}

func TestReadersLeaveLateValidators(t *testing.T) {
	settled(t, 40, 20, func(w *world) {
		each(w.validators[:10], func(h *host) { h.late = 80 * ms })
		w.run(3 * time.Second)
		for _, h := range w.readers {
			if h.upstream().late > 0 {
				w.t.Errorf("%s still follows a late validator", h)
			}
		}
	})
}

func TestReadersLeaveAValidatorThatKeepsUpButIsStale(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		each(w.validators[:10], func(h *host) { h.diskStuck = true })
		w.run(3 * time.Second)
		for range 100 {
			w.run(100 * ms)
			w.requireConverged()
		}
	})
}

func TestReadersLeaveAValidatorThatIsStaleByFits(t *testing.T) {
	settled(t, 40, 20, func(w *world) {
		for range 5 {
			each(w.validators[:10], func(h *host) { h.diskStuck = true })
			w.run(700 * ms)
			each(w.validators, func(h *host) { h.diskStuck = false })
			w.run(300 * ms)
		}
		each(w.validators[:10], func(h *host) { h.diskStuck = true })
		w.run(700 * ms)
		w.requireConverged()
	})
}

func TestLiarsAreLeft(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		w.corrupt(30)
		w.run(10 * time.Second)
		w.requireSilence(1000 * ms)
		w.requireConverged()
	})
}

func TestAPartitionHeals(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		w.partition()
		w.requireSilence(1000 * ms)
		w.requireConverged()
	})
}

func TestNobodyMovesWhileTheChainStalls(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		w.stall(time.Second)
		w.moves, w.dials = 0, 0
		w.stall(10 * time.Second)
		if w.moves > 0 || w.dials > 10*len(w.readers) {
			w.t.Errorf("%d moves and %d dials in ten seconds without a partial block", w.moves, w.dials)
		}
		if i := slices.IndexFunc(w.readers, (*host).current); i >= 0 {
			w.t.Errorf("%s passes for current", w.readers[i])
		}
		w.run(500 * ms)
		w.requireConverged()
	})
}

func TestAllValidatorsRestart(t *testing.T) {
	settled(t, 40, 20, func(w *world) {
		each(w.validators, (*host).kill)
		w.stall(3 * time.Second)
		each(w.validators, (*host).start)
		w.run(2 * time.Second)
		w.requireConverged()
		w.run(15 * time.Second)
		w.requireConverged()
	})
}

func TestAReaderOutlivesItsSeeds(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		h := w.readers[len(w.readers)-1]
		for _, other := range w.hosts {
			if other != h && (slices.Contains(h.seeds, other.url()) || slices.ContainsFunc(other.sessions, func(c *wire) bool { return c.client == h })) {
				other.kill()
			}
		}
		w.run(2 * time.Second)
		w.requireConverged()
	})
}

func TestATreeGrowsFromASingleSeed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, 40, 300)
	each(w.readers, func(h *host) { h.seeds = []string{w.validators[0].url()} })
	w.settle()
}

func TestOneSeedGivesOneRun(t *testing.T) {
	t.Parallel()
	run := func() (places []string) {
		w := newWorld(t, 7, 10, 100)
		w.settle()
		w.burst()
		for _, h := range w.readers {
			places = append(places, fmt.Sprint(h.upstream(), h.view.Cost, w.dials))
		}
		return places
	}
	if !slices.Equal(run(), run()) {
		t.Fatal("two runs of one seed differ")
	}
}

func TestATreeOfThousands(t *testing.T) {
	if testing.Short() {
		t.Skip("too long for -short")
	}
	t.Parallel()
	w := newWorld(t, *seeds, 40, *large)
	w.settle()
	w.burst()
	w.requireSilence(1000 * ms)
	w.requireConverged()
	w.corrupt(len(w.readers) / 50)
	w.partition()
	w.requireConverged()
}

// The limits below are the chain's own 100 ms, up to 40 more as the proposer moves, and what the repair may add.

func TestAnUpstreamThatVanishesCostsLittle(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		for _, h := range w.some(w.readers, 5) {
			if up := h.upstream(); up != nil { // it may have vanished itself
				up.side, up.touched = 1, true
			}
			w.run(2 * time.Second)
		}
		w.requireSilence((140 + 100) * ms)
	})
}

func TestARegionsReadersOutliveItsValidators(t *testing.T) {
	for region := range netem.Regions {
		t.Run(fmt.Sprint("region ", region), func(t *testing.T) {
			settled(t, 40, 300, func(w *world) {
				for _, h := range w.validators {
					if h.region == region {
						h.side = 1
					}
				}
				w.run(4 * time.Second)
				w.requireSilence((140 + 150) * ms)
				w.requireConverged()
			})
		})
	}
}

func TestValidatorsFeedOneReaderEach(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		fed := 0
		for _, h := range w.validators {
			fed += h.seats.Taken()
		}
		if fed > len(w.validators)*11/10 {
			w.t.Errorf("%d validators feed %d read nodes", len(w.validators), fed)
		}
	})
}

// A validator on a thin link can be on time for a few seconds, and then fall behind again.
func TestReadersStayAwayFromAValidatorThatKeepsFallingBehind(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		thin, returns := w.validators[:4], 0
		for round := range 6 {
			each(thin, func(h *host) { h.late = 300 * ms })
			w.run(time.Second)
			each(thin, func(h *host) { h.late = 0 })
			w.run(2 * time.Second)
			if round > 0 {
				each(thin, func(h *host) { returns += h.seats.Taken() })
			}
		}
		w.requireSilence((140 + 100) * ms)
		if returns > 2 {
			w.t.Errorf("read nodes went back %d times", returns)
		}
	})
}

// A node that has raced often waits longer before the next race, but never so long that a real failure goes unrepaired.
func TestRepairsStayPromptAfterAnOverload(t *testing.T) {
	settled(t, 40, 300, func(w *world) {
		for range 40 {
			each(w.hosts, func(h *host) { h.late = time.Duration(w.random.IntN(2)*w.random.IntN(700)) * ms })
			w.run(300 * ms)
		}
		each(w.hosts, func(h *host) { h.late = 0 })
		w.run(2 * time.Second)
		w.forgetSilences()
		each(w.validators[:8], func(h *host) { h.side = 1 })
		w.run(2 * time.Second)
		w.requireSilence((140 + 150 + 250) * ms)
	})
}
