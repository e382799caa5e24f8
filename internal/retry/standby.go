package retry

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// tolerated is how much later than its standby a node may show each partial block for good. Neighbours differ by that much.
	tolerated = 10 * time.Millisecond
	// A subscriber moves once its node's lateness beyond that adds up to lateLimit. One partial block counts for an interval at most,
	// so it is not enough: a proposer that fails may have given it to a few nodes only.
	lateLimit = chain.PartialInterval * 6 / 5
	// quietLateLimit is for a quiet subscription, which hears only of partial blocks that somebody is waiting for.
	quietLateLimit = chain.PartialInterval / 2
	// slowPenalty is how late a partial block counts if its node calls itself slow, and the standby does not.
	slowPenalty = lateLimit * 2 / 3
	// A standby that brings nothing current for standbyPatience is replaced. While none does, that time doubles up to longestRest.
	standbyPatience = 2 * time.Second
	// staleLead is how many partial blocks a standby must be ahead of a stale node by, if it is stale or slow itself.
	staleLead = 10
)

// never is a time that does not come.
const never = time.Duration(1 << 62)

// A Standby is a subscriber's second subscription, at another node. Its events are never shown. They only tell when
// that node had each partial block, so that the subscriber can move to it once its own is late, over a connection that is already open.
//
// A silence must last before it means anything. Lateness against another node is a fact at once, and does not arise when the whole chain is slow.
type Standby struct {
	nodes int
	limit time.Duration
	// present is the node whose events are shown, and other the standby.
	present, other runner
	// late is how late the present node has been against the standby, and early the reverse. They are as of reckonedAt.
	late, early, reckonedAt time.Duration

	// The standby is replaced at renewAt. It was chosen at chosenAt, and failures counts those in a row that brought nothing.
	renewAt, chosenAt time.Duration
	failures          int

	// After a move the subscriber rests from further ones, since the late part of the way may be its own. rest is the next such time.
	rest, restUntil time.Duration
	// The first node is not returned to before shunnedUntil.
	shunnedUntil time.Duration
}

// A runner is what one of the two nodes has shown.
type runner struct {
	node int
	// seq is how far it has got. partial is the latest partial block that it has sent, at partialAt.
	seq, partial uint64
	partialAt    time.Duration
	stale, slow  bool
}

// noNode stands for a standby that is still to be chosen.
const noNode = -1

// StandbyParams returns what to subscribe to at a standby. It needs no receipts, unless they decide which partial blocks are told.
func StandbyParams(shown api.SubscribeParams) api.SubscribeParams {
	if !shown.Quiet {
		return api.SubscribeParams{NoReceipts: true}
	}
	shown.Cursor, shown.FromSeq, shown.Signed = "", 0, false
	return shown
}

func newStandby(nodes int, quiet bool) Standby {
	s := Standby{nodes: nodes, limit: lateLimit, renewAt: never}
	if quiet {
		s.limit = quietLateLimit
	}
	return s
}

// opened begins a visit to a node that had reached the seq head.
func (s *Standby) opened(node int, head uint64, now time.Duration) {
	s.present, s.other = runner{node: node, seq: head}, runner{node: noNode}
	s.late, s.early, s.reckonedAt, s.failures = 0, 0, now, 0
	if s.nodes > 1 {
		s.renewAt = now
	}
}

// Renew reports whether to close the standby, if there is one, and to open one at the node. That is the nearest other node that serves.
func (s *Standby) Renew(now time.Duration) (node int, renew bool) {
	if now < s.renewAt {
		return 0, false
	}
	if s.failures > 0 {
		node = (s.other.node + 1) % s.nodes
	}
	if node == s.present.node {
		node = (node + 1) % s.nodes
	}
	s.renewAt = now + min(standbyPatience<<min(s.failures/(s.nodes-1), mostDoublings), longestRest)
	s.other, s.chosenAt, s.late, s.early = runner{node: node}, now, 0, 0
	s.failures++
	return node, true
}

// Ready reports whether the standby has kept up. If so, a subscriber goes there after its first failure, since the next node may be silent.
// After further ones it goes to each node in turn, so that none is left out.
func (s *Standby) Ready() (node int, ready bool) {
	return s.other.node, s.other.isWell() && s.other.seq+lagLimit > s.present.seq
}

