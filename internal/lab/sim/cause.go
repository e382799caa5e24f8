package sim

import (
	"slices"
	"time"

	"kestrel/chain"
)

// A Cause is an open bug under "Load" in docs/known-issues.md. The judge knows it by what the simulated hardware did to the validator that missed a promise.
// Such a miss still counts. But a test that stages the cause can fail on all other misses, whatever its seed.
type Cause string

// The causes. A miss of safety or of recovery has none.
const (
	// LongStop is a host that has just stood still: its proposer is deposed, or it refuses what has piled up.
	LongStop Cause = "a long stop of the host"
	// FullLink is a link whose queue has filled: it drops and delays what was accepted, and refusals outlast that.
	FullLink Cause = "a full link"
)

const (
	// A stop is long from longStop on, which is over twice the longest of the usual ones. It explains misses for afterStop.
	longStop, afterStop = 50 * ms, 500 * ms
	// afterFullLink is how long a full queue does.
	afterFullLink = 4 * time.Second
)

// causeAt returns what explains a validator's refusal, drop, revocation or late verdict now, or "".
func (w *world) causeAt(v chain.Validator, kind Miss) Cause {
	switch {
	case w.network.transport == nil:
	case kind == NeedlessRefusal && w.stoodStill(v):
		return LongStop
	case w.network.transport.wires.wasFull(w.network.transport.wires.hosts[v]):
		return FullLink
	}
	return ""
}

// causeOfTakeover returns what explains that the latest proposer, or the successor that it has named, was passed over.
func (w *world) causeOfTakeover(by *process) Cause {
	head := by.shown
	if head.Proposer() == by.index && head.parent != nil {
		head = head.parent
	}
	if w.stoodStill(head.Proposer()) || head.Closes && w.stoodStill(head.Next) {
		return LongStop
	}
	return ""
}

func (w *world) stoodStill(v chain.Validator) bool {
	return int(v) < len(w.validators) && w.now < w.validators[v].longStopCountsUntil
}

// wasFull reports whether a link between the host and the other sites has lately been full.
func (n *wires) wasFull(h *host) bool {
	pipes := append([]pipe{h.up, h.down, n.out[h.site], n.in[h.site]}, n.between[h.site]...)
	for _, from := range n.between {
		pipes = append(pipes, from[h.site])
	}
	return slices.ContainsFunc(pipes, func(p pipe) bool { return p.fullAt != 0 && n.w.now < p.fullAt+afterFullLink })
}
