package sim

import (
	"testing"
	"time"
)

func TestOneLinkThatLosesLargePacketsCostsNoRefusal(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it needs many seeds")
	}
	t.Parallel()
	s := lightScenario(t, `"validators": 3, "readers": 0, "rate": 200, "duration": "8s"`)
	s.Map.JitterMS = 1
	for from, roundTrips := range s.Map.RoundTripsMS {
		for to := range roundTrips {
			if to != from {
				roundTrips[to] = 20
			}
		}
	}
	for seed := uint64(1); seed <= 12; seed++ {
		r, schedule, err := s.prepare(seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		r.w.after(r.start+time.Second, func() {
			a, b := r.wires.hosts[0], r.wires.hosts[1]
			a.largest, b.largest = map[*host]int{b: 640}, map[*host]int{a: 640}
		})
		if result := r.w.play(seed, func() { r.play(schedule) }); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
