package consensus

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/membership"
)

const (
	// A peer is live if its last status is younger than silenceLimit, and echoed one of ours
	// younger than echoLimit. The echo exposes a one-way cut, and statuses that
	// lay in a socket while we were paused.
	silenceLimit = 300 * time.Millisecond
	echoLimit    = time.Second
	// slowMargin is how far a validator's reach may exceed the median before it gives up its turn.
	slowMargin = 40 * time.Millisecond
	// A round trip must stay high for distanceMemory to be taken for distance, and not for a queue. Admission
	// empties a queue within queueMemory, so a longer way than usual is not taken for one beyond that.
	distanceMemory, queueMemory = 4 * time.Second, time.Second
	// After a gap of stallTime between reviews, the statuses that seem to have queued have waited for this process.
	stallTime = 3 * reviewInterval
	// congestedQueue is the time in queues from which the network counts as congested.
	congestedQueue = 25 * time.Millisecond
	// unreachable is the reach of a validator that hears no majority.
	unreachable = time.Hour
)

// A roster is what a validator knows of the others, from their statuses.
type roster struct {
	self   chain.Validator
	boot   uint64
	quorum int
	peers  []peer
	// changed asks for a review ahead of its time.
	changed bool

	// The results of the last review.
	alive int // ourselves included
	reach time.Duration
	slow  bool
	// queue is how long a typical peer's messages are waiting in queues on their way here.
	// sendQueue is the same for our messages to them.
	queue, sendQueue      time.Duration
	reviewedAt, stalledAt time.Duration
	// round is the median of the live peers' rounds, which no one of several can move.
	round chain.Round
}

type peer struct {
	status
	heardAt time.Duration
	live    bool
	// Queues only ever add delay, so of the recent samples the quickest is the truest.
	samples []sample
	// A transit is a status's arrival by our clock, less its sending by the peer's. The offset between
	// the clocks is unknown but steady, so a transit above the least shows how long the status has queued.
	roundTrips, transits recentMinimum
	// queue is that time, for its latest status.
	queue time.Duration
	credit
	feed feed
	// resentUntil is when the entries that we last repeated to it should have arrived.
	resentUntil time.Duration
}

// A sample is one measurement of a peer. offset leads from its steady clock to ours.
type sample struct{ roundTrip, offset time.Duration }

func newRoster(network *chain.Network, self chain.Validator, boot uint64) *roster {
	return &roster{self: self, boot: boot, quorum: network.Quorum(), peers: make([]peer, network.Size())}
}

// others yields every validator but ourselves.
func (r *roster) others() iter.Seq2[chain.Validator, *peer] {
	return func(yield func(chain.Validator, *peer) bool) {
		for i := range r.peers {
			if v := chain.Validator(i); v != r.self && !yield(v, &r.peers[i]) {
				return
			}
		}
	}
}

// living yields the others that are live.
func (r *roster) living() iter.Seq2[chain.Validator, *peer] {
	return func(yield func(chain.Validator, *peer) bool) {
		for i := range r.peers {
			if r.peers[i].live && !yield(chain.Validator(i), &r.peers[i]) {
				return
			}
		}
	}
}

// hear records a status, and reports whether it is the peer's latest.
func (r *roster) hear(from chain.Validator, s *status, arrived time.Duration) bool {
	p := &r.peers[from]
	if s.boot == p.boot && s.sentAt < p.sentAt {
		return false
	}
	if s.boot != p.boot || arrived-p.heardAt > queueMemory {
		p.transits = recentMinimum{}
	}
	roundTrip := arrived - s.echo.sentAt - s.echo.held
	live := s.echo.boot == r.boot && roundTrip >= 0 && arrived-s.echo.sentAt < echoLimit
	if live {
		if !p.live || s.boot != p.boot {
			p.samples = nil // its steady clock has begun again, or may have stood still
		}
		p.roundTrips.add(arrived, distanceMemory, roundTrip)
		p.transits.add(arrived, queueMemory, arrived-s.sentAt)
		p.queue = arrived - s.sentAt - p.transits.value()
		p.samples = append(p.samples[max(len(p.samples)-7, 0):], sample{roundTrip, arrived - roundTrip/2 - s.sentAt})
	}
	r.changed = r.changed || live != p.live || s.clock.Running != p.clock.Running
	p.status, p.heardAt, p.live = *s, arrived, live
	return true
}

