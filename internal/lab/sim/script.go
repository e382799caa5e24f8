package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/geo"
)

// A script says what the machines and links of a run can carry, and what load is sent when.
//
// In a loaded weather everything is scaled down, to a chain that carries one or two thousand payments a second.
// That is cheap to simulate, and still well above the rate that admission never refuses.
type script struct {
	// limits are the payments a second that each resource can carry.
	limits limits
	// queue is how long a packet may wait for a link before it is dropped.
	queue time.Duration
	// exit is how long a killed process keeps its connections open.
	exit time.Duration
	// loss is the chance that a packet is lost, whatever the queues.
	loss       float64
	udpBlocked bool
	places     *geo.Map
	// sites is how many clusters the validators sit in, or 0 if they are scattered.
	sites int
	// evenSites puts equally many validators in each, as far as that is possible.
	evenSites bool
	// hot is the lane that gets a phase's extra payments, and thin are the validators whose links shrink.
	hot  chain.Validator
	thin []chain.Validator
	// uplinksOnly says that thin validators can still receive as much as before.
	uplinksOnly bool
	phases      []phase
}

type limits struct{ checks, execution, disks, links, siteLinks float64 }

// A phase is a stretch of a script with one load and one condition.
type phase struct {
	name         string
	start, lasts time.Duration
	demand
	// gradual makes the demand rise from that of the phase before, instead of jumping.
	gradual bool
	// shrunk is how many payments a second the thin validators' links carry, or 0 if they are as usual.
	shrunk float64
	// capacity is what the chain can carry, if that is less than the demand, and otherwise 0.
	capacity float64
	// share is the part of that capacity which must be finalized.
	share float64
}

// A demand is in payments a second.
type demand struct {
	// spread is what shoppers send through all lanes alike.
	spread float64
	// hotShoppers and bulkPayer are sent through the hot lane as well.
	hotShoppers, bulkPayer float64
}

func (d demand) total() float64 { return d.spread + d.hotShoppers + d.bulkPayer }

func (p *phase) end() time.Duration { return p.start + p.lasts }

const (
	// usualLoad is the share of the capacity that counts as well within it.
	usualLoad = 0.4
	// ample is how many times the capacity a resource carries if it is not the bottleneck.
	ample = 10
	// Under overload these shares of the capacity must be finalized. A full link wastes more, on what it drops.
	machineShare, linkShare = 0.8, 0.5
)

// drawLoadedPlan draws the plan of a loaded weather.
func drawLoadedPlan(d dice, weather Weather) plan {
	p := plan{
		weather: weather, size: pick(d, 4, 5, 5, 6, 7, 8, 9), readerCount: pick(d, 0, 0, 1), latency: pick(d, 10*ms, 25*ms, 40*ms),
		syncTime: pick(d, ms, 4*ms, 10*ms), skew: pick(d, 0, 5*ms, 20*ms), sendGap: 100 * ms, checkpointEvery: 60,
	}
	if weather == relayedLane || weather == largeHotLane || d.chance(0.05) {
		p.size = 12 + d.IntN(9)
	}
	capacity := pick(d, 1200.0, 1600, 2400)
	s := &script{
		limits: limits{ample * capacity, ample * capacity, ample * capacity, ample * capacity, ample * capacity},
		queue:  pick(d, 100*ms, 100*ms, 100*ms, time.Second), udpBlocked: d.chance(0.2),
		sites: pick(d, 0, 2, 3, 5), hot: chain.Validator(d.IntN(p.size)),
	}
	s.write(d, weather, p.size, capacity)
	s.places = drawMap(d, p.size, cmp.Or(s.sites, p.size), s.evenSites, ms, 2*p.latency)
	if weather == loadedCrashes {
		p.story = func(w *world) {
			w.after(warmUp+w.between(2*time.Second, 4*time.Second), func() { w.traps = []trap{{pick(w.dice, Proposal, Lock), (*world).crashUnderLoad}} })
		}
	}
	p.scenario, p.healAt = s, s.phases[len(s.phases)-1].end()
	return p
}

