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
	// acknowledgement is each packet's share of one: TCP acknowledges every second packet.
	acknowledgement = segmentHeader / 2
	// recordHeader is what TLS adds to each write.
	recordHeader = 22
)

// A route is the way from one node to another.
//
// A packet enters all the queues on its way at the same moment: those of the two nodes, and those of their sites.
// It waits for the slowest. That is exact for the rates, and for the delay where one of them is the bottleneck.
type route struct {
	from, to *row
	path     path
}

func (r route) reverse() route { return route{r.to, r.from, r.path.reverse()} }

// open reports whether packets get through just now.
func (r route) open() bool {
	return r.from.side.Load() == r.to.side.Load() && r.from.mutes.Load() == 0 && !r.from.vanished() && !r.to.vanished()
}

// delay returns how long a packet that is sent now takes, queues aside.
func (r route) delay() time.Duration {
	return r.path.delay() + time.Duration(r.from.delay.Load()) + r.from.slowness()
}

func (r route) roundTrip() time.Duration { return r.delay() + r.reverse().delay() }

// impaired reports whether the packets of one write can fare differently.
func (r route) impaired() bool {
	return r.from.loss.Load() != 0 || r.from.out.limited() || r.to.in.limited() || r.path.squeezed()
}

// limits returns the rates of the links on the way, by which to notice a change.
func (r route) limits() [4]int64 {
	sites := r.path.limits()
	return [4]int64{r.from.out.bitsPerSecond.Load(), sites[0], sites[1], r.to.in.bitsPerSecond.Load()}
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
	between, ok := r.path.queueDatagram(now, size)
	if !ok {
		return 0, false
	}
	arriving, ok := r.to.in.addDatagram(now, size)
	return max(leaving, between, arriving) + r.delay(), ok
}

// sendSegment returns how long a packet of a stream takes, and how long its sender must wait for room.
func (r route) sendSegment(now time.Time, size int) (takes, blocks time.Duration) {
	size += segmentHeader
	var repairs time.Duration
	for r.drawLoss() {
		r.from.out.addSegment(now, size)
		repairs += r.roundTrip()
	}
	queued := max(r.from.out.addSegment(now, size), r.path.queueSegment(now, size), r.to.in.addSegment(now, size))
	r.to.out.addSegment(now, acknowledgement)
	r.from.in.addSegment(now, acknowledgement)
	return queued + repairs + r.delay(), max(queued-queueLimit, 0)
}
