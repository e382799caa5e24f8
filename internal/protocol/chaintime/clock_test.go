package chaintime

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/chain"
)

const (
	tick = 100 * time.Millisecond
	// epoch is the true time at which every test begins.
	epoch = 1_800_000_000 * time.Second
	day   = 24 * time.Hour
)

// A group is some validators' clocks that all hear each other.
type group struct {
	t     *testing.T
	now   time.Duration
	hosts []*host
	floor time.Duration
	// bias is by how much a reading of one host by another is wrong, within its stated error.
	bias func(from, to int) time.Duration
}

type host struct {
	*Clock
	wallError, steadyError time.Duration
	// resuming says that it has seen no lock.
	absent, resuming bool
}

const readingError = 50 * time.Millisecond

func newGroup(t *testing.T, config Config, wallErrors ...time.Duration) *group {
	g := &group{t: t, now: time.Second, bias: func(_, _ int) time.Duration { return 0 }}
	config.Quorum, config.Minority = len(wallErrors)/2+1, (len(wallErrors)-1)/2
	for _, wrong := range wallErrors {
		h := &host{wallError: wrong}
		h.Clock = New(config, g.timeAt(h))
		g.hosts = append(g.hosts, h)
	}
	return g
}

// running returns a group that has had a cold start with right clocks.
func running(t *testing.T, size int) *group {
	g := newGroup(t, Config{}, make([]time.Duration, size)...)
	g.start()
	return g
}

func (g *group) start() {
	g.run(tick)
	for _, h := range g.hosts {
		h.Start()
	}
}

func (g *group) timeAt(h *host) Time {
	return Time{Steady: g.now + h.steadyError, Wall: epoch + g.now + h.wallError}
}

func (g *group) reboot(h *host) { h.Clock = New(h.Config, g.timeAt(h)) }

func (g *group) setWalls(wrong time.Duration) {
	for _, h := range g.hosts {
		h.wallError = wrong
	}
}

func (g *group) run(d time.Duration) {
	for end := g.now + d; g.now < end; g.now += tick {
		for to, h := range g.hosts {
			var readings []Reading
			for from, peer := range g.hosts {
				if from != to && !peer.absent && !h.absent {
					readings = append(readings, Reading{peer.Report(g.timeAt(peer), g.floor), g.timeAt(h).Steady + g.bias(from, to), readingError})
				}
			}
			h.Update(g.timeAt(h), g.floor, readings, h.resuming)
		}
	}
}

// expect checks how far every present host's chain time is ahead of the true time.
func (g *group) expect(ahead, tolerance time.Duration) {
	g.t.Helper()
	for i, h := range g.hosts {
		if got := time.Duration(h.At(g.timeAt(h).Steady).UnixNano()) - epoch - g.now; !h.absent && (got-ahead).Abs() > tolerance {
			g.t.Fatalf("at %v, clock %d is %v ahead, not %v", g.now, i, got, ahead)
		}
	}
}

func TestWrongWallClocksMoveChainTimeByLessThanAThousandth(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		g := running(t, 5)
		g.setWalls(wrong)
		g.run(time.Hour)
		g.expect(DefaultDrift.of(wrong), 10*time.Millisecond)
		g.expect(0, time.Hour/1000)

		g.setWalls(0)
		g.run(time.Hour + time.Minute)
		g.expect(0, time.Millisecond)
	}
}

func TestAMinorityOfWrongClocksMovesNothingEvenIfTheyAreMostOfTheLive(t *testing.T) {
	g := running(t, 5)
	g.hosts[0].wallError, g.hosts[1].wallError = time.Hour, time.Hour
	g.hosts[3].absent, g.hosts[4].absent = true, true
	g.run(time.Minute)
	g.expect(0, 0)
}

// Links that are slower in one direction make every validator see the others as ahead.
func TestClocksCannotPushEachOtherAlong(t *testing.T) {
	g := running(t, 5)
	g.setWalls(time.Hour)
	random := rand.New(rand.NewPCG(1, 2))
	g.bias = func(_, _ int) time.Duration { return -time.Duration(random.Int64N(int64(readingError))) }
	g.run(time.Hour)
	g.expect(0, time.Hour/1000)
}

func TestSmallDifferencesAreClosedWhileAllDrift(t *testing.T) {
	g := running(t, 5)
	g.setWalls(time.Hour)
	g.hosts[0].steadyError, g.hosts[1].steadyError = -15*time.Millisecond, 15*time.Millisecond
	g.run(time.Minute)
	g.expect(DefaultDrift.of(time.Minute), 2*closeEnough)
}

