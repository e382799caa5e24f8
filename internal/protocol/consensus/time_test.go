package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
	"kestrel/internal/state/store"
)

// expectTrueTime runs for a while, in which every validator must stay current and the slots must keep to the true time.
func (c *cluster) expectTrueTime(d time.Duration) {
	c.t.Helper()
	for end := c.now + d; c.now < end; c.run(100 * time.Millisecond) {
		for _, n := range c.nodes {
			c.expect(c.now < n.View().FreshUntil, "validator %d is stale", n.Self)
			c.expect(n.head().Slot+1 >= c.slot() && n.head().Slot <= c.slot(), "the head's slot is %d in slot %d", n.head().Slot, c.slot())
		}
	}
}

func TestWrongClocksNeitherHaltTheChainNorExpirePurchases(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.run(time.Second)
	for _, skew := range []time.Duration{2 * time.Minute, 0, -4 * time.Second, -time.Hour, 0} {
		c.skew = skew
		c.expectTrueTime(4 * time.Second)
		id, acceptance := c.pay(c.nodes[0])
		c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	}
}

func TestARollingRebootKeepsChainTimeUnderWrongClocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.skew = 90 * time.Second
	for _, n := range c.nodes {
		c.restart(n)
		c.expectProgress()
	}
	c.expectTrueTime(2 * time.Second)
}

func TestACrashOfEveryProcessKeepsChainTimeUnderWrongClocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.skew = 90 * time.Second
	for _, n := range c.nodes {
		c.restartProcess(n)
	}
	c.expectProgress()
	c.run(time.Second)
	c.expectTrueTime(2 * time.Second)
}

func TestAColdStartDoesNotWaitForClocksThatAreBehind(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.attended = true
	c.skew = -time.Hour
	for _, n := range c.nodes {
		c.restart(n)
	}
	c.expectProgress()
}

// A cold start skips the time in which verdicts may be owed. If the outage was shorter than that, it must wait, whatever the wall clocks say.
func TestAColdStartAfterAShortOutageDoesNotPutChainTimeAhead(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, -time.Hour} {
		c := newCluster(t, 3)
		c.attended = true
		c.skew = skew
		for range 3 {
			for _, n := range c.nodes {
				c.restart(n)
			}
			c.expectProgress()
			ahead := c.nodes[0].ChainTime().Sub(firstSlot.Start()) - c.now
			c.expect(ahead < 10*tick, "with clocks off by %v, chain time is %v ahead", skew, ahead)
		}
	}
}

// The first leader of a cold start gets a partial block out, and fails before anyone has heard its time.
// The others have finished waiting by then. But theirs is now a cold start after that block, so they must wait again.
func TestAColdStartWaitsAgainIfItFindsANewerBlock(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, -time.Hour} {
		c := newCluster(t, 3)
		c.attended = true
		c.now += time.Minute
		for _, n := range c.nodes {
			c.restart(n)
		}
		hasTime := func(n *node) bool { return n.View().ClockRunning }
		c.lose = func(p packet) bool { return hasTime(c.nodes[p.from]) && p.data[0] == kindStatus }
		c.until("a leader has fixed the time", func() bool { return slices.ContainsFunc(c.nodes, hasTime) })
		first := c.nodes[slices.IndexFunc(c.nodes, hasTime)]
		c.until("the others hold its partial block", func() bool {
			return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.head().Slot+2 < c.slot() })
		})
		floor := c.others(first)[0].log.TimeFloor()

		c.lose, c.wire, c.skew = nil, nil, skew
		c.restart(first)
		c.until("another has fixed the time", func() bool { return slices.ContainsFunc(c.nodes, hasTime) })
		resumed := c.nodes[slices.IndexFunc(c.nodes, hasTime)].ChainTime()
		ahead, owed := resumed.Sub(firstSlot.Start())-c.now, floor+verdictsDue-time.Duration(resumed.UnixNano())
		c.expect(ahead < 10*tick, "with clocks off by %v, chain time is %v ahead", skew, ahead)
		c.expect(owed <= 0, "with clocks off by %v, the chain resumes %v before the verdicts are due", skew, owed)
		c.expectProgress()
	}
}

func TestAColdStartAfterALongOutageDoesNotWait(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.attended = true
	c.now += verdictsDue
	for _, n := range c.nodes {
		c.restart(n)
	}
	c.within(time.Second, "a validator votes", func() bool { return c.nodes[0].View().Voting })
}