// Heard takes note of one of the standby's events.
func (s *Standby) Heard(event *api.Event, now time.Duration) {
	s.reckon(now)
	if s.other.hear(event, now) {
		s.early = max(s.early-tolerated, 0)
	}
	// A slow standby is never moved to, and neighbours tend to be slow together. So the first few give way at once.
	unfit := event.Slow && s.nodes > 2
	if unfit && s.failures < min(s.nodes-1, mostCandidates) {
		s.renewAt = now
	}
	if unfit || event.Stale || event.Type == api.EventEnded {
		return
	}
	s.renewAt = now + standbyPatience
	if nearest := s.other.node == 0 || s.other.node == 1 && s.present.node == 0; nearest {
		s.failures = 1
	} else if now >= s.chosenAt+longestRest { // A nearer one may be back.
		s.renewAt, s.failures = now, 0
	}
}

// shown takes note of an event of the present node.
func (s *Standby) shown(event *api.Event, now time.Duration) {
	s.reckon(now)
	switch {
	case !s.present.hear(event, now):
	case s.present.slow && s.other.isWell() && s.other.seq+lead > s.present.seq:
		s.late += slowPenalty
	default:
		s.late = max(s.late-tolerated, 0)
	}
}

func (r *runner) hear(event *api.Event, now time.Duration) (isPartial bool) {
	r.stale, r.slow = event.Stale, event.Slow
	switch seq := event.Position.Seq; event.Type {
	case api.EventPartial:
		r.seq, r.partial, r.partialAt = max(r.seq, seq), seq, now
		return true
	case api.EventHeartbeat:
		r.seq = max(r.seq, seq)
	case api.EventRevoked, api.EventReset:
		r.seq, r.partial = seq, 0
	default:
	}
	return false
}

func (r *runner) isWell() bool { return r.seq > 0 && !r.stale && !r.slow }

// leadsUntil returns until when it counts as ahead of the other. A long lead is a backlog, or a matter for the [Lookout].
func (r *runner) leadsUntil(other *runner) time.Duration {
	if other.seq == 0 || r.partial <= other.seq || r.partial > other.seq+worryingLag {
		return 0
	}
	return r.partialAt + chain.PartialInterval
}

// reckon adds the time since it was last called to the lateness of whichever node was behind.
func (s *Standby) reckon(now time.Duration) {
	behind := max(min(s.other.leadsUntil(&s.present), now)-s.reckonedAt, 0)
	ahead := max(min(s.present.leadsUntil(&s.other), now)-s.reckonedAt, 0)
	s.late, s.early = min(max(s.late+behind-ahead, 0), s.limit), min(max(s.early+ahead-behind, 0), s.limit)
	s.reckonedAt = max(now, s.reckonedAt)
	if s.other.node == 0 && (s.early > s.limit/2 || s.other.slow) {
		s.shunnedUntil = max(s.shunnedUntil, now+firstRest)
	}
}

// Busy notes that the subscriber's own loop kept it from listening for a time, which tells nothing about either node.
func (s *Standby) Busy(from, until time.Duration) {
	s.reckon(from)
	s.reckonedAt, s.renewAt = until, min(s.renewAt+until-from, never)
}

// Due returns when [Standby.Renew] or [Lookout.Outrun] may next say yes, unless an event comes first.
func (s *Standby) Due() time.Duration {
	outrunAt := max(s.reckonedAt+s.limit-s.late, s.restUntil)
	if s.other.isWell() && (s.late >= s.limit || outrunAt <= s.other.leadsUntil(&s.present)) {
		return min(outrunAt, s.renewAt)
	}
	return s.renewAt
}

// outrun is for the [Lookout], which may excuse the lateness so far.
func (s *Standby) outrun(excused bool, now time.Duration) bool {
	if s.reckon(now); excused {
		s.late = 0
	}
	late, farBehind := s.late >= s.limit && s.other.isWell(), s.present.stale && s.other.seq >= s.present.seq+staleLead
	if excused || !late && !farBehind || now < s.restUntil {
		return false
	}
	if now > s.restUntil+longestRest {
		s.rest = 0
	}
	s.restUntil, s.rest = now+s.rest, min(max(2*s.rest, firstRest/2), longestRest)
	if s.present.node == 0 {
		s.shunnedUntil = now + 2*s.rest
	}
	return true
}
