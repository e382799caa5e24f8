package check

import (
	"slices"
	"strings"
	"time"

	"kestrel/internal/lab/history"
)

// A harm is one case of an upset.
type harm struct {
	kind harmKind
	// at is when it showed, and began when the payment or the partial block that suffered it came about.
	at, began time.Time
	// node is where it showed, and lane the validator that the payment was for. Either is empty if it is of no account.
	node, lane string
}

func harmAt(kind harmKind, at time.Time) harm { return harm{kind: kind, at: at, began: at} }

func harmTo(s *history.Send, kind harmKind, at time.Time) harm {
	return harm{kind: kind, at: at, began: at, node: s.Node, lane: validatorName(s.Lane)}
}

// Faults that leave every node running and in reach excuse only some kinds of harm.
type harmKind uint8

const (
	// harmDrop is an accepted payment that was dropped. Its time is that of the acceptance.
	harmDrop harmKind = iota
	// harmRefusal is a valid payment that was turned away.
	harmRefusal
	// harmNoReply is a send whose reply never came.
	harmNoReply
	// harmNoFarReply is the same for a client at another site than its node.
	harmNoFarReply
	// harmDisorder is a revocation or a reset.
	harmDisorder
	// harmOvertaking is a transfer out of turn.
	harmOvertaking
)

const (
	// foresight is how long before a fault something can have been accepted and be harmed by it.
	foresight = 2 * time.Second
	// shrinkReach is how long before or after a link shrinks a payment may be accepted and still be dropped.
	shrinkReach = 500 * time.Millisecond
)

// isReader reports whether a node is a read node, full or sliced.
func isReader(node string) bool { return strings.HasPrefix(node, "r") || strings.HasPrefix(node, "s") }

// weakensLinks reports whether the fault only makes links between nodes thin or lossy.
func weakensLinks(f *history.Fault) bool { return thinsLinks(f) || f.Do == history.DoLoss }

func thinsLinks(f *history.Fault) bool {
	return f.Do == history.DoThrottle || f.Do == history.DoSqueeze
}

// takesOut reports whether the fault's validators cannot be counted on for a majority.
func takesOut(f *history.Fault) bool {
	return f.Do != history.DoDelay && f.Do != history.DoRekey && !weakensLinks(f)
}

// mayTouch reports whether the fault could ever be felt at a node. One on read nodes
// alone is felt only at read nodes, any of which may have followed one of them.
func mayTouch(f *history.Fault, node string) bool {
	return isReader(node) || slices.ContainsFunc(f.Nodes, func(n string) bool { return !isReader(n) })
}

// covers reports whether a time lies within the fault, widened by so much before and after.
func covers(f *history.Fault, at time.Time, before, after time.Duration) bool {
	return at.After(f.From.Add(-before)) && (f.Until.IsZero() || at.Before(f.Until.Add(after)))
}

// mayExcuse reports whether the fault is of a kind that can cause a harm, and within the outer bounds of its time.
func (c *checker) mayExcuse(f *history.Fault, kind harmKind, at time.Time) bool {
	switch {
	case f.Do == history.DoRekey || !covers(f, at, foresight, max(c.outer.recovery, time.Duration(f.RecoversWithin))):
		return false
	case f.Do == history.DoLoss || f.Do == history.DoSlow:
		return kind == harmRefusal
	case !thinsLinks(f):
		return true
	case kind == harmDrop:
		return at.Sub(f.From).Abs() <= shrinkReach && c.shrinks(f)
	case kind == harmNoFarReply: // The client may give up a connection that crosses the link.
		return f.Do == history.DoSqueeze && covers(f, at, foresight, 0)
	}
	return kind != harmNoReply
}

// shrinks reports whether a throttle or a squeeze is a fall in capacity. It is not if its links were known to be as thin until it began.
func (c *checker) shrinks(f *history.Fault) bool {
	return !c.nearby.anyAt(f.From, func(earlier *history.Fault) bool {
		return earlier.Do == f.Do && slices.Equal(earlier.Nodes, f.Nodes) &&
			earlier.Mbit > 0 && earlier.Mbit <= f.Mbit && covers(earlier, f.From, 0, shrinkReach)
	})
}

// crosses reports whether the fault squeezes a link between the client and the node.
func crosses(f *history.Fault, e history.Exchange) bool {
	return f.Do == history.DoSqueeze && e.Far && (e.ClientSite == f.Site || slices.Contains(f.Nodes, e.Node))
}

// heldUp reports whether a fault lay between the client and the node during an exchange.
func (c *checker) heldUp(e history.Exchange) bool {
	return c.onClients.anyDuring(e.Asked, e.Answered, func(f *history.Fault) bool {
		between := crosses(f, e) || f.Do == history.DoSlow && slices.Contains(f.Nodes, e.Node)
		return between && covers(f, e.Asked, e.Answered.Sub(e.Asked), 0)
	})
}

// earliestWritten returns when something that arrived on a stream at this time may have been written.
func (c *checker) earliestWritten(s *stream, arrived time.Time) time.Time {
	sent := arrived
	c.onClients.eachAt(arrived, func(f *history.Fault) {
		if by := time.Duration(f.By); f.Do == history.DoSlow && slices.Contains(f.Nodes, s.node) && covers(f, arrived, 0, by) {
			sent = sent.Add(-by)
		}
	})
	return c.backlogBegan(s, sent)
}

// backlogBegan goes back to the start of any fault that piles up a stream's data. A node that vanishes delivers,
// as it reappears, all that it wrote meanwhile. A squeezed link can keep a client at another site waiting as long.
func (c *checker) backlogBegan(s *stream, at time.Time) time.Time {
	began := at
	c.onClients.eachAt(at, func(f *history.Fault) {
		pilesUp := f.Do == history.DoVanish && slices.Contains(f.Nodes, s.node) || crosses(f, s.opened)
		if pilesUp && covers(f, at, 0, c.outer.stale) && f.From.Before(began) {
			began = f.From
		}
	})
	if began.Equal(at) {
		return at
	}
	return c.backlogBegan(s, began)
}
