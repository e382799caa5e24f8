package health

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

type addressees map[chain.Validator]bool

func (a addressees) Send(to chain.Validator, _ wire.Class, _ []byte) { a[to] = true }

func TestEveryDistantPeerIsProbed(t *testing.T) {
	m, probed := calmMonitor(5), addressees{}
	m.prober.sender = probed
	for range 200 {
		m.env.Now += 20 * ms
		m.measureLink([]chain.Validator{1, 2, 3, 4})
		m.HearProbe(m.prober.last.to, &Probe{role: probeAnswer, train: m.prober.last.number}, m.env.Now)
	}
	if len(probed) != 4 || m.prober.long.count == 0 {
		t.Errorf("%d long trains and the short ones went to %v", m.prober.long.count, probed)
	}
}

func TestABurstCountsInTheLanesRateBeforeAdmissionHasSeenIt(t *testing.T) {
	m := calmMonitor(5)
	m.own.Admitting = 600
	if own, _ := m.SendingRates(64); own != 600 {
		t.Errorf("one sub-block makes the rate %v", own)
	}
	for range 9 {
		m.Sent(&chain.SubBlock{Payments: make([]chain.Payment, 64)}, 0)
	}
	if own, _ := m.SendingRates(64); own != 6400 {
		t.Errorf("ten at once make it %v", own)
	}
	m.env.Now += time.Second
	if own, _ := m.SendingRates(64); own != 600 {
		t.Errorf("a second later it is %v", own)
	}
}

func TestOnlyTrafficThatMeetsNoQueueRaisesWhatProbesShow(t *testing.T) {
	for _, c := range []struct {
		probed float64
		sent   Flow
		want   float64
	}{{15_000, Flow{40_000, Jitter}, 80_000}, {15_000, Flow{40_000, BusyLink}, 15_000}, {15_000, Flow{100, 0}, 15_000}, {0, Flow{40_000, 0}, 0}} {
		if got := borneOut(c.probed, c.sent); got != c.want {
			t.Errorf("%+v gives %.0f", c, got)
		}
	}
}
