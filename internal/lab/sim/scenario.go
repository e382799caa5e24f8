package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/scenario"
)

// These are the costs of four-core hosts. README.md says where each comes from.
const (
	// HostCapacity is how many payments a second a validator's processors can check.
	HostCapacity = 90_000
	// hostExecution and hostDisk are how many a second its loop can execute, and its disk can write.
	hostExecution, hostDisk = 800_000, 1_000_000
	hostSync                = 2 * ms
	// hostUplink is in megabits a second. What a host receives has no limit until a fault sets one.
	hostUplink = 500
	// hostExit is how long Linux takes to free the 400 MiB of a killed node. Only then does it close the node's sockets.
	hostExit = 85 * ms
	// linkQueue is how much traffic a link holds.
	linkQueue = 100 * ms
	// About ten times a second a host waits for a processor, for up to longestStall.
	longestStall = 6 * ms
	// For each payment, a validator takes encodeCost to pass a partial block on, a read node
	// decodeCost before it does the same, and either then showCost until its shops are sent the receipts.
	encodeCost, decodeCost, showCost = 400 * time.Nanosecond, 900 * time.Nanosecond, 1400 * time.Nanosecond
)

// settleTree is how long after the validators' warm-up the read nodes have to find their places.
const settleTree = 2 * time.Second

// A Scenario is one of the files that a benchmark runs, to be run in the simulator instead: with its load and faults, on
// processors and links that have limits, with read nodes, and with wallets and shops that behave as the shipped clients do.
type Scenario struct {
	scenario.Scenario
	// DrawMap replaces the Map by an uneven one that is drawn from the seed.
	DrawMap bool
	// Capacity replaces HostCapacity, unless it is 0. A low one overloads the validators with a load that is cheap to simulate.
	Capacity float64
	// execution does the same for hostExecution.
	execution float64
	// GoClientPercent is the share of the purchases whose wallets fetch a proof, as in a benchmark.
	GoClientPercent int
}

// A scenarioRun is the part of a world that only a Scenario has.
type scenarioRun struct {
	Scenario
	w     *world
	wires *wires
	// servers are the validators and then the read nodes, so each has its host's id.
	servers []*server
	clients *clients
	// The load runs from start until end.
	start, end time.Duration
	// inForce are the faults that have struck, and have not been undone.
	inForce []*injection
	finals  finals
}

// Run runs one seed. It writes the story to transcript, unless that is nil. An error says that the scenario cannot be simulated.
func (s Scenario) Run(seed uint64, transcript io.Writer) (Report, error) {
	r, schedule, err := s.prepare(seed, transcript)
	if err != nil {
		return Report{}, err
	}
	var report Report
	result := r.w.play(seed, func() {
		r.play(schedule)
		report = r.report()
	})
	report.Result = result
	return report, nil
}

func (s Scenario) prepare(seed uint64, transcript io.Writer) (*scenarioRun, load.Schedule, error) {
	d := newDice(seed)
	if s.DrawMap {
		s.Map = drawContinent(d, s.Validators)
	}
	if s.Validators < 1 || s.Validators > chain.MaxValidators {
		return nil, load.Schedule{}, fmt.Errorf("a network has 1 to %d validators, not %d", chain.MaxValidators, s.Validators)
	}
	if err := s.Check(); err != nil {
		return nil, load.Schedule{}, err
	}
	if i := slices.IndexFunc(s.Faults, func(f scenario.Fault) bool { return f.EndsByItself() }); i >= 0 {
		return nil, load.Schedule{}, fmt.Errorf("the simulator cannot %s in a scenario: the weather %s changes the validators", s.Faults[i].Do, stormyChanges)
	}
	if s.Sliced > 0 {
		return nil, load.Schedule{}, fmt.Errorf("the simulator cannot run %d sliced nodes in a scenario: kestrel bench does", s.Sliced)
	}
	if s.Mix == scenario.Retail {
		return nil, load.Schedule{}, fmt.Errorf("the simulator cannot play the %s mix in a scenario: its weathers have those kinds", s.Mix)
	}
	schedule, err := load.ScheduleOf(&s.Scenario, seed)
	if err != nil {
		return nil, schedule, err
	}
	// The load begins anywhere in a rotation, so that a fault meets other proposers in each seed.
	r := &scenarioRun{Scenario: s, start: warmUp + settleTree + d.between(0, time.Duration(s.Validators)*chain.SlotDuration)}
	r.end = r.start + schedule.Duration
	script := &script{
		limits: limits{checks: cmp.Or(s.Capacity, HostCapacity), execution: cmp.Or(s.execution, hostExecution), disks: hostDisk},
		queue:  linkQueue, exit: hostExit, places: cmp.Or(s.Map, regionsWithoutDistances()),
	}
	script.phases = r.phases(script.limits.checks * s.Uneven.MeanSpeed())
	r.w = newPlannedWorld(d, plan{
		weather: fromScenario, size: s.Validators, healAt: r.end, syncTime: hostSync, skew: 5 * ms, sendGap: 100 * ms, checkpointEvery: 600, scenario: script,
		anchorShare: 1, anchorTime: time.Duration(s.AnchorSync),
	}, false, transcript)
	r.wires = r.w.network.transport.wires
	r.layOut()
	return r, schedule, nil
}

// regionsWithoutDistances is for a scenario without a map, whose faults may still name the five regions.
func regionsWithoutDistances() *geo.Map {
	m := geo.Regions()
	for _, row := range m.RoundTripsMS {
		clear(row)
	}
	return m
}

