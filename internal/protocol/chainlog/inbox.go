package chainlog

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
)

const (
	// maxPending bounds the messages that wait from one sender.
	maxPending = 16
	// PendingLimit is when a message that still cannot be handled is given up.
	PendingLimit = time.Second
)

// A Pending message is an append or a vote request that waits its turn.
type Pending struct {
	RaftMessage
	From  chain.Validator
	Since time.Duration
	// askAt is when we may next ask for the lists of one of its partial blocks.
	askAt time.Duration
}

// A Follower stands between other validators' messages and a Log. Raft sees an
// entry only once we hold its sub-blocks, and have checked and executed all of it.
type Follower struct {
	log *Log
	// inbox is in the order of the log.
	inbox []Pending
	// We begin no partial block once Counts.Work has reached mostWork. deferred says that one waits for that alone.
	mostWork uint64
	deferred bool
}

// NewFollower returns one with an empty inbox.
func NewFollower(log *Log) *Follower { return &Follower{log: log, mostWork: math.MaxUint64} }

// Allow has the follower begin no more partial blocks once so many payments have been executed from now on.
// A validator answers nobody while it executes. If it took all that had come meanwhile, each step of a slow one would be longer than the last.
func (f *Follower) Allow(payments int) {
	f.mostWork, f.deferred = f.log.Counts.Work+uint64(max(payments, 1)), false
}

// Deferred reports whether a partial block waits for the next call of Allow.
func (f *Follower) Deferred() bool { return f.deferred }

// Busy reports whether any message is pending.
func (f *Follower) Busy() bool { return len(f.inbox) > 0 }

// Add queues a message, and reports whether it did. It takes no repeat, and none from a sender that has too many waiting.
func (f *Follower) Add(from chain.Validator, m *RaftMessage) bool {
	waiting := 0
	for _, p := range f.inbox {
		if p.From != from {
			continue
		}
		if waiting++; waiting == maxPending || p.Kind == m.Kind && p.Term == m.Term && p.Place == m.Place && len(p.Entries) == len(m.Entries) {
			return false
		}
	}
	f.inbox = append(f.inbox, Pending{RaftMessage: RaftMessage{m.Message, slices.Clone(m.partials)}, From: from, Since: f.log.Now})
	slices.SortStableFunc(f.inbox, func(a, b Pending) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Place.Index, b.Place.Index))
	})
	return true
}

// Drain offers the pending messages to handle, in the order of the log, and keeps those for which it returns ErrNotYet.
// behind says that an earlier one is still waiting.
func (f *Follower) Drain(handle func(p *Pending, behind bool) error) {
	l, waiting := f.log, f.inbox[:0]
	for _, p := range f.inbox {
		if p.Term < l.Raft.Term() || l.Now-p.Since > PendingLimit || l.Banned(p.From) || len(l.disk.waiting) >= maxUnsynced {
			continue
		}
		if err := handle(&p, len(waiting) > 0); errors.Is(err, ErrNotYet) {
			waiting = append(waiting, p)
		} else if err != nil {
			l.Ban(p.From, err)
		}
	}
	clear(f.inbox[len(waiting):])
	f.inbox = waiting
}

// Partials yields the partial blocks that wait to join our chain, and who sent each. They may have no Marks.
func (f *Follower) Partials() iter.Seq2[chain.Validator, *chain.Partial] {
	return func(yield func(chain.Validator, *chain.Partial) bool) {
		for i := range f.inbox {
			for _, partial := range f.inbox[i].partials {
				if partial != nil && partial.Seq > f.log.Locked().Seq && !f.log.Holds(partial.Seq, partial.Hash) && !yield(f.inbox[i].From, partial) {
					return
				}
			}
		}
	}
}

// Next returns the first of those, or nil. blocked says that it follows our log, and waits only for sub-blocks.
func (f *Follower) Next() (partial *chain.Partial, from chain.Validator, blocked bool) {
	for from, partial := range f.Partials() {
		return partial, from, f.log.Holds(partial.Seq-1, partial.Parent) && f.lacksBodies(partial)
	}
	return nil, 0, false
}

// Starved reports whether the next partial block waits for a sub-block of its sender's own lane, which has not even arrived, and since when.
func (f *Follower) Starved() (since time.Duration, starved bool) {
	partial, from, blocked := f.Next()
	absent := func(ref chain.Ref) bool {
		return ref.Lane == from && f.log.Pool.Get(ref) == nil && !f.log.Pool.Coming(ref.Lane, ref.Mark)
	}
	if !blocked || !slices.ContainsFunc(partial.Refs, absent) {
		return 0, false
	}
	return f.inbox[slices.IndexFunc(f.inbox, func(p Pending) bool { return slices.Contains(p.partials, partial) })].Since, true
}

// Reach returns where the log would end if it took all the appends that join it without a gap.
func (f *Follower) Reach() raftlog.Place {
	log := f.log.Raft
	reach := log.Last()
	for i := range f.inbox {
		p := &f.inbox[i]
		joins := log.Has(p.Place) || p.Place.Index > log.Last().Index && p.Place.Index <= reach.Index
		if p.Kind == raftlog.KindAppend && joins && p.Last().Compare(reach) > 0 {
			reach = p.Last()
		}
	}
	return reach
}

// HearLists completes the locked or pending partial blocks that have this hash, and reports whether there was any. Decoding has checked the lists against it.
func (f *Follower) HearLists(full *Lists) (found bool) {
	if l := f.log; l.Locked().Marks == nil && l.Locked().Hash == full.Hash {
		l.partials[0], found = withEveryLane(&chain.Partial{Header: l.Locked().Header, Refs: full.Refs, Marks: full.Marks}, l.Network), true
	}
	for _, p := range f.inbox {
		for i, partial := range p.partials {
			if partial != nil && partial.Hash == full.Hash {
				p.partials[i], found = &chain.Partial{Header: partial.Header, Refs: full.Refs, Marks: full.Marks}, true
			}
		}
	}
	return found
}

// Lists returns the answer to a WantLists, or nil.
func (l *Log) Lists(seq uint64) *Lists {
	partial := l.at(seq)
	if partial != nil && seq <= l.Network.Base.Seq { // Its marks have been fitted to this epoch, and no longer match its header.
		partial, _, _ = l.loadPartial(seq)
	}
	if partial == nil || partial.Marks == nil || seq == 0 {
		return nil
	}
	return &Lists{*partial}
}
