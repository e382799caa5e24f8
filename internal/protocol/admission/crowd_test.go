package admission

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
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
		l.shortage.refuse(now, memory, memory)
		l.excess = excess{refused: 5000, admitted: 1000, returning: 2000}
		if refusal, hold := l.Decide(now, Request{LaneOpen: true, Age: 3 * time.Second}); (refusal == nil && !hold) != wantAdmitted {
			t.Errorf("after the lane was closed for %v, the refusal is %v", closed, refusal)
		}
	}
}

// observeFor gives a limiter the same load for a while, and makes the calls that it returns.
func observeFor(l *Limiter, d time.Duration, load health.Load, open bool) {
	for end := l.observedAt + d; l.observedAt < end; {
		for _, resume := range l.Observe(l.observedAt+observeInterval, load, open) {
			resume()
		}
	}
}

func TestTheCrowdThatReturnsAfterAHaltIsHeldForLonger(t *testing.T) {
	for since, wantRefusal := range map[time.Duration]bool{time.Second: false, returnTime: true} {
		var l Limiter
		observeFor(&l, 5*time.Second, health.Load{}, false)
		observeFor(&l, since, health.Load{}, true)
		var answer *api.Error
		l.Hold(l.observedAt, chain.Address{1}, func(refusal *api.Error) { answer = refusal })
		observeFor(&l, 750*ms, health.Load{InFlight: leastWindow}, true)
		if observeFor(&l, observeInterval, health.Load{}, true); len(l.held) > 0 || (answer != nil) != wantRefusal {
			t.Errorf("%v after a halt, a wait of 750 ms ends with %v", since, answer)
		}
	}
}

func TestALaneWhoseLimitHasOutgrownItsDemandHoldsAgain(t *testing.T) {
	for demand, wantHold := range map[float64]bool{550: true, 650: false} {
		l := Limiter{share: share{limit: 600}, demand: demand, excess: excess{shoppers: demand, admitted: 500}, contact: contact{open: true}}
		l.shortage.refuse(0, memory, memory)
		if refusal, hold := l.Decide(0, Request{LaneOpen: true}); hold != wantHold {
			t.Errorf("at %v a second, a payment that finds the bucket empty gets %v", demand, refusal)
		}
	}
}

func TestFullLinksKeepAGatewayInItsLaneUnlessOnlyOursIsFull(t *testing.T) {
	for _, shared := range []time.Duration{0, health.BusyLink} {
		var l Limiter
		observeFor(&l, time.Second, health.Load{OthersFull: true, SharedLateness: shared, Received: health.Flow{Lateness: health.FullLink}}, true)
		if refusal := l.refusal(l.observedAt, false, 0); refusal.Data.ChainFull != (shared > 0) {
			t.Errorf("with most links %v late, it says %+v", shared, refusal.Data)
		}
	}
}

func TestThePeersBacklogIsNotTakenForAFullLink(t *testing.T) {
	for backlog, wantLimit := range map[time.Duration]bool{0: true, 110 * ms: false} {
		var r resources
		load := health.Load{Backlog: backlog, Sent: health.Flow{Rate: 500, Lateness: 110 * ms}}
		if limit := r.ownLimit(observeInterval, &load, 8000, false); (limit < 8000) != wantLimit {
			t.Errorf("with a backlog of %v, the lane's link is found to carry %v", backlog, limit)
		}
	}
}
