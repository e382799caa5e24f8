package admission

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

// A steadyLane is offered a thousand payments a second by as many payers.
type steadyLane struct {
	Limiter
	offered, accepted, refused int
}

func (s *steadyLane) run(d time.Duration, load health.Load) {
	for range d / observeInterval {
		observeFor(&s.Limiter, observeInterval, load, true)
		for range 20 {
			s.offered++
			payer := chain.Address{byte(s.offered >> 8), byte(s.offered)}
			answer := func(refusal *api.Error) {
				if refusal != nil {
					s.refused++
				} else {
					s.accepted++
					s.Settle(payer, true)
				}
			}
			if refusal, hold := s.Decide(s.observedAt, Request{Payer: payer, LaneOpen: true}); hold {
				s.Hold(s.observedAt, payer, answer)
			} else {
				answer(refusal)
			}
		}
	}
}

func TestAFalseAlarmThatOutlastsTheFirstDeadlineDoesNotRefuseAllThatWait(t *testing.T) {
	var s steadyLane
	calm := health.Load{Sent: health.Flow{Rate: 1000}}
	s.run(5*time.Second, calm)
	s.run(LongestHold+2*observeInterval, health.Load{Unconfirmed: 200 * ms})
	if s.run(time.Second, calm); s.refused == 0 || s.refused > 300 || s.accepted+s.refused != s.offered {
		t.Errorf("of 540 that came meanwhile it refused %d, and it holds %d", s.refused, len(s.held))
	}
}

func TestALaneRefusesAtOnceOnlyWhileRefusalsAreCommon(t *testing.T) {
	for perSecond, want := range map[time.Duration]mode{10: holding, 100: refusing} {
		l := Limiter{excess: excess{admitted: 1000}}
		l.shortage.refuse(0, memory, memory)
		now := time.Duration(0)
		for ; now < 3*time.Second && l.shortage.mode(now) == refusing; now += time.Second / perSecond {
			_, _ = l.Decide(now, Request{LaneOpen: true, CheckWait: time.Second})
		}
		if got := l.shortage.mode(now); got != want {
			t.Errorf("with %d refusals a second its mode is %v at %v", perSecond, got, now)
		}
	}
}

func TestAStopOfTheProcessDoesNotCountAgainstADeadline(t *testing.T) {
	var l Limiter
	full := health.Load{Unconfirmed: 200 * ms, InFlight: leastWindow}
	observeFor(&l, time.Second, full, true)
	accepted := false
	l.Hold(l.observedAt, chain.Address{}, func(refusal *api.Error) { accepted = refusal == nil })
	if l.Observe(l.observedAt+800*ms, full, true) != nil {
		t.Fatal("it is answered as soon as the process wakes")
	}
	observeFor(&l, 400*ms, full, true)
	if observeFor(&l, observeInterval, health.Load{}, true); !accepted {
		t.Error("it was not accepted")
	}
}
