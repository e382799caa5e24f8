package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A round trip must stay high for distanceMemory to be taken for distance, and not for a queue. Admission
	// empties a queue within queueMemory, so a longer way than usual is not taken for one beyond that.
	distanceMemory, queueMemory = 4 * time.Second, time.Second
	// samplesKept is how many of a peer's latest round trips are remembered one by one.
	samplesKept = 8
)

// A Peer is what a Detector has measured of one validator.
type Peer struct {
	Live    bool
	HeardAt time.Duration
	// Deaf says that it had not heard us for SilenceLimit when it last spoke. It stays Live until EchoLimit, but is a poor one to ask for anything.
	Deaf bool
	// StandsAside is its own word that it will not propose, because it backs off or sheds.
	StandsAside bool
	// Limps says that its process stalls clearly more than the best quarter's, by its own word or by how late it reads our heartbeats.
	Limps bool
	// lateReads is the share of those that it has lately read late.
	lateReads float64
	// queue is how long its latest heartbeat waited in queues. sendQueue is what it says of ours.
	queue, sendQueue time.Duration
	Credit

	last Heartbeat
	// linked says that its last heartbeat made it live, and that its link has not closed since.
	linked bool
	// pulseAt and otherAt are when its last pulse came, and its last message of any other kind.
	pulseAt, otherAt time.Duration
	// earliness is how much sooner than due its pulses have come, so its minimum is their worst lateness.
	earliness recentMinimum
	// gapAt is when a heartbeat last came that followed a lost one.
	gapAt time.Duration
	// Queues only ever add delay, so of the recent samples the quickest is the truest.
	samples []sample
	// A transit is a heartbeat's arrival by our clock, less its sending by the peer's. The offset between
	// the clocks is unknown but steady, so a transit above the least shows how long the heartbeat has queued.
	roundTrips, transits        recentMinimum
	levelHalfTrip, levelTransit plateau
	// reroutedAt is when the way from the peer was last found to be longer.
	reroutedAt time.Duration
}

// A sample is one measurement of a peer. offset leads from its steady clock to ours.
// outbound leads from our steady clock, when we sent a heartbeat, to its chain time when that arrived.
type sample struct{ roundTrip, offset, outbound time.Duration }

func (p *Peer) measure(h Heartbeat, echo Echo, roundTrip, arrived time.Duration) {
	if !p.Live || h.Boot != p.last.Boot {
		p.samples = nil // its steady clock has begun again, or may have stood still
	}
	p.levelTransit.add(arrived, arrived-h.SentAt)
	p.levelHalfTrip.add(arrived, roundTrip/2)
	p.roundTrips.add(arrived, distanceMemory, roundTrip)
	p.transits.add(arrived, queueMemory, arrived-h.SentAt)
	p.queue = arrived - h.SentAt - p.transits.value()
	latest := sample{roundTrip: roundTrip, offset: arrived - roundTrip/2 - h.SentAt, outbound: h.Clock.Chain - echo.Held - echo.SentAt}
	p.samples = append(p.samples[max(len(p.samples)-samplesKept+1, 0):], latest)
}

// SendBy returns the steady time at which to send a message, for it to arrive when the peer's chain time shows t. Unlike
// half the round trip, that holds where one direction is slower, or our chain times differ. The peer must have been measured.
func (p *Peer) SendBy(t time.Time) time.Duration {
	return time.Duration(t.UnixNano()) - p.quickest().outbound
}

// lateness returns how much longer than its quickest heartbeats a message took, given its sending by the peer's clock and its arrival by ours.
func (p *Peer) lateness(sentAt, arrived time.Duration) time.Duration {
	return min(max(arrived-sentAt-p.transits.value(), 0), EchoLimit)
}

// echoAt returns the echo for a heartbeat that we send to the peer now.
func (p *Peer) echoAt(now time.Duration) Echo {
	return Echo{Boot: p.last.Boot, SentAt: p.last.SentAt, Held: max(now-p.HeardAt, 0), Queued: p.queue}
}

// HearsMajority reports whether it did when it last spoke.
func (p *Peer) HearsMajority() bool { return p.last.Reach < Unreachable }

// Measured reports whether the peer has ever been live, so that its distance is known.
func (p *Peer) Measured() bool { return len(p.samples) > 0 }

// RoundTrip returns the quickest round trip of about the last second. The peer must have been measured.
func (p *Peer) RoundTrip() time.Duration { return p.quickest().roundTrip }

// SentAfter returns a steady time before which a live peer's latest heartbeat cannot have been sent.
func (p *Peer) SentAfter() time.Duration { return p.HeardAt - p.samples[len(p.samples)-1].roundTrip }

// Distance returns the round trip without any queue: the quickest of several seconds.
func (p *Peer) Distance() time.Duration { return p.roundTrips.value() }

func (p *Peer) quickest() sample {
	return slices.MinFunc(p.samples, func(a, b sample) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
}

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

// Boot returns the boot number in the peer's last heartbeat.
func (p *Peer) Boot() uint64 { return p.last.Boot }
