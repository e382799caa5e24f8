package sim

import (
	"math"
	"time"

	"kestrel/internal/lab/netem"
)

// peakRate is the load of the main job, in payments a second.
const peakRate = 25_000

// drawPeakPlan draws a weather at full size: 40 validators in five regions, with the main job's load.
//
// The other loaded weathers are scaled down, and there one sub-block can fill a queue. These behave more like real hosts, but a run takes a minute.
func drawPeakPlan(d dice, weather Weather) plan {
	p := plan{weather: weather, size: drillSize, syncTime: 2 * ms, skew: 5 * ms, sendGap: 100 * ms, checkpointEvery: 600}
	const plenty = ample * peakRate
	s := &scenario{limits: limits{plenty, plenty, plenty, plenty, plenty}, queue: pick(d, 50*ms, 100*ms), sites: netem.Regions, atPeak: true}
	// The busiest lane has a seventh of the payments.
	var total float64
	for _, rank := range d.Perm(p.size) {
		total += math.Pow(float64(1+rank), -0.7)
		s.laneWeights = append(s.laneWeights, total)
	}
	peak := demand{spread: peakRate}
	s.add(phase{name: "warm-up", lasts: warmUp})
	s.add(phase{name: "peak load", lasts: 2*time.Second + d.between(0, time.Second), demand: peak})
	shrink := phase{name: "links shrink", lasts: 5 * time.Second, demand: peak}
	switch weather {
	case peakOnTightLinks:
		s.limits.links, s.loss, shrink.name = 2*peakRate, pick(d, 0, 0.01), "still peak load"
	case peakOverload:
		s.limits.checks, s.phases[1].name, s.phases[1].demand = peakRate/4, "a lull", demand{spread: pick(d, 0.0, 1000)}
		shrink.name, shrink.capacity, shrink.share = "four times the capacity", s.limits.checks, machineShare
	case peakShrink:
		s.thin, shrink.shrunk = someValidators(d, p.size, p.size), pick(d, 6000.0, 10_000)
		shrink.capacity, shrink.share = shrink.shrunk, linkShare
	case peakRegionsShrink:
		s.thin, s.betweenSites, shrink.shrunk = someValidators(d, p.size, p.size), true, pick(d, 2000.0, 10_000)
		shrink.capacity, shrink.share = shrink.shrunk, linkShare
	case peakThin:
		s.thin, shrink.shrunk = someValidators(d, p.size, 4), 8000
	}
	s.add(shrink)
	if shrink.shrunk != 0 {
		s.add(phase{name: "the links return", lasts: recoveryLimit + time.Second, demand: peak})
	}
	p.scenario, p.healAt = s, s.phases[len(s.phases)-1].end()
	return p
}
