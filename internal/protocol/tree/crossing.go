package tree

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A region without a current validator gets the chain across the distance. The link may have room for one stream and no more, and then
// every far neighbour looks better than the upstream, since a status is quicker than a partial block. The rules here keep it to one stream.
const (
	// crossingPatience is how long a stream over a full link may stall, while TCP repairs its losses.
	crossingPatience = 2 * time.Second
	// slowAfter is how long a far neighbour may have more and send nothing, before that is a sign of a slow way.
	slowAfter = 30 * time.Millisecond
	// thinMemory is how long the link counts as thin after it has last held us back.
	thinMemory = 15 * time.Second
)

// A thinLink is the belief that the link to other regions is what holds the node back.
type thinLink struct {
	until time.Duration
	// least is the smallest deficit in the period that ends at periodEnd, and before that of the period before.
	least, before uint64
	periodEnd     time.Duration
	// doubtUntil leaves time to try another upstream.
	doubtUntil time.Duration
}

// slowSigns show that the way from several far neighbours is slow. The cause is then our own link, and none of theirs.
type slowSigns struct {
	// from is the link that was last seen to be slow, at seenAt.
	from          Link
	seenAt, until time.Duration
}

func (s *slowSigns) note(now time.Duration, from Link) {
	if s.from != 0 && s.from != from && now-s.seenAt < crossingPatience {
		s.until = now + crossingPatience
	}
	s.from, s.seenAt = from, now
}

// watchCrossing notes a far neighbour that has had its time and sent nothing, and judges the link.
func (n *Node) watchCrossing(now time.Duration) {
	if from := n.farSender(); from != nil && now-max(n.advanced, n.watch.since) > slowAfter {
		n.slow.note(now, from.link)
	}
	n.thin.note(now, n.deficit(), now < n.slow.until && n.crossingUnderWay(now))
}

// farSender returns a neighbour in another region that streams to us and has more, or nil.
func (n *Node) farSender() *neighbour {
	for _, from := range n.parents() {
		if from != nil && from.toll() > 0 && from.ahead() {
			return from
		}
	}
	return nil
}

func (t *thinLink) holds(now time.Duration) bool { return now < t.until }

// note takes the link for thin once the node is behind although what it lacks is under way, by a way that has proved slow.
// But a slow upstream looks the same, so the belief is given up if the node stays behind and gains nothing.
func (t *thinLink) note(now time.Duration, deficit uint64, underWay bool) {
	if !t.holds(now) {
		if deficit > 1 && underWay && now >= t.doubtUntil {
			// The lag grows for the first period, until the validators and the shops have left the link to the stream.
			*t = thinLink{until: now + thinMemory, least: math.MaxUint64, before: math.MaxUint64, periodEnd: now + 2*crossingPatience}
		}
		return
	}
	if deficit > 1 {
		t.until = now + thinMemory
	}
	if now >= t.periodEnd-crossingPatience {
		t.least = min(t.least, deficit)
	}
	switch {
	case now < t.periodEnd:
	case t.before > 1 && t.least >= t.before:
		*t = thinLink{doubtUntil: now + unfitFor}
	default:
		t.least, t.before, t.periodEnd = deficit, t.least, now+crossingPatience
	}
}

// crossingUnderWay reports whether a far node has more for us and is sending it, or a near one does our fetching.
func (n *Node) crossingUnderWay(now time.Duration) bool {
	return n.upstream.fedFromAfar(now) || n.farSender() != nil
}

// sharesCrossing reports whether to stay with the upstream, because a second stream over a thin link would only slow the first.
func (n *Node) sharesCrossing(now time.Duration) bool {
	var patience time.Duration
	if n.crossingUnderWay(now) {
		patience = crossingPatience
	} else if n.upstream.toll() > 0 {
		patience = unsoundAfter // Its word that it has more may be waiting behind a large partial block.
	}
	history := n.deficit() > catchingUp && n.upstream.fedFromAfar(now) && now-n.advanced <= crossingPatience // on any link, that should cross once
	thin := n.thin.holds(now)
	asks := func(parent *neighbour) bool { // Two may be each other's second, so one of them must go first.
		return parent != nil && parent.nearReader() && !parent.silent(now) &&
			(parent == n.upstream || parent.fedFromAfar(now) || parent.status.Path[len(parent.status.Path)-1] < n.id)
	}
	if (asks(n.upstream) || asks(n.second)) && (thin || now < n.slow.until) {
		thin, patience = true, crossingPatience // It is as late as we are, and asks afar for both.
	}
	if !history && (!thin || now-max(n.advanced, n.watch.since) >= patience) {
		return false
	}
	best := n.bestOffer(now, Urgent, n.deficit() > 0)
	return best == nil || best.toll() > 0
}

// askedOnlyWayOut reports whether we have asked a far neighbour, and nobody else could give us more. A link that has just filled holds its answer up.
// To drop it for that would leave the region without a stream until it has rested, while the shops and wallets take the link.
func askedOnlyWayOut(n *Node, now time.Duration) bool {
	return n.asked.toll() > 0 && !slices.ContainsFunc(n.neighbours, func(other *neighbour) bool {
		return other != n.asked && !n.Follows(other.link) && other.ahead() && other.wouldTake(now, n.id, Urgent)
	})
}

// leadsTheWay reports whether we are behind, and the neighbour is a near node that is fed from afar and is further on.
// Of two that both fetch over a thin link and are level, the one with the lower id leads.
func (n *Node) leadsTheWay(now time.Duration, other *neighbour) bool {
	if !other.fedFromAfar(now) || n.deficit() <= catchingUp {
		return false
	}
	if !n.thin.holds(now) {
		return other.status.Head.Seq > n.progress.Head.Seq+1
	}
	lead, path := cmp.Compare(other.status.Head.Seq, n.progress.Head.Seq), other.status.Path
	return lead > 0 || lead == 0 && n.upstream != nil && n.upstream.toll() > 0 && len(path) > 0 && path[len(path)-1] < n.id
}