// layOut gives every node and client its host.
func (r *scenarioRun) layOut() {
	w := r.w
	for i := range r.Readers {
		r.wires.addHost(r.wires.places.ReaderSite(i)).isReader = true
	}
	for _, h := range r.wires.hosts {
		r.servers = append(r.servers, &server{host: h, run: r, speed: 1, head: w.record.origin(), locked: w.record.origin()})
		w.every(longestStall, 200*ms-longestStall, func() { h.stalledUntil = w.now + w.between(0, longestStall) })
	}
	for i, v := range w.validators {
		r.servers[i].validator, v.server = v, r.servers[i]
		if r.Uneven > 0 {
			w.every(scenario.ShortestSpell, scenario.LongestSpell, func() {
				if v.process != nil {
					v.server.speed = r.Uneven.Speed(i, w.size, w.Float64())
					v.server.setSpeed()
				}
			})
		}
	}
	w.verdicts.readNodes = r.servers[w.size:]
	r.chooseSeeds()
	r.applyLinkFaults()
	r.clients = newClients(w, r)
	r.clients.layOut()
}

// chooseSeeds gives each read node three of the nearest validators, an earlier read node of its site, and a validator elsewhere, as a devnet does.
func (r *scenarioRun) chooseSeeds() {
	earlier := map[int][]*server{}
	for _, s := range r.servers[r.w.size:] {
		rings, rank := r.byDistance(s.site, r.servers[:r.w.size]), len(earlier[s.site])
		for i := range 3 {
			s.seeds = append(s.seeds, rings[0][(rank+i)%len(rings[0])].url())
		}
		if rank > 0 {
			s.seeds = append(s.seeds, earlier[s.site][(rank-1)/2].url())
		}
		if len(rings) > 1 {
			s.seeds = append(s.seeds, rings[1][rank%len(rings[1])].url())
		}
		earlier[s.site] = append(earlier[s.site], s)
	}
}

func (r *scenarioRun) underLoad() bool { return r.w.now > r.start && r.w.now <= r.end }

// play runs the load, and goes on until every purchase is paid or has expired, and every acceptance has had time for its verdict.
func (r *scenarioRun) play(schedule load.Schedule) {
	w, c := r.w, r.clients
	w.begin()
	for _, s := range r.servers[w.size:] {
		w.after(w.between(warmUp/2, warmUp), s.startFollower)
	}
	for _, s := range c.shops {
		w.after(warmUp+settleTree/2, s.subscribe)
	}
	w.runUntil(r.start)
	w.say("PHASE: the load begins")
	r.scheduleFaults()
	w.every(chain.PartialInterval, chain.PartialInterval, func() { w.service.noteWaiting(len(c.waiting)) })
	c.play(schedule.Rows)
	w.runUntil(r.end)
	for len(c.waiting) > 0 {
		w.runUntil(w.now + chain.PartialInterval)
	}
	w.runUntil(w.now + verdictLimit + chain.SlotDuration)
	w.judgeEnd()
	w.service.review()
}

// phases tells the judge what is offered at each time, and what the processors and any thin links can carry.
func (r *scenarioRun) phases(processors float64) []phase {
	lasts := r.end - r.start
	changes := []time.Duration{0, lasts}
	for _, surge := range r.Surges {
		changes = append(changes, surge.Span.From, surge.Span.Until)
	}
	for _, f := range r.Faults {
		if f.Mbit != 0 {
			changes = append(changes, min(time.Duration(f.At), lasts), min(time.Duration(f.At)+durationOf(&f), lasts))
		}
	}
	changes = slices.Compact(slices.Sorted(slices.Values(changes)))
	phases := []phase{{name: "warm-up", lasts: r.start}}
	for i, at := range changes[:len(changes)-1] {
		p := phase{name: fmt.Sprint("from ", at), start: r.start + at, lasts: changes[i+1] - at, demand: demand{spread: r.Rate}}
		for _, surge := range r.Surges {
			if surge.Span.From <= at && at < surge.Span.Until {
				p.spread = surge.Rate
			}
		}
		if p.spread > processors {
			p.capacity, p.share = processors, machineShare
		}
		r.shrink(&p, at)
		phases = append(phases, p)
	}
	return phases
}

// shrink notes in a phase which links are too thin for its load. If those of more than a quarter of the validators are, the chain may refuse.
func (r *scenarioRun) shrink(p *phase, at time.Duration) {
	thin := 0
	for _, f := range r.Faults {
		if since := at - time.Duration(f.At); since >= 0 && since < durationOf(&f) && r.tooThin(&f, p.spread) {
			if validators, _ := r.Targets(&f, 0, 0); len(validators) > 0 {
				thin, p.shrunk = thin+len(validators), min(cmp.Or(p.shrunk, p.spread), r.carries(&f))
			}
		}
	}
	if thin > r.Validators/4 {
		p.capacity, p.share = min(cmp.Or(p.capacity, p.shrunk), p.shrunk), linkShare
	}
}

// carries returns how many payments a second fit through the link that a throttle or a squeeze leaves,
// if each passes once, beside what the validators on its two sides say to each other in any case.
func (r *scenarioRun) carries(f *scenario.Fault) float64 {
	behind := 1
	if validators, _ := r.Targets(f, 0, 0); f.Do == scenario.Squeeze {
		behind = len(validators)
	}
	return max((bytesPerSecond(f.Mbit)-float64(behind*(r.Validators-behind)*pairBytes))/paymentBytes, 1)
}

func (r *scenarioRun) tooThin(f *scenario.Fault, rate float64) bool {
	return f.Mbit != 0 && rate > nearlyFull*r.carries(f)
}

func bytesPerSecond(megabits float64) float64 { return megabits * 1e6 / 8 }
