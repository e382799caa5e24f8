package health

import (
	"time"

	"kestrel/chain"
)

const (
	// PulseInterval is how often a validator that the chain depends on shows that its process is running.
	// A pulse says nothing else, so it can be sent beside the validator's work, however busy that is.
	PulseInterval = 25 * time.Millisecond
	// leastTolerance lets three pulses in a row be lost.
	leastTolerance = 3 * PulseInterval
	// ReorderTime is how far a message may arrive behind the news of it, or an answer behind the round trip, where there is no queue.
	ReorderTime = 25 * time.Millisecond
	// unsteadySlack is the least Slack on a network that loses or queues many heartbeats. A new proposer would do no better there.
	unsteadySlack = chain.SlotDuration
	quietLimit    = HeartbeatInterval + 60*time.Millisecond
	// quickSync is the longest sync for which the usual timeouts have room, and shortRoundTrip the longest round trip.
	quickSync, shortRoundTrip = 100 * time.Millisecond, 150 * time.Millisecond
)

// HearPulse records a pulse. Its lateness teaches the detector how long a healthy validator can seem to be silent,
// unless the sender alone has a queue on its link.
func (d *Detector) HearPulse(from chain.Validator, arrived time.Duration) {
	p := &d.Peers[from]
	if gap := d.stalls.netOf(arrived-p.lastSign(), arrived); p.Live && p.pulsing() && gap < SilenceLimit && !d.queuesAlone(p) {
		p.earliness.add(arrived, distanceMemory, PulseInterval-gap)
		d.pulseLateness = max(d.pulseLateness, gap-PulseInterval)
	}
	p.pulseAt = arrived
}

func (d *Detector) queuesAlone(p *Peer) bool { return p.queue > d.queue+slowMargin }

// reviewPulses finds the worst lateness of the last few seconds. A link that chokes delays a pulse before any heartbeat
// shows its queue, so what a peer has taught is forgotten once it has such a queue or is not live, unless we stood still ourselves.
func (d *Detector) reviewPulses(now time.Duration) {
	d.pulseLateness = 0
	for _, p := range d.Others() {
		if (!p.Live || d.queuesAlone(p)) && now-d.stalledAt > SilenceLimit {
			p.earliness = recentMinimum{}
		}
		p.earliness.add(now, distanceMemory, 0)
		d.pulseLateness = max(d.pulseLateness, -p.earliness.value())
	}
}

// HearOther records any other message, which shows as well as a pulse that its sender is running.
func (d *Detector) HearOther(from chain.Validator, arrived time.Duration) {
	d.Peers[from].otherAt = max(d.Peers[from].otherAt, arrived)
}

// Gone reports whether a peer's link has closed, it does not hear us, or nothing at all has come from it for SilenceLimit.
// A peer whose full link drops its heartbeats ceases to be Live, but is not gone while its other messages get through.
func (d *Detector) Gone(v chain.Validator, now time.Duration) bool {
	p := &d.Peers[v]
	return !p.Live && (!p.linked || now-p.lastSign() >= SilenceLimit || now-p.HeardAt >= EchoLimit)
}

// tolerance returns how late a message may be before that means anything. It is half as much again
// as the latest pulse of the last few seconds, so it grows on a lossy network or on busy hosts.
func (d *Detector) tolerance() time.Duration {
	least := leastTolerance
	if d.allStall { // another proposer would do no better
		least = SilenceLimit
	}
	return max(d.pulseLateness*3/2, least) + 4*d.queue
}

// Silent reports whether a peer's next pulse or heartbeat is overdue. That is a suspicion, for which one
// validator's word is not enough: it comes much sooner than the peer ceases to be Live, and is wrong more often.
//
// Time in which this process stood still does not count, since what the peer sent may be waiting in a socket.
func (d *Detector) Silent(v chain.Validator, now time.Duration) bool {
	p, interval := &d.Peers[v], HeartbeatInterval
	if p.pulsing() {
		interval = PulseInterval
	}
	return d.Gone(v, now) || !d.unsteady && now-d.reviewedAt <= stallTime && now-max(p.lastSign(), d.stalledAt) > interval+d.tolerance()
}

