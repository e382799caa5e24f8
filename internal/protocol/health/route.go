package health

import (
	"time"

	"kestrel/chain"
)

const (
	// A delay is a longer route once it has held within steadySpread for steadyCount heartbeats and steadyTime.
	steadySpread, steadyCount, steadyTime = Jitter / 2, 3, 2 * Smoothing
	// rerouteNews is how long it then takes until the others' reports are free of that delay too.
	rerouteNews = 3 * Smoothing
)

// A plateau tells a longer route from a queue, by the delays of a peer's heartbeats.
//
// Both make everything late at once. But lanes send in bursts on the beat, and brake as soon as they are late, so a queue of theirs rises and
// falls by tens of milliseconds. A delay that stays level is therefore none that braking would shorten.
type plateau struct {
	least, most, since time.Duration
	count              int
}

// add takes a delay, and reports whether it should replace the floor, which is the least of the last seconds.
func (p *plateau) add(now, delay, floor time.Duration) (rerouted bool) {
	if p.count == 0 || max(p.most, delay)-min(p.least, delay) > steadySpread {
		*p = plateau{least: delay, most: delay, since: now}
	}
	p.least, p.most, p.count = min(p.least, delay), max(p.most, delay), p.count+1
	return p.count >= steadyCount && now-p.since >= steadyTime && p.least > floor+BusyLink
}

// noteRoute forgets the delays of a shorter route, once a heartbeat shows that it is gone.
func (p *Peer) noteRoute(arrived, transit, roundTrip time.Duration) {
	if p.levelTransit.add(arrived, transit, p.transits.value()) {
		p.transits, p.reroutedAt = recentMinimum{}, arrived
	}
	if p.levelRoundTrip.add(arrived, roundTrip, p.roundTrips.value()) {
		p.roundTrips, p.samples, p.reroutedAt = recentMinimum{}, nil, arrived
	}
}

// rerouted reports whether the ways to at least half of the live peers have just been found to be longer.
func (m *Monitor) rerouted(live []chain.Validator) bool {
	count := 0
	for _, v := range live {
		if at := m.Peers[v].reroutedAt; at != 0 && m.env.Now-at < rerouteNews {
			count++
		}
	}
	return count > 0 && 2*count >= len(live)
}
