package membership

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"kestrel/chain"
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
	// SlowMargin is how far a validator's reach may exceed the median before it counts as slow.
	SlowMargin = 40 * time.Millisecond
	// CongestedQueue is the time in queues from which the network counts as congested.
	CongestedQueue = 25 * time.Millisecond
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
	Clock  ClockReport
	// Reach is how long the sender takes to sync its disk and hear back from a majority.
	Reach time.Duration
}

// An Echo goes with each heartbeat, and differs for each addressee. It returns the latest heartbeat that the
// sender had from the addressee, which gives the round trip, and proves that this heartbeat is newer than that one.
type Echo struct {
	Boot   uint64
	SentAt time.Duration
	// Held is how long the sender has had that heartbeat, and Queued how long it seemed to have waited in queues.
	Held, Queued time.Duration
}

// A Roster knows which validators are live and how far away they are, from their heartbeats.
type Roster struct {
	Self chain.Validator
	// Peers has an entry for every validator. Our own is never live.
	Peers []Peer

	// Alive counts the live validators, ourselves included. It and the fields below are as of the last review.
	Alive int
	// Reach is how long we take to sync and hear back from a majority. Slow says that most take clearly less.
	Reach time.Duration
	Slow  bool
	// Queue is how long a typical peer's messages are waiting in queues on their way here.
	// SendQueue is the same for our messages to them.
	Queue, SendQueue time.Duration

	boot   uint64
	quorum int
	// changed asks for a review ahead of its time.
	changed               bool
	reviewedAt, stalledAt time.Duration
	// earliness is how much sooner than due pulses have come, so its minimum is the worst lateness.
	earliness recentMinimum
}

// NewRoster returns a roster in which no peer is live yet. boot is the number in our own heartbeats.
func NewRoster(network *chain.Network, self chain.Validator, boot uint64) *Roster {
	return &Roster{Self: self, boot: boot, quorum: network.Quorum(), Peers: make([]Peer, network.Size())}
}

// Fit adapts the roster to a later committee. It may move Peers.
func (r *Roster) Fit(committee *chain.Committee) {
	r.Peers = append(r.Peers, make([]Peer, committee.Size())...)[:committee.Size()]
	r.quorum, r.changed = committee.Quorum(), true
	for v := range r.Living() {
		r.Peers[v].Live = committee.Has(v)
	}
}

// Living yields the peers that are live.
func (r *Roster) Living() iter.Seq2[chain.Validator, *Peer] {
	return func(yield func(chain.Validator, *Peer) bool) {
		for i := range r.Peers {
			if r.Peers[i].Live && !yield(chain.Validator(i), &r.Peers[i]) {
				return
			}
		}
	}
}

// Hear records a heartbeat, and reports whether it is the peer's latest.
func (r *Roster) Hear(from chain.Validator, h Heartbeat, echo Echo, arrived time.Duration) bool {
	p := &r.Peers[from]
	if h.Boot == p.last.Boot && h.SentAt < p.last.SentAt {
		return false
	}
	if h.Boot != p.last.Boot || arrived-p.HeardAt > queueMemory {
		p.transits = recentMinimum{}
	}
	roundTrip := arrived - echo.SentAt - echo.Held
	live := echo.Boot == r.boot && roundTrip >= 0 && arrived-echo.SentAt < EchoLimit
	if live {
		p.measure(h, echo, roundTrip, arrived)
	}
	r.changed = r.changed || live != p.Live || h.Clock.Running != p.last.Clock.Running
	p.last, p.HeardAt, p.Live, p.SendQueue = h, arrived, live, echo.Queued
	p.linked, p.Deaf = live, echo.Held >= SilenceLimit
	return true
}

// Disconnect takes a peer for dead until its next heartbeat.
func (r *Roster) Disconnect(v chain.Validator) {
	r.Peers[v].Live, r.Peers[v].linked, r.changed = false, false, true
}

// Congested reports whether messages from most peers are waiting in queues.
func (r *Roster) Congested() bool { return r.Queue > CongestedQueue }

// HasMajority reports whether we and the live peers are a majority.
func (r *Roster) HasMajority() bool { return r.Alive >= r.quorum }

// ClockReadings returns what the live peers have said about time.
func (r *Roster) ClockReadings() []ClockReading {
	readings := make([]ClockReading, 0, r.Alive)
	for _, p := range r.Living() {
		best := p.quickest()
		readings = append(readings, ClockReading{ClockReport: p.last.Clock, SentAt: p.last.SentAt + best.offset, Error: best.roundTrip / 2})
	}
	return readings
}

// ReviewDue reports whether it is time to call Review.
func (r *Roster) ReviewDue(now time.Duration) bool {
	return r.changed || now-r.reviewedAt >= ReviewInterval
}

// Review decides who is live, and sums up what they say. syncTime is how long our disk takes to sync.
func (r *Roster) Review(now, syncTime time.Duration) {
	var columns [4][chain.MaxValidators]time.Duration
	roundTrips, reaches, queues := append(columns[0][:0], 0), columns[1][:0], append(columns[2][:0], 0)
	sendQueues := append(columns[3][:0], 0)
	for _, p := range r.Living() {
		if p.Live = now-p.HeardAt < SilenceLimit; !p.Live {
			continue
		}
		roundTrips, reaches = append(roundTrips, p.RoundTrip()), append(reaches, p.last.Reach)
		queues, sendQueues = append(queues, p.Queue), append(sendQueues, p.SendQueue)
	}
	r.changed, r.Alive, r.Reach = false, len(roundTrips), Unreachable
	if now-r.reviewedAt > stallTime {
		r.stalledAt = now
	}
	if queue := nth(queues, len(queues)/2); queue < r.Queue || now-r.stalledAt > HeartbeatInterval {
		r.Queue = queue
	}
	r.reviewedAt, r.SendQueue = now, nth(sendQueues, len(sendQueues)/2)
	if r.HasMajority() {
		r.Reach = nth(roundTrips, r.quorum-1) + syncTime
	}
	reaches = append(reaches, r.Reach)
	r.Slow = r.Reach > nth(reaches, len(reaches)/2)+SlowMargin
}

// nth sorts the values and returns the one at index n.
func nth[T cmp.Ordered](values []T, n int) T {
	slices.Sort(values)
	return values[n]
}
