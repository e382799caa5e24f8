package sim

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// meddle runs a healthy network under load for 3 s, calls do, and returns what the judge made of that.
func meddle(do func(w *world)) Result {
	w := newWorld(1, lossyLinks, nil)
	w.after(3*time.Second, func() { do(w); w.calm.over = true })
	return w.play(1, w.run)
}

func TestAMissHidesNoOtherKindAndOnlySafetyEndsARun(t *testing.T) {
	t.Parallel()
	result := meddle(func(w *world) {
		w.miss(NeedlessRefusal, "first")
		w.miss(NeedlessRefusal, "second")
		w.missMany(Dropped, 7, "third")
		w.fail("fourth")
		w.miss(Unfair, "fifth")
	})
	if want := (map[Miss]int{NeedlessRefusal: 2, Dropped: 7, Safety: 1}); !maps.Equal(result.Misses, want) {
		t.Errorf("got %v", result.Misses)
	}
	if want := "seed 1 at 3s: first\nseed 1 at 3s: third\nseed 1 at 3s: fourth"; result.Violation.Error() != want {
		t.Errorf("got %q", result.Violation)
	}
}

// A thin validator cannot keep up with the chain. It is excused only because it says so.
func TestAValidatorOwesItsVerdictsOnlyWhileItCallsItselfCurrent(t *testing.T) {
	t.Parallel()
	if honest := Run(1, thinLinks, nil); honest.Misses[UnheardVerdict] != 0 {
		t.Fatal(honest.Violation)
	}
	w := newWorld(1, thinLinks, nil)
	w.after(warmUp, func() { w.validators[w.scenario.thin[0]].current = func() bool { return true } })
	if boastful := w.play(1, w.run); boastful.Misses[UnheardVerdict] == 0 || !strings.Contains(boastful.Violation.Error(), "calls itself current") {
		t.Errorf("got %v", boastful.Misses)
	}
}

func TestTheFateOfASubBlockIsJudged(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// The block is so many slots after the acceptance, and is locked so long after it.
		slots    chain.Slot
		after    time.Duration
		included bool
		// The owner dies, or another validator fails, so long after the acceptance, if that is not 0.
		dies, failure time.Duration
		want          map[Miss]int
	}{
		"in the next block":                 {slots: 1, after: time.Second, included: true},
		"in the block after the next":       {slots: 2, after: 1400 * ms, included: true, want: map[Miss]int{LateInclusion: 2}},
		"locked late":                       {slots: 1, after: 1600 * ms, included: true, want: map[Miss]int{LateVerdict: 2}},
		"dropped":                           {slots: 2, after: 1400 * ms, want: map[Miss]int{Dropped: 2}},
		"dropped, and late":                 {slots: 2, after: 1600 * ms, want: map[Miss]int{Dropped: 2, LateVerdict: 2}},
		"dropped as its owner died":         {slots: 2, after: 1400 * ms, dies: 400 * ms},
		"dropped long before that":          {slots: 2, after: 1400 * ms, dies: 600 * ms, want: map[Miss]int{Dropped: 2}},
		"dropped at another's failure":      {slots: 2, after: 1400 * ms, failure: 400 * ms},
		"dropped long before their failure": {slots: 2, after: 1400 * ms, failure: 600 * ms, want: map[Miss]int{Dropped: 2}},
	} {
		w := newWorld(1, lossyLinks, nil)
		w.service = &service{w: w}
		slot := chain.SlotAt(w.trueTime())
		b := &subBlock{owner: &process{dead: c.dies != 0, diedAt: c.dies}, lastSlot: slot + 2, sends: make([]*send, 2)}
		w.wallets.undecided = []*subBlock{b}
		w.awaitVerdict(b)
		if w.now = c.failure; c.failure != 0 {
			w.service.failure(time.Second, w.validators[1])
		}
		block := &partial{}
		if block.Slot, block.Closes = slot+c.slots, true; c.included {
			block.subBlocks = []*subBlock{b}
		}
		w.now = c.after
		if w.judgeLock(block); !maps.Equal(w.findings.misses, c.want) {
			t.Errorf("%s: got %v", name, w.findings.misses)
		}
	}
}

func TestAFailureExcusesOnlyTheRefusalsThatItExplains(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		struck func(w *world) []*validator
		want   map[Miss]int
	}{
		"the validator itself": {func(w *world) []*validator { return w.validators[:1] }, nil},
		"another":              {func(w *world) []*validator { return w.validators[1:2] }, map[Miss]int{NeedlessRefusal: 1}},
		"a majority":           {func(w *world) []*validator { return w.validators[1:] }, nil},
	} {
		result := meddle(func(w *world) {
			w.service.failure(time.Second, c.struck(w)...)
			w.service.answered(w.validators[0].process, shopper, &api.Error{Code: api.CodeCutOff})
		})
		if !maps.Equal(result.Misses, c.want) {
			t.Errorf("when %s is struck: got %v", name, result.Misses)
		}
	}
}

func TestAVerdictThatNeverComesIsLate(t *testing.T) {
	t.Parallel()
	result := meddle(func(w *world) {
		w.wallets.undecided = append(w.wallets.undecided, &subBlock{acceptedAt: w.now - verdictLimit - ms, sends: make([]*send, 3)})
	})
	if !maps.Equal(result.Misses, map[Miss]int{LateVerdict: 3}) {
		t.Errorf("got %v", result.Misses)
	}
}

// The read node goes on hearing from a current validator, and so calls itself current, while its lock is held back.
func TestAReadNodeThatCallsItselfCurrentOwesItsVerdictsToo(t *testing.T) {
	t.Parallel()
	r, schedule, err := lightScenario(t, `"validators": 5, "rate": 100`).prepare(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	w, reader := r.w, r.servers[r.w.size]
	w.after(r.start+3*time.Second, func() {
		if len(w.findings.misses) > 0 || !reader.current() {
			t.Errorf("got %v before the lock was held back", w.findings.misses)
		}
		w.every(ms, ms, func() { reader.locked = w.record.origin() })
	})
	if result := w.play(1, func() { r.play(schedule) }); result.Misses[UnheardVerdict] == 0 || !strings.Contains(result.Violation.Error(), "r0 calls itself current") {
		t.Errorf("got %v", result.Violation)
	}
}

func TestAKnownCauseExplainsOnlyTheMissesOfItsValidatorAndTime(t *testing.T) {
	t.Parallel()
	r, _, err := lightScenario(t, `"validators": 5`).prepare(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	w := r.w
	w.now = time.Second
	w.validators[0].longStopCountsUntil = w.now + afterStop
	link := &r.wires.hosts[1].up
	for fits := true; fits; {
		_, fits = link.enter(w.now, linkQueue, packetPayload)
	}
	result := w.play(1, func() {
		w.missAt(0, NeedlessRefusal, 1, "stopped")
		w.missAt(1, Dropped, 2, "full")
		w.missAt(2, NeedlessRefusal, 1, "another validator")
		w.missAt(0, LateVerdict, 1, "another kind")
		w.now += afterFullLink
		w.missAt(1, Dropped, 1, "later")
	})
	const want = "seed 1 at 1s: another validator\nseed 1 at 1s: another kind\nseed 1 at 5s: later"
	if !maps.Equal(result.Explained, map[Cause]int{LongStop: 1, FullLink: 2}) || fmt.Sprint(result.Unexplained) != want || result.Misses[Dropped] != 3 {
		t.Errorf("got %+v", result)
	}
}
