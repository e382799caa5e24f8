package sim

import (
	"math"
	"slices"
	"time"
)

const (
	// A window starts at initialWindow packets. A loss multiplies it by windowCut, and each
	// round trip without one adds windowGrowth. That is how CUBIC behaves while its window is small.
	initialWindow, windowCut, windowGrowth = 10, 0.7, 0.53
	// Until the first loss CUBIC grows by at least earlyGrowth of the window in each round trip.
	earlyGrowth = 0.05
	// HyStart ends slow start from a window of hyStartWindow, once hyStartSamples round trips in a row have been well above the least.
	hyStartWindow, hyStartSamples = 16, 8
	// With several packets in flight, the last is repeated as a tail loss probe after two round trips and probeSlack.
	probeSlack = 4 * ms
	// tailTimeout is how long beyond a round trip a sender waits for an acknowledgement that nothing else reveals as missing.
	tailTimeout = 200 * ms
	// The timeout doubles up to longestTimeout, after which the real transport would dial again.
	longestTimeout = 1500 * ms
)

// A stream is one direction of a TCP connection. It delivers in order, so one lost packet holds up all behind it.
type stream struct {
	*wires
	from, to *host
	closed   bool

	// current is partly sent, and the messages in queue wait for it.
	queue   []streamMessage
	current streamMessage
	// unacknowledged and undelivered are the segments that each end still cares about, in order.
	unacknowledged, undelivered []*segment
	// lost counts the unacknowledged that wait to be sent again. The others are in flight.
	lost int

	window, threshold         float64 // in packets
	roundTrip, leastRoundTrip time.Duration
	// longTrips counts the latest round trips that were well above the least.
	longTrips int
	// cutAt is when the window was last cut. Packets sent before then do not cut it again.
	cutAt time.Duration
	// sends numbers the packets.
	sends, backoff int
	// The oldest segment is repeated at timeoutAt. The timer next looks at that at timerAt.
	timeoutAt, timerAt time.Duration
	// probing says that the timeout is for a tail loss probe.
	probing bool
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
	// first and send are the numbers of its first packet, and of its latest.
	first, send        int
	sentAt, receivedAt time.Duration
	inFlight           bool
}

func newStream(n *wires, from, to *host) *stream {
	trip := n.roundTrip(from, to)
	return &stream{wires: n, from: from, to: to, window: initialWindow, threshold: math.Inf(1), roundTrip: trip, leastRoundTrip: trip}
}

func (s *stream) send(size int, deliver func()) {
	s.queue = append(s.queue, streamMessage{size, s.w.now, deliver})
	s.fillWindow()
}

// fillWindow sends what was lost, and then what is new, as far as the window allows.
func (s *stream) fillWindow() {
	room := int(s.window) - s.inFlight()
	for i := 0; s.lost > 0 && room > 0; i++ {
		if lost := s.unacknowledged[i]; !lost.inFlight {
			s.retransmit(lost)
			room--
		}
	}
	for ; room > 0 && s.hasMessage(); room-- {
		next := s.cutSegment()
		s.unacknowledged, s.undelivered = append(s.unacknowledged, next), append(s.undelivered, next)
		if s.transmit(next); len(s.unacknowledged) <= 2 {
			s.setTimer(true)
		}
	}
}

func (s *stream) inFlight() int { return len(s.unacknowledged) - s.lost }

// hasMessage makes the next message current if need be, and reports whether there is one.
func (s *stream) hasMessage() bool {
	if s.current.size == 0 && len(s.queue) > 0 {
		s.current, s.queue = s.queue[0], s.queue[1:]
	}
	return s.current.size > 0
}

func (s *stream) cutSegment() *segment {
	next := &segment{first: s.sends + 1}
	for next.size < packetPayload && s.hasMessage() {
		taken := min(s.current.size, packetPayload-next.size)
		next.size += taken
		if s.current.size -= taken; s.current.size == 0 {
			next.ends = append(next.ends, s.current.deliver)
		}
	}
	return next
}

