package relay

import (
	"time"

	"kestrel/internal/protocol/tree"
)

const (
	// Under farRoundTrip, the delay of a repeated packet cannot be told from a busy processor's.
	farRoundTrip = 10 * time.Millisecond
	// Each sign of loss counts for signMemory, and signLimit of them at once make a link lossy. A new
	// stream on a far link gives two or three without any loss, while TCP's window grows.
	signMemory = 4 * time.Second
	signLimit  = 4
)

// A lossWatch tells whether a link loses packets often enough to need subflows. It looks for two signs at
// each status, one of which follows each partial block: the kernel has seen packets arrive out of order, or
// the status is about a round trip late. The second works also where a proxy hides the lossy connection.
type lossWatch struct {
	outOfOrder uint32
	roundTrip  time.Duration // the shortest, or zero
	// transit is the least that our clock has read beyond a status's, on its arrival.
	transit time.Duration
	heard   time.Duration
	// forgotten is when all signs will have been forgotten.
	forgotten time.Duration
}

// lossy takes a status and the kernel's count, and reports whether they show one sign too many.
func (w *lossWatch) lossy(now time.Duration, status *tree.Status, outOfOrder uint32) bool {
	sign := w.late(now, status) || outOfOrder != w.outOfOrder
	if w.outOfOrder = outOfOrder; !sign {
		return false
	}
	w.forgotten = min(max(w.forgotten, now)+signMemory, now+signLimit*signMemory)
	return w.forgotten-now > (signLimit-1)*signMemory
}

func (w *lossWatch) late(now time.Duration, status *tree.Status) bool {
	if status.Echo > 0 && (w.roundTrip == 0 || now-status.Echo < w.roundTrip) {
		w.roundTrip = now - status.Echo
	}
	// The two clocks may drift apart, though by far less than a thousandth.
	transit := now - status.Clock
	if w.transit = min(w.transit+(now-w.heard)/1000, transit); w.heard == 0 {
		w.transit = transit
	}
	w.heard = now
	return w.roundTrip >= farRoundTrip && transit-w.transit >= w.roundTrip*3/4
}
