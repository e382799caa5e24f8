package netem

import (
	"math/rand/v2"
	"time"
)

// Packets are those of Ethernet and IPv4, and are counted as Linux counts them when it shapes traffic.
const (
	maxFrame       = 14 + 1500
	datagramHeader = 14 + 20 + 8
	segmentHeader  = 14 + 20 + 32 // TCP with timestamps
	maxSegment     = maxFrame - segmentHeader
	// recordHeader is what TLS adds to each write.
	recordHeader = 22
)

// A route is the way from one node to another.
//
// A packet enters the sender's outgoing queue and the receiver's incoming queue at the same moment, and
// waits for the slower. That is exact for the rates, and for the delay where one of the two is the bottleneck.
type route struct{ from, to *row }

func (r route) reverse() route { return route{r.to, r.from} }

// open reports whether packets get through just now.
func (r route) open() bool {
	return r.from.side.Load() == r.to.side.Load() && r.from.mutes.Load() == 0 && !r.from.vanished() && !r.to.vanished()
}

// delay returns how long a packet that is sent now takes, queues aside.
func (r route) delay() time.Duration {
	delay := time.Duration(r.from.delay.Load())
	if r.from.region != noRegion {
		delay += RoundTrip(int(r.from.region), int(r.to.region)) / 2
	}
	return delay
}

func (r route) roundTrip() time.Duration { return r.delay() + r.reverse().delay() }

// impaired reports whether the packets of one write can fare differently.
func (r route) impaired() bool {
	return r.from.loss.Load() != 0 || r.from.out.bitsPerSecond.Load() != 0 || r.to.in.bitsPerSecond.Load() != 0
}

func (r route) drawLoss() bool {
	loss := r.from.loss.Load()
	return loss != 0 && rand.Int64N(lossScale) < loss
}

// sendDatagram returns how long a datagram takes, or false if it is lost.
// One that is too large for a packet goes in fragments, and needs them all.
func (r route) sendDatagram(now time.Time, size int) (time.Duration, bool) {
	const maxFragment = maxFrame - datagramHeader
	fragments := max((size+maxFragment-1)/maxFragment, 1)
	size += fragments * datagramHeader
	// A packet that is lost further on has still used the sender's link.
	leaving, ok := r.from.out.addDatagram(now, size)
	if !ok || !r.open() {
		return 0, false
	}
	for range fragments {
		if r.drawLoss() {
			return 0, false
		}
	}
	arriving, ok := r.to.in.addDatagram(now, size)
	return max(leaving, arriving) + r.delay(), ok
}

// sendSegment returns how long a packet of a stream takes, and how long its sender must wait before the next.
func (r route) sendSegment(now time.Time, size int) (takes, blocks time.Duration) {
	size += segmentHeader
	var repairs time.Duration
	for r.drawLoss() {
		r.from.out.addSegment(now, size)
		repairs += r.roundTrip()
	}
	queued := max(r.from.out.addSegment(now, size), r.to.in.addSegment(now, size))
	// TCP acknowledges every second packet.
	r.to.out.addSegment(now, segmentHeader/2)
	r.from.in.addSegment(now, segmentHeader/2)
	return queued + repairs + r.delay(), max(queued-queueLimit, 0)
}
