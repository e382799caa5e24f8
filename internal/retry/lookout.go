package retry

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// lead is how many partial blocks another node must be ahead by. When the whole chain
	// has been silent, some node is always one ahead for an instant, and every shop would rush there.
	lead = 2
	// firstLook is the silence after which a node that is well would have that lead.
	firstLook = lead*chain.PartialInterval + chain.PartialInterval/5
	// mostCandidates is how many other nodes are asked at first.
	mostCandidates = 3
	// homeInterval is how often a subscriber that has moved asks whether its nearest node is well again. Just after the move it asks more often.
	homeInterval = 2 * time.Second
	// After leaving a node whose events were slow to arrive, a subscriber rests from such moves: for
	// firstRest, and then twice as long each time. The thin part of the way may be its own, which no move cures.
	firstRest   = 2 * time.Second
	longestRest = 32 * time.Second
	// worryingLag is how many partial blocks slow events may put it behind before its loop is told.
	worryingLag = 20
	// slipLimit is how much time a run of late events may lose before other nodes are asked.
	// Whether that or a silence was the reason, their answers count for slowSpell, also if more events come first.
	slipLimit = time.Second
	slowSpell = 3 * time.Second
	// mostDoublings lets the wait for one event grow to minutes.
	mostDoublings = 8

	// lagLimit is how many partial blocks a subscriber may fall behind at another node before it prefers a nearest one that is stale.
	lagLimit = 5
	// It then stays there for longestStay at most, and only while that shows a partial block every stayPatience.
	longestStay  = 15 * time.Second
	stayPatience = 3 * time.Second
)

// A Lookout watches one subscription. When its node falls silent, the subscriber asks other
// nodes for their status, and moves if one is ahead. So it stays put while the whole chain is silent.
//
// A subscriber whose link cannot carry its events from afar returns to its nearest node, even if that is stale.
// That node needs far fewer bytes for a partial block, and can catch up only if its subscribers leave the link to it.
//
// A large event can look like a silence, and the next node would begin it afresh. So while its bytes arrive, a move waits for its end.
// Where they cannot be seen, as in a browser, each visit that ends in silence doubles the waits, and each step forward halves them.
type Lookout struct {
	// Standby tells when the node is late, though not silent.
	Standby Standby

	node   int
	others candidates
	// head is the latest partial block that the node is known to have, and heardAt when it last showed one.
	head                    uint64
	heardAt, lookAt, homeAt time.Duration
	openedAt                time.Duration
	// openedHead is how far the node had got at openedAt, and homeSeq how far the nearest had when it last answered in this visit.
	openedHead, homeSeq uint64
	// pacedUntil is the start of the visit, plus the time that the chain took to make the partial blocks shown since.
	pacedUntil time.Duration
	// slip is the time that late events have lost since it last caused a look, and slowUntil ends the spell that the latest look began.
	slip, slowUntil time.Duration
	// furthest is the highest seq that any node has shown, even if it was revoked later: a stale node may still hold that branch.
	furthest uint64
	// stayUntil ends a stay at the nearest node while that is stale.
	stayUntil time.Duration
	// doublings is how often the waits have been doubled. fruitful says that this visit has brought a step forward.
	doublings int
	fruitful  bool
	// arrivingAt is when bytes last came of an event that is slow to arrive.
	arrivingAt time.Duration
	// better is the node to move to after that event, if leaving is set. lags says that another node is far ahead.
	better        int
	leaving, lags bool
	// The latest rest lasts so long, and ends at restUntil.
	rest, restUntil time.Duration
	halt            halt
	// lacksUntil says until when each node counts as one that does not hold the subscription's accounts.
	lacksUntil map[int]time.Duration
}

// NewLookout returns the lookout of a subscriber with so many nodes.
func NewLookout(nodes int, quiet bool) *Lookout {
	return &Lookout{Standby: newStandby(nodes, quiet), others: candidates{nodes: nodes}, lacksUntil: map[int]time.Duration{}}
}

