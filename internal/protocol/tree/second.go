package tree

import (
	"slices"
	"time"

	"kestrel/chain"
)

// A node has two parents if its region has two to offer. Both send it the whole stream, and it takes each partial block and certificate from the first
// to bring it. So neither's stall, death or lie costs any time. The upstream is the one that gives the node its path, and takes its payments.
// A far neighbour is a second only while the parents are late, since the link between regions may shrink at any time.
const (
	// An upstream has failed once the second is a whole beat ahead. Less comes from where the proposer happens to be.
	outpaced = chain.PartialInterval
	// unfitFor is how long a second parent may be of no use, or a burden, before it is let go.
	unfitFor = 500 * time.Millisecond
	// secondWait lets those who need a place for their only stream take it first.
	secondWait = 3 * moveWait

	// Two streams over one link delay each other by the time that one takes to cross it. So a second is taken
	// only while that is under roomyWay. Beyond crowdedWay it is let go, and none is taken unforced for crowdedRest.
	roomyWay, crowdedWay = 10 * time.Millisecond, 25 * time.Millisecond
	crowdedRest          = time.Minute
)

// parents may hold nil.
func (n *Node) parents() [2]*neighbour { return [2]*neighbour{n.second, n.upstream} }

// rankParents makes the second the upstream if that has failed, and lets go of a second that is unfit.
func (n *Node) rankParents(now time.Duration) {
	if n.second == nil {
		return
	}
	if !n.second.delivered.beyond(n.upstream.delivered) || now < n.watch.since {
		n.watch.level = now
	}
	failed := now-n.watch.level > outpaced && !n.upstream.indispensable(now, n.progress, n.second) || n.second.outranks(now, n.upstream)
	if failed && !n.second.leadsThrough(n.id) {
		n.swap(now)
	}
	if n.second.status.Room < Crowded {
		// One that has come in need leaves a crowded node first, and then the others one by one.
		n.seatUntil = now + moveWait + time.Duration(n.id%16)*moveWait/8
	}
	if n.secondIsFit(now) {
		n.fitAt = now
	} else if now-n.fitAt > unfitFor {
		n.dismissSecond(now)
	}
}

func (n *Node) secondIsFit(now time.Duration) bool {
	second := n.second
	return second.toll() == 0 && second.keepsUp(now, n.progress) && second.delivered.Seq+1 >= n.progress.Head.Seq &&
		(second.sound(now) || !n.upstream.sound(now)) && // In a halt nobody is sound.
		second.independent(n.upstream, n.id) && now <= n.seatUntil && second.crossing() < crowdedWay && n.hasRoom(now)
}

// hasRoom reports whether nothing shows that the node's link is needed for the one stream.
func (n *Node) hasRoom(now time.Duration) bool {
	return n.deficit() <= catchingUp && !n.thin.holds(now) && now >= n.slow.until
}

// independent reports whether the neighbour gets its stream though the upstream stalls. One that follows
// the upstream too does, from its own second. The order of their ids keeps such nodes from relying on each other.
func (n *neighbour) independent(upstream *neighbour, self ID) bool {
	path, above := n.status.Path, upstream.status.Path
	if n.leadsThrough(self) || len(path) == 0 || len(above) == 0 {
		return false
	}
	return !slices.Contains(path, above[len(above)-1]) || path[len(path)-1] < self
}

// dismissSecond keeps the better of the two parents.
func (n *Node) dismissSecond(now time.Duration) {
	second := n.second
	if second == n.farSender() {
		n.slow.note(now, second.link)
	}
	if second.crossing() >= crowdedWay {
		n.secondAt = now + crowdedRest
	}
	switch {
	case second.leadsThrough(n.id):
	case (n.thin.holds(now) || now < n.slow.until) && second.ahead() && !n.upstream.ahead():
		n.swap(now) // However slow its way here is, the other has nothing to send.
	case !second.keepsUp(now, n.progress) || second.delivered.Seq+1 < n.upstream.delivered.Seq:
		second.candidate.faulted = now
	case !n.upstream.indispensable(now, n.progress, n.second) && n.offer(now, second) < n.offer(now, n.upstream):
		n.swap(now)
	}
	n.releaseSecond(now)
}

// indispensable reports whether to take the other in this one's place would make us stale.
func (n *neighbour) indispensable(now time.Duration, progress Progress, other *neighbour) bool {
	return n.keepsUp(now, progress) && n.outranks(now, other)
}

func (n *Node) swap(now time.Duration) {
	n.upstream, n.second = n.second, n.upstream
	n.watch.level, n.watch.moveAt = now, 0
	n.takePath()
}

// replaceUpstream keeps the old one as the second, if the present second depends on the new one.
func (n *Node) replaceUpstream(now time.Duration, next *neighbour) {
	old := n.upstream
	n.upstream = next
	if n.takePath(); !n.hasRoom(now) {
		n.releaseSecond(now)
	} else if old != nil && n.second != nil && !n.second.independent(n.upstream, n.id) {
		old, n.second = n.second, old
	}
	n.unfollow(now, old)
}

func (n *Node) releaseSecond(now time.Duration) {
	second := n.second
	if n.second = nil; second != nil && second.silent(now) {
		n.drop(now, second, faultRest, "it fell silent")
	} else {
		n.unfollow(now, second)
	}
}

// seekSecond takes a second parent before it is needed, or a better one. It takes only a place that is free.
func (n *Node) seekSecond(now time.Duration) {
	if n.asked != nil || now < n.secondAt || !n.upstream.sound(now) || n.upstream.crossing() >= roomyWay || !n.hasRoom(now) {
		return
	}
	// A second should not stall together with the upstream.
	cost := func(other *neighbour) time.Duration {
		return n.offer(now, other) + min(other.overlap(n.path), sharedPenalty)
	}
	best := n.second
	for _, other := range n.neighbours {
		// A second is seldom first, so a few milliseconds are not worth a change.
		matters := n.second == nil || other.slowness() < n.second.slowness() && cost(other)+sharedPenalty < cost(n.second)
		if matters && other.toll() == 0 && !n.Follows(other.link) && other.wouldTake(now, n.id, Spare) && other.sound(now) && other.keepsUp(now, n.progress) &&
			other.independent(n.upstream, n.id) && other.crossing() < roomyWay && (best == nil || cost(other) < cost(best)) {
			best = other
		}
	}
	if best != n.second {
		n.ask(now, best, Spare, "as a second parent")
		n.watch.beside = true
	}
}
