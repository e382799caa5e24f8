package sim

import (
	"math"
	"time"

	"kestrel/chain"
)

const (
	// A window starts at initialWindow packets. A loss multiplies it by windowCut, and each
	// round trip without one adds windowGrowth. That is how CUBIC behaves while its window is small.
	initialWindow, windowCut, windowGrowth = 10, 0.7, 0.53
	// tailTimeout is how long beyond a round trip a sender waits for an acknowledgement that nothing else reveals as missing.
	tailTimeout = 200 * ms
	// The timeout doubles up to longestTimeout, after which the real transport would dial again.
	longestTimeout = 1500 * ms
)

// A stream is one direction of a TCP connection. It delivers in order, so one lost packet holds up all behind it.
type stream struct {
	*wires
	from, to chain.Validator

	// Messages in spare wait for those in queue, and only for pushPatience. current is partly sent.
	queue, spare []streamMessage
	current      streamMessage
	// unacknowledged and undelivered are the segments that each end still cares about, in order.
	unacknowledged, undelivered []*segment

	window, threshold float64 // in packets
	roundTrip         time.Duration
	// cutAt is when the window was last cut. Packets sent before then do not cut it again.
	cutAt time.Duration
	// sends numbers the packets, and timer the timeouts that were set. Only the latest counts.
	sends, timer, backoff int
}

type streamMessage struct {
	size     int
	queuedAt time.Duration
	deliver  func()
}

type segment struct {
	size int
	// ends holds the messages whose last byte is in this segment.
	ends []func()
	// send is the number of its latest packet.
	send               int
	sentAt, receivedAt time.Duration
	inFlight           bool
}

func newStream(n *wires, from, to chain.Validator) *stream {
	return &stream{wires: n, from: from, to: to, window: initialWindow, threshold: math.Inf(1), roundTrip: 2 * n.latency[from][to]}
}

func (s *stream) send(size int, deliver func()) {
	s.queue = append(s.queue, streamMessage{size, s.w.now, deliver})
	s.fillWindow()
}

func (s *stream) sendSpare(size int, deliver func()) {
	s.spare = append(s.spare, streamMessage{size, s.w.now, deliver})
	s.fillWindow()
}

// fillWindow sends what was lost, and then what is new, as far as the window allows.
func (s *stream) fillWindow() {
	room := int(s.window) - s.inFlight()
	for _, lost := range s.unacknowledged {
		if !lost.inFlight && room > 0 {
			s.w.reached[Retransmission]++
			s.transmit(lost)
			room--
		}
	}
	for ; room > 0 && s.hasMessage(); room-- {
		next := s.cutSegment()
		s.unacknowledged, s.undelivered = append(s.unacknowledged, next), append(s.undelivered, next)
		if s.transmit(next); len(s.unacknowledged) == 1 {
			s.setTimer()
		}
	}
}

func (s *stream) inFlight() (count int) {
	for _, sent := range s.unacknowledged {
		if sent.inFlight {
			count++
		}
	}
	return count
}

// hasMessage makes the next message current if need be, and reports whether there is one.
func (s *stream) hasMessage() bool {
	for len(s.spare) > 0 && s.w.now-s.spare[0].queuedAt > pushPatience {
		s.spare = s.spare[1:]
	}
	switch {
	case s.current.size > 0:
	case len(s.queue) > 0:
		s.current, s.queue = s.queue[0], s.queue[1:]
	case len(s.spare) > 0:
		s.current, s.spare = s.spare[0], s.spare[1:]
	}
	return s.current.size > 0
}

func (s *stream) cutSegment() *segment {
	next := new(segment)
	for next.size < packetPayload && s.hasMessage() {
		taken := min(s.current.size, packetPayload-next.size)
		next.size += taken
		if s.current.size -= taken; s.current.size == 0 {
			next.ends = append(next.ends, s.current.deliver)
		}
	}
	return next
}

func (s *stream) transmit(sent *segment) {
	s.sends++
	sent.send, sent.sentAt, sent.inFlight = s.sends, s.w.now, true
	send, sentAt := sent.send, sent.sentAt
	s.wires.send(s.from, s.to, sent.size, func() {
		receivedAt := s.receive(sent)
		s.wires.send(s.to, s.from, -packetOverhead/2, func() { s.acknowledge(send, sentAt, receivedAt) }) // real ones cover two packets each
	})
}

// receive runs at the addressee, and returns the time.
func (s *stream) receive(arrived *segment) time.Duration {
	if arrived.receivedAt == 0 {
		arrived.receivedAt = s.w.now
	}
	for len(s.undelivered) > 0 && s.undelivered[0].receivedAt != 0 {
		for _, deliver := range s.undelivered[0].ends {
			deliver()
		}
		s.undelivered = s.undelivered[1:]
	}
	return s.w.now
}

// acknowledge takes the answer to one packet. It lists all that had arrived by then, so whatever else was sent earlier is lost.
func (s *stream) acknowledge(send int, sentAt, receivedAt time.Duration) {
	s.roundTrip += (s.w.now - sentAt - s.roundTrip) / 8
	windowUsed := float64(2*s.inFlight()) > s.window
	kept := s.unacknowledged[:0]
	for _, sent := range s.unacknowledged {
		if sent.receivedAt != 0 && sent.receivedAt <= receivedAt {
			s.widen(windowUsed)
			continue
		}
		if kept = append(kept, sent); sent.inFlight && sent.send < send {
			s.lose(sent)
		}
	}
	s.unacknowledged, s.backoff = kept, 0
	s.setTimer()
	s.fillWindow()
}

func (s *stream) widen(used bool) {
	if used && s.window < s.threshold {
		s.window++
	} else if used {
		s.window += windowGrowth / s.window
	}
}

func (s *stream) lose(sent *segment) {
	if sent.inFlight = false; sent.sentAt >= s.cutAt {
		s.window = max(s.window*windowCut, 2)
		s.threshold, s.cutAt = s.window, s.w.now
	}
}

// setTimer repeats the oldest segment if no acknowledgement comes in time. The answer to that reveals any other loss.
func (s *stream) setTimer() {
	s.timer++
	if timer := s.timer; len(s.unacknowledged) > 0 {
		s.w.after(min((s.roundTrip+tailTimeout)<<min(s.backoff, 3), max(longestTimeout, 2*s.roundTrip)), func() {
			if s.timer == timer {
				s.w.reached[Retransmission]++
				s.lose(s.unacknowledged[0])
				s.transmit(s.unacknowledged[0])
				s.backoff++
				s.setTimer()
			}
		})
	}
}
