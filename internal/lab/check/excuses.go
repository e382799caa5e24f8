package check

import (
	"slices"
	"strings"
	"time"

	"kestrel/internal/lab/history"
)

// A harm is a kind of upset. Faults that leave every node running and in reach excuse only some kinds.
type harm uint8

const (
	// harmDrop is an accepted payment that was dropped. Its time is that of the acceptance.
	harmDrop harm = iota
	// harmRefusal is a valid payment that was turned away.
	harmRefusal
	// harmNoReply is a send whose reply never came.
	harmNoReply
	// harmDisorder is a revocation, a reset, or a transfer out of turn.
	harmDisorder
)

const (
	// foresight is how long before a fault something can have been accepted and be harmed by it.
	foresight = 2 * time.Second
	// shrinkReach is how long before or after a link shrinks a payment may be accepted and still be dropped.
	shrinkReach = 500 * time.Millisecond
)

func isReader(node string) bool { return strings.HasPrefix(node, "r") }

// weakensLinks reports whether the fault only makes links between nodes thin or lossy.
func weakensLinks(f *history.Fault) bool { return f.Do == history.DoThrottle || f.Do == history.DoLoss }

// takesOut reports whether the fault's validators cannot be counted on for a majority.
func takesOut(f *history.Fault) bool {
	return f.Do != history.DoDelay && f.Do != history.DoRekey && !weakensLinks(f)
}

// touches reports whether the fault can be felt at a node. One on read nodes
// alone is felt only at read nodes, any of which may have followed one of them.
func touches(f *history.Fault, node string) bool {
	return isReader(node) || slices.ContainsFunc(f.Nodes, func(n string) bool { return !isReader(n) })
}

// covers reports whether a time lies within the fault, widened by so much before and after.
func covers(f *history.Fault, at time.Time, before, after time.Duration) bool {
	return at.After(f.From.Add(-before)) && (f.Until.IsZero() || at.Before(f.Until.Add(after)))
}

// excuses reports whether the fault allows a harm at this time.
func (c *checker) excuses(f *history.Fault, kind harm, at time.Time) bool {
	switch {
	case f.Do == history.DoRekey || !covers(f, at, foresight, c.limits.Recovery):
		return false
	case f.Do == history.DoLoss:
		return kind == harmRefusal
	case f.Do == history.DoThrottle && kind == harmDrop:
		return at.Sub(f.From).Abs() <= shrinkReach
	case f.Do == history.DoThrottle:
		return kind != harmNoReply
	}
	return true
}

// earliestWritten returns when something that arrived from a node at this time may have been written.
// A node that vanishes delivers, as it reappears, all that it wrote meanwhile.
func (c *checker) earliestWritten(node string, arrived time.Time) time.Time {
	for _, f := range c.faults {
		if f.Do == history.DoVanish && covers(f, arrived, 0, c.limits.Stale) && slices.Contains(f.Nodes, node) {
			return c.earliestWritten(node, f.From)
		}
	}
	return arrived
}
