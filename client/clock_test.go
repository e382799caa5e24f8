package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

// A device has clocks that stand still until the test moves them, like the chain's.
type device struct {
	mu        sync.Mutex
	wall      time.Time
	monotonic time.Duration
}

func (d *device) read() (time.Time, time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.wall, d.monotonic
}

func (d *device) move(wall, monotonic time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.wall, d.monotonic = d.wall.Add(wall), d.monotonic+monotonic
}

// connectDevice replaces the fixture's client by one on a device of its own.
func (f *fixture) connectDevice() *device {
	d := &device{wall: time.Now().Round(0)}
	var err error
	f.Client, err = client.ConnectWithClocks(f.ctx, client.Config{DialContext: f.DialContext, URLs: f.URLs()}, d.read)
	must(f.t, err)
	f.t.Cleanup(f.Client.Close)
	return d
}

// passTime moves the chain's time at one node.
func (f *fixture) passTime(node int, by time.Duration) {
	f.Slot += chain.Slot(by / chain.SlotDuration)
	f.Nodes[node].Finalize()
}

// wantFullLifetime checks that a new purchase has its default lifetime from the given slot, rounded up.
func (f *fixture) wantFullLifetime(now chain.Slot) {
	f.t.Helper()
	purchase, err := f.Prepare(client.Order{Payee: chain.Address{1}, Amount: 1})
	must(f.t, err)
	if left := purchase.Expiry.Time().Sub(now.Start()); left < chain.DefaultLifetime || left > chain.DefaultLifetime+2*time.Second {
		f.t.Fatalf("the purchase has %v to live", left)
	}
}

func TestExpiriesFollowTheChainWhateverTheDevicesClocksDo(t *testing.T) {
	for name, change := range map[string]struct{ wall, monotonic, chain time.Duration }{
		"set back":               {wall: -30 * time.Second},
		"set forward":            {wall: 90 * time.Second},
		"asleep":                 {wall: time.Hour, chain: time.Hour},
		"drifting for some days": {wall: 100 * time.Hour, monotonic: 100 * time.Hour, chain: 100*time.Hour - 6*time.Minute},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, 1)
			f.passTime(0, 7*time.Minute) // The chain's time is far from every wall clock.
			d := f.connectDevice()
			f.wantFullLifetime(f.Slot)
			d.move(change.wall, change.monotonic)
			f.passTime(0, change.chain)
			f.wantFullLifetime(f.Slot)
		})
	}
}

func TestTheTimeComesOnlyFromACurrentNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		f.passTime(0, time.Minute)
		f.passTime(1, 7*time.Minute)
		f.Nodes[0].SetHealth(true, true)
		f.Nodes[1].SetHealth(true, true)
		f.connectDevice()
		brief, cancel := context.WithTimeout(f.ctx, 300*time.Millisecond)
		defer cancel()
		_, err := f.Time(brief)
		equal(t, errors.Is(err, client.ErrNoTime), true)

		f.Nodes[1].SetHealth(true, false)
		f.wantFullLifetime(f.Slot)
	})
}

func TestWithoutACurrentNodeTheTimeRunsOnTheMonotonicClock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.passTime(0, 7*time.Minute)
		d := f.connectDevice()
		f.Nodes[0].SetHealth(true, true)
		d.move(-time.Hour, time.Minute)
		f.wantFullLifetime(chain.SlotAt(f.Slot.Start().Add(time.Minute)))
	})
}

// A virtual machine that is paused has both its clocks stopped, so only the chain can tell it.
func TestAPurchaseThatExpiredDuringAnUnnoticedSleepEndsAndSetsTheClock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 1)
		f.passTime(0, 0)
		f.connectDevice()
		purchase, err := f.Prepare(client.Order{Payer: f.Address(0), Payee: chain.Address{1}, Amount: 1})
		must(t, err)
		f.passTime(0, time.Hour)
		keepFinalizing(f.t, f.Nodes[0])
		_, err = f.pay(purchase, chain.Final)
		equal(t, errors.Is(err, client.ErrExpired), true)
		f.wantFullLifetime(f.Slot)
	})
}

func TestARefusalAsTooFarOffSetsTheClock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.passTime(0, 0)
		f.connectDevice()
		purchase, err := f.Prepare(client.Order{Payer: f.Address(0), Payee: chain.Address{1}, Amount: 1})
		must(t, err)
		f.passTime(0, 5*time.Second)
		var refused sync.Once
		f.Nodes[0].Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			refusal := api.Refusef(api.CodeMalformed, "this ends the payment")
			refused.Do(func() { refusal = api.Refusef(api.CodeExpiryTooFar, "too far").After(time.Millisecond) })
			reply(api.Acceptance{}, refusal)
		})
		_, err = f.pay(purchase, chain.Final)
		equal(t, err != nil, true)
		f.wantFullLifetime(f.Slot)
	})
}