// The first leader of a cold start fixes chain time. Its entries can overtake the
// status that says so, and by then the others' guesses may have changed.
func TestAColdStartTakesTheFirstLeadersTimeEvenIfTheWallClocksJump(t *testing.T) {
	t.Parallel()
	for name, jump := range map[string]time.Duration{"ahead": 20 * time.Minute, "back": -5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.attended = true
			c.now += time.Minute
			for _, n := range c.nodes {
				c.restart(n)
			}
			hasTime := func(n *node) bool { return n.View().ClockRunning }
			c.lose = func(p packet) bool {
				if hasTime(c.nodes[p.from]) {
					p.due += health.HeartbeatInterval + 2*health.ReviewInterval
					if p.data[0] == kindStatus {
						p.due += health.ReviewInterval
					}
				}
				c.wire = append(c.wire, p)
				return true
			}
			c.until("a leader has fixed the time", func() bool { return slices.ContainsFunc(c.nodes, hasTime) })
			c.skew = jump
			c.until("all have a time", func() bool { return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !hasTime(n) }) })
			for _, n := range c.nodes {
				off := n.ChainTime().Sub(firstSlot.Start()) - c.now
				c.expect(off.Abs() < health.HeartbeatInterval, "the chain time of validator %d is off by %v", n.Self, off)
			}
			c.lose = nil
			c.expectProgress()
		})
	}
}

// absurdSkews put the wall clocks where a sum of two times no longer fits in 64 bits, or before 1970.
func absurdSkews() map[string]time.Duration {
	const year = 365 * 24 * time.Hour
	return map[string]time.Duration{
		"one NTP era ahead":  (1 << 32) * time.Second,
		"one NTP era behind": -(1 << 32) * time.Second,
		"in the year 2262":   math.MaxInt64 - time.Duration(firstSlot.Start().UnixNano()) - time.Hour,
		"in the year 1735":   -292 * year,
	}
}

func TestClocksThatAreWrongByCenturiesDisturbNeitherTheChainNorAReboot(t *testing.T) {
	t.Parallel()
	for name, skew := range absurdSkews() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.run(time.Second)
			c.skew = skew
			c.expectTrueTime(2 * time.Second)
			c.restart(c.nodes[1])
			c.expectProgress()
			c.start(2, new(store.Memory))
			c.expectProgress()
			c.expectTrueTime(time.Second)
			id, acceptance := c.pay(c.nodes[0])
			c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
		})
	}
}

// Blocks then carry wrong dates, but a wallet that takes its time from them can pay.
func TestAColdStartWithClocksThatAreWrongByCenturiesCanSettlePayments(t *testing.T) {
	t.Parallel()
	for name, skew := range absurdSkews() {
		for kind, start := range map[string]func(*testing.T) *cluster{
			"of a new network": func(t *testing.T) *cluster {
				c := unstartedCluster(t, 3)
				c.skew = skew
				c.begin()
				c.expectProgress()
				return c
			},
			"after a reboot of all": func(t *testing.T) *cluster {
				c := newCluster(t, 3)
				c.attended = true
				c.skew = skew
				for _, n := range c.nodes {
					c.restart(n)
				}
				c.expectProgress()
				return c
			},
		} {
			t.Run(kind+", "+name, func(t *testing.T) {
				t.Parallel()
				c := start(t)
				c.run(time.Second)
				n := c.nodes[0]
				c.Slot = n.head().Slot
				purchase := c.Purchase(0, 1, chain.Unit)
				payment := purchase.Sign(c.Genesis.Network.ID, n.Self, 1, c.AccountKeys[0])
				acceptance, refusal := n.Admit(&payment)
				c.expect(refusal == nil, "at %v by chain time, a payment was refused: %v", n.ChainTime().UTC(), refusal)
				c.expectVerdict(c.nodes, payment.ID, acceptance, api.StateFinal)
			})
		}
	}
}

func TestSurvivorsGiveUpATimeThatNoMajorityWouldBelieve(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		c := newCluster(t, size)
		c.attended = true
		c.maxClockJump = 5 * time.Second
		for _, n := range c.nodes {
			c.restartProcess(n)
		}
		c.expectProgress()
		rebooted := c.nodes[size/2:]
		for _, n := range rebooted {
			n.dead = true
		}
		c.run(12 * time.Second)
		c.skew = -time.Hour
		for _, n := range rebooted {
			c.restart(n)
		}
		c.run(5 * time.Second)
		c.expectProgress()
		for _, n := range c.nodes {
			c.expect(n.ChainTime().Sub(c.nodes[0].ChainTime()).Abs() < 50*time.Millisecond, "validator %d has another time", n.Self)
		}
	}
}

// The marker may be that of a false chain, whose folder the operator has set aside.
func TestAnEmptiedValidatorBringsNoTimeFromItsMarker(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	voter, marker := c.nodes[0], c.nodes[2].asPredecessor()
	c.nodes[1].dead, c.nodes[2].dead = true, true
	c.run(5 * time.Second)
	before := voter.ChainTime()
	c.startAfter(marker, 2, new(store.Memory))
	c.run(time.Second)
	c.expect(voter.ChainTime().After(before), "chain time has gone back by %v", before.Sub(voter.ChainTime()))
}
