package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/daemon"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/state/replica"
)

// open returns a validator that has yet to serve, for a test to reach into.
func (n *network) open(v int) *node {
	opened := &node{Config: n.config(v), self: chain.Validator(v), steady: steadyFrom(0), events: make(chan func(), maxEvents)}
	must(daemon.Open(opened.Settings, replica.Options{}, opened.load))
	return opened
}

func TestAReplayDoesNotCountAgainstItsPayer(t *testing.T) {
	alone := &network{Network: chaintest.NewNetwork(1, 2, 0), t: t, peers: []string{"127.0.0.1:0"}, members: []*member{{dir: t.TempDir()}}}
	n := alone.open(0)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- errors.Join(n.serve(ctx), n.daemon.Close()) }()
	defer func() { cancel(); must(0, <-ended) }()

	var first, replay admission
	alone.eventually(func() error {
		payment, done := alone.sign(alone.purchase(), 0), make(chan struct{})
		n.events <- func() { first, replay = admit(n.core, payment), admit(n.core, payment); close(done) }
		if <-done; first.refusal != nil {
			return fmt.Errorf("refused: %w", first.refusal)
		}
		return nil
	})
	if !first.placed || replay.placed || replay.refusal != nil || replay.acceptance != first.acceptance {
		t.Errorf("the payment got %+v, and its replay %+v", first, replay)
	}
}

// Each payment that passes the gate takes some of the lane's room. One that then takes no place must give it back.
func TestOnlyPaymentsThatTakeAPlaceUseUpTheLanesRoom(t *testing.T) {
	for name, a := range map[string]admission{
		"forged": {refusal: api.Refusef(api.CodeBadSignature, "no")}, "replayed": {}, "placed": {placed: true},
	} {
		d := newDoor(&node{steady: steadyFrom(0)})
		d.gate.Observe(time.Second, lane.Workload{Capacity: 10_000, Backlog: time.Second}, slices.Repeat([]float64{5000}, 39))
		const sent = 1000
		passed := 0
		for range sent { // all at one instant, so that no room is added meanwhile
			if _, ok := d.gate.Enter(2*time.Second, chain.Address{}); ok {
				passed++
				d.answer(caller{new(chain.Payment), func(api.Acceptance, *api.Error) {}}, a)
			}
		}
		if closed, counted := passed < sent, d.gate.Admitted() > 0; closed != a.placed || counted != a.placed {
			t.Errorf("%d of %d %s payments passed the gate, which counts %v a second as admitted", passed, sent, name, d.gate.Admitted())
		}
	}
}

func TestAValidatorStaysUntilItHasAnsweredThoseInsideItsDoor(t *testing.T) {
	others := newNetwork(t, 3)
	others.stop(0)
	n := others.open(0)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended, serving := make(chan error, 1), make(chan struct{})
	go func() { ended <- errors.Join(n.serve(ctx), n.daemon.Close()) }()
	others.pay(1, 0)
	n.events <- func() { close(serving) }
	<-serving

	answered := make(chan struct{}, 1)
	n.door.setLinger(leaveLimit / 2) // as if the checks lagged
	n.door.letIn(caller{others.sign(others.purchase(), 0), func(api.Acceptance, *api.Error) { answered <- struct{}{} }})
	stop()
	must(0, <-ended)
	if len(answered) == 0 {
		t.Error("the caller got no answer")
	}
}

func TestAClosedLaneSendsWalletsElsewhereUnlessAllLanesAreOverloaded(t *testing.T) {
	// Of two lanes the hotter counts only once there is a backlog.
	for lanes, backlog := range map[int]time.Duration{4: 0, 2: 40 * time.Millisecond} {
		for demand, want := range map[float64]api.Code{5000: api.CodeCutOff, 20_000: api.CodeOverloaded} {
			d := newDoor(&node{steady: steadyFrom(time.Second)})
			d.gate.Observe(time.Hour, lane.Workload{Capacity: 10_000, Backlog: backlog}, slices.Repeat([]float64{demand / float64(lanes)}, lanes))
			var refusal *api.Error
			d.enter(new(chain.Payment), func(_ api.Acceptance, err *api.Error) { refusal = err })
			if refusal == nil || refusal.Code != want || refusal.Data.Scope != api.ScopeSend {
				t.Errorf("with a demand of %v in %d lanes, the answer is %+v", demand, lanes, refusal)
			}
		}
	}
}

