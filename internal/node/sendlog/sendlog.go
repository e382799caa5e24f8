// Package sendlog is a node's bounded memory of its recent sends, and of when its chain grew. It lets an operator see why one payment was slow or refused.
package sendlog

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// Full and Small are how many ordinary sends a full node and a sliced one keep. Each keeps a quarter as many troubled ones besides.
	Full, Small = 1 << 19, 1 << 14
	// slow is the wait for an answer from which a send counts as troubled. People ask about those, and long after the others are forgotten.
	slow = 100 * time.Millisecond

	shards = 64
)

// A Log is safe for concurrent use. It takes memory only as it fills, 56 bytes for a send.
type Log struct {
	now    func() time.Time
	shards [shards]shard
	levels levels
}

type shard struct {
	mu                 sync.Mutex
	ordinary, troubled ring
}

// An entry has no pointer, so the collector passes the log by.
type entry struct {
	id                chain.ID
	arrived, answered api.Timestamp
	code              int32
	lane              chain.Validator
	forwarded         bool
}

type ring struct {
	entries    []entry
	size, next int
	// since is when the latest entry that it has forgotten was answered, or when it began.
	since api.Timestamp
}

func (r *ring) add(e entry) {
	if len(r.entries) < r.size {
		r.entries = append(r.entries, e)
		return
	}
	r.since, r.entries[r.next] = max(r.since, r.entries[r.next].answered), e
	r.next = (r.next + 1) % r.size
}

// New returns an empty log of a size, which goes by a wall clock.
func New(size int, now func() time.Time) *Log {
	l := &Log{now: now, levels: levels{size: size / 16}}
	for i := range l.shards {
		l.shards[i].ordinary = ring{size: size / shards, since: l.Now()}
		l.shards[i].troubled = ring{size: size / shards / 4, since: l.Now()}
	}
	return l
}

// Now reads the log's clock.
func (l *Log) Now() api.Timestamp { return api.Timestamp(l.now().UnixMilli()) }

func (l *Log) shardOf(id chain.ID) *shard { return &l.shards[id[len(id)/2]%shards] }

// Note records that a client's send has just been answered, with an error or nil.
func (l *Log) Note(p *chain.Payment, arrived api.Timestamp, err *api.Error) {
	l.add(entry{id: p.ID, lane: p.Lane, arrived: arrived}, err)
}

// Watch returns a reply that records a send which has just arrived, and passes its answer on.
func (l *Log) Watch(p *chain.Payment, forwarded bool, reply func(api.Acceptance, *api.Error)) func(api.Acceptance, *api.Error) {
	e := entry{id: p.ID, lane: p.Lane, arrived: l.Now(), forwarded: forwarded}
	return func(acceptance api.Acceptance, err *api.Error) {
		l.add(e, err)
		reply(acceptance, err)
	}
}

func (l *Log) add(e entry, err *api.Error) {
	s := l.shardOf(e.id)
	r := &s.ordinary
	if e.answered = l.Now(); err != nil {
		r, e.code = &s.troubled, int32(err.Code)
	} else if int64(e.answered-e.arrived) >= slow.Milliseconds() {
		r = &s.troubled
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r.add(e)
}

// Trace returns all but the answer's AsOf.
func (l *Log) Trace(p api.TraceParams) api.Trace {
	found, trace := l.shardOf(p.ID).find(p.ID)
	slices.SortStableFunc(found, func(a, b entry) int { return cmp.Compare(a.arrived, b.arrived) })
	for _, e := range found[max(len(found)-api.MaxTracedSends, 0):] {
		send := api.TracedSend{Arrived: e.arrived, Answered: e.answered, Lane: e.lane, Forwarded: e.forwarded}
		if e.code != 0 {
			send.Error = cmp.Or(api.Kinds[api.Code(e.code)].Reason, "unknown") // A later release may have made it.
		}
		trace.Sends = append(trace.Sends, send)
	}
	trace.Provisional, trace.Locked, trace.Final = l.levels.reached(p.Seq)
	return trace
}

func (s *shard) find(id chain.ID) (found []entry, _ api.Trace) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range []*ring{&s.troubled, &s.ordinary} {
		for n := range r.entries {
			if e := &r.entries[(r.next+n)%len(r.entries)]; e.id == id {
				found = append(found, *e)
			}
		}
	}
	return found, api.Trace{Sends: []api.TracedSend{}, Since: max(s.ordinary.since, s.troubled.since), TroubleSince: s.troubled.since}
}
