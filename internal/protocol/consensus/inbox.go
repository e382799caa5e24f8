package consensus

import (
	"cmp"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
)

// maxParked bounds the messages that wait from one sender.
const maxParked = 16

// A parked message is an append or a vote request that waits its turn. Raft sees an
// entry only once we hold its bodies and have checked and executed all of it.
type parked struct {
	raftMessage
	from  chain.Validator
	since time.Duration
	// askAt is when we may next ask for the lists of one of its partial blocks.
	askAt time.Duration
}

// An inbox holds the parked messages, in the order of the log.
type inbox []parked

// park adds a message, and reports whether it did. It takes no repeat, and none from a sender that has too many waiting.
func (in *inbox) park(now time.Duration, from chain.Validator, m *raftMessage) bool {
	waiting := 0
	for _, p := range *in {
		if p.from != from {
			continue
		}
		if waiting++; waiting == maxParked || p.Kind == m.Kind && p.Term == m.Term && p.Place == m.Place && len(p.Entries) == len(m.Entries) {
			return false
		}
	}
	*in = append(*in, parked{raftMessage: raftMessage{m.Message, slices.Clone(m.partials)}, from: from, since: now})
	slices.SortStableFunc(*in, func(a, b parked) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Place.Index, b.Place.Index))
	})
	return true
}

// complete gives the full lists to the partial blocks that have their hash, and reports whether there was any.
func (in inbox) complete(full *chain.Partial) (found bool) {
	for _, p := range in {
		for i, partial := range p.partials {
			if partial != nil && partial.Hash == full.Hash {
				p.partials[i], found = &chain.Partial{Header: partial.Header, Refs: full.Refs, Marks: full.Marks}, true
			}
		}
	}
	return found
}

// reach returns where the log would end if it took all the appends that join it without a gap.
func (in inbox) reach(log *raftlog.Log) raftlog.Place {
	reach := log.Last()
	for i := range in {
		p := &in[i]
		joins := log.Has(p.Place) || p.Place.Index > log.Last().Index && p.Place.Index <= reach.Index
		if p.Kind == raftlog.KindAppend && joins && p.Last().Compare(reach) > 0 {
			reach = p.Last()
		}
	}
	return reach
}
