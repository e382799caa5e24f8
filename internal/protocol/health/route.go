package health

import "time"

const (
	// A delay is a longer route once it has held within steadySpread for steadyCount heartbeats and steadyTime.
	steadySpread, steadyCount, steadyTime = 5 * time.Millisecond, 3, 200 * time.Millisecond
	// rerouteNews is how long it then takes until the others' reports are free of that delay too.
	rerouteNews = 300 * time.Millisecond
	// leastDetour is how much longer it must be. A lesser delay brakes nobody.
	leastDetour = 60 * time.Millisecond
)

// A plateau tells a longer route from a queue, by the delays of a peer's heartbeats.
//
// Both make everything late at once. But lanes send in bursts on the beat, and brake as soon as they are late, so a queue of theirs rises and
// falls by tens of milliseconds. A delay that stays level is therefore none that braking would shorten.
type plateau struct {
	least, most, since, lasted time.Duration
	count                      int
}

func (p *plateau) add(now, delay time.Duration) {
	if p.count == 0 || max(p.most, delay)-min(p.least, delay) > steadySpread {
		*p = plateau{least: delay, most: delay, since: now}
	}
	p.least, p.most, p.count, p.lasted = min(p.least, delay), max(p.most, delay), p.count+1, now-p.since
}

// isAbove reports whether the delay is level, and well above the least of the last seconds.
func (p *plateau) isAbove(floor time.Duration) bool {
	return p.count >= steadyCount && p.lasted >= steadyTime && p.least > floor+leastDetour
}

// isRerouted says so of the way from the peer, and of the round trip.
func (p *Peer) isRerouted() (inbound, roundTrip bool) {
	return p.levelTransit.isAbove(p.transits.value()), p.levelHalfTrip.isAbove(p.roundTrips.value() / 2)
}

// reviewRoutes forgets the delays of shorter routes, once those to half of the live peers are gone.
// Fewer brake nobody, and are better left to seem late: what they carry is then fetched by other ways.
func (d *Detector) reviewRoutes(now time.Duration) {
	live, count := 0, 0
	for _, p := range d.Living() {
		live++
		if inbound, roundTrip := p.isRerouted(); inbound || roundTrip {
			count++
		}
	}
	if count > 0 && 2*count >= live {
		d.reroutedUntil = now + rerouteNews
	} else if now >= d.reroutedUntil {
		return
	}
	for _, p := range d.Living() {
		inbound, roundTrip := p.isRerouted()
		if inbound {
			p.transits.raise(p.levelTransit.least)
			p.queue, p.reroutedAt = 0, now
		}
		if roundTrip {
			p.roundTrips.raise(2 * p.levelHalfTrip.least)
			p.samples = p.samples[max(len(p.samples)-steadyCount, 0):]
		}
	}
}

func (m *recentMinimum) raise(to time.Duration) { m.least = [2]time.Duration{to, to} }
