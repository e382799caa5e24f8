package tree

import (
	"cmp"
	"time"
)

// SnapshotGain is how many partial blocks a snapshot must save. Short of
// that, replaying is quick enough and spares the node's clients a reset.
const SnapshotGain = 300

const (
	// lateAfter is how long another neighbour may be ahead, beyond what is usual, while the parents deliver nothing.
	lateAfter = 20 * time.Millisecond
	// When we are behind, the upstream must gain on the chain from one such period to the next.
	gainPeriod   = 400 * time.Millisecond
	loadingGrace = 2 * time.Second
	// lockPatience is how long an upstream may leave us stale for want of a lock, while another neighbour is sound.
	lockPatience = time.Second
	// wordPatience is the same for want of a current validator's word. At the end of a halt, that comes to all at about the same time.
	wordPatience = 200 * time.Millisecond
	// catchingUp is the deficit, in partial blocks, above which lateness is our own doing.
	catchingUp = 5

	answerTimeout = 250 * time.Millisecond
	maxRoundTrip  = time.Second
	refusalRest   = 500 * time.Millisecond
	faultRest     = 3 * time.Second
	// For this long, an upstream that failed us or was late costs faultPenalty more, however near it says it is.
	grudge = 15 * time.Second

	// A move that is not forced must save moveMargin, half of a hop, for all of moveWait.
	moveMargin = 4 * time.Millisecond
	moveWait   = 500 * time.Millisecond

	// Added to a delay, to steer the choice.
	crossingPenalty = 30 * time.Millisecond
	reservePenalty  = 30 * time.Millisecond
	slowPenalty     = 60 * time.Millisecond
	faultPenalty    = 100 * time.Millisecond
	snapshotPenalty = 300 * time.Millisecond
	unsoundPenalty  = 500 * time.Millisecond
)

// A debt is effort that has lately been spent, as the time at which it will be forgotten.
type debt time.Duration

func (d *debt) spend(now, cost time.Duration) { *d = debt(max(time.Duration(*d), now) + cost) }

func (d *debt) excess(now, allowed time.Duration) time.Duration {
	return max(time.Duration(*d)-now-allowed, 0)
}

// A watch is what we hold against the present upstream.
type watch struct {
	since time.Duration // from when it is answerable

	checked time.Duration // when the deficit was last compared
	deficit uint64

	// level is when it last had delivered as much as the second parent.
	level time.Duration
	// served is when a parent last had word from a current validator, or no other neighbour had.
	served time.Duration

	// moveAt is set while another neighbour looks better: if that lasts until then, we move.
	moveAt time.Duration

	// asked is when the last Follow was sent, need what it said, and beside whether the upstream was to stay.
	asked  time.Duration
	need   Need
	beside bool
	// roundTrip is that to whom it was sent, as it was then. By its echoes a neighbour can claim any, and so any patience.
	roundTrip time.Duration
}

func (n *Node) chooseUpstream(now time.Duration) {
	if n.asked != nil {
		if waited := now - n.watch.asked; waited <= answerTimeout+2*n.watch.roundTrip || waited <= crossingPatience && askedOnlyWayOut(n, now) {
			return
		}
		n.drop(now, n.asked, faultRest, "it did not answer")
	}
	if n.upstream == nil {
		if best := n.bestOffer(now, Urgent, false); best != nil {
			n.ask(now, best, Urgent, "no upstream")
		}
		return
	}
	if next := n.nextInTurn(now); next != nil && now >= n.watch.since {
		n.ask(now, next, Urgent, "the last one has had its turn, and this node is still behind")
		return
	}
	if n.watchCrossing(now); n.sharesCrossing(now) {
		return
	}
	if best := n.sounderNeighbour(now); best != nil {
		n.upstream.candidate.faulted = now
		n.ask(now, best, Urgent, "no parent has word from a current validator")
		n.watch.beside = true
		return
	}
	if n.late(now) {
		if best := n.bestOffer(now, Urgent, true); best != nil {
			n.replaceLate(now, best)
			return
		}
	}
	fault, mustBeAhead := "", true
	if n.losingGround(now) {
		fault = "was too slow"
	}
	if fault == "" && n.progress.Unlocked > staleUnlocked && now-max(n.locked, n.watch.since) > lockPatience {
		fault, mustBeAhead = "brought no certificates", false
	}
	if fault != "" {
		if best := n.bestOffer(now, Urgent, mustBeAhead); best != nil {
			n.upstream.candidate.faulted = now
			n.drop(now, n.upstream, faultRest, fault)
			n.ask(now, best, Urgent, "the last one "+fault)
		}
		return
	}
	n.improve(now)
	n.seekSecond(now)
}

// replaceLate asks a neighbour for what no parent has delivered. The upstream stays, since a needless second stream costs only bytes.
func (n *Node) replaceLate(now time.Duration, other *neighbour) {
	if other.status.Head.Seq > n.progress.Head.Seq+SnapshotGain { // It will send a snapshot, which only the upstream may.
		n.upstream.candidate.faulted = now
		n.ask(now, other, Urgent, "the upstream is late, and this node is far behind")
		return
	}
	if n.second != nil {
		n.second.candidate.faulted = now
	}
	n.ask(now, other, Urgent, "the upstream is late")
	n.watch.beside = true
}

// sounderNeighbour returns a sound neighbour, if the parents keep up without being current. Otherwise it returns nil. A validator with a slow disk does that.
func (n *Node) sounderNeighbour(now time.Duration) (best *neighbour) {
	if n.upstream.lapsed(now) && (n.second == nil || n.second.lapsed(now)) && now >= n.watch.since && n.deficit() <= catchingUp {
		best = n.bestOffer(now, Urgent, false)
	}
	if best == nil || !best.sound(now) {
		n.watch.served = now
	}
	if now-n.watch.served <= wordPatience {
		return nil
	}
	return best
}

