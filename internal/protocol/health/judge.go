package health

import (
	"iter"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/env"
)

const (
	// harmlessDelay is how late a sub-block may be and still get into its block without help. It has
	// a slot to get in, less its wait to be cut, its way to the proposer, and a margin.
	harmlessDelay = 200 * time.Millisecond
	// Beyond maxDelay even a payment that gets in would have its verdict too late.
	maxDelay = chain.SlotDuration
	// A lane with more than busyLane times the average demand is spared from relaying.
	busyLane = 2
	// leastBurst is more payments than an average lane sends in one beat at full load.
	leastBurst = 128
	// standingQueue is well below the queue that live sub-blocks may cause, so that history gives way to them.
	standingQueue = 15 * time.Millisecond
	// mostLockSlack bounds LockSlack. It is also how long a failover may last that a longer route has set off.
	mostLockSlack = time.Second
	// longStep is how long the loop may have executed, and still begin another partial block.
	longStep = chain.PartialInterval / 2
	// idleDelay is the most backlog or lateness at which the chain has time to spare.
	idleDelay = 50 * time.Millisecond
)

// Congested reports whether the links are what limits the chain, or seem about to.
func (m *Monitor) Congested() bool { return m.env.Now < m.congestedUntil }

// LinksBusy reports whether the load is making sub-blocks late all over the network, which comes well before congestion.
func (m *Monitor) LinksBusy() bool { return m.load.HasBusyLinks() }

// LockSlack returns how much older than usual the last lock may be before our lane closes, because refusals would not make it younger.
// A failover takes four syncs or round trips. Load makes those seem long too, and what a lane accepted then would be dropped.
func (m *Monitor) LockSlack() (slack time.Duration) {
	if m.load.Backlog > TargetDelay || m.load.Received.Lateness > BusyLink {
		return 0
	}
	if !m.Limited() {
		slack = min(m.DiskSlack(), 4*max(m.syncTime-quickSync, 0))
	}
	if m.reroutedUntil != 0 && m.env.Now < m.reroutedUntil+mostLockSlack {
		slack += 4 * m.DistanceSlack()
	}
	return min(slack, mostLockSlack)
}

// Saturated reports whether many other lanes are short of room, for whatever reason.
func (m *Monitor) Saturated() bool { return m.load.OthersFull }

// Limited is like Saturated, but our own lane's shortage is enough, and so are congested links.
func (m *Monitor) Limited() bool { return m.own.Full || m.Saturated() || m.Congested() }

// OwnLinkIsTight reports whether our lane is a busy one whose sub-blocks queue on their way out, while the others' links have room.
func (m *Monitor) OwnLinkIsTight() bool {
	return m.own.Admitting > m.busyRate() && m.own.LaneDelay > Jitter && m.load.LinkCapacity == 0 && !m.LinksBusy() && !m.Saturated()
}

// busyRate returns the payments a second beyond which a lane is a busy one.
func (m *Monitor) busyRate() float64 {
	return busyLane * (m.own.Admitting + m.load.OthersAdmitting) / float64(len(m.Peers))
}

// Idle reports whether processors, disks and links all have time for work that can wait.
func (m *Monitor) Idle() bool { return m.load.HasTimeToSpare() && !m.Flow.FollowsReceipts() }

// SendingRates returns how many payments a second our lane sends, with those that it is about to, and how many the others do.
// Admission's rate is 20 to 40 ms old. By then a burst has left, with a quiet lane's copy for everyone. So a burst counts at once.
func (m *Monitor) SendingRates(payments int) (own, others float64) {
	own = m.own.Admitting
	if burst := m.flows.justSent(m.env.Now) + float64(payments); burst >= leastBurst {
		own = max(own, burst/Smoothing.Seconds())
	}
	return own, m.load.OthersAdmitting
}

// Arriving returns how many payments a second arrive here.
func (m *Monitor) Arriving() float64 { return m.load.Received.Rate }

// Speed returns how many payments a second we can execute and write, or 0 if that is unknown.
func (m *Monitor) Speed() float64 { return m.speed }

// ExecutionTime returns how long so many payments would keep the loop busy.
func (m *Monitor) ExecutionTime(payments int) time.Duration {
	return time.Duration(payments) * m.perPayment
}

