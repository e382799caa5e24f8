package retry

import (
	"cmp"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A Pace notices a subscription whose events keep coming, but more slowly than the chain makes them.
// The node calls them current when it sends them, and they age on the way.
type Pace struct {
	// seq is that of the latest event, and age how old it may be. That grows whenever
	// events are waited for longer than the chain takes to make them, until the node's answer corrects it.
	seq uint64
	age time.Duration
	// unasked is how long events have been waited for since the last question.
	unasked time.Duration
}

// Heard takes the seq that the events have reached, or zero if the last does not tell, and how long the last was waited for. It reports whether to ask the node how far it has got.
func (p *Pace) Heard(seq uint64, waited time.Duration, stale bool) (ask bool) {
	seq = cmp.Or(seq, p.seq)
	p.seq, p.age = seq, max(p.age+waited-timeToMake(p.seq, seq), 0)
	if p.unasked += waited; stale || p.age < slipLimit || p.unasked < slipLimit {
		return false
	}
	p.unasked = 0
	return true
}

// Saw takes the node's answer, and how long that took: it may have queued behind the events.
func (p *Pace) Saw(asOf api.AsOf, took time.Duration) {
	if !asOf.Stale {
		p.age = max(took+timeToMake(p.seq, asOf.Seq)-timeToMake(asOf.Seq, p.seq), 0)
	}
}

// Lags reports whether the latest event may be old.
func (p *Pace) Lags() bool { return p.age >= worryingLag*chain.PartialInterval }

func timeToMake(from, to uint64) time.Duration {
	return time.Duration(min(to-min(to, from), 1<<20)) * chain.PartialInterval
}
