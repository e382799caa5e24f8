package sim

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/retrytest"
	"kestrel/internal/retry"
)

// A recordedNode is one of the nodes of a recorded case.
type recordedNode struct {
	*recordedNodes
	index   int
	heardAt time.Duration
}

type recordedNodes struct {
	play     *retrytest.Play
	allStale bool
}

func (n *recordedNode) submit(p *purchase, reply func(chain.Slot, *api.Error)) bool {
	n.play.Sent(n.index, func(refusal *api.Error) {
		n.heardAt = p.wallet.w.now
		reply(p.shop.finalSlot+1, refusal)
	})
	return true
}

func (n *recordedNode) backedUp(bool) bool { return false }

func (n *recordedNode) health(send *retry.Send, sentAt time.Duration) {
	send.Stale, send.Silent = n.allStale, n.heardAt < sentAt
}

func TestTheRecordedCases(t *testing.T) {
	for _, c := range retrytest.Cases() {
		t.Run(c.Name, func(t *testing.T) {
			w := newPlannedWorld(newDice(1), plan{size: c.Nodes}, false, nil)
			nodes, at := new(recordedNodes), new(shop)
			payer := &wallet{clients: newClients(w, nil), advisor: retry.NewAdvisor(w.size, 0)}
			for i := range w.size {
				payer.gateways = append(payer.gateways, &recordedNode{recordedNodes: nodes, index: i, heardAt: -1})
			}
			var p *purchase
			hear := func(e retrytest.Event) {
				switch e {
				case retrytest.Buy:
					if p = payer.newPurchase(0, at); c.NoHedging {
						p.Course = payer.advisor.Begin()
						p.Expires = w.now + chain.DefaultLifetime
					}
					p.send()
				case retrytest.Paid:
					p.pay(new(partial))
				case retrytest.Revoked:
					p.revoke()
				case retrytest.Dropped:
					at.finalSlot++
					p.revoke()
				case retrytest.Stale, retrytest.Current:
					nodes.allStale = e == retrytest.Stale
				default:
				}
			}
			nodes.play = retrytest.NewPlay(c, retrytest.Wallet{Name: "sim", Late: clientTick + ms, Hear: hear, Now: func() time.Duration { return w.now }, After: w.after})
			nodes.play.Run(t, func(span time.Duration) { w.runUntil(w.now + span) })
		})
	}
}