func TestWhatPiledUpAtAPausedValidatorIsNoFlood(t *testing.T) {
	n := &node{steady: steadyFrom(time.Minute)}
	n.view.AcceptUntil = 56 * time.Second
	d := newDoor(n)
	for i := range 50_000 {
		if i%1000 == 0 {
			d.gate.Observe(n.steady(), lane.Workload{Capacity: 10_000}, nil)
		}
		if i == 100 {
			n.view.AcceptUntil = 0 // it finds that it has heard from nobody
		}
		d.enter(new(chain.Payment), func(_ api.Acceptance, refusal *api.Error) {
			if refusal.Code != api.CodeCutOff {
				t.Fatalf("request %d got %+v", i, refusal)
			}
		})
	}
	if demand := d.gate.Demand(); demand != 0 {
		t.Errorf("it tells its peers of %v payments a second", demand)
	}
}

func TestOnlyALaneThatReopensWithAllTheOthersExpectsACrowd(t *testing.T) {
	for before, limited := range map[float64]bool{0: true, 600: false} {
		synctest.Test(t, func(t *testing.T) {
			n := &node{steady: steadyFrom(0)}
			d, workload := newDoor(n), lane.Workload{Capacity: 100_000}
			observe := func() {
				time.Sleep(observeInterval)
				others := slices.Repeat([]float64{before}, 39)
				d.foresee(others, workload.Capacity)
				d.gate.Observe(n.steady(), workload, others)
			}
			observe()
			n.view.AcceptUntil = time.Hour
			for step := range 2 * newsDelay / observeInterval {
				for range 200 { // 10,000 a second
					d.gate.Enter(n.steady(), chain.Address{})
				}
				if observe(); step == 5 && (d.limit() > 0) != limited {
					t.Errorf("with %v a second at each other lane, the limit is %v", before, d.limit())
				}
			}
			if d.limit() > 0 {
				t.Errorf("no crowd came, and the limit is still %v", d.limit())
			}
		})
	}
}

func TestWorkThatAFaultHasPiledUpIsNoOverload(t *testing.T) {
	n := &node{steady: steadyFrom(time.Second)}
	n.view.AcceptUntil = time.Hour // still open, but stale
	d := newDoor(n)
	d.gate.Observe(time.Hour, lane.Workload{Capacity: 100_000, Backlog: time.Second}, slices.Repeat([]float64{625}, 39))
	refused := 0
	for range 1000 {
		d.enter(new(chain.Payment), func(_ api.Acceptance, refusal *api.Error) {
			if refused++; refusal.Code != api.CodeCutOff {
				t.Fatalf("got %+v", refusal)
			}
		})
	}
	if refused == 0 {
		t.Error("the gate let all through")
	}
}

func TestALaneIsAwayUntilItsValidatorIsCurrentAgain(t *testing.T) {
	const now = time.Minute
	n := new(node)
	d := newDoor(n)
	for _, step := range []struct {
		accept, fresh time.Duration
		away          bool
	}{{now - 2*awayAfter, 0, true}, {now - awayAfter/2, 0, true}, {now + 1, now + 1, false}, {now - awayAfter/2, 0, false}} {
		if n.view.AcceptUntil, n.view.FreshUntil = step.accept, step.fresh; d.away(now) != step.away {
			t.Errorf("at %+v it is the opposite", step)
		}
	}
}

// steadyFrom returns a steady clock that follows the fake time of a test.
func steadyFrom(start time.Duration) func() time.Duration {
	began := time.Now()
	return func() time.Duration { return start + time.Since(began) }
}
