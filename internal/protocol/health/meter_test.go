package health

import (
	"math"
	"testing"
	"time"
)

func TestAMeterFindsTheCapacityAtAnyLoadAndThroughPauses(t *testing.T) {
	const capacity = 10_000 // payments a second
	for _, busy := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond} {
		meter, now := Meter{Memory: time.Second, Sample: 100}, time.Duration(0)
		for step := range 50 {
			now += 100 * time.Millisecond
			meter.Add(now, busy, int(capacity*busy.Seconds()))
			if step == 48 {
				now += 2 * longestStep
				meter.Add(now, 2*longestStep, 1)
			}
		}
		if math.Abs(meter.Rate()-capacity) > 1 {
			t.Errorf("busy for %v in 100 ms, it measures %.0f a second", busy, meter.Rate())
		}
	}
}

func TestAnIdleStageIsNotTakenForASlowOne(t *testing.T) {
	meter := Meter{Memory: time.Second, Sample: 10_000}
	for now := time.Duration(0); now < 5*time.Second; now += 100 * time.Millisecond {
		meter.Add(now, 5*time.Millisecond, 1)
	}
	if meter.Rate() < idleRate/2/2 {
		t.Errorf("it measures %.0f a second", meter.Rate())
	}
}
