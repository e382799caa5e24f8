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
	// distanceMemory is how long a round trip must stay high to be taken for distance, and not for a queue.
	distanceMemory = 10 * time.Second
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
	// queue is how much longer than usual a typical round trip takes just now.
	queue time.Duration
	// round is the median of the live peers' rounds, which no one of several can move.
	round chain.Round
}

type peer struct {
	status
	heardAt time.Duration
	live    bool
	// Queues only ever add delay, so of the recent samples the quickest is the truest.
	samples []sample
	// least holds the shortest round trip of this period of distanceMemory, and of the last.
	least  [2]time.Duration
	period time.Duration
	credit
	feed feed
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
	roundTrip := arrived - s.echo.sentAt - s.echo.held
	live := s.echo.boot == r.boot && roundTrip >= 0 && arrived-s.echo.sentAt < echoLimit
	if live {
		if !p.live || s.boot != p.boot {
			p.samples = nil // its steady clock has begun again, or may have stood still
		}
		p.noteRoundTrip(arrived, roundTrip)
		p.samples = append(p.samples[max(len(p.samples)-7, 0):], sample{roundTrip, arrived - roundTrip/2 - s.sentAt})
	}
	r.changed = r.changed || live != p.live
	p.status, p.heardAt, p.live = *s, arrived, live
	return true
}

func (r *roster) disconnect(v chain.Validator) { r.peers[v].live, r.changed = false, true }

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
	return echo{boot: p.boot, sentAt: p.sentAt, held: max(now-p.heardAt, 0)}
}

func (p *peer) quickest() sample {
	return slices.MinFunc(p.samples, func(a, b sample) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
}

func (p *peer) noteRoundTrip(now, roundTrip time.Duration) {
	switch period := 1 + now/distanceMemory; {
	case p.period == 0:
		p.least, p.period = [2]time.Duration{roundTrip, roundTrip}, period
	case p.period != period:
		p.least, p.period = [2]time.Duration{roundTrip, p.least[0]}, period
	default:
		p.least[0] = min(p.least[0], roundTrip)
	}
}

// distance returns the round trip without any queue.
func (p *peer) distance() time.Duration { return min(p.least[0], p.least[1]) }

// queue returns how much longer than the distance the last two round trips both took.
func (p *peer) queue() time.Duration {
	latest := p.samples[max(len(p.samples)-2, 0):]
	return max(min(latest[0].roundTrip, latest[len(latest)-1].roundTrip)-p.distance(), 0)
}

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
	var columns [3][chain.MaxValidators]time.Duration
	roundTrips, reaches, queues := append(columns[0][:0], 0), columns[1][:0], append(columns[2][:0], 0)
	rounds := make([]chain.Round, 0, chain.MaxValidators)
	for _, p := range r.living() {
		if p.live = now.Steady-p.heardAt < silenceLimit; !p.live {
			continue
		}
		roundTrips, queues = append(roundTrips, p.quickest().roundTrip), append(queues, p.queue())
		reaches, rounds = append(reaches, p.reach), append(rounds, p.term.Round())
	}
	r.changed, r.alive, r.reach = false, len(roundTrips), unreachable
	r.queue = nth(queues, len(queues)/2)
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