// Opened begins a visit to a node that had reached the seq head.
func (l *Lookout) Opened(node int, head uint64, now time.Duration) {
	l.node, l.head, l.heardAt, l.pacedUntil = node, head, now, now
	l.openedAt, l.lookAt, l.fruitful = now, now+l.Stretch(firstLook), false
	l.planLookHome(now)
	l.openedHead, l.homeSeq = head, 0
	l.Standby.opened(node, head, now)
	l.leaving, l.lags, l.slip, l.slowUntil, l.halt = false, false, 0, 0, halt{}
}

// planLookHome asks often at first, since a node that fell silent is usually back soon. One that was left for its slow events is not.
func (l *Lookout) planLookHome(now time.Duration) {
	if l.homeAt = now + homeInterval; !l.leftSlowEvents() {
		l.homeAt = min(l.homeAt, now+max((now-l.openedAt)/4, firstLook))
	}
}

func (l *Lookout) leftSlowEvents() bool { return l.restUntil > l.openedAt }

// Stretch returns how long to bear a silence that would usually be borne for so long.
func (l *Lookout) Stretch(usual time.Duration) time.Duration { return usual << l.doublings }

// GaveUp notes that the visit has ended in silence. Once is no sign of a large event.
func (l *Lookout) GaveUp() {
	if !l.fruitful {
		l.doublings = min(l.doublings+1, mostDoublings)
	}
}

// Lacks notes that a node does not hold the subscription's accounts. Its status and its standby do not show that, so for a time only a silence leads there.
func (l *Lookout) Lacks(node int, now time.Duration) { l.lacksUntil[node] = now + longestRest }

// Arriving notes when bytes last came of an event that is slow to arrive.
func (l *Lookout) Arriving(at time.Duration) { l.arrivingAt = at }

// Lags reports, once, that another node was seen far ahead while events were slow.
func (l *Lookout) Lags() (lags bool) {
	lags, l.lags = l.lags, false
	return lags
}

// Leaves reports whether a move has been waiting for the event that has just come. If so, the subscriber must move.
func (l *Lookout) Leaves(now time.Duration) (node int, leaves bool) {
	if l.leaving {
		if now > l.restUntil+longestRest {
			l.rest = 0
		}
		l.rest = min(max(2*l.rest, firstRest), longestRest)
		l.restUntil = now + l.rest
	}
	return l.better, l.leaving
}

// Heard takes note of an event.
func (l *Lookout) Heard(event *api.Event, now time.Duration) {
	if l.Standby.shown(event, now); !event.Stale {
		l.stayUntil = 0
	}
	if event.Type != api.EventHeartbeat || event.Skipped > 0 {
		l.fruitful, l.doublings = true, max(l.doublings-1, 0)
	}
	switch seq := event.Position.Seq; event.Type {
	case api.EventPartial:
		l.head, l.furthest = max(l.head, seq), max(l.furthest, seq)
		l.pacedUntil += chain.PartialInterval
		// A longer gap is a silence, which causes its own look, or a pause of the loop, which is not the node's doing.
		l.slip = max(l.slip+min(now-l.heardAt, firstLook)-chain.PartialInterval, 0)
	case api.EventRevoked, api.EventReset:
		l.head = seq
	default:
		return
	}
	l.halt.forgetRound()
	l.heardAt, l.lookAt = now, now+l.Stretch(firstLook)
	if l.slip >= slipLimit {
		l.lookAt = now
	}
}

// NextLook returns when Look will next have nodes to ask, unless an event comes first.
func (l *Lookout) NextLook() time.Duration {
	if l.node == 0 {
		return l.lookAt
	}
	return min(l.lookAt, l.homeAt)
}

// Look returns the nodes to ask for their status now. It asks ever less often as a silence lasts.
func (l *Lookout) Look(now time.Duration) (nodes []int) {
	switch {
	case now >= l.lookAt:
		if l.slip >= slipLimit {
			l.slip = 0
		}
		l.slowUntil = now + slowSpell
		l.lookAt = max(now+(now-l.heardAt)*2/5, l.heardAt+l.Stretch(firstLook))
		nodes = l.others.next(l.node)
		if l.halt.beginRound(now); l.mayBeInShortHalt(now) && len(nodes) > 0 {
			nodes = append(nodes, l.node)
		}
	case l.node != 0 && now >= l.homeAt:
		l.planLookHome(now)
		nodes = []int{0}
	}
	return nodes
}

