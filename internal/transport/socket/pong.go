package socket

import (
	"context"
	"crypto/rand"
)

// mostPongs is how many may be queued. A further one replaces the last, as RFC 6455 allows.
const mostPongs = 16

// queuePong leaves the answer to a ping to the outbox. The library would write it
// while reading, and end the connection if that took 5 s, whatever Limits.WritePatience says.
func (s *Socket) queuePong(_ context.Context, ping []byte) (answerAtOnce bool) {
	frame := pongFrame(ping, s.masks)
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pongs == mostPongs {
		o.queue[o.lastPong].pong = frame
		return false
	}
	o.pongs, o.lastPong = o.pongs+1, len(o.queue)
	o.queue = append(o.queue, message{pong: frame})
	s.queued(0)
	return false
}

// pongFrame encodes one by hand, since the library has no call that sends it. A ping has at most 125 bytes.
func pongFrame(ping []byte, masked bool) []byte {
	const finalPong, maskBit = 0x8a, 0x80
	frame := []byte{finalPong, byte(len(ping))}
	var key [4]byte
	if masked {
		_, _ = rand.Read(key[:]) // It never fails.
		frame[1] |= maskBit
		frame = append(frame, key[:]...)
	}
	for i, b := range ping {
		frame = append(frame, b^key[i%len(key)])
	}
	return frame
}
