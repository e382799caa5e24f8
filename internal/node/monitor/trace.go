package monitor

import (
	"time"

	"kestrel/chain"
)

// A Step is something that a node does to a sub-block or a partial block on its way to a shop.
type Step uint8

// The steps.
const (
	// Checked is a validator's check of another lane's sub-block, from its arrival. The number is that of its mark.
	Checked Step = iota
	// Proposed and Followed are the turn of a validator's loop in which it made a partial block, or executed another's. The number is the seq, as for the rest.
	Proposed
	Followed
	// Received is a read node's wait from a partial block's last byte until it begins to execute that. The lane is that of the validator at the root of its stream.
	Received
	// Shown takes no time. It is when the node's subscribers and followers may have the partial block.
	Shown
	// Published takes no time either. It is when the partial block's event has been queued for all live subscriptions.
	Published
)

// A Tracer is told of each step as it ends, so that a benchmark can say where payments wait. It must not block.
// It is nil outside benchmarks, and never hears of single payments.
type Tracer func(step Step, lane chain.Validator, number uint64, took time.Duration)

// NoteUpTo tells the tracer, if there is one, of a step of each partial block that a chain has gained since it stood at another seq. Of a long catch-up it notes only the end.
func (t Tracer) NoteUpTo(step Step, before, seq uint64, took time.Duration) {
	const most = 100
	for ; t != nil && seq > before; before++ {
		before = max(before, max(seq, most)-most)
		t(step, 0, before+1, took)
	}
}
