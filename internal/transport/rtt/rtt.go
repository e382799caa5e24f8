// Package rtt summarizes measurements of a network path's delay.
package rtt

import "time"

// floorRise sets how fast a Floor forgets: by one part in 5,000 of the time that passes, or 12 ms
// a minute. That is faster than two clocks drift apart, and slow enough that a queue which
// stays full for minutes is not mistaken for distance.
const floorRise = 5000

// A Floor follows the least of a series of delays, which is the delay without any queue.
// It rises slowly while no sample confirms it, because routes change.
type Floor struct {
	value time.Duration
	at    time.Time
}

// Add records a delay, and returns by how much it exceeds the floor.
func (f *Floor) Add(now time.Time, delay time.Duration) (excess time.Duration) {
	if f.at.IsZero() {
		f.value = delay
	} else {
		f.value = min(delay, f.value+now.Sub(f.at)/floorRise)
	}
	f.at = now
	return delay - f.value
}

// An Estimate summarizes round trips. Both figures are zero before the first sample.
type Estimate struct {
	smoothed time.Duration
	floor    Floor
}

// Add records one round trip.
func (e *Estimate) Add(now time.Time, sample time.Duration) {
	sample = max(sample, time.Microsecond)
	if e.smoothed == 0 {
		e.smoothed = sample
	}
	e.smoothed += (sample - e.smoothed) / 8 // as TCP does
	e.floor.Add(now, sample)
}

// Smoothed returns the recent average.
func (e Estimate) Smoothed() time.Duration { return e.smoothed }

// Min returns the round trip without any queue.
func (e Estimate) Min() time.Duration { return e.floor.value }
