// Package congestion decides how many bytes of sub-blocks may be on their way to one peer.
//
// What a link cannot carry should wait at its sender, and not in the link's queue, where it would delay the votes and be dropped
// with them. So this is delay-based congestion control, like LEDBAT (RFC 6817): the receiver measures the one-way queueing
// delay with a Delay, and the sender keeps that near a target with a Window. The package is pure, and the simulator runs it.
package congestion

import "time"

const (
	// Target is how long packets may queue in the network.
	Target = 50 * time.Millisecond
	// A packet that has waited at its sender is allowed waitShare of that wait on top, counting up to longestWait. A path that
	// carries more than the others through one link thereby gets more of that link, and all fall behind about equally.
	waitShare, longestWait = 0.15, 400 * time.Millisecond
	// A loss is blamed on a full queue if it comes with lossDelay of queueing. Random loss must not slow a path down.
	lossDelay = 20 * time.Millisecond
	// A delay under mostJitter is jitter, and no standing queue, if a packet has met hardly any within calmMemory.
	mostJitter, calmMemory = 80 * time.Millisecond, 500 * time.Millisecond
	// probeAfter is how long after a cut the window doubles again, even if other traffic keeps the delay near the target.
	probeAfter = time.Second
	// congestionMemory is how long a path counts as congested after a cut.
	congestionMemory = 5 * time.Second

	// These are in bytes. A path starts with room for any ordinary load, since a burst must not wait a round trip on a healthy network.
	packet, leastWindow, initialWindow = 1350, 2 * packet, 256 * packet
	// headroom is how many times the bytes in flight a window may be, once it has been cut or has outgrown the initial one. Sub-blocks
	// come in bursts of uneven size, so a window that is fitted to one burst would hold up the next.
	headroom = 3
)

// A Window is the congestion window of one path. The zero value is that of a new path.
type Window struct {
	size  float64 // 0 stands for initialWindow
	cutAt time.Time
	// calmAt is when a packet last met hardly any queue.
	calmAt time.Time
}

// A Packet is what a sender remembers of one.
type Packet struct {
	// Size is in bytes, as is InFlight, which includes the packet itself.
	Size, InFlight int
	SentAt         time.Time
	// Waited is how long its message had waited for the window by then.
	Waited time.Duration
}

// Feedback is what the receiver says about the path, with each acknowledgement.
type Feedback struct {
	// Queued is the queueing delay of the newest packet.
	Queued time.Duration
	// Overflowing says that more of the latest packets are missing than chance explains. That shows a queue which is too short, or
	// has been full for too long, to be seen as delay.
	Overflowing bool
}

// Size returns how many bytes may be in flight.
func (w *Window) Size() int {
	if w.size == 0 {
		return initialWindow
	}
	return int(w.size)
}

// Congested reports whether the window has been cut lately, so that there is no room for anything optional.
func (w *Window) Congested(now time.Time) bool {
	return !w.cutAt.IsZero() && now.Sub(w.cutAt) < congestionMemory
}

// Restore undoes the cuts, because what seemed to be a queue has turned out to be a longer route.
func (w *Window) Restore() { w.size = max(w.size, initialWindow) }

// Expect makes room for so many bytes, unless the window has been cut lately.
func (w *Window) Expect(now time.Time, bytes int) {
	if bytes > max(w.Size(), initialWindow) && !w.Congested(now) {
		w.size = float64(bytes)
	}
}

// Delivered takes a packet that has arrived.
//
// Above the target the window is cut by 0.8 of the excess's share of the delay, and at most by half: 80 ms against 50 leaves 0.7 of it.
// Far below the target it doubles in each round trip. In between it grows by half a packet. Jitter cuts nothing.
func (w *Window) Delivered(now time.Time, p Packet, f Feedback) {
	window, size, used := float64(w.Size()), float64(p.Size), float64(headroom*p.InFlight)
	if f.Queued < Target/2 {
		w.calmAt = now
	}
	jitter := f.Queued < mostJitter && now.Sub(w.calmAt) < calmMemory
	switch target := Target + time.Duration(waitShare*float64(min(p.Waited, longestWait))); {
	case f.Queued > target && !jitter:
		w.cut(now, p, min(window, used)*max(1-0.8*float64(f.Queued-target)/float64(f.Queued), 0.5))
	case !f.Overflowing && (f.Queued < target/4 || now.Sub(w.cutAt) > probeAfter):
		w.size = min(window+size, max(window, used, initialWindow))
	default:
		w.size = window + min(packet*size/window, size)/2
	}
}

// Lost takes a packet that a later one has overtaken. If a queue dropped it, half as much may be in flight as was.
func (w *Window) Lost(now time.Time, p Packet, f Feedback) {
	if f.Overflowing || f.Queued > lossDelay {
		w.cut(now, p, float64(min(w.Size(), p.InFlight))/2)
	}
}

// cut acts once in a round trip: a packet that left before the last cut says nothing about its effect.
func (w *Window) cut(now time.Time, p Packet, size float64) {
	if !p.SentAt.Before(w.cutAt) {
		w.size, w.cutAt = max(size, leastWindow), now
	}
}
