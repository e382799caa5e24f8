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
	frame := controlFrame(finalPong, ping, s.masks)
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.pongs == mostPongs {
		o.queue[o.lastPong].control = frame
		return false
	}
	o.pongs, o.lastPong = o.pongs+1, len(o.queue)
	o.queue = append(o.queue, message{control: frame})
	s.queued(0)
	return false
}

// The first bytes of control frames.
const finalPing, finalPong = 0x89, 0x8a

// controlFrame encodes one by hand, since the library has no call that queues it. Its payload has at most 125 bytes.
func controlFrame(first byte, payload []byte, masked bool) []byte {
	const maskBit = 0x80
	frame := []byte{first, byte(len(payload))}
	var key [4]byte
	if masked {
		_, _ = rand.Read(key[:]) // It never fails.
		frame[1] |= maskBit
		frame = append(frame, key[:]...)
	}
	for i, b := range payload {
		frame = append(frame, b^key[i%len(key)])
	}
	return frame
}
