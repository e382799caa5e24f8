package datagram

import (
	"net/netip"
	"time"
)

const (
	// largePacket fits the jumbo frames of common data centres, and of the links between their regions, whose MTU is 8,500 or more.
	largePacket = 8400
	largeShard  = largePacket - overhead
	// JumboMTU is the least MTU for large packets, with the headers of UDP and IPv6.
	JumboMTU = largePacket + 8 + 40

	// After a large packet is lost, the next probe waits for firstLargePause. Each probe that is lost too makes that four times as long.
	firstLargePause, longestLargePause = 2 * time.Second, time.Hour
	// routeInterval is how often the kernel is asked for a route's MTU.
	routeInterval = 5 * time.Second
)

// A RouteSocket is a Socket that knows the MTU of the route to an address, or returns 0. No other is given large packets.
type RouteSocket interface{ MTU(to netip.AddrPort) int }

// A sizer finds out whether a path carries large packets, as in RFC 8899. Any that is lost is taken for a no, until another probe has passed.
type sizer struct {
	// allowed says that the peer can read large packets, and that this host would send them unfragmented.
	allowed, passed bool
	// out says that the probe with this sequence number has no verdict yet. Otherwise the next may leave at nextAt.
	out      bool
	sequence uint64
	nextAt   time.Time
	pause    time.Duration
}

func (z *sizer) due(now time.Time) bool {
	return z.allowed && !z.passed && !z.out && !now.Before(z.nextAt)
}

// acknowledge takes the peer's word on all packets up to the highest that it has.
func (z *sizer) acknowledge(now time.Time, highest uint64, a acknowledgement) {
	if !z.out || highest < z.sequence {
		return
	}
	if z.out = false; a.lacks(highest - z.sequence) {
		z.lost(now)
	} else {
		z.passed, z.pause = true, 0
	}
}

func (z *sizer) lost(now time.Time) {
	z.pause = min(max(4*z.pause, firstLargePause), longestLargePause)
	z.passed, z.nextAt = false, now.Add(z.pause)
}

// largeProbe returns a large packet without a message.
func (s *session) largeProbe(now time.Time, clock timestamp) Packet {
	p := s.nextPacket(now, clock, &Message{shards: 1, gauge: large})
	p.Size, p.shard = largePacket, padding[:]
	s.sizer.out, s.sizer.sequence = true, p.sequence
	return p
}

// sendsLarge reports whether a message is to go in large packets. Only one that would be sent again may, and only on a path in good health.
func (s *session) sendsLarge(now time.Time, m *Message) bool {
	return s.sizer.allowed && s.sizer.passed && m.Priority != Immediate && len(m.Data) > maxShard && m.parity == 0 && !s.flow.window.Congested(now)
}

// reviewRoute tells the session whether it may try large packets.
func (p *Path) reviewRoute(now time.Time, socket RouteSocket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s := p.meter.current; s != nil && s.address.IsValid() && now.Sub(s.routedAt) >= routeInterval {
		s.routedAt, s.sizer.allowed = now, socket.MTU(s.address) >= JumboMTU
	}
}
