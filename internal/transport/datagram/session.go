package datagram

import (
	"net/netip"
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

	assembler  assembler
	arrivals   lossCounter
	heard      time.Time // when the newest packet arrived
	heardStamp timestamp // and its timestamp
	owesEcho   bool

	onUnlinked func()
}

// header starts a message of so many packets, and returns the fields that they share.
func (s *session) header(now time.Time, clock timestamp, packets int) packet {
	p := packet{sequence: s.sequence, sent: clock, unlinked: s.unlinked, counts: s.arrivals.report(now)}
	if s.owesEcho {
		p.echo, p.hasEcho = s.heardStamp.add(now.Sub(s.heard)), true
	}
	s.sequence, s.sent, s.owesEcho = s.sequence+uint64(packets), now, false
	return p
}

// arrived records an authentic packet, and reports whether it is the newest. The feedback and
// the source address of any other are out of date.
func (s *session) arrived(now time.Time, clock timestamp, p *packet, from netip.AddrPort) (newest bool) {
	if !s.arrivals.add(now, p.sequence, clock-p.sent) {
		return false
	}
	s.heard, s.heardStamp, s.owesEcho = now, p.sent, true
	if s.follows {
		s.address = from
	}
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
	}
	return Working
}
