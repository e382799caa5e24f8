package rpc_test

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestAPayrollAtItsAddressesRateDoesNotShutOutATill(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		if refused := tapBesidePayrolls(t, 1); refused > 0 {
			t.Errorf("%d of the till's calls were refused", refused)
		}
	})
}

func TestOverdraftsOfManyConnectionsStayWithinTheRate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) { tapBesidePayrolls(t, 30) })
}

// tapBesidePayrolls checks that the payrolls get no more than the rate, and counts the till's refusals.
func tapBesidePayrolls(t *testing.T, payrolls int) (refused int) {
	const rate, seconds, blockCost = 1000, 20, 20
	f := start(t, rpc.Limits{SourceRate: rate})
	f.node.Finalize()
	var busy []*client.Conn
	for range payrolls {
		busy = append(busy, f.dial(f.node))
	}
	spent := 0
	for began, turn := time.Now(), 0; time.Since(began) < seconds*time.Second; turn++ {
		for busy[turn%payrolls].Call(t.Context(), api.MethodBlock, nil, nil) == nil {
			spent += blockCost
		}
		if f.conn.Call(t.Context(), api.MethodStatus, nil, nil) != nil {
			refused++
		}
		time.Sleep(100 * time.Millisecond)
	}
	if spent > rate*(seconds+2) {
		t.Errorf("%d connections were served %d calls' worth", payrolls, spent)
	}
	return refused
}

// Such a node takes every new purchase's expiry to be too far off. Its wallets must be sent elsewhere, and not told to wait.
func TestANodeThatIsFarBehindChargesNoMoreForASend(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const rate = 100
		f := start(t, rpc.Limits{SourceRate: rate})
		f.node.Finalize()
		f.node.SetHealth(true, true)
		f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeBehind, "catching up"))
		})
		f.Slot += chain.Slot(chain.MaxLifetime / chain.SlotDuration)
		for range rate / 2 {
			wantError(t, f.sendCompact(f.sign(f.Purchase(0, 1, 1))).err, api.CodeBehind, api.ScopeSend)
		}
	})
}
