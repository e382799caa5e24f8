package check

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/internal/lab/history"
)

// shortFaults are spread over a minute. One in a thousand is never undone.
func shortFaults(count int, random *rand.Rand) (faults []*history.Fault) {
	for i := range count {
		f := &history.Fault{Do: "pause", Nodes: []string{fmt.Sprint("v", i%3)}, From: runStart.Add(time.Duration(random.IntN(60_000)) * time.Millisecond)}
		if i%1000 != 999 {
			f.Until = f.From.Add(time.Duration(random.IntN(50)) * time.Millisecond)
		}
		faults = append(faults, f)
	}
	return faults
}

func TestAnIndexOffersExactlyTheFaultsNearATime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const before, after = 10 * time.Millisecond, 30 * time.Millisecond
	for _, count := range []int{0, 1, 2, 7, 3000} {
		faults := shortFaults(count, random)
		index := newFaultIndex(faults, before, func(*history.Fault) time.Duration { return after })
		for range 300 {
			from, span := runStart.Add(time.Duration(random.IntN(62_000)-1000)*time.Millisecond), time.Duration(random.IntN(3))*time.Second
			offered := map[*history.Fault]bool{}
			index.anyDuring(from, from.Add(span), func(f *history.Fault) bool { offered[f] = true; return false })
			for _, f := range faults {
				if want := covers(f, from, before+span+1, after+1); want != offered[f] {
					t.Fatalf("from %v for %v, %+v is offered: %t", from, span, f, offered[f])
				}
			}
		}
	}
}

func TestReadinessIsLookedUpAsItWouldBeFound(t *testing.T) {
	random, c, seen := rand.New(rand.NewPCG(1, 2)), sharedChecker(), map[bool]int{}
	c.faults = shortFaults(40, random)
	c.faults[7].Until, c.faults[7].From, c.faults[9].RecoversWithin = time.Time{}, runStart.Add(50*time.Second), history.Offset(5*time.Second)
	c.indexFaults()
	times := []time.Time{runStart.Add(-time.Hour), runStart.Add(time.Hour)}
	for _, f := range c.faults {
		times = append(times, f.From, f.From.Add(-inFlight), f.From.Add(time.Second), f.Until.Add(c.recovery(f)))
	}
	for _, near := range times {
		for offset := range time.Duration(3) {
			at := near.Add(offset - 1)
			if seen[c.majorityReady(at)]++; c.majorityReady(at) != c.findMajorityReady(at) {
				t.Fatalf("at %v it has %t", at, c.majorityReady(at))
			}
		}
	}
	if seen[true] < 20 || seen[false] < 20 {
		t.Errorf("the faults test little: %v", seen)
	}
}

func TestAStallExcusesNothing(t *testing.T) {
	for name, plant := range map[string]func(*run){
		"a drop":       func(r *run) { r.reportDropped(r.lose(53), 63) },
		"a revocation": func(r *run) { r.detour(62) },
		"a lost reply": func(r *run) { r.send(63, ordinary).Reply = nil },
		"a halt":       func(r *run) { r.sendLater(time.Minute) },
	} {
		for do, excuses := range map[string]bool{history.DoStall: false, "pause": true} {
			r := newRun().play()
			r.add(&history.Fault{Do: do, Nodes: []string{"v0", "v1", "v2"}, From: timeOf(50)})
			plant(r)
			if report := r.check(t, Limits{SharedMachine: true}); excuses != (len(report.Violations) == 0) {
				t.Errorf("%s during a %s: got %v", name, do, report)
			}
		}
	}
}

// BenchmarkExcuses asks what the check asks about a payment that was refused, and whose verdict came late.
func BenchmarkExcuses(b *testing.B) {
	for _, count := range []int{3, 300, 3000, 30_000} {
		b.Run(fmt.Sprint(count, " faults"), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			c := sharedChecker()
			c.faults = shortFaults(count, random)
			c.addWaitsForWitnesses()
			for b.Loop() {
				at := runStart.Add(time.Duration(random.Int64N(int64(time.Minute))))
				c.hindered(history.Exchange{Node: "v3"}, at)
				c.majorityLasted(at)
				c.onlyOutages(at)
				c.upset(harm{kind: harmRefusal, at: at, began: at, node: "v3", lane: "v3"}, HonestRefusals, "refused", "")
			}
		})
	}
}
