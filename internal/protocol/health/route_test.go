package health

import (
	"testing"
	"time"
)

func TestOnlyALevelDelayIsTakenForALongerRoute(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		delays   []time.Duration
		rerouted bool
	}{
		"a longer route":          {[]time.Duration{100 * ms, 102 * ms, 99 * ms}, true},
		"one that is hardly so":   {[]time.Duration{40 * ms, 40 * ms, 40 * ms, 40 * ms}, false},
		"a queue that grows":      {[]time.Duration{80 * ms, 90 * ms, 100 * ms, 110 * ms}, false},
		"a queue that has bursts": {[]time.Duration{100 * ms, 101 * ms, 70 * ms, 100 * ms, 100 * ms}, false},
	} {
		m := calmMonitor(5)
		for _, delay := range test.delays {
			m.env.Now += HeartbeatInterval
			sent := m.env.Now - delay
			for v := range m.Others() {
				m.Hear(v, &Status{Heartbeat: Heartbeat{SentAt: sent}}, &Ack{Echo: Echo{Boot: ourBoot, SentAt: sent - delay}}, Progress{Locked: ourLock}, m.env.Now)
			}
			m.Review(m.env.Now)
		}
		rerouted, distance := m.env.Now < m.reroutedUntil, m.Peers[1].Distance()
		if rerouted != test.rerouted || (m.Peers[1].queue < Jitter) != test.rerouted || (distance > 0) != test.rerouted {
			t.Errorf("%s: rerouted is %t, with a queue of %v and a round trip of %v", name, rerouted, m.Peers[1].queue, distance)
		}
	}
}
