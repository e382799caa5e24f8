package datagram

import (
	"net/netip"
	"slices"
	"time"
)

// A session is one set of keys shared with a peer, and the state of the packets sent under them.
// Its Path's mutex guards it, except that only the sending goroutine uses out.
type session struct {
	in, out *cipher
	// address is where packets go. If follows is set, it is wherever the newest packet came from.
	address netip.AddrPort
	follows bool

	sequence uint64 // of the next packet to send
	sent     time.Time
	unlinked bool
	reported counts    // the peer's last report
	echoed   time.Time // when the peer last showed that it hears us
	flow     flow
	prober   prober
	// sparedUntil is when probes may be sent again, after a message that Discards.
	sparedUntil time.Time
	sizer       sizer
	routedAt    time.Time // when the route was last looked at

	assembler  assembler
	arrivals   lossCounter
	acks       acknowledger
	heard      time.Time // when the newest packet arrived
	heardStamp timestamp // and its timestamp
	owesEcho   bool
	// owesAnswer says that the peer should not have to wait for our next heartbeat to get our feedback.
	owesAnswer bool

	// oldPeer is as given to ExpectOldPeer.
	oldPeer    bool
	onUnlinked func()
}

// nextPacket returns the packet that carries a message's next shard, with the latest feedback.
func (s *session) nextPacket(now time.Time, clock timestamp, m *Message) Packet {
	if m.next == 0 {
		m.first = s.sequence
	}
	p := packet{
		sequence: s.sequence, sent: clock, unlinked: s.unlinked, counts: s.arrivals.report(now),
		offset: uint16(s.sequence - m.first), length: len(m.Data), gauge: m.gauge, index: m.take(),
	}
	p.ack, p.hasAck = s.acks.report(now, s.arrivals.gaps), !s.heard.IsZero()
	if s.owesEcho {
		p.echo, p.hasEcho = s.heardStamp.add(now.Sub(s.heard)), true
	}
	s.sequence, s.sent, s.owesEcho, s.owesAnswer = s.sequence+1, now, false, false
	_, size := layout(p.length, p.gauge)
	return Packet{Message: m, Size: overhead + size, packet: p}
}

// fullProbe returns a packet without a message, padded to the largest size.
func (s *session) fullProbe(now time.Time, clock timestamp) Packet {
	p := s.nextPacket(now, clock, &Message{shards: 1})
	p.Size, p.shard = MaxPacket, padding[:maxShard]
	s.prober.sent(p.sequence)
	return p
}

var padding [largeShard]byte

// arrived records an authentic packet, and reports whether it is the newest. The feedback and
// the source address of any other are out of date.
func (s *session) arrived(now time.Time, clock timestamp, p *packet) (newest bool) {
	newest = s.arrivals.add(now, p.sequence, clock-p.sent)
	if s.acks.add(now, p, s.arrivals.delay) {
		s.owesAnswer = true
	}
	if !newest {
		return false
	}
	if last := s.sequence - 1; p.hasAck {
		highest := last - uint64(uint16(last)-p.ack.highest)
		s.prober.noteQueue(now, p.ack.queued)
		lostAgain := s.flow.acknowledge(now, highest, p.ack)
		s.prober.acknowledge(now, highest, p.ack)
		if lostAgain {
			s.prober.suspect(now, slices.ContainsFunc(s.flow.queue, (*Message).looksTooLarge))
		}
		if s.isNarrow() {
			s.flow.narrow()
		}
		if s.sizer.acknowledge(now, highest, p.ack); s.flow.lostLarge && s.sizer.passed {
			s.sizer.lost(now)
		}
	}
	s.heard, s.heardStamp, s.owesEcho = now, p.sent, true
	if p.hasEcho {
		s.echoed = now
	}
	if p.unlinked && s.onUnlinked != nil {
		s.onUnlinked()
		s.onUnlinked = nil
	}
	return true
}

func (s *session) state(now time.Time) State {
	switch {
	case s == nil || s.heard.IsZero():
		return Unproven
	case now.Sub(s.heard) >= lapse:
		return Silent
	case now.Sub(s.echoed) >= lapse:
		return Hearing
	case s.prober.faulty:
		return Faulty
	}
	return Working
}