func TestAClockThatStoodStillStepsToTheOthers(t *testing.T) {
	g := running(t, 3)
	g.now += time.Minute
	g.hosts[0].steadyError = -time.Minute
	g.run(tick)
	g.expect(0, readingError)
}

func TestARebootTakesTheTimeFromAnyRunningPeer(t *testing.T) {
	g := running(t, 5)
	g.setWalls(time.Hour)
	for _, h := range g.hosts[1:] {
		g.reboot(h)
	}
	g.run(2 * tick)
	g.expect(0, time.Millisecond)

	g.hosts[0].absent = true // they keep its time, and do not go back to the wall clocks
	g.run(2 * settleTime)
	g.expect(0, 2*time.Millisecond)
	if !g.hosts[1].Running() {
		t.Error("a clock that has taken the time is not running")
	}
}

func TestOneLiarCannotSendAColdStartFarIntoTheFuture(t *testing.T) {
	g := newGroup(t, Config{}, 0, 0, 0)
	liar := Reading{Report: Report{Wall: 2 * epoch, Chain: 2 * epoch, Floor: 2 * epoch, Running: true}}
	h := g.hosts[0]
	h.Update(g.timeAt(h), 0, []Reading{liar}, true)
	g.expect(0, 0)
}

// If the wall clocks jump in the middle of a cold start, the first proposer can be left with a block that the others think lies ahead.
func TestOnlyAChainThatIsResumingMovesUpToAPeersBlock(t *testing.T) {
	for resuming, ahead := range map[bool]time.Duration{false: 0, true: time.Minute} {
		g := running(t, 3)
		g.hosts[1].absent, g.hosts[2].absent = true, true
		h, later := g.hosts[0], epoch+g.now+time.Minute
		peer := Reading{Report: Report{Wall: epoch + g.now, Chain: later, Floor: later, Running: true}, SentAt: g.now}
		h.Update(g.timeAt(h), 0, []Reading{peer}, resuming)
		g.expect(ahead, 0)
	}
}

func TestColdStart(t *testing.T) {
	const outage = time.Hour
	for name, test := range map[string]struct {
		walls   []time.Duration
		maxJump time.Duration
		ahead   time.Duration
	}{
		"a minority is wrong":              {walls: []time.Duration{day, day, 0, 0, 0}},
		"a minority is behind":             {walls: []time.Duration{-day, -day, 0, 0, 0}},
		"half are ahead":                   {walls: []time.Duration{day, day, 0, 0}},
		"most are ahead":                   {walls: []time.Duration{time.Minute, time.Minute, 0}, ahead: time.Minute},
		"most are before the last block":   {walls: []time.Duration{-day, -day, 0}, ahead: -outage},
		"most are a year ahead":            {walls: []time.Duration{365 * day, 365 * day, 0}, ahead: day - outage},
		"the outage is over the set limit": {walls: []time.Duration{0, 0, 0}, maxJump: time.Minute, ahead: time.Minute - outage},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, Config{MaxJump: test.maxJump}, test.walls...)
			g.floor = epoch + g.now - outage
			g.start()
			g.expect(test.ahead, 0)
		})
	}
}

func TestOnlyAMajorityCanRaiseTheDrift(t *testing.T) {
	g := newGroup(t, Config{}, time.Minute, time.Minute, time.Minute, time.Minute, time.Minute)
	g.start()
	g.setWalls(0)
	g.hosts[0].Drift, g.hosts[1].Drift = MaxDrift, MaxDrift
	g.run(time.Minute)
	g.expect(time.Minute, time.Minute/1000)

	g.hosts[2].Drift = MaxDrift
	g.run(21 * time.Minute)
	g.expect(0, time.Millisecond)
}

func TestAReportSurvivesItsEncoding(t *testing.T) {
	report := Report{Wall: 1, Chain: 2, Running: true, Untried: true, Floor: 4, Drift: MaxDrift}
	if got, err := chain.Decode[Report](report.Append(nil)); err != nil || *got != report {
		t.Errorf("got %+v and %v", got, err)
	}
	report.Drift++
	if _, err := chain.Decode[Report](report.Append(nil)); err == nil {
		t.Error("a drift over the limit decodes")
	}
}
