package admission

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

// Each payment that passes the limiter takes some of the lane's room. One that then takes no place must give it back.
func TestOnlyPaymentsThatTakeAPlaceUseUpTheLanesRoom(t *testing.T) {
	for name, a := range map[string]Answer{
		"forged": {Refusal: api.Refusef(api.CodeBadSignature, "no")}, "replayed": {}, "placed": {Placed: true},
	} {
		now, passed := time.Second, 0
		d := &Door{Now: func() time.Duration { return now }}
		d.Check = func(c Caller) bool { passed++; d.Answer(c, a); return true }
		d.Observe(time.Hour, func(*Limiter) health.Load {
			return health.Load{Backlog: time.Second, Demands: slices.Repeat([]float64{5000}, 39)}
		})
		now = 2 * time.Second
		const sent = 1000
		for range sent { // all at one instant, so that no room is added meanwhile
			d.Enter(Caller{Payment: new(chain.Payment), Reply: func(api.Acceptance, *api.Error) {}}, time.Hour, 0)
		}
		if closed := passed < sent; closed != a.Placed {
			t.Errorf("%d of %d %s payments passed the limiter", passed, sent, name)
		}
	}
}

// Otherwise sends that the lane refuses would pass at only one window for each observation, and all others wait behind them.
func TestRoomThatAPaymentGivesBackGoesToTheNextAtOnce(t *testing.T) {
	const sent = 5 * leastWindow
	for code, want := range map[api.Code]int{api.CodeExpiryTooFar: sent, api.CodeCutOff: leastWindow} {
		var checked []Caller
		d := &Door{Now: func() time.Duration { return time.Second }}
		d.Check = func(c Caller) bool { checked = append(checked, c); return true }
		d.Observe(time.Hour, func(*Limiter) health.Load { return health.Load{} })
		for range sent {
			d.Enter(Caller{Payment: new(chain.Payment), Reply: func(api.Acceptance, *api.Error) {}}, time.Hour, 0)
		}
		for i := range sent {
			if i < len(checked) {
				d.Answer(checked[i], Answer{Refusal: api.Refusef(code, "no")})
			}
		}
		if len(checked) != want {
			t.Errorf("when the lane answers %v, %d were checked, want %d", code, len(checked), want)
		}
	}
}

func TestAPaymentWhoseLaneClosesForAMomentDuringItsCheckIsHeld(t *testing.T) {
	now, answers := time.Second, []Answer{{Refusal: CutOff()}, {Placed: true}}
	d := &Door{Now: func() time.Duration { return now }}
	d.Check = func(c Caller) bool { a := answers[0]; answers = answers[1:]; d.Answer(c, a); return true }
	calm := func(*Limiter) health.Load { return health.Load{} }
	d.Observe(time.Hour, calm)
	var replies []*api.Error
	d.Enter(Caller{Payment: new(chain.Payment), Reply: func(_ api.Acceptance, refusal *api.Error) { replies = append(replies, refusal) }}, time.Hour, 0)
	now += observeInterval
	for _, resume := range d.Observe(time.Hour, calm) {
		resume()
	}
	if len(replies) != 1 || replies[0] != nil || d.Inside() != 0 {
		t.Errorf("the replies are %v, and %d are inside", replies, d.Inside())
	}
}

func TestSheddingGivesTheSameAnswersSooner(t *testing.T) {
	flood := func(shedding bool) (answers []api.Error, shed int) {
		now := time.Second
		d := &Door{Now: func() time.Duration { return now }}
		d.Check = func(c Caller) bool { d.Answer(c, Answer{Placed: true}); return true }
		reply := func(_ api.Acceptance, refusal *api.Error) {
			answers = append(answers, *cmp.Or(refusal, new(api.Error)))
		}
		for i := range 30_000 {
			now += 100 * time.Microsecond
			full := health.Load{Backlog: 2 * health.TargetDelay, Throughput: 4000, Demands: []float64{10_000, 10_000}}
			for _, resume := range d.Observe(time.Hour, func(*Limiter) health.Load { return full }) {
				resume()
			}
			payment := &chain.Payment{Purchase: chain.Purchase{Payer: chain.Address{0, byte(i * (i % 2))}, Expiry: chain.Expiry(5 + i%7)}}
			if shedding {
				if refusal := d.Shed(payment, time.Hour, func() time.Duration { return 0 }); refusal != nil {
					reply(api.Acceptance{}, refusal)
					shed++
					continue
				}
			}
			d.Enter(Caller{Payment: payment, Reply: reply}, time.Hour, 0)
		}
		return answers, shed
	}
	want, _ := flood(false)
	if got, shed := flood(true); !slices.Equal(got, want) || shed < len(want)*2/3 {
		t.Errorf("%d of %d were shed; the answers are the same: %t", shed, len(got), slices.Equal(got, want))
	}
}

func TestAnOverloadedLaneChecksNoPurchaseThatIsTooOldForTheNextBlock(t *testing.T) {
	for slot, wantShed := range map[chain.Slot]bool{198: false, 199: true, 300: true} {
		d := &Door{Now: func() time.Duration { return time.Second }}
		d.limiter.shortage.refuse(0, time.Hour, time.Hour)
		d.limiter.shortage.blame(time.Hour, crowd)
		d.Observe(time.Hour, func(*Limiter) health.Load { return health.Load{Slot: slot} })
		payment := &chain.Payment{Purchase: chain.Purchase{Expiry: 100}} // whose last slot is 199
		if refusal := d.Shed(payment, time.Hour, func() time.Duration { return 0 }); (refusal != nil) != wantShed {
			t.Errorf("in slot %d the refusal is %v", slot, refusal)
		}
	}
}
