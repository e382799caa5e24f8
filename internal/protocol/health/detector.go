// Package health is the only part of a validator's core that reads delays, and so the only one that judges the network.
//
// A Detector is the failure detector. From heartbeats and pulses alone it knows who is live, how far away, and when a message is overdue.
// A Monitor adds the load: who is busy, whose links are full, and how much the chain is getting through. The Monitor reads
// the Detector, and never the other way round, so no change to the handling of load can change when a peer is suspected.
//
// Other packages get answers, such as a verdict or a timeout, and not the measurements behind them.
package health

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chaintime"
)

const (
	// ReviewInterval is how often a validator takes stock of its peers.
	ReviewInterval = 25 * time.Millisecond
	// HeartbeatInterval is the longest that a validator goes without sending its peers a heartbeat.
	HeartbeatInterval = 120 * time.Millisecond
	// A peer is live if its last heartbeat is younger than SilenceLimit, and echoed one of ours
	// younger than EchoLimit. The echo exposes a one-way cut, and heartbeats that
	// lay in a socket while we were paused.
	SilenceLimit = 300 * time.Millisecond
	EchoLimit    = time.Second
	// slowMargin is how far a validator's reach may exceed the median before it counts as slow.
	slowMargin = 40 * time.Millisecond
	// congestedQueue is the time in queues from which the network counts as congested.
	congestedQueue = 25 * time.Millisecond
	// A longer sync than stalledSync was an outage. It counts as one sync of that length, however many commits waited for it.
	stalledSync = time.Second
	// Unreachable is the reach of a validator that hears no majority.
	Unreachable = time.Hour

	// After a gap of stallTime between reviews, the heartbeats that seem to have queued have waited for this process.
	stallTime = 3 * ReviewInterval
)

// A Heartbeat is what a validator regularly tells all others about its process and its place in the network.
type Heartbeat struct {
	// Boot is a random number that tells this run of the sender from all others.
	Boot uint64
	// SentAt is on the sender's steady clock.
	SentAt time.Duration
	Clock  chaintime.Report
	// Reach is how long the sender takes to sync its disk and hear back from a majority.
	Reach time.Duration
	// LostPercent is how much of its time the sender's process has lately not run. Older builds cannot read it, so Status.Append leaves it out.
	LostPercent uint8
}

// An Echo goes with each heartbeat, and differs for each addressee. It returns the latest heartbeat that the
// sender had from the addressee, which gives the round trip, and proves that this heartbeat is newer than that one.
type Echo struct {
	Boot   uint64
	SentAt time.Duration
	// Held is how long the sender has had that heartbeat, and Queued how long it seemed to have waited in queues.
	Held, Queued time.Duration
}

// A Detector knows which validators are live and how far away they are, from their heartbeats.
type Detector struct {
	Self chain.Validator
	// Peers has an entry for every validator. Our own is never live.
	Peers []Peer

	// Alive counts the live validators, ourselves included. It and the fields below are as of the last review.
	Alive int
	// StandsAside is as in Peer, for ourselves, and Sheds as in Report.
	StandsAside, Sheds bool
	// Limps is too. LimpsMoreThanMost holds for fewer than half of the validators, so the others can take their clients.
	Limps, LimpsMoreThanMost bool
	// Slow says that most validators take clearly less than our reach, which is as in Heartbeat, or that we are backlogged.
	// It only makes us a worse candidate, and bears on no suspicion or timeout.
	Slow, backlogged bool
	reach            time.Duration
	// majorityRoundTrip is the part of that which is not our sync, or 0 without a majority.
	majorityRoundTrip time.Duration
	// syncTime is a running average of how long our disk takes to sync.
	syncTime time.Duration
	// lastSync is how long the latest took, which ended at syncedAt, or 0 if that was an outage.
	lastSync, syncedAt time.Duration
	// majoritySync is about the same for the quickest majority: its reach, less our round trip to a majority.
	majoritySync time.Duration
	// queue is how long a typical peer's messages are waiting in queues on their way here.
	// sendQueue is the same for our messages to them.
	queue, sendQueue time.Duration

	boot   uint64
	quorum int
	// changed asks for a review ahead of its time.
	changed               bool
	reviewedAt, stalledAt time.Duration
	// unsteady says that heartbeats from most peers are queueing, or that half of them have lost one in the last second.
	// A short silence then says nothing about its peer.
	unsteady bool
	// reroutedUntil is a little after most routes were found to be longer.
	reroutedUntil time.Duration
	// pulseLateness is the worst that a healthy peer's pulses have lately had.
	pulseLateness time.Duration
	stalls        ownStalls
	// allStall says that even the best quarter of the validators do.
	allStall bool
}

// NewDetector returns a detector in which no peer is live yet. boot is the number in our own heartbeats.
func NewDetector(network *chain.Network, self chain.Validator, boot uint64) *Detector {
	return &Detector{Self: self, boot: boot, quorum: network.Quorum(), Peers: make([]Peer, network.Size())}
}

// Fit adapts the detector to a later committee. It may move Peers.
func (d *Detector) Fit(committee *chain.Committee) {
	d.Peers = append(d.Peers, make([]Peer, committee.Size())...)[:committee.Size()]
	d.quorum, d.changed = committee.Quorum(), true
	for v := range d.Living() {
		d.Peers[v].Live = committee.Has(v)
	}
}

// Others yields every validator but ourselves. A vacant seat is like a validator that is never live.
func (d *Detector) Others() iter.Seq2[chain.Validator, *Peer] {
	return func(yield func(chain.Validator, *Peer) bool) {
		for i := range d.Peers {
			if v := chain.Validator(i); v != d.Self && !yield(v, &d.Peers[i]) {
				return
			}
		}
	}
}

