package consensus

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/membership"
)

const (
	// urgentRise is a rise in our delays that peers must hear of before the next status is due.
	urgentRise = 50 * time.Millisecond
	// harmlessDelay is how late a sub-block may be and still get into its block without help. It has
	// a slot to get in, less its wait to be cut, its way to the proposer, and a margin.
	harmlessDelay = 200 * time.Millisecond
	// Beyond maxDelay even a payment that gets in would have its verdict too late.
	maxDelay = chain.SlotDuration
	// ordinarySync is how long a commit may wait for the disk before that counts as a backlog.
	// A disk that is slow whatever the load would not be helped by refusing payments.
	ordinarySync = 200 * time.Millisecond
	// longestPartial is how long a partial block should take to execute, at most.
	longestPartial = 100 * time.Millisecond
	// After an absence, our lateness is put down to that for recoveryFactor times as long, and recoverySlack more.
	recoveryFactor, recoverySlack = 3, time.Second
)

// loads is what the last call of MeasureLoad found.
type loads struct {
	*admission.Monitor
	own   admission.Report
	chain admission.Load
	// unchecked is the part of our backlog that waits for signature checks.
	unchecked time.Duration
	// limited says that the lane may not admit all that it could be sent.
	// linkBound says that this is because the links were full.
	limited, linkBound bool
	// speed is how many payments a second we can execute and write, or 0 if that is unknown.
	speed      float64
	measuredAt time.Duration
	// recoveringUntil is when our latest absence no longer explains why we are late.
	recoveringUntil time.Duration
}

// MeasureLoad takes what only the driver knows: how long its signature checks will take, how fast its loop executes
// payments, and the state of the lane's limiter. It passes that on to our peers, and returns the load for that limiter.
// The driver calls it about every 20 ms.
func (c *Core) MeasureLoad(unchecked time.Duration, loop *admission.Meter, limiter *admission.Limiter) admission.Load {
	l, slot := &c.loads, chain.SlotAt(c.chainTime())
	unexecuted := c.pool.Waiting(c.head().Marks, max(c.head().Slot, slot-rescueSlots), slot)
	unwritten := c.disk.pace.backlog(c.now.Steady, c.disk.waiting, c.counts.Executed+uint64(unexecuted))
	local := admission.Local{
		Backlog: max(unchecked, max(loop.Time(unexecuted), unwritten)-chain.PartialInterval, c.disk.waited(c.now.Steady)-ordinarySync, 0),
		Queue:   c.roster.Queue, Speed: min(loop.Rate(), c.disk.pace.meter.Rate()), Demand: limiter.Demand(), Recovering: c.recovering(),
	}
	var live []chain.Validator
	for v := range c.roster.living() {
		live = append(live, v)
	}
	l.own, l.chain = l.Measure(c.now.Steady, slot, local, live)
	l.unchecked, l.speed, l.limited, l.measuredAt = unchecked, local.Speed, limiter.Limit() > 0, c.now.Steady
	l.linkBound = limiter.LinkBound()
	told := &c.gossip.toldLoad
	c.gossip.news = c.gossip.news || l.own.Backlog > told.Backlog+urgentRise ||
		l.own.LaneDelay > max(told.LaneDelay+urgentRise, admission.TargetDelay)
	return l.chain
}

// recovering reports whether we may be late because we were cut off, paused or down. One that has merely fallen
// behind is not recovering: if too many do, the chain must slow down for them, or it would leave them all behind.
func (c *Core) recovering() bool {
	l, now := &c.loads, c.now.Steady
	if away := now - l.measuredAt; away > membership.SilenceLimit || !c.roster.HasMajority() || !c.caughtUp() {
		l.recoveringUntil = max(l.recoveringUntil, now+recoverySlack) + recoveryFactor*away
	} else if now < c.lockDate()+freshFor {
		l.recoveringUntil = min(l.recoveringUntil, now+recoverySlack)
	}
	return now < l.recoveringUntil
}

// linksAreFull reports whether the network is what limits the chain, or seems about to.
func (c *Core) linksAreFull() bool {
	l := &c.loads
	return l.linkBound || l.chain.LinkUse >= 0.5 || c.roster.Congested() && l.own.LaneDelay > 2*membership.SlowMargin
}

// delay returns how far behind chain time we propose. If we were on time while sub-blocks
// are late, we would close a block before we have those that are due in it. A backlog of
// execution or writing is no reason to wait: that work cannot start before we propose.
func (c *Core) delay() time.Duration {
	transit := c.loads.chain.Transit
	if c.linksAreFull() {
		transit += membership.HeartbeatInterval // we also wait for the acknowledgements
	}
	return min(max(max(c.loads.unchecked, transit)-harmlessDelay, 0), maxDelay)
}

// partialRoom returns how many payments to put in a partial block, if more are waiting. A validator hears and says nothing
// while it executes one, and the proposer does that before anyone else can start. So a large one would silence all in turn.
func (c *Core) partialRoom() int {
	if c.loads.speed == 0 {
		return chain.MaxPartialPayments
	}
	return int(c.loads.speed * longestPartial.Seconds())
}

// leeway returns how much longer a proposer may take because the validators are busy.
// Replacing it would only add to their work, and its successor would be as slow.
func (c *Core) leeway() time.Duration {
	if c.linksAreFull() {
		return maxDelay
	}
	queue := c.roster.Queue
	if proposer, ok := c.proposer(); ok && c.roster.peers[proposer].Live {
		queue = max(queue, c.roster.peers[proposer].Queue)
	}
	return min(max(c.loads.chain.Delay, 4*queue), maxDelay)
}

// keepsUp reports whether a peer's work, and our lane at that peer, are no later than they are elsewhere.
func (c *Core) keepsUp(v chain.Validator) bool {
	report, laneDelay := c.loads.Peer(v)
	usual := c.loads.chain.Delay
	return report.Backlog <= usual+membership.SlowMargin && laneDelay <= max(usual, c.loads.own.LaneDelay)+2*membership.SlowMargin
}

// sendsInTime reports whether a peer's own lane reaches the others about as soon as a typical lane does.
func (c *Core) sendsInTime(v chain.Validator) bool {
	return c.roster.peers[v].load.LaneDelay <= c.loads.chain.Delay+2*membership.SlowMargin
}
