package health

import (
	"testing"
	"time"

	"kestrel/chain"
)

func TestOurOwnStallsAreNoQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, stalled := range []time.Duration{0, 80 * ms, 200 * ms} {
		m := calmMonitor(5)
		sent := m.env.Now + ms
		read := sent + 200*ms
		if m.env.Now = read; stalled > 0 {
			m.Stalled(Stall{read - stalled, read})
		}
		m.Hear(1, &Status{Heartbeat: Heartbeat{SentAt: sent}}, &Ack{Echo: Echo{Boot: ourBoot, SentAt: sent}}, Progress{Locked: ourLock}, read)
		m.Arrived(1, 1, sent, read)
		if queue, late := m.Peers[1].queue, m.flows.lateness(read, 1); queue != 200*ms-stalled || (late-queue).Abs() > ms {
			t.Errorf("after a stall of %v, a heartbeat has queued for %v and a sub-block for %v", stalled, queue, late)
		}
	}
}

func TestOnePauseMakesNobodyLimp(t *testing.T) {
	m := calmMonitor(5)
	m.Stalled(Stall{m.env.Now - 30*time.Second, m.env.Now})
	if m.Review(m.env.Now); m.Limps || m.LostPercent() == 0 {
		t.Errorf("it has lost %d%%, and limps: %v", m.LostPercent(), m.Limps)
	}
}

func TestWhoLimps(t *testing.T) {
	for name, test := range map[string]struct {
		lost    [7]uint8
		limping int
	}{
		"nobody":                  {[7]uint8{0, 1, 5, 0, 2, 0, 3}, 0},
		"a few":                   {[7]uint8{0, 15, 55, 0, 0, 0, 0}, 2},
		"most":                    {[7]uint8{0, 0, 20, 30, 40, 50, 15}, 5},
		"all alike":               {[7]uint8{50, 45, 55, 50, 60, 40, 50}, 0},
		"the worst of a poor lot": {[7]uint8{12, 10, 14, 13, 18, 54, 11}, 1},
	} {
		m, limping := calmMonitor(8), 0
		for i, lost := range test.lost {
			m.Peers[chain.Validator(i+1)].last.LostPercent = lost
		}
		m.Review(m.env.Now)
		for _, p := range m.Living() {
			if p.Limps {
				limping++
			}
		}
		if limping != test.limping {
			t.Errorf("%s: %d limp", name, limping)
		}
	}
}
