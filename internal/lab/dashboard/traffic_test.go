package dashboard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/state/genesis"
)

func TestTrafficRunsByItselfOnlyWhileAPageIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended, cancel := context.WithCancel(t.Context())
		cancel() // so that nothing is sent
		network := &devnet.Network{Genesis: &genesis.Genesis{Network: new(chain.Network)}}
		crowd := &traffic{network: network, running: ended}
		expect := func(when string, visit bool, after time.Duration, want int) {
			t.Helper()
			if visit {
				_, _ = crowd.visit(ended, struct{}{})
			}
			if time.Sleep(after); crowd.state().Rate != want {
				t.Errorf("%s the rate is %d, not %d", when, crowd.state().Rate, want)
			}
		}
		expect("if it would spend the wallets' money", true, 0, 0)
		crowd.apart = true
		expect("before a visit", false, time.Hour, 0)
		expect("after a visit", true, time.Minute, openingRate)
		expect("after the next", true, time.Minute, openingRate)
		expect("when the page has gone", false, time.Minute, 0)
		expect("when it is back", true, 0, openingRate)
		for _, rate := range []int{1000, 0} {
			_, _ = crowd.set(ended, trafficRequest{Rate: rate})
			expect("after a choice and a visit", true, 0, rate)
			expect("long after a choice", false, time.Hour, rate)
		}
	})
}
