package datagram

import (
	"time"

	"kestrel/internal/transport/rtt"
)

// nearRoundTrip is the distance below which a lost packet is sent again so soon that parity is not worth its bytes.
const nearRoundTrip = 8 * time.Millisecond

// A Meter is one end of a path, without the bytes. It decides which packets leave and when, and learns from the feedback in
// those that arrive. It has no keys, socket or clock, so the simulator runs the same one as a Path does.
type Meter struct {
	// started is when the clock in our packets read zero.
	started   time.Time
	current   *session
	roundTrip rtt.Floor
	loss      lossEstimate
	// received counts the bytes of messages since the last review.
	received int
}

// A Packet is one that may leave now. It has Size bytes of UDP payload.
type Packet struct {
	Message *Message
	Size    int
	packet
}

// Shard says which of its message's shards the packet carries, and how many different ones rebuild the message.
func (p *Packet) Shard() (index, needed int) { return p.index, p.Message.shards }

// Restart begins a session that has no keys.
func (m *Meter) Restart() { m.current = new(session) }

func (m *Meter) clock(now time.Time) timestamp { return timestamp(0).add(now.Sub(m.started)) }

// StatusAt describes the path.
func (m *Meter) StatusAt(now time.Time) Status {
	state := m.current.state(now)
	if state == Working && (now.Sub(m.current.heard) > packetOverdue || now.Sub(m.current.echoed) > echoOverdue) {
		state = Quiet
	}
	return Status{State: state, RoundTrip: m.roundTrip.Value(), Loss: m.loss.all.value()}
}

// Send takes a message, unless that is nil, and appends the packets that may leave now. There must be a session.
func (m *Meter) Send(packets []Packet, now time.Time, message *Message, pooledLoss float64) []Packet {
	s, clock := m.current, m.clock(now)
	if s.prober.due(now) && s.state(now) >= Faulty && !now.Before(s.sparedUntil) {
		// A small packet follows, so that the peer sees the gap at once.
		packets, s.owesAnswer = append(packets, s.fullProbe(now, clock)), true
	}
	if s.sizer.due(now) && s.prober.passed && s.state(now) == Working && !s.flow.window.Congested(now) {
		packets, s.owesAnswer = append(packets, s.largeProbe(now, clock)), true
	}
	if message != nil {
		if message.Discards {
			s.flow.discard()
			s.sparedUntil = now.Add(lapse / 2)
		}
		message.queuedAt = now
		message.gauge = s.gaugeFor(message)
		message.shards, _ = layout(len(message.Data), message.gauge)
		if message.Protect && (message.Priority == Immediate || m.roundTrip.Value() >= nearRoundTrip && !s.flow.window.Congested(now)) {
			message.parity = parityFor(message.shards, max(m.loss.random(), pooledLoss))
		}
		if s.sendsLarge(now, message) {
			message.gauge = large
			message.shards, _ = layout(len(message.Data), large)
		}
		if message.Priority != Immediate {
			s.flow.add(message)
		}
		for message.Priority == Immediate && message.pending(now) {
			packets = append(packets, s.nextPacket(now, clock, message))
		}
	}
	for next := s.flow.ready(now); next != nil; next = s.flow.ready(now) {
		p := s.nextPacket(now, clock, next)
		p.ask = s.flow.sent(now, &p)
		packets = append(packets, p)
	}
	if s.owesAnswer {
		packets = append(packets, s.nextPacket(now, clock, &Message{shards: 1}))
	}
	return packets
}

// Arrived takes one of the other end's packets, which has lain unread for so long. It reports whether Send now has something to send.
func (m *Meter) Arrived(now time.Time, unread time.Duration, p *Packet) (wake bool) {
	_, wake = m.measure(now, unread, &p.packet)
	return wake
}

// measure takes a packet of the current session. Its time in our socket is no queue on the way: sending less would not make us run sooner.
func (m *Meter) measure(now time.Time, unread time.Duration, packet *packet) (newest, wake bool) {
	s := m.current
	if packet.length > 0 {
		_, size := layout(packet.length, packet.gauge)
		m.received += size
	}
	clock, before := m.clock(now), s.state(now)
	if !s.arrived(now, clock.add(-unread), packet) {
		return false, s.owesAnswer
	}
	if packet.hasEcho {
		m.roundTrip.Add(now, clock.sub(packet.echo))
	}
	if packet.counts != s.reported {
		m.loss.add(now, s.reported, packet.counts)
		s.prober.passed = s.prober.passed && packet.counts.lost == s.reported.lost
		s.reported = packet.counts
	}
	// An answer lets the peer learn within one round trip that the path works.
	s.owesAnswer = s.owesAnswer || s.state(now) > before
	return true, s.owesAnswer || s.flow.ready(now) != nil
}

// Review is called every ReviewInterval. It adds the path's traffic to the pool, and its loss if the peer is reporting that, and says whether the path needs a probe.
func (m *Meter) Review(now time.Time, pool *Pool) (idle bool) {
	if pool.received, m.received = pool.received+m.received, 0; m.current != nil {
		m.current.flow.window.Expect(now, pool.expected)
	}
	if m.current.state(now) == Working {
		pool.short, pool.long = append(pool.short, m.loss.randomShort.value()), append(pool.long, m.loss.randomLong.value())
	}
	return m.current != nil && now.Sub(m.current.sent) >= idleAfter && !now.Before(m.current.sparedUntil)
}

// A Pool gathers what all of a node's paths have in common, in one review after another.
type Pool struct {
	short, long []float64
	// received is the bytes that arrived before this review and since the last, and earlier the same for that one.
	received, earlier int
	// expected is how many bytes each path should have room for. A firm may move the whole chain's traffic to our lane at once, and
	// every link carries that much already. A window that had to double its way there would hold the lane up for three round trips.
	expected int
}

// Finish ends a review of all the paths, and returns the loss that they share.
func (p *Pool) Finish() (loss float64) {
	loss = max(pooledLoss(p.short), pooledLoss(p.long))
	*p = Pool{earlier: p.received, expected: min(p.received, p.earlier)} // One interval alone may have had the backlog of a pause.
	return loss
}
