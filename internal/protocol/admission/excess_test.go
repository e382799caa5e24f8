package admission

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

// pauseAfter returns what a lane tells a purchase of this age, once the chain has been offered a multiple of its capacity for a while.
func pauseAfter(d time.Duration, load float64, age time.Duration) time.Duration {
	m := newModel()
	m.run(d, even(load)...)
	refusal, _ := m.limiters[0].Decide(m.now, Request{Payer: chain.Address{9}, LaneOpen: true, Age: age, CheckWait: time.Second})
	return time.Duration(refusal.Data.RetryAfterMS) * ms
}

func TestRefusedWalletsWaitLongerTheMoreWereTurnedAway(t *testing.T) {
	slight, brief, lasting := pauseAfter(2*time.Second, 1.4, 0), pauseAfter(2*time.Second, 4, 0), pauseAfter(10*time.Second, 4, 0)
	if slight != chain.SlotDuration || brief < time.Second || brief > 3*time.Second || lasting != longestPause {
		t.Errorf("the pauses are %v, %v and %v", slight, brief, lasting)
	}
	if pause := pauseAfter(10*time.Second, 4, chain.DefaultLifetime-3*time.Second); pause != 1500*ms {
		t.Errorf("a purchase with 3 s left is told to wait %v", pause)
	}
}

func TestALastingOverloadIsRefusedWithoutAHold(t *testing.T) {
	for _, load := range []float64{2, 4} {
		m, flows := newModel(), even(load)
		m.run(3*time.Second, flows...)
		for range 200 {
			m.run(observeInterval, flows...)
			for i := range m.limiters {
				if held := m.limiters[i].held; len(held) > 0 {
					t.Fatalf("at %v times the capacity, lane %d holds %d", load, i, len(held))
				}
			}
		}
	}
}

func TestAfterARushOldPurchasesGetOnlyTheTimeThatNewOnesLeave(t *testing.T) {
	const slot = chain.Slot(4_000_000_000)
	for _, test := range []struct {
		left, backlog       time.Duration
		afterRush, admitted bool
	}{
		{chain.DefaultLifetime, 100 * ms, true, true},
		{chain.DefaultLifetime - 2*time.Second, 100 * ms, true, false},
		{chain.DefaultLifetime - 2*time.Second, 20 * ms, true, true},
		{time.Second, 100 * ms, false, true},
	} {
		admitted := false
		d := Door{Now: func() time.Duration { return time.Minute }, Check: func(Caller) bool { admitted = true; return true }}
		d.Observe(time.Hour, func(*Limiter) health.Load { return health.Load{Slot: slot, Backlog: test.backlog} })
		if d.limiter.shortage.refuse(0, time.Hour, time.Hour); test.afterRush {
			d.limiter.excess = excess{refused: 5000, admitted: 1000, returning: 2000}
		}
		purchase := chain.Purchase{Amount: 1, Expiry: chain.ExpiryAt(slot.Start().Add(test.left))}
		d.Enter(Caller{Payment: &chain.Payment{Purchase: purchase}, Reply: func(api.Acceptance, *api.Error) {}}, time.Hour, 0)
		if admitted != test.admitted {
			t.Errorf("%+v: admitted is %v", test, admitted)
		}
	}
}

func TestRefusalsOfShortLivedPurchasesDoNotKeepEachOtherGoing(t *testing.T) {
	l := Limiter{excess: excess{refused: 5000, admitted: 1000, returning: 2000}}
	l.shortage.refuse(0, memory, memory)
	l.shortage.blame(time.Hour, crowd)
	for now := observeInterval; now < time.Minute; now += observeInterval {
		l.Observe(now, health.Load{Backlog: 100 * ms}, true)
		if refusal, _ := l.Decide(now, Request{LaneOpen: true, Age: time.Second}); refusal == nil {
			return
		}
	}
	t.Error("a minute after a rush, it still refuses them")
}

// Once the old purchases are kept out, the queues are short, and nothing else shows that the load is the cause.
func TestTheCrowdThatARushLeavesIsToldThatTheChainIsFull(t *testing.T) {
	var l Limiter
	load, age := health.Load{Backlog: 2 * health.TargetDelay, Throughput: 100}, time.Duration(0)
	for now := observeInterval; now < 6*time.Second; now += observeInterval {
		if now >= 3*time.Second {
			load, age = health.Load{Backlog: health.TargetDelay / 2, Throughput: 10_000}, 5*time.Second
		}
		l.Observe(now, load, true)
		for range 100 {
			switch refusal, hold := l.Decide(now, Request{LaneOpen: true, Age: age}); {
			case hold:
				l.Hold(now, chain.Address{}, func(*api.Error) {})
			case refusal == nil:
				l.Settle(chain.Address{}, true)
			case refusal.Code != api.CodeOverloaded || !refusal.Data.ChainFull:
				t.Fatalf("at %v the refusal is %+v", now, *refusal)
			}
		}
		l.window.checking = 0
	}
	if !l.lacksRoom() {
		t.Error("the crowd is no longer refused")
	}
}
