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

// Value returns the floor, which is zero before the first delay.
func (f *Floor) Value() time.Duration { return f.value }