// quiet reports whether a peer's last heartbeat is so old that we had better not rely on it, although it may still count as live.
func (d *Detector) quiet(v chain.Validator, now time.Duration) bool {
	return now-d.Peers[v].HeardAt >= quietLimit
}

// HeardLate is like quiet, but also counts how much longer the peer's heartbeats queue than most.
func (d *Detector) HeardLate(v chain.Validator, now time.Duration) bool {
	return !d.Peers[v].Live || d.quiet(v, now+d.Peers[v].queue-d.queue)
}

// Slack returns how much longer than on a calm network any message may take just now.
func (d *Detector) Slack() time.Duration {
	if d.unsteady {
		return max(d.tolerance()-leastTolerance, unsteadySlack)
	}
	return d.tolerance() - leastTolerance
}

// DiskSlack returns how much longer than with quick disks a change of proposer may take. It needs the successor's
// sync and then the voters', and each may first wait for one that is under way.
func (d *Detector) DiskSlack() time.Duration { return 4 * max(d.majoritySync-quickSync, 0) }

// OwnDiskSlack returns how much to add to that while our own disk has just been slower, given how long it has now kept a commit waiting.
// The others' may have slowed down with it, which their heartbeats will show only later. If not, they can replace a proposer without us.
func (d *Detector) OwnDiskSlack(now, waited time.Duration) time.Duration {
	if now-d.syncedAt < 4*d.lastSync {
		waited = max(waited, d.lastSync)
	}
	return max(4*(min(waited, stalledSync)-quickSync)-d.DiskSlack(), 0)
}

// DistanceSlack returns how much longer than among near validators a change of proposer may take. A voter hears nothing for a round trip after its vote.
// While the network is unsteady, Slack covers that.
func (d *Detector) DistanceSlack() time.Duration {
	if d.unsteady {
		return 0
	}
	return max(d.majorityRoundTrip-shortRoundTrip, 0)
}

// HandoversAreSlow reports whether the syncs of a change of proposer, or its two round trips, would take about a slot.
func (d *Detector) HandoversAreSlow() bool {
	return d.majoritySync > 2*quickSync || 2*d.quorumDistance() > chain.SlotDuration
}

// quorumDistance returns the round trip to the farthest of the nearest majority. While some are down, that is more than the median.
func (d *Detector) quorumDistance() time.Duration {
	distances := make([]time.Duration, 1, chain.MaxValidators)
	for _, p := range d.Living() {
		distances = append(distances, p.Distance())
	}
	if len(distances) < d.quorum {
		return sortedAt(distances, len(distances)/2)
	}
	return sortedAt(distances, d.quorum-1)
}

// AnswerTime returns how long a healthy peer may take to get a message, sync its disk and answer.
func (d *Detector) AnswerTime(v chain.Validator) time.Duration {
	return d.Peers[v].Distance() + d.tolerance() + d.syncTime
}

// MajorityTime returns how long we take to sync our disk and hear back from a majority.
func (d *Detector) MajorityTime() time.Duration { return d.reach }

// ReorderWindow returns how far a peer's message may arrive behind the news of it, without having been lost.
func (d *Detector) ReorderWindow(v chain.Validator) time.Duration {
	return ReorderTime + max(d.queue, d.Peers[v].queue)
}

// RetransmitTimeout returns how long to wait for a peer's answer before asking again. For ourselves it has no distance in it.
func (d *Detector) RetransmitTimeout(v chain.Validator) time.Duration {
	return d.Peers[v].Distance() + 2*ReorderTime + d.queue
}

func (p *Peer) lastSign() time.Duration { return max(p.HeardAt, p.pulseAt, p.otherAt) }

// pulsing reports whether pulses were still coming when we last heard from the peer.
func (p *Peer) pulsing() bool { return p.pulseAt != 0 && p.lastSign()-p.pulseAt < 2*PulseInterval }