func (s *script) write(d dice, weather Weather, size int, capacity float64) {
	usual := demand{spread: usualLoad * capacity}
	s.add(phase{name: "warm-up", lasts: warmUp})
	s.add(phase{name: "usual load", lasts: 2 * time.Second, demand: usual})
	switch weather {
	case lossyLinks:
		s.loss, s.limits.checks, s.limits.links = pick(d, 0.001, 0.01, 0.01), capacity, 1.5*capacity
		s.add(phase{name: "more usual load", lasts: 5 * time.Second, demand: usual})
		return
	case relayedLane:
		// The hot lane's link has room for ten copies of it, which is too few without relays. Parity needs more.
		hot := demand{spread: 200, hotShoppers: 600}
		if s.loss, s.limits.links = pick(d, 0, 0, 0.001, 0.01), 10*hot.hotShoppers; s.loss > 0 {
			s.limits.links *= 1.7
		}
		s.add(phase{name: "a hot lane", lasts: 2 * time.Second, demand: hot, gradual: true})
		s.add(phase{name: "still a hot lane", lasts: 3 * time.Second, demand: hot})
		return
	case loadedCrashes:
		if s.limits.checks = capacity; d.chance(0.5) {
			s.overload(d, capacity, 0)
		} else {
			s.add(phase{name: "more usual load", lasts: 4 * time.Second, demand: usual})
		}
	case checkOverload:
		s.limits.checks = capacity
		s.overload(d, capacity, machineShare)
	case loopOverload:
		s.limits.execution = capacity
		s.overload(d, capacity, machineShare)
	case loopOverloadWithSlack:
		// At a handover the proposers and the others execute one after another, so this asks less than loopOverload does.
		s.limits.execution = capacity / 0.5
		s.overload(d, capacity, machineShare)
	case diskOverload:
		s.limits.disks = capacity
		s.overload(d, capacity, machineShare)
	case linkOverload:
		s.limits.links = capacity
		s.overload(d, capacity, linkShare)
	case siteOverload, regionOverload:
		s.limits.siteLinks, s.sites, s.evenSites = capacity, pick(d, 3, 5), weather == regionOverload
		s.overload(d, capacity, linkShare)
	case hotLane, largeHotLane, hotLaneOnDisks:
		// If the checks are the bottleneck, the hot lane's own queue for them stops the flood. Otherwise only the lanes' fair shares can.
		if weather == hotLaneOnDisks {
			s.limits.disks = capacity
		} else {
			s.limits.checks = capacity
		}
		flood := demand{spread: usual.spread, hotShoppers: capacity / 5, bulkPayer: pick(d, 1.0, 3) * capacity}
		s.add(phase{name: "a bulk payer", lasts: 5 * time.Second, demand: flood, capacity: capacity, share: machineShare})
	case uplinkOverload:
		// One lane outgrows its own link, whose deep queue drops nothing. Only acknowledgements can tell its owner.
		s.limits.links, s.queue, s.udpBlocked = 2*capacity, 5*time.Second, false
		hot := demand{spread: usual.spread, hotShoppers: 2 * s.limits.links / float64(size)}
		most := usual.spread + hot.hotShoppers/4
		s.add(phase{name: "a lane grows", lasts: 3 * time.Second, demand: hot, gradual: true, capacity: most})
		s.add(phase{name: "a lane beyond its link", lasts: 3 * time.Second, demand: hot, capacity: most, share: 0.8})
	case shrunkLinks, shrunkShortQueues:
		if weather == shrunkShortQueues {
			s.queue = 50 * ms // too short for lateness alone to show that a link is full
		}
		s.thin, s.limits.links = someValidators(d, size, size), 2*capacity
		s.phases[1].demand, usual = demand{spread: capacity}, demand{spread: capacity}
		left := max(capacity*pick(d, 0.3, 0.6), 700)
		s.add(phase{name: "all links shrink", lasts: 5 * time.Second, demand: usual, shrunk: left, capacity: left, share: linkShare})
	case thinLinks, busyThinLinks, thinUplinks:
		if s.thin = someValidators(d, size, 1+d.IntN(size/4)); weather != thinLinks {
			usual = demand{spread: capacity}
		}
		s.phases[1].demand, s.uplinksOnly = usual, weather == thinUplinks
		s.add(phase{name: "a few links shrink", lasts: 5 * time.Second, demand: usual, shrunk: usual.spread * pick(d, 0.2, 0.5)})
	}
	s.add(phase{name: "usual load again", lasts: recoveryLimit + 2*time.Second, demand: usual})
}

func (s *script) overload(d dice, capacity, share float64) {
	flood := demand{spread: pick(d, 1.5, 2, 4) * capacity}
	if d.chance(0.5) {
		s.add(phase{name: "rising load", lasts: 3 * time.Second, demand: flood, gradual: true, capacity: capacity})
	}
	s.add(phase{name: "overload", lasts: 4 * time.Second, demand: flood, capacity: capacity, share: share})
}

func (s *script) add(p phase) {
	if len(s.phases) > 0 {
		p.start = s.phases[len(s.phases)-1].end()
	}
	s.phases = append(s.phases, p)
}

func someValidators(d dice, size, count int) (chosen []chain.Validator) {
	for _, v := range d.Perm(size)[:count] {
		chosen = append(chosen, chain.Validator(v))
	}
	return chosen
}

// phaseAt returns the index of the phase at a time. The last one goes on to the end of the run.
func (s *script) phaseAt(at time.Duration) int {
	return slices.IndexFunc(s.phases, func(p phase) bool { return at < p.end() || p.start == s.phases[len(s.phases)-1].start })
}

func (s *script) demandAt(at time.Duration) demand {
	i := s.phaseAt(at)
	p := &s.phases[i]
	if !p.gradual {
		return p.demand
	}
	before, part := s.phases[i-1].demand, float64(at-p.start)/float64(p.lasts)
	mix := func(from, to float64) float64 { return from + (to-from)*part }
	return demand{mix(before.spread, p.spread), mix(before.hotShoppers, p.hotShoppers), mix(before.bulkPayer, p.bulkPayer)}
}

func (s *script) String() string {
	return fmt.Sprintf("limits %+v, queues of %v, packet loss %v, UDP blocked %v, hot lane v%d, thin %v, sites %v, round trips %v",
		s.limits, s.queue, s.loss, s.udpBlocked, s.hot, s.thin, s.places.Validators, s.places.RoundTripsMS)
}