func (r *roster) disconnect(v chain.Validator) { r.peers[v].live, r.changed = false, true }

func (r *roster) congested() bool { return r.queue > congestedQueue }

// urgentClass returns the class for a message that the chain is waiting for. A full
// queue drops datagrams, and then everyone's asking for them again would keep it full.
func (r *roster) urgentClass(to chain.Validator) Class {
	if max(r.sendQueue, r.peers[to].echo.queued) > congestedQueue {
		return Reliable
	}
	return Urgent
}

func (r *roster) hasMajority() bool { return r.alive >= r.quorum }

// hasMajorityUpTo reports whether we and the live peers that have not passed the round are a
// majority. When a partition heals, those who have gone on without us are live before we follow them.
func (r *roster) hasMajorityUpTo(round chain.Round) bool {
	count := 1
	for _, p := range r.living() {
		if p.term.Round() <= round {
			count++
		}
	}
	return count >= r.quorum
}

func (p *peer) echoAt(now time.Duration) echo {
	return echo{boot: p.boot, sentAt: p.sentAt, held: max(now-p.heardAt, 0), queued: p.queue}
}

func (p *peer) quickest() sample {
	return slices.MinFunc(p.samples, func(a, b sample) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
}

// distance returns the round trip without any queue.
func (p *peer) distance() time.Duration { return p.roundTrips.value() }

// A recentMinimum is the least of the values that were added in this period of time, and in the last.
type recentMinimum struct {
	least  [2]time.Duration
	period time.Duration
}

func (m *recentMinimum) add(now, length, value time.Duration) {
	switch period := 1 + now/length; {
	case m.period == 0:
		*m = recentMinimum{[2]time.Duration{value, value}, period}
	case m.period != period:
		*m = recentMinimum{[2]time.Duration{value, m.least[0]}, period}
	default:
		m.least[0] = min(m.least[0], value)
	}
}

func (m *recentMinimum) value() time.Duration { return min(m.least[0], m.least[1]) }

// clockReadings returns what the live peers have said about time.
func (r *roster) clockReadings() []membership.ClockReading {
	readings := make([]membership.ClockReading, 0, r.alive)
	for _, p := range r.living() {
		best := p.quickest()
		readings = append(readings, membership.ClockReading{ClockReport: p.clock, SentAt: p.sentAt + best.offset, Error: best.roundTrip / 2})
	}
	return readings
}

// review decides who is live, and sums up what they say.
func (r *roster) review(now Time, syncTime time.Duration) {
	var columns [4][chain.MaxValidators]time.Duration
	roundTrips, reaches, queues := append(columns[0][:0], 0), columns[1][:0], append(columns[2][:0], 0)
	sendQueues := append(columns[3][:0], 0)
	rounds := make([]chain.Round, 0, chain.MaxValidators)
	for _, p := range r.living() {
		if p.live = now.Steady-p.heardAt < silenceLimit; !p.live {
			continue
		}
		roundTrips, queues = append(roundTrips, p.quickest().roundTrip), append(queues, p.queue)
		sendQueues = append(sendQueues, p.echo.queued)
		reaches, rounds = append(reaches, p.reach), append(rounds, p.term.Round())
	}
	r.changed, r.alive, r.reach = false, len(roundTrips), unreachable
	if now.Steady-r.reviewedAt > stallTime {
		r.stalledAt = now.Steady
	}
	if queue := nth(queues, len(queues)/2); queue < r.queue || now.Steady-r.stalledAt > statusInterval {
		r.queue = queue
	}
	r.reviewedAt, r.sendQueue = now.Steady, nth(sendQueues, len(sendQueues)/2)
	if r.hasMajority() {
		r.reach = nth(roundTrips, r.quorum-1) + syncTime
		if len(rounds) > 0 {
			r.round = nth(rounds, (len(rounds)-1)/2)
		}
	}
	reaches = append(reaches, r.reach)
	r.slow = r.reach > nth(reaches, len(reaches)/2)+slowMargin
}

// nth sorts the values and returns the one at index n.
func nth[T cmp.Ordered](values []T, n int) T {
	slices.Sort(values)
	return values[n]
}
