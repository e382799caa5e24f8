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
	// The dates of the node's head, as last told, and of the latest partial block heard. They show a halt between the two, which seqs do not.
	told, latest date
}

// A date is when a partial block was made, by the chain's time. That is zero if a node has not said.
type date struct {
	seq  uint64
	made time.Duration
}

func dateOf(at chain.Position, slot chain.Slot) date {
	if slot == 0 {
		return date{}
	}
	return date{at.Seq, time.Duration(min(slot, 1<<33))*chain.SlotDuration + time.Duration(at.Part)*chain.PartialInterval}
}

// Opened begins a visit to a node, which has said how far it has got. The time is that of the question, since the answer may be late.
func (p *Pace) Opened(asOf api.AsOf, slot chain.Slot, now time.Duration) {
	*p = Pace{head: asOf.Seq, headAt: now, askedAt: now, told: dateOf(asOf.Position, slot)}
}

// Dated takes the slot of a partial block, before Heard.
func (p *Pace) Dated(at chain.Position, slot chain.Slot) { p.latest = dateOf(at, slot) }

// behindHead returns how long before the head a partial block was made.
func (p *Pace) behindHead(seq uint64) time.Duration {
	steady := timeToMake(seq, p.head) - timeToMake(p.head, seq)
	if seq < p.head && p.latest.made != 0 && p.latest.seq == seq && p.told.seq == p.head {
		return max(steady, p.told.made-p.latest.made)
	}
	return steady
}

// Heard takes the seq that the events have reached, or zero if the last does not tell.
// It reports whether that event may be old, and whether to ask the node how far it has got.
func (p *Pace) Heard(seq uint64, stale bool, now time.Duration) (old, ask bool) {
	seq = cmp.Or(seq, p.seq, p.head)
	if seq < p.seq { // A revocation is no older than what it takes back.
		p.headAt += timeToMake(seq, p.seq)
	}
	p.seq = seq
	age := now - p.headAt + p.behindHead(seq)
	if age < 0 {
		p.head, p.headAt = seq, now
	}
	if ask = !stale && min(age, now-p.askedAt) >= slipLimit; ask {
		p.askedAt = now
	}
	return age >= worryingLag*chain.PartialInterval, ask
}

// Saw takes the node's answer, and when it was asked for: it may have queued behind the events.
func (p *Pace) Saw(asOf api.AsOf, slot chain.Slot, asked time.Duration) {
	if !asOf.Stale {
		p.head, p.headAt, p.told = asOf.Seq, asked, dateOf(asOf.Position, slot)
	}
}

func timeToMake(from, to uint64) time.Duration {
	return time.Duration(min(to-min(to, from), 1<<20)) * chain.PartialInterval
}
