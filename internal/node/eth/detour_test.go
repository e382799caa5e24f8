package eth

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestATransferLeavesALaneThatScreensIt(t *testing.T) {
	for name, c := range map[string]struct {
		refusals [3]api.Code
		want     []chain.Validator
	}{
		"listed":                 {[3]api.Code{api.CodeScreened}, []chain.Validator{0, 1}},
		"its service is down":    {[3]api.Code{api.CodeScreeningFailed}, []chain.Validator{0, 1}},
		"the next lane is gone":  {[3]api.Code{api.CodeScreened, api.CodeCutOff}, []chain.Validator{0, 1, 2}},
		"nothing screens at all": {[3]api.Code{}, []chain.Validator{0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture()
			offered := make(chan chain.Validator, 100)
			f.Submit = func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				if offered <- p.Lane; c.refusals[p.Lane] != 0 {
					reply(api.Acceptance{}, api.Refusef(c.refusals[p.Lane], "no"))
				} else {
					reply(api.Acceptance{LastSlot: f.network.Slot + 100}, nil)
				}
			}
			transfer := f.signAnew()
			go f.expectSent(t, transfer)
			for range 5 {
				sleep(chain.PartialInterval)
				f.node.Finalize()
			}
			sleep(holdFor)
			var lanes []chain.Validator
			for len(offered) > 0 {
				lanes = append(lanes, <-offered)
			}
			if !slices.Equal(lanes, c.want) {
				t.Errorf("%s: it was offered to the lanes %v, want %v", name, lanes, c.want)
			}
		})
	}
}

func TestADroppedTransferIsSentAgainPastALaneThatScreensIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		f.expectSent(t, f.signAnew())
		<-f.submitted
		accept := f.Submit
		f.Submit = func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			if p.Lane == 0 {
				reply(api.Acceptance{}, api.Refusef(api.CodeScreened, "no"))
			} else {
				accept(p, reply)
			}
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go f.Run(ctx)
		for range 4 {
			f.node.Finalize()
			sleep(time.Second)
		}
		if len(f.submitted) == 0 {
			t.Error("no other lane got it")
		}
	})
}
