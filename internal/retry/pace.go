package retry

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A Pace notices a subscription whose events keep coming, but more slowly than the chain makes them.
// The node calls them current when it sends them, and they age on the way.
type Pace struct {
	// seq is that of the latest event, and staleBefore the one that a lagging subscriber must reach.
	seq, staleBefore uint64
	// lost is how much longer recent events were waited for than the chain took to make them.
	lost time.Duration
}

// Heard takes the seq that the events have reached, and how long the last was waited for. It reports whether to ask the node how far it has got.
func (p *Pace) Heard(seq uint64, waited time.Duration) (ask bool) {
	steps := min(seq-min(seq, p.seq), 1<<20)
	p.seq, p.lost = seq, max(p.lost+waited-time.Duration(steps)*chain.PartialInterval, 0)
	if ask = steps > 0 && p.lost >= slipLimit; ask {
		p.lost = 0
	}
	return ask
}

// Saw takes the node's answer.
func (p *Pace) Saw(asOf api.AsOf) {
	if asOf.Seq >= p.seq+worryingLag {
		p.staleBefore = asOf.Seq
	}
}

// Lags reports whether the latest event is known to be old.
func (p *Pace) Lags() bool { return p.seq < p.staleBefore }
