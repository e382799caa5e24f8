package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/retrytest"
	"kestrel/internal/retry"
)

type recordedLanes struct {
	play     *retrytest.Play
	allStale bool
}

func (l *recordedLanes) send(_ int, payment chain.Payment, reply func(*api.Error)) {
	l.play.Sent(int(payment.Lane), reply)
}

func (l *recordedLanes) stale(chain.Validator) bool { return l.allStale }

func TestTheRecordedCases(t *testing.T) {
	for _, c := range retrytest.Cases() {
		t.Run(c.Name, func(t *testing.T) {
			w := newPlannedWorld(dice{rand.New(rand.NewPCG(1, 0))}, plan{size: retrytest.NodeCount}, false, nil)
			w.every(time.Second, time.Second, func() {}) // The agenda must never be empty.
			lanes, advisor := new(recordedLanes), retry.NewAdvisor(w.size, 0)
			s := &shoppers{w: w, lanes: lanes, advisors: []*retry.Advisor{advisor}, lists: [][]*validator{w.validators}, purchases: map[chain.ID]*shopping{}}
			var p *shopping
			var in *partial
			hear := func(e retrytest.Event) {
				switch e {
				case retrytest.Buy:
					if p = s.newPurchase(0); c.NoHedging {
						p.Course = advisor.Begin()
					}
					in = &partial{subBlocks: []*subBlock{{sends: []*send{{Payment: p.Payment}}}}}
					s.send(p)
				case retrytest.Paid:
					s.show(p, in)
				case retrytest.Revoked, retrytest.Dropped:
					s.takeBack(in)
				case retrytest.Stale, retrytest.Current:
					lanes.allStale = e == retrytest.Stale
				default:
				}
			}
			// Shoppers look at a send every 10 ms.
			lanes.play = retrytest.NewPlay(c, retrytest.Wallet{Name: "sim", Late: 11 * ms, Hear: hear, Now: func() time.Duration { return w.now }, After: w.after})
			lanes.play.Run(t, func(span time.Duration) { w.runUntil(w.now + span) })
		})
	}
}
