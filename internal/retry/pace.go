package retry

import (
	"cmp"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A Pace says how old a subscription's events may be when its loop gets them. The node calls them
// current when it sends them, and they age on a slow link, behind a slow loop, or in a backlog.
type Pace struct {
	// The chain had got to head at the time headAt. It is taken to have gone on steadily, until an event or the node's answer corrects that.
	head   uint64
	headAt time.Duration
	// seq is that of the latest event.
	seq     uint64
	askedAt time.Duration
}

// Opened begins a visit to a node, which has just said how far it has got.
func (p *Pace) Opened(asOf api.AsOf, now time.Duration) {
	*p = Pace{head: asOf.Seq, headAt: now, askedAt: now}
}

// Heard takes the seq that the events have reached, or zero if the last does not tell.
// It reports whether that event may be old, and whether to ask the node how far it has got.
func (p *Pace) Heard(seq uint64, stale bool, now time.Duration) (old, ask bool) {
	seq = cmp.Or(seq, p.seq, p.head)
	if seq < p.seq { // A revocation is no older than what it takes back.
		p.headAt += timeToMake(seq, p.seq)
	}
	p.seq = seq
	age := now - p.headAt + timeToMake(seq, p.head) - timeToMake(p.head, seq)
	if age < 0 {
		p.head, p.headAt = seq, now
	}
	if ask = !stale && min(age, now-p.askedAt) >= slipLimit; ask {
		p.askedAt = now
	}
	return age >= worryingLag*chain.PartialInterval, ask
}

// Saw takes the node's answer, and when it was asked for: it may have queued behind the events.
func (p *Pace) Saw(asOf api.AsOf, asked time.Duration) {
	if !asOf.Stale {
		p.head, p.headAt = asOf.Seq, asked
	}
}

func timeToMake(from, to uint64) time.Duration {
	return time.Duration(min(to-min(to, from), 1<<20)) * chain.PartialInterval
}
