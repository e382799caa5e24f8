package sim

import (
	"time"

	"kestrel/internal/protocol/tree"
	"kestrel/internal/transport/stripe"
)

// acknowledgementBytes is the size of a read node's answer to a partial block or a certificate.
const acknowledgementBytes = 10

// A pacer holds back the stream to a read node as the relay's pump does, by the window that ships.
type pacer struct {
	stripe.Window
	to *host
	// These count what has not been acknowledged.
	bytes, messages int
	// waitsUntil is when an old partial block stops giving way. It is 0 unless one is waiting.
	waitsUntil time.Duration
}

// allows reports whether the next partial block may go now. If not, the feed is pumped again in time.
func (p *pacer) allows(f *feed, next *partial) bool {
	s := f.server
	if !p.HasRoom(p.bytes, p.messages) {
		return false
	}
	if next.Seq+tree.PromptWindow < s.head.Seq && !p.HasSpare(p.bytes) {
		if p.waitsUntil == 0 {
			p.waitsUntil = s.w.now + tree.SlowestPace
			s.after(tree.SlowestPace, f.pump)
		}
		if s.w.now < p.waitsUntil {
			return false
		}
	}
	p.waitsUntil = 0
	return true
}

// note counts a message that is being sent, and returns its delivery with the acknowledgement added.
func (p *pacer) note(f *feed, size int, deliver func()) func() {
	w, sentAt := f.server.w, f.server.w.now
	p.bytes, p.messages = p.bytes+size, p.messages+1
	return func() {
		deliver()
		f.conn.send(p.to, acknowledgementBytes, func() {
			p.Acknowledged(size, p.bytes, w.now-sentAt)
			p.bytes, p.messages = p.bytes-size, p.messages-1
			f.pump()
		})
	}
}