// Prefers reports whether to move to a node that has answered as of a position. If so, the subscriber must move.
func (l *Lookout) Prefers(node int, asOf api.AsOf, now time.Duration) bool {
	if l.mayBeInShortHalt(now) && !asOf.Stale && asOf.Seq < l.head+lead {
		l.halt.noteLevel(node == l.node)
	}
	if node == l.node {
		return false
	}
	l.others.unanswered = 0
	switch {
	case l.Stays(now), now < l.lacksUntil[node] && now-max(l.heardAt, l.arrivingAt) < l.Stretch(firstLook):
		return false
	case asOf.Stale:
		if node != 0 || !l.starvesHome(asOf.Seq, now) && !l.losesGround(asOf.Seq, now) {
			return false
		}
		l.stayUntil = now + longestStay
		return true
	case node == 0 && !l.leftSlowEvents() && l.losesGround(asOf.Seq, now):
		return true
	case now-l.heardAt < l.Stretch(firstLook):
		if now < l.slowUntil && asOf.Seq >= l.furthest+lagLimit {
			l.outpacedBy(node, asOf.Seq, now)
			return false
		}
		return node == 0 && l.fruitful && now >= max(l.restUntil, l.Standby.shunnedUntil) && asOf.Seq >= l.head && !asOf.Slow
	case asOf.Seq < l.head+lead:
		return false
	case l.arrivingAt > l.heardAt && now-l.arrivingAt < l.Stretch(firstLook):
		l.outpacedBy(node, asOf.Seq, now)
		return false
	default:
		l.GaveUp()
		return true
	}
}

// Outrun reports whether the node has been late against the standby for long enough, or is stale and far behind it. If so, the subscriber must move there.
// The node is not to blame for an event whose bytes are arriving, or that has been too slow at another node too.
func (l *Lookout) Outrun(now time.Duration) (node int, outrun bool) {
	s := &l.Standby
	excused := l.Stays(now) || now < l.lacksUntil[s.other.node] || l.doublings > 0 || l.arrivingAt > l.heardAt && now-l.arrivingAt < firstLook
	if outrun = s.outrun(excused, now); outrun {
		l.GaveUp()
	}
	return s.other.node, outrun
}

// outpacedBy plans a move, after the next event, to a node that slow events have let get ahead to this seq.
func (l *Lookout) outpacedBy(node int, seq uint64, now time.Duration) {
	l.better, l.leaving, l.lags = node, now >= l.restUntil, l.furthest > 0 && seq >= l.furthest+worryingLag
}

// losesGround reports whether the subscriber is well behind, is not catching up, and has been overtaken by its nearest node, which is at the seq home.
// The last tells a thin link from a nearest node that is cut off, and so has nothing more to show.
func (l *Lookout) losesGround(home uint64, now time.Duration) bool {
	return l.furthest > 0 && max(home, l.head) >= l.furthest+lagLimit && l.pacedUntil < now && home > l.furthest
}

// starvesHome reports whether a subscriber that has just left its nearest node, which is at the seq home, is not catching up, while that still advances.
// Its own events may then be what keeps that node from ever overtaking it.
func (l *Lookout) starvesHome(home uint64, now time.Duration) bool {
	advances, visit := l.homeSeq > 0 && home > l.homeSeq, now-l.openedAt
	l.homeSeq = home
	lags := l.openedHead+uint64(visit/chain.PartialInterval) >= l.furthest+lagLimit && l.pacedUntil < now
	return advances && lags && visit < slowSpell && home+worryingLag > l.furthest
}

// Stays reports whether the subscriber keeps to its node although that is stale: it has lost ground elsewhere, or the whole chain has just stood still.
func (l *Lookout) Stays(now time.Duration) bool {
	if now < l.halt.until && now-l.heardAt < shortHalt {
		return true
	}
	return l.node == 0 && now < l.stayUntil && now-max(l.heardAt, l.arrivingAt) < stayPatience
}

func (l *Lookout) mayBeInShortHalt(now time.Duration) bool {
	return l.node == 0 && now-l.heardAt >= firstLook && now-l.heardAt < shortHalt
}
