package relay

import "time"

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
}

// lossy takes the kernel's count, and reports whether it has risen once too often.
func (w *lossWatch) lossy(now time.Duration, outOfOrder uint32) bool {
	if outOfOrder == w.outOfOrder {
		return false
	}
	w.outOfOrder, w.forgotten = outOfOrder, max(w.forgotten, now)+signMemory
	return w.forgotten-now > (signLimit-1)*signMemory
}