// StepRoom returns how many payments the loop may execute before it turns to its clients and peers again.
func (m *Monitor) StepRoom() int { return int(longStep / max(m.perPayment, 1)) }

// ExecutesSlowly reports whether each partial block is a long step for our loop, in which our lane accepts nothing.
func (m *Monitor) ExecutesSlowly() bool {
	return m.load.Throughput*chain.PartialInterval.Seconds() > float64(m.StepRoom())
}

// Needed returns how many validators, ourselves included, must keep up with the chain.
func (m *Monitor) Needed() int { return max(m.flows.needed, m.quorum) }

// ProposalDelay returns how far behind chain time to propose. If we were on time while sub-blocks
// wait for their checks, we would close a block before we have those that are due in it. A backlog of
// execution or writing is no reason to wait: that work cannot start before we propose.
func (m *Monitor) ProposalDelay() time.Duration {
	return min(max(m.unchecked-harmlessDelay, 0), maxDelay)
}

// Successor returns the first candidate that is no busier than most, and if possible one that neither limps nor has just been slow to follow us.
// If all seem busier, the fault may lie with our own link, and it returns whichever says that it is least late, or else ourselves.
func (m *Monitor) Successor(candidates iter.Seq[chain.Validator]) chain.Validator {
	worst := func(r *Report) time.Duration { return max(r.Lateness, r.LaneDelay, r.Backlog) }
	uptake := func(v chain.Validator) time.Duration {
		return max(m.Uptake.takes(v, m.progress[v].Last, m.env.Now)-m.Peers[v].Distance(), 0)
	}
	best, least, usualUptake := m.Self, worst(&m.own), median(m.Detector, 0, uptake)
	for v := range candidates {
		delay := worst(&m.flows.peers[v].Report) + slowMargin
		if m.keepsUp(v) {
			if !m.Peers[v].Limps && uptake(v) <= usualUptake+slowMargin {
				return v
			}
			delay = -1
		}
		if delay < least {
			best, least = v, delay
		}
	}
	return best
}

// isBacklogged reports whether clearly more work waits for us than for most validators. As the proposer we would hold them all up.
func (m *Monitor) isBacklogged() bool {
	usual := median(m.Detector, m.own.Backlog, func(v chain.Validator) time.Duration { return m.flows.peers[v].Backlog })
	return m.own.Backlog > max(usual, idleDelay)+slowMargin
}

// Absent reports whether a peer does not get all of our sub-blocks, and will need history instead.
func (m *Monitor) Absent(v chain.Validator, locked uint64) bool {
	return m.away(v, locked) || m.Flow.PeerBacksOff(v) || m.Flow.PeerSheds(v)
}

// away reports whether it is too long silent, or too far behind our lock, to have any use for them.
func (m *Monitor) away(v chain.Validator, locked uint64) bool {
	return m.env.Now-m.Peers[v].HeardAt > EchoLimit || m.progress[v].Locked+2*env.MaxUnlocked < locked
}

// NeedsLaggards reports whether no majority is left without the absent. Nothing can then be locked until they have caught up.
func (m *Monitor) NeedsLaggards(locked uint64) bool {
	present := 1
	for v := range m.Living() {
		if !m.Absent(v, locked) {
			present++
		}
	}
	return present < m.quorum
}

// Relays says which peers would pass a sub-block on in good time. A busy lane's own sub-blocks are enough for it to send.
func (m *Monitor) Relays() (able [chain.MaxValidators]bool) {
	usualRise, busy := median(m.Detector, 0, m.rise), m.busyRate()
	for v := range m.Living() {
		p := &m.flows.peers[v]
		able[v] = !m.Peers[v].Limps && p.Admitting <= busy && !p.Recovering && m.rise(v) <= usualRise+slowMargin && m.keepsUp(v) && !m.Silent(v, m.env.Now)
	}
	return able
}

// QueuedLately reports whether our sub-blocks have had to queue on their way to a peer, within about a rotation of proposers.
func (m *Monitor) QueuedLately(v chain.Validator) bool { return m.env.Now < m.progress[v].queuedUntil }

// Responsive reports whether a peer hears us, and its heartbeats come about as promptly as most validators'.
func (m *Monitor) Responsive(v chain.Validator) bool {
	p := &m.Peers[v]
	return p.Live && !p.Deaf && !m.quiet(v, m.env.Now) && p.queue <= m.queue+slowMargin
}

