package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
)

func TestAWalletPassesOverALaneWhoseAcceptanceSaysSlow(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		f.Run()
		var sends atomic.Int32
		f.Nodes[0].Intercept(func(p *chain.Payment, r reply) { sends.Add(1); f.Accept(p, r) })
		purchases := [...]struct {
			after time.Duration
			sends int32
		}{{0, 1}, {0, 1}, {4 * time.Second, 1}, {2 * time.Second, 2}}
		for i, want := range purchases {
			time.Sleep(want.after)
			purchase := f.prepare(1, 0)
			f.Nodes[0].SetSlow(i == 0) // So no status has said it.
			_, err := f.pay(purchase, chain.Provisional)
			must(t, err)
			equal(t, sends.Load(), want.sends)
		}
	})
}

func TestFollowLeavesANodeWhoseEventsSaySlow(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		f.Run()
		time.AfterFunc(time.Second, func() { f.Nodes[0].SetSlow(true) })
		var last uint64
		var slow int
		for event, err := range f.Follow(f.ctx, api.SubscribeParams{FromSeq: 1}) {
			if must(t, err); event.Type != api.EventPartial {
				continue
			}
			if equal(t, event.Position.Seq, last+1); event.Slow {
				slow++
			}
			if last++; last == 100 {
				break
			}
		}
		if slow == 0 || slow > 3 {
			t.Errorf("%d partial blocks came from the slow node", slow)
		}
	})
}