// late reports whether a neighbour has shown a signed head that a parent should have delivered by now.
func (n *Node) late(now time.Duration) bool {
	if n.backlog(now) > 0 {
		return false
	}
	behind, active := n.View().behind, max(n.advanced, n.watch.since)
	timeout := lateAfter + n.upstream.late + max(n.upstream.crossing(), 0) // On a thin link, a needless second stream costs time.
	if n.second != nil {
		timeout = max(timeout, lateAfter+n.second.late)
	}
	if n.deficit() > catchingUp {
		active += silentAfter // history comes in fits and starts
	}
	if n.own.slow() {
		timeout += silentAfter // It may be in our own socket.
	}
	return behind != never && now-max(behind, active) > timeout
}

// losingGround reports whether we are behind, and no less so than a gainPeriod ago.
func (n *Node) losingGround(now time.Duration) bool {
	w, deficit := &n.watch, n.deficit()
	if deficit == 0 || now < w.since || n.backlog(now) > 1 {
		w.checked, w.deficit = now, 0
	}
	if now-w.checked < gainPeriod {
		return false
	}
	last := w.deficit
	w.checked, w.deficit = now, deficit
	return last > 1 && deficit >= last
}

// improve moves to a neighbour that has been clearly nearer for a while.
func (n *Node) improve(now time.Duration) {
	up, w := n.upstream, &n.watch
	need, reason := Better, "it is nearer"
	if up.status.Slow {
		need, reason = Urgent, "the upstream says that it is slow"
	}
	best := n.bestOffer(now, need, n.deficit() > catchingUp)
	if second := n.second; second != nil && n.fitAt == now && (best == nil || n.offer(now, second) <= n.offer(now, best)) {
		best = second
	}
	switch {
	case best == nil || now < w.since || n.turns.taken(best) > n.turns.taken(up) || !n.prefers(now, best):
		w.moveAt = 0
	case w.moveAt == 0 && (!n.thin.holds(now) || !n.leadsTheWay(now, best)):
		// The random part lets a crowd thin out one by one.
		w.moveAt = now + moveWait + time.Duration(n.random.Int64N(int64(moveWait)))
		if n.offer(now, best)+displacedBy < up.delay() {
			w.moveAt = now + moveWait/2
		}
	case now >= w.moveAt:
		w.moveAt = 0
		if up.late > displacedBy {
			up.candidate.faulted = now
		}
		if best == n.second {
			n.swap(now)
		} else {
			n.ask(now, best, need, reason)
		}
	}
}

// prefers reports whether to leave a working upstream for this neighbour. A node that is behind
// stays where it is, unless the move would spare the link between regions. That link may be the very trouble.
func (n *Node) prefers(now time.Duration, other *neighbour) bool {
	switch spares := other.toll() < n.upstream.toll(); {
	case n.deficit() > catchingUp:
		// A near validator that is behind too gets its history last of all, so the stream must not wait for that.
		stranded := n.upstream.toll() == 0 && !n.upstream.sound(now)
		return spares && n.leadsTheWay(now, other) || (spares || stranded) && other.sound(now)
	case spares && other.status.Cost >= n.upstream.delay() && (n.second == nil || other.status.Cost >= n.upstream.delay()+hopCost):
		// It could as well move to us, and both moves would make a loop. A node with a second parent can risk that to break a tie.
		return false
	default:
		return other.sound(now) && n.upstream.worthLeaving(n.offer(now, other))
	}
}

// worthLeaving reports whether a path of this cost would be clearly better than this upstream's.
func (n *neighbour) worthLeaving(offer time.Duration) bool {
	cost := n.delay() + n.toll() + n.slowness()
	if n.status.Room >= Crowded {
		cost += reservePenalty
	}
	return offer+moveMargin+cost/16 <= cost
}

// bestOffer returns the best neighbour that would take us and has something to give, or nil.
func (n *Node) bestOffer(now time.Duration, need Need, mustBeAhead bool) (best *neighbour) {
	for _, other := range n.neighbours {
		if n.Follows(other.link) || !other.wouldTake(now, n.id, need) {
			continue
		}
		if !other.ahead() && (mustBeAhead || !other.sound(now)) && !n.leadsTheWay(now, other) {
			continue
		}
		if best == nil || cmp.Or(n.turns.taken(other)-n.turns.taken(best), cmp.Compare(n.offer(now, other), n.offer(now, best))) < 0 {
			best = other
		}
	}
	return best
}

// offer returns what following the neighbour would cost.
func (n *Node) offer(now time.Duration, other *neighbour) time.Duration {
	cost := other.delay() + other.toll() + other.slowness()
	switch {
	case n.leadsTheWay(now, other):
		cost = 0 // However stale it is, what it has need not cross the distance again.
	case !other.sound(now):
		cost += unsoundPenalty
	}
	if other.status.Oldest > n.progress.Head.Seq+1 {
		cost += snapshotPenalty // our clients would get a reset
	}
	if now-other.candidate.faulted < grudge {
		cost += faultPenalty
	}
	if n.Follows(other.link) && other.status.Room < Crowded {
		return cost // The place that fills it is our own.
	}
	return cost + other.status.Room.penalty()
}

func (n *Node) ask(now time.Duration, other *neighbour, need Need, reason string) {
	n.asked, n.watch.asked, n.watch.need, n.watch.beside = other, now, need, false
	n.watch.roundTrip = min(other.best.roundTrip, maxRoundTrip)
	n.actions = append(n.actions, Action{Verb: Follow, Link: other.link, URL: other.candidate.url, Need: need, Reason: reason})
}
