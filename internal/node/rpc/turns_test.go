package rpc_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
	"kestrel/internal/node/rpc"
)

// This test leaves the process one processor, so it cannot run beside others.
func TestABusyNodeReadsManyOfACrowdsSendsInOneTurn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	now := time.Now().Round(0)
	synctest.Test(t, func(t *testing.T) {
		const crowd, sends = 40, 1000
		time.Sleep(time.Until(now))
		t.Cleanup(func() { time.Sleep(2 * time.Minute) })
		f := start(t, rpc.Limits{})
		for range crowd {
			f.dial(f.node)
		}
		var submitted atomic.Int64
		interruptions := make(chan int, 1)
		otherWork := func() {
			count := 0
			for ; submitted.Load() < sends && count < sends; count++ {
				runtime.Gosched()
			}
			interruptions <- count
		}
		f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			if submitted.Add(1) == 1 {
				go otherWork()
			}
			reply(api.Acceptance{}, api.Refusef(api.CodeOverloaded, "full"))
		})
		conn, payment := f.dialBare(), f.sign(f.Purchase(0, 1, 1)).Append(nil)
		var w compact.SendWriter
		for range sends {
			must(t, conn.Write(t.Context(), websocket.MessageBinary, w.Append(nil, payment)))
		}
		if got := receive(t, interruptions); got > sends/2 {
			t.Errorf("%d sends waited for the node's other work %d times", sends, got)
		}
	})
}