func (s *stream) retransmit(lost *segment) {
	s.w.reached[Retransmission]++
	s.lost--
	s.transmit(lost)
}

func (s *stream) transmit(sent *segment) {
	s.sends++
	sent.send, sent.sentAt, sent.inFlight = s.sends, s.w.now, true
	send, sentAt := sent.send, sent.sentAt
	s.wires.send(s.from, s.to, sent.size, func() {
		if s.closed {
			return
		}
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
			s.to.do(deliver)
		}
		s.undelivered = s.undelivered[1:]
	}
	return s.w.now
}

// acknowledge takes the answer to one packet. It lists all that had arrived by then, so whatever else was sent earlier is lost.
func (s *stream) acknowledge(send int, sentAt, receivedAt time.Duration) {
	if s.closed {
		return
	}
	s.measure(s.w.now - sentAt)
	windowUsed := float64(2*s.inFlight()) > s.window
	earlier := 0 // packets keep their order, so the answer says nothing of segments that were first sent later
	for earlier < len(s.unacknowledged) && s.unacknowledged[earlier].first <= send {
		earlier++
	}
	kept := slices.DeleteFunc(s.unacknowledged[:earlier], func(sent *segment) bool {
		arrived := sent.receivedAt != 0 && sent.receivedAt <= receivedAt
		if arrived {
			if s.widen(windowUsed); !sent.inFlight {
				s.lost--
			}
		} else if sent.send < send {
			s.lose(sent)
		}
		return arrived
	})
	s.unacknowledged, s.backoff = s.unacknowledged[earlier-len(kept):], 0
	copy(s.unacknowledged, kept)
	s.setTimer(true)
	s.fillWindow()
}

func (s *stream) measure(sample time.Duration) {
	s.roundTrip, s.leastRoundTrip = s.roundTrip+(sample-s.roundTrip)/8, min(s.leastRoundTrip, sample)
	if s.longTrips++; sample < s.leastRoundTrip+min(max(s.leastRoundTrip/8, 4*ms), 16*ms) {
		s.longTrips = 0
	}
	if s.longTrips >= hyStartSamples && s.window >= hyStartWindow {
		s.threshold = min(s.threshold, s.window)
	}
}

func (s *stream) widen(used bool) {
	switch {
	case !used:
	case s.window < s.threshold:
		s.window++
	case s.cutAt == 0:
		s.window += max(windowGrowth/s.window, earlyGrowth)
	default:
		s.window += windowGrowth / s.window
	}
}

func (s *stream) lose(sent *segment) {
	if !sent.inFlight {
		return
	}
	if sent.inFlight, s.lost = false, s.lost+1; sent.sentAt >= s.cutAt {
		s.window = max(s.window*windowCut, 2)
		s.threshold, s.cutAt = s.window, s.w.now
	}
}

// setTimer repeats a segment if no acknowledgement comes in time: first the newest, as a probe, and then the oldest. The answer reveals any other loss.
func (s *stream) setTimer(mayProbe bool) {
	s.timeoutAt = s.w.now + min((s.roundTrip+tailTimeout)<<min(s.backoff, 3), max(longestTimeout, 2*s.roundTrip))
	if s.probing = mayProbe && s.inFlight() > 1 && s.lost == 0; s.probing {
		s.timeoutAt = min(s.timeoutAt, s.w.now+2*s.roundTrip+probeSlack)
	}
	if s.timerAt <= s.w.now || s.timeoutAt < s.timerAt {
		s.startTimer()
	}
}

func (s *stream) startTimer() {
	s.timerAt = s.timeoutAt
	s.w.after(s.timerAt-s.w.now, func() {
		switch {
		case s.timerAt != s.w.now || s.closed || len(s.unacknowledged) == 0:
		case s.w.now < s.timeoutAt:
			s.startTimer()
		case s.probing:
			s.transmit(s.unacknowledged[len(s.unacknowledged)-1])
			s.setTimer(false)
		default:
			s.lose(s.unacknowledged[0])
			s.retransmit(s.unacknowledged[0])
			s.backoff++
			s.setTimer(false)
		}
	})
}
