package admission

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/protocol/health"
)

// returning returns flows of purchases that have been refused before.
func returning(load float64) []*flow {
	flows := even(load)
	for _, f := range flows {
		f.age = 5 * time.Second
	}
	return flows
}

func TestAHiccupRefusesNoShopperWhileOnlyOthersAreTooMany(t *testing.T) {
	for name, others := range map[string][]*flow{"a returning crowd": returning(3), "a bulk payer": {{rate: 3 * capacity, bulk: true}}} {
		m, shoppers := newModel(), even(0.2)
		m.run(5*time.Second, even(4)...)
		flows := slices.Concat(others, shoppers)
		m.run(2*time.Second, flows...)
		for _, speed := range []float64{0, capacity} {
			m.shared.capacity = speed
			if m.run(200*ms, flows...); len(shoppers[0].refusals) > 0 {
				t.Errorf("beside %s, shoppers got %v", name, shoppers[0].refusals)
			}
			if others[0].refusals[api.CodeOverloaded] == 0 {
				t.Errorf("%s is not being refused", name)
			}
		}
	}
}

func TestTheCrowdThatARushLeavesKeepsTheQueueShort(t *testing.T) {
	m, shoppers := newModel(), even(0.2)
	m.run(5*time.Second, even(4)...)
	flows := append(returning(3), shoppers...)
	m.run(2*time.Second, flows...)
	if m.run(3*time.Second, flows...); m.longest > health.TargetDelay || m.carried < 0.65 {
		t.Errorf("the queue reached %v, and %.2f of the capacity was carried", m.longest, m.carried)
	}
	expectServed(t, 1, shoppers...)
	if m.limiters[0].State().Full {
		t.Error("the lane calls itself full")
	}
}

func TestAPurchaseThatHasWaitedOutAHaltDoesNotYield(t *testing.T) {
	for closed, wantAdmitted := range map[time.Duration]bool{200 * ms: false, 3 * time.Second: true} {
		var l Limiter
		now := time.Second
		for ; now < 3*time.Second+closed; now += observeInterval {
			l.Observe(now, health.Load{Backlog: 100 * ms}, now < 2*time.Second || now >= 2*time.Second+closed)
		}
		l.shortage.refuse(now, memory)
		l.excess = excess{refused: 5000, admitted: 1000, returning: 2000}
		if refusal, hold := l.Decide(now, Request{LaneOpen: true, Age: 3 * time.Second}); (refusal == nil && !hold) != wantAdmitted {
			t.Errorf("after the lane was closed for %v, the refusal is %v", closed, refusal)
		}
	}
}
