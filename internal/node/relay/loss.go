package relay

import (
	"errors"
	"time"
)

// Each sign of loss counts for signMemory, and signLimit of them at once make a link lossy.
// So a link is lossy if over one partial block in a hundred is hit, which is when the p99 suffers.
const (
	signMemory = 10 * time.Second
	signLimit  = 3
)

// A lossWatch tells whether a link loses packets often enough to need subflows. Its only evidence is the
// kernel's count of packets that arrived out of order. Delays prove nothing: a busy processor causes
// them too, and more connections would make it busier.
type lossWatch struct {
	outOfOrder uint32
	// forgotten is when all signs will have been forgotten.
	forgotten time.Duration
	// excusedUntil is when the present spell of catching up ceases to explain losses, or zero.
	excusedUntil time.Duration
}

// catchUpExcuse is for how long losses are put down to catching up, which fills any link.
const catchUpExcuse = time.Minute

// excuse comes before lossy, and has it overlook the losses of a node that is catching up.
func (w *lossWatch) excuse(now time.Duration, outOfOrder uint32, catchingUp bool) {
	if !catchingUp {
		w.excusedUntil = 0
	} else if w.excusedUntil == 0 {
		w.excusedUntil = now + catchUpExcuse
	}
	if now < w.excusedUntil {
		w.outOfOrder = outOfOrder
	}
}

// lossy takes the kernel's count, and reports whether it has risen once too often.
func (w *lossWatch) lossy(now time.Duration, outOfOrder uint32) bool {
	if outOfOrder == w.outOfOrder {
		return false
	}
	w.outOfOrder, w.forgotten = outOfOrder, max(w.forgotten, now)+signMemory
	return w.forgotten-now > (signLimit-1)*signMemory
}

// A stream is stuck if it is over keepingUp partial blocks behind its sender's head, and has gained
// less than leastGain in each of stuckPeriods periods in a row. One such period may only be a pause.
const (
	keepingUp, leastGain = 5, 2
	gainPeriod           = 2 * time.Second
	stuckPeriods         = 2
)

// stripingRest is how long a node does without subflows once they have failed it, unless one connection fails it too.
const stripingRest = 10 * time.Minute

var errStripingFailed = errors.New("the striped stream does not catch up, so the link may be too thin for its parity")

// A gainWatch tells whether a stream is stuck behind the chain. A full link drops packets
// just as a lossy one does, and only the outcome shows whether parity helps or fills it further.
type gainWatch struct {
	// head is the seq in the sender's last status.
	head uint64
	// behind is by how much the stream lagged when this period began.
	behind  uint64
	began   time.Duration
	periods int
}

// catchingUp reports whether the partial block is well behind the sender's head, in a stream that is not stuck.
func (w *gainWatch) catchingUp(seq uint64) bool {
	return seq+keepingUp < w.head && w.periods < stuckPeriods
}

// stuck takes the seq of a partial block that has arrived.
func (w *gainWatch) stuck(now time.Duration, seq uint64) bool {
	if now-w.began >= gainPeriod {
		behind := w.head - min(seq, w.head)
		if w.periods++; min(behind, w.behind) <= keepingUp || behind+leastGain <= w.behind {
			w.periods = 0
		}
		w.behind, w.began = behind, now
	}
	return w.periods >= stuckPeriods
}
