package datagram

import (
	"math/bits"
	"slices"
	"time"

	"kestrel/internal/transport/congestion"
)

const (
	// overflowLosses is how many of the last 32 packets must be missing to show a full queue. At 10% random loss, under 4% of such runs lack as many.
	overflowLosses = 7
	// maxOutages is how many runs of missing packets among those may be outages that have ended.
	maxOutages = 2
	// reorderMemory is how long a path is taken to reorder packets, after one was overtaken.
	reorderMemory = 10 * time.Second
	// maxQueued is the longest queueing delay that a packet can report.
	maxQueued = 255 * time.Millisecond
)

// An acknowledgement says which of the other end's latest packets have arrived, and how long they queued. Every packet carries one.
type acknowledgement struct {
	// highest is the low bits of the last sequence number that it speaks of, and queued is the newest packet's queueing delay.
	highest uint16
	queued  time.Duration
	// missing has bit i set if the packet i before the highest has not arrived.
	missing uint32
	// rerouted says that what seemed to be a queue has turned out to be a longer route.
	rerouted bool
}

// lacks reports whether the packet so many before the highest is missing. One that is too old for it to say shares the fate of the oldest that is not.
func (a acknowledgement) lacks(before uint64) bool { return a.missing>>min(before, 31)&1 != 0 }

func (a acknowledgement) overflowing() bool { return bits.OnesCount32(a.missing) >= overflowLosses }

// keepsLosing reports whether as many are missing, and in so many separate runs that it was no outage.
func (a acknowledgement) keepsLosing() bool {
	return a.overflowing() && bits.OnesCount32(a.missing&^(a.missing>>1)) > maxOutages
}

// An acknowledger works out the acknowledgement of a session's packets.
//
// A missing packet normally counts as lost at once. But on a path that reorders, it may only have been overtaken. There, as in
// RACK (RFC 8985), the acknowledgement stops short of any gap that the lossCounter is still waiting for.
type acknowledger struct {
	next    uint64 // the sequence number after the highest seen
	missing uint64 // as in an acknowledgement of that one
	delay   congestion.Delay

	queued      time.Duration
	rerouted    bool
	reorderedAt time.Time
	// asked says that the sender is waiting for an acknowledgement, and the last one stopped short.
	asked bool
}

// add records a packet that is no duplicate, and reports whether the sender should hear of it at once.
func (a *acknowledger) add(now time.Time, p *packet, transit time.Duration) (urgent bool) {
	a.asked = a.asked || p.ask
	if p.sequence < a.next {
		a.missing, a.reorderedAt = a.missing&^(1<<(a.next-1-p.sequence)), now
		return a.asked
	}
	skipped := p.sequence - a.next
	if a.next == 0 {
		skipped = 0 // this end may not have had the keys yet
	}
	lost, lossy := skipped > 0, acknowledgement{missing: uint32(a.missing)}.overflowing()
	if a.reorders(now) {
		lost, lossy = false, false
	}
	queued, rerouted := a.delay.Add(now, transit, lost || lossy)
	queued = min(queued, maxQueued).Truncate(time.Millisecond)
	urgent = p.ask || lost || queued > congestion.Target && a.queued <= congestion.Target || rerouted && !a.rerouted
	a.next, a.missing, a.queued, a.rerouted = p.sequence+1, (a.missing<<skipped|(1<<skipped-1))<<1, queued, rerouted
	return urgent
}

func (a *acknowledger) reorders(now time.Time) bool {
	return !a.reorderedAt.IsZero() && now.Sub(a.reorderedAt) < reorderMemory
}

// report returns the acknowledgement to send now, given the gaps that are too recent to be settled.
func (a *acknowledger) report(now time.Time, recent []gap) acknowledgement {
	next := a.next
	if i := slices.IndexFunc(recent, func(g gap) bool { return g.missing > 0 }); i >= 0 && a.reorders(now) {
		next = recent[i].from
	}
	a.asked = a.asked && next < a.next
	return acknowledgement{highest: uint16(next - 1), missing: uint32(a.missing >> (a.next - next)), queued: a.queued, rerouted: a.rerouted}
}
