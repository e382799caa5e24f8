package link

import (
	"encoding/binary"
	"time"

	"kestrel/internal/transport/rtt"
)

// pings measures a link's round trip. One ping is under way at a time, so the frames need no numbers.
type pings struct {
	wanted    bool
	sent      time.Time // zero unless a ping is under way
	owesPong  bool
	roundTrip rtt.Estimate
}

// appendFrames appends the ping and the pong that are due, if any.
func (p *pings) appendFrames(b []byte) []byte {
	if p.owesPong {
		b = binary.AppendUvarint(b, pongFrame)
	}
	if p.wanted && p.sent.IsZero() {
		b, p.sent = binary.AppendUvarint(b, pingFrame), time.Now()
	}
	p.wanted, p.owesPong = false, false
	return b
}

func (p *pings) receive(frame uint64) {
	if frame == pingFrame {
		p.owesPong = true
	} else if !p.sent.IsZero() {
		now := time.Now()
		p.roundTrip.Add(now, now.Sub(p.sent))
		p.sent = time.Time{}
	}
}
