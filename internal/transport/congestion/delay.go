package congestion

import "time"

const (
	// The base delay is the least of the last one to two baseMemory. Admission empties a queue sooner than that.
	baseMemory = time.Second
	// A delay is a longer route if it appeared within stepRise of a calm moment, and has then stayed within stepBand for stepTime
	// and stepPackets, without a loss. A queue comes and goes, or grows, or overflows.
	stepRise, stepTime    = 250 * time.Millisecond, 100 * time.Millisecond
	stepBand, stepPackets = 10 * time.Millisecond, 8
)

// A Delay measures the queueing delay of one path, at its receiving end. The zero value is ready.
type Delay struct {
	// least holds the quickest transit since periodAt, and that of the period before.
	least    [2]time.Duration
	periodAt time.Time
	calmAt   time.Time

	// The transit has been near level since levelAt, for so many packets.
	level   time.Duration
	levelAt time.Time
	packets int

	reroutedAt time.Time
}

// Add takes a packet's transit, which is its arrival by one clock less its sending by the other, and whether packets are being lost.
// It returns how long the packet queued, and whether the route has just been found to be longer. That stays set for a while, since the news may be lost.
func (d *Delay) Add(now time.Time, transit time.Duration, lossy bool) (queued time.Duration, rerouted bool) {
	if d.periodAt.IsZero() {
		d.least[0] = transit
	}
	if d.periodAt.IsZero() || now.Sub(d.periodAt) >= baseMemory {
		d.least, d.periodAt = [2]time.Duration{transit, d.least[0]}, now
	}
	d.least[0] = min(d.least[0], transit)
	if transit-d.base() < Target/2 {
		d.calmAt = now
	}
	if d.packets++; lossy || (transit-d.level).Abs() > stepBand {
		d.level, d.levelAt, d.packets = transit, now, 0
	}
	if d.level-d.base() > Target && d.packets >= stepPackets && now.Sub(d.levelAt) >= stepTime && d.levelAt.Sub(d.calmAt) < stepRise {
		d.least, d.reroutedAt = [2]time.Duration{d.level, d.level}, now
	}
	return max(transit-d.base(), 0), !d.reroutedAt.IsZero() && now.Sub(d.reroutedAt) < stepTime
}

func (d *Delay) base() time.Duration { return min(d.least[0], d.least[1]) }
