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
	// congestedLateness is how late sub-blocks are when the links count as full. It is below admission.BusyLink, at which such links are run.
	congestedLateness = 50 * time.Millisecond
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
	// limited says that our lane, or many others, are short of room.
	limited bool
	// fullUntil is a little after sub-blocks were last late all over the network,
	// and shortUntil a little after the lanes last asked for more than the links could carry.
	fullUntil, shortUntil time.Duration
	// speed is how many payments a second we can execute and write, or 0 if that is unknown.
	speed float64
	// loopSpeed leaves out the writing.
	loopSpeed  float64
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
		Queue:   c.roster.Queue, Speed: min(loop.Rate(), c.disk.pace.meter.Rate()), LaneState: limiter.State(), Recovering: c.recovering(),
		Written: int(c.disk.pace.durable), Repairs: int(c.exchange.repaired),
	}
	if !local.Recovering {
		local.Backlog = max(local.Backlog, c.lag())
	}
	var live []chain.Validator
	for v, p := range c.roster.others() {
		if p.Live {
			live = append(live, v)
		}
		// On full links a short silence is loss, and not an outage. A peer that is far behind is sent nothing.
		if !p.Live && !c.linksAreFull() || c.isAbsent(p) {
			p.absentAt = c.now.Steady
		}
	}
	l.own, l.chain = l.Measure(c.now.Steady, slot, local, live)
	l.unchecked, l.speed, l.limited, l.measuredAt = unchecked, local.Speed, local.Full || l.chain.OthersFull, c.now.Steady
	l.loopSpeed = loop.Rate()
	if l.chain.Received.Lateness > congestedLateness {
		l.fullUntil = c.now.Steady + chain.SlotDuration
	}
	if limiter.LinksShort() {
		l.shortUntil = c.now.Steady + 2*chain.PartialInterval
	}
	told := &c.gossip.toldLoad
	c.gossip.news = c.gossip.news || l.own.Backlog > told.Backlog+urgentRise ||
		l.own.Lateness > admission.TargetDelay && told.Lateness <= admission.TargetDelay
	return l.chain
}

// lag returns how much further behind the others' locks we are than a proposer may be ahead of them.
// That is a backlog too, whatever caused it. If many validators have one, the chain must wait for them.
func (c *Core) lag() time.Duration {
	own := c.locked().Seq
	usual := median(c.roster, own, func(p *peer) uint64 { return p.locked })
	return time.Duration(min(usual-min(usual, own+maxUnlocked), 100)) * chain.PartialInterval
}

// onStamp notes how late a sub-block was. One that waited out an absence, ours or its owner's, says nothing about the load.
func (c *Core) onStamp(from chain.Validator, s *stamp, arrived time.Duration) {
	if int(s.lane) >= len(c.roster.peers) || c.loads.own.Recovering {
		return
	}
	owner := &c.roster.peers[s.lane]
	lateness := owner.Lateness(s.sentAt+c.exchange.router.Detour(s.lane, from, c.Self), arrived)
	if from != s.lane { // a relay that has become slower than the others says nothing about the lane's link, nor about ours
		lateness = max(lateness-max(c.roster.peers[from].Queue-c.roster.Queue, 0), 0)
	}
	if owner.Live && !owner.load.Recovering && arrived-lateness >= owner.absentAt {
		c.loads.Arrived(arrived, s.lane, lateness)
	}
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
	return c.now.Steady < c.loads.fullUntil
}

// delay returns how far behind chain time we propose. If we were on time while sub-blocks
// wait for their checks, we would close a block before we have those that are due in it. A backlog of
// execution or writing is no reason to wait: that work cannot start before we propose.
func (c *Core) delay() time.Duration {
	return min(max(c.loads.unchecked-harmlessDelay, 0), maxDelay)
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
	return min(max(c.loads.chain.Backlog, 4*queue), maxDelay)
}

// keepsUp reports whether a peer's work, and our lane at that peer, are no later than they are elsewhere.
func (c *Core) keepsUp(v chain.Validator) bool {
	return c.roster.peers[v].load.Backlog <= c.loads.chain.Backlog+membership.SlowMargin && c.loads.DelayAt(v) <= c.loads.own.LaneDelay+2*membership.SlowMargin
}

// hasGoodLinks reports whether sub-blocks pass a peer's links, both ways, about as soon as they pass most validators'.
// Its heartbeats show a new delay a few hundred milliseconds before its reports do.
func (c *Core) hasGoodLinks(v chain.Validator) bool {
	p := &c.roster.peers[v]
	return !p.Deaf && p.Queue <= c.roster.Queue+membership.SlowMargin &&
		max(p.load.LaneDelay, p.load.Lateness) <= c.loads.chain.SharedLateness+membership.SlowMargin
}

// lateness returns the worst of the delays that a validator reports.
func lateness(r *admission.Report) time.Duration { return max(r.Lateness, r.LaneDelay, r.Backlog) }