// Living yields the peers that are live.
func (d *Detector) Living() iter.Seq2[chain.Validator, *Peer] {
	return func(yield func(chain.Validator, *Peer) bool) {
		for i := range d.Peers {
			if d.Peers[i].Live && !yield(chain.Validator(i), &d.Peers[i]) {
				return
			}
		}
	}
}

// hear records a heartbeat, and reports whether it is the peer's latest.
func (d *Detector) hear(from chain.Validator, h Heartbeat, echo Echo, arrived time.Duration) bool {
	p := &d.Peers[from]
	if h.Boot == p.last.Boot && h.SentAt < p.last.SentAt {
		return false
	}
	if h.Boot != p.last.Boot || arrived-p.HeardAt > queueMemory {
		p.transits = recentMinimum{}
	}
	if gap := arrived - p.HeardAt; p.linked && gap > quietLimit && gap < EchoLimit {
		p.gapAt = arrived
	}
	roundTrip := arrived - echo.SentAt - echo.Held
	live := echo.Boot == d.boot && roundTrip >= 0 && arrived-echo.SentAt < EchoLimit
	if live {
		p.measure(h, echo, roundTrip, arrived)
		p.queue = d.stalls.netOf(p.queue, arrived)
		p.noteRead(echo.Queued)
	}
	d.changed = d.changed || live != p.Live || h.Clock.Running != p.last.Clock.Running
	p.last, p.HeardAt, p.Live, p.sendQueue = h, arrived, live, echo.Queued
	p.linked, p.Deaf = live, echo.Held >= SilenceLimit
	return true
}

// Disconnect takes a peer for dead until its next heartbeat.
func (d *Detector) Disconnect(v chain.Validator) {
	d.Peers[v].Live, d.Peers[v].linked, d.changed = false, false, true
}

// Queueing reports whether heartbeats from most peers are waiting in queues.
func (d *Detector) Queueing() bool { return d.queue > congestedQueue }

// Quorum returns how many validators are a majority.
func (d *Detector) Quorum() int { return d.quorum }

// HasMajority reports whether we and the live peers are a majority.
func (d *Detector) HasMajority() bool { return d.Alive >= d.quorum }

// ClockReadings returns what the live peers have said about time.
func (d *Detector) ClockReadings() []chaintime.Reading {
	readings := make([]chaintime.Reading, 0, d.Alive)
	for _, p := range d.Living() {
		best := p.quickest()
		readings = append(readings, chaintime.Reading{Report: p.last.Clock, SentAt: p.last.SentAt + best.offset, Error: best.roundTrip / 2})
	}
	return readings
}

// ReviewDue reports whether it is time to call Review.
func (d *Detector) ReviewDue(now time.Duration) bool {
	return d.changed || now-d.reviewedAt >= ReviewInterval
}

// Review decides who is live, and sums up what they say.
func (d *Detector) Review(now time.Duration) {
	if !d.StandsAside || d.Sheds { // A full link's delay is as level as a longer route's, and one that has backed off must not forget it.
		d.reviewRoutes(now)
	}
	var columns [4][chain.MaxValidators]time.Duration
	roundTrips, reaches, queues := append(columns[0][:0], 0), columns[1][:0], append(columns[2][:0], 0)
	sendQueues, lossy := append(columns[3][:0], 0), 0
	for i := range d.Peers {
		if gapAt := d.Peers[i].gapAt; gapAt != 0 && now-gapAt < time.Second {
			lossy++
		}
	}
	for _, p := range d.Living() {
		if p.Live = now-p.HeardAt < SilenceLimit; !p.Live {
			continue
		}
		roundTrips, reaches = append(roundTrips, p.RoundTrip()), append(reaches, p.last.Reach)
		queues, sendQueues = append(queues, p.queue), append(sendQueues, p.sendQueue)
	}
	d.changed, d.Alive, d.reach = false, len(roundTrips), Unreachable
	if now-d.reviewedAt > stallTime {
		d.stalledAt = now
	}
	if queue := sortedAt(queues, len(queues)/2); queue < d.queue || now-d.stalledAt > HeartbeatInterval {
		d.queue = queue
	}
	d.reviewedAt, d.sendQueue = now, sortedAt(sendQueues, len(sendQueues)/2)
	d.reviewPulses(now)
	d.reviewStalls()
	d.unsteady = d.Queueing() || lossy >= d.quorum-1 && lossy > 0
	if d.majorityRoundTrip = 0; d.HasMajority() {
		d.majorityRoundTrip = sortedAt(roundTrips, d.quorum-1)
		d.reach = d.majorityRoundTrip + d.syncTime
	}
	reaches = append(reaches, d.reach)
	d.Slow = d.backlogged || d.reach > sortedAt(reaches, len(reaches)/2)+slowMargin
	if d.majoritySync = 0; d.HasMajority() && reaches[d.quorum-1] < Unreachable {
		d.majoritySync = min(reaches[d.quorum-1]-roundTrips[d.quorum-1], stalledSync)
	}
}

// sortedAt sorts the values and returns the one at index n.
func sortedAt[T cmp.Ordered](values []T, n int) T {
	slices.Sort(values)
	return values[n]
}

// median returns the median of a figure of ours and of the live peers, which no minority of them can move.
func median[T cmp.Ordered](d *Detector, own T, figure func(chain.Validator) T) T {
	figures := append(make([]T, 0, chain.MaxValidators), own)
	for v := range d.Living() {
		figures = append(figures, figure(v))
	}
	return sortedAt(figures, len(figures)/2)
}

// Approach moves an exponentially weighted average towards a value, forgetting the past over the given time.
func Approach(average, value float64, elapsed, over time.Duration) float64 {
	return value + (average-value)*math.Exp(-elapsed.Seconds()/over.Seconds())
}