// Lags reports whether a peer is behind the end of our log, limps or has been away lately, and so has probably missed what we have.
func (m *Monitor) Lags(v chain.Validator, last uint64) bool {
	return m.flows.peers[v].Recovering || m.Peers[v].Limps || !m.hasGoodLinks(v) || m.progress[v].Last+env.MaxUnlocked < last
}

// LaneIsLate reports whether a lane's sub-blocks may reach the others well after a partial block that names them.
func (m *Monitor) LaneIsLate(owner chain.Validator) bool {
	reported := m.flows.peers[owner].LaneDelay
	if owner == m.Self {
		reported = m.own.LaneDelay
	}
	return m.env.Now < m.shortUntil || max(m.load.Received.Lateness, m.flows.lateness(m.env.Now, owner), reported) > FullLink
}

// RepairDelay returns how long a lane's missing sub-block may still be waiting in a queue. Asking sooner would lengthen that queue.
func (m *Monitor) RepairDelay(owner chain.Validator) time.Duration {
	if m.Flow.PeerBacksOff(owner) {
		return m.own.Lateness // we will ask another
	}
	return max(m.own.Lateness, m.flows.lateness(m.env.Now, owner))
}

// BeatTime returns how long one sub-block from each lane now takes to pass our link, which says how many repairs fit.
// Their lateness is old news once the lanes have braked. Heartbeats show how much of the queue is left.
func (m *Monitor) BeatTime() time.Duration { return min(m.own.Lateness, congestedLateness+2*m.queue) }

// AnswerDelay returns how much longer than the distance a peer's answer is likely to take just now.
func (m *Monitor) AnswerDelay(v chain.Validator) time.Duration {
	return m.Peers[v].queue + m.Peers[v].sendQueue
}

// FetchDelay returns how much longer than on a calm network we may need to get a sub-block that a peer has asked us for.
func (m *Monitor) FetchDelay() time.Duration { return 4 * m.queue }

// ServiceTime returns how soon a peer would begin to send us history.
func (m *Monitor) ServiceTime(v chain.Validator) time.Duration {
	return m.Peers[v].RoundTrip() + m.flows.peers[v].Backlog
}

// QueueingTo reports whether there is a queue on our way to a peer.
func (m *Monitor) QueueingTo(v chain.Validator) bool {
	return m.sendQueue > congestedQueue || !m.Flow.readsLate(v) && max(m.Peers[v].sendQueue, m.flows.peers[v].Lateness/2) > congestedQueue
}

// QueueingFrom reports whether any heartbeat of about the last second has met a queue on its way from a peer. One burst is enough.
func (m *Monitor) QueueingFrom(v chain.Validator) bool {
	return m.env.Now < m.progress[v].queueingUntil
}

// HasStandingQueue reports whether every recent round trip to a peer has met a queue. Unlike a burst, that means a full link.
func (m *Monitor) HasStandingQueue(v chain.Validator) bool {
	p := &m.Peers[v]
	return p.Measured() && !m.Flow.readsLate(v) && p.RoundTrip()-p.Distance() > standingQueue
}

// keepsUp reports whether a peer has just been heard, and its work, its links and our lane at that peer are no later than they are elsewhere.
func (m *Monitor) keepsUp(v chain.Validator) bool {
	p := &m.flows.peers[v]
	return !m.quiet(v, m.env.Now) && m.hasGoodLinks(v) && p.Backlog <= m.load.Backlog+slowMargin && p.ourDelay <= m.own.LaneDelay+2*slowMargin
}

// hasGoodLinks reports whether sub-blocks pass a peer's links, both ways, about as soon as they pass most validators'.
// Its heartbeats show a new delay a few hundred milliseconds before its reports do.
func (m *Monitor) hasGoodLinks(v chain.Validator) bool {
	p, said := &m.Peers[v], &m.flows.peers[v]
	return !p.Deaf && !p.StandsAside && p.queue <= m.queue+slowMargin && max(said.LaneDelay, said.Lateness) <= m.load.SharedLateness+slowMargin
}

// ReceivesLate reports whether messages take clearly longer to reach us than to reach most validators.
func (m *Monitor) ReceivesLate() bool { return m.own.Lateness > m.load.SharedLateness+slowMargin }
