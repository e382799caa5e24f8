package tree

import "time"

const (
	// How long another neighbour may be ahead while the upstream delivers nothing. One that
	// still talks gets longer: it is probably repairing its own path, for its whole subtree.
	silentPatience  = 30 * time.Millisecond
	talkingPatience = 220 * time.Millisecond
	// One whose own path has long been dead has had that time already. It gets only what
	// distance can explain, or every level of a cut-off subtree would wait in turn.
	unsoundPatience = 100 * time.Millisecond
	// An upstream that delivers must also gain on the chain from one such period to the next.
	gainPeriod   = 400 * time.Millisecond
	loadingGrace = 2 * time.Second
	// lockPatience is how long an upstream may leave us stale for want of a lock, while another neighbour is sound.
	lockPatience = time.Second
	// catchingUp is the deficit, in partial blocks, above which lateness is our own doing.
	catchingUp = 5

	// When moving again and again does not help, the machine or the network is overloaded,
	// and moves only add to that. So each forced move is remembered for moveCost,
	// and each beyond freeMoves adds moveCost/moveDamping to the patience.
	moveCost    = 5 * time.Second
	freeMoves   = 2
	moveDamping = 20

	answerTimeout = 250 * time.Millisecond
	refusalRest   = 500 * time.Millisecond
	faultRest     = 3 * time.Second
	// For this long, an upstream that failed us is taken again only in need, however near it says it is.
	grudge = 15 * time.Second

	// A move that is not forced must save moveMargin, a little less than a hop, for all of moveWait.
	moveMargin = 6 * time.Millisecond
	moveWait   = 500 * time.Millisecond

	// Added to a delay, to steer the choice.
	reservePenalty  = 30 * time.Millisecond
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

	// moveAt is set while another neighbour looks better: if that lasts until then, we move.
	moveAt time.Duration

	asked time.Duration
}

func (n *Node) chooseUpstream(now time.Duration) {
	if n.asked != nil {
		if now-n.watch.asked <= answerTimeout+2*n.asked.best().roundTrip {
			return
		}
		n.drop(now, n.asked, faultRest, "it did not answer")
	}
	if n.upstream == nil {
		if best := n.bestOffer(now, true, false); best != nil {
			n.ask(now, best, true, "no upstream")
		}
		return
	}
	fault, mustBeAhead := n.fault(now), true
	if fault == "" && n.progress.Unlocked > staleUnlocked && now-max(n.locked, n.watch.since) > lockPatience {
		fault, mustBeAhead = "brought no certificates", false
	}
	if fault != "" {
		if best := n.bestOffer(now, true, mustBeAhead); best != nil {
			n.forced.spend(now, moveCost)
			n.upstream.candidate.faulted = now
			n.drop(now, n.upstream, faultRest, fault)
			n.ask(now, best, true, "the last one "+fault)
		}
		return
	}
	n.improve(now)
}

// fault says how the upstream is failing us. The only evidence is a signed head that we lack.
func (n *Node) fault(now time.Duration) string {
	up, w := n.upstream, &n.watch
	behind := n.View().behind
	if behind == never || now < w.since {
		w.checked, w.deficit = now, 0
		return ""
	}
	waited := now - max(behind, n.advanced, w.since) - n.forced.excess(now, freeMoves*moveCost)/moveDamping
	mute := now - max(up.heard, n.advanced)
	switch {
	case mute > silentAfter && waited > silentPatience, mute > 2*silentAfter && waited >= 0:
		return "fell silent"
	case waited > talkingPatience, waited > unsoundPatience && !up.sound(now) && !up.ahead():
		return "stopped delivering"
	case now-w.checked >= gainPeriod:
		last := w.deficit
		w.checked, w.deficit = now, n.deficit()
		if last > 1 && n.forced.excess(now, freeMoves*moveCost) == 0 && w.deficit >= last {
			return "was too slow"
		}
	}
	return ""
}

// deficit returns how many partial blocks the furthest neighbour is ahead.
func (n *Node) deficit() (deficit uint64) {
	for _, neighbour := range n.neighbours {
		if seq := neighbour.status.Head.Seq; neighbour.ahead() && seq > n.progress.Head.Seq {
			deficit = max(deficit, seq-n.progress.Head.Seq)
		}
	}
	return deficit
}

// improve moves to a neighbour that has been clearly nearer for a while.
func (n *Node) improve(now time.Duration) {
	up, w := n.upstream, &n.watch
	cost := up.delay()
	if up.status.Room >= Crowded {
		cost += reservePenalty
	}
	best := n.bestOffer(now, false, false)
	switch {
	case best == nil || !best.sound(now) || now < w.since || n.deficit() > catchingUp ||
		n.forced.excess(now, freeMoves*moveCost) > 0 ||
		n.offer(now, best)+moveMargin+cost/16 > cost:
		w.moveAt = 0
	case w.moveAt == 0:
		// The random part lets a crowd thin out one by one.
		w.moveAt = now + moveWait + time.Duration(n.random.Int64N(int64(moveWait)))
		if n.offer(now, best)+displacedBy < up.delay() {
			w.moveAt = now + moveWait/2
		}
	case now >= w.moveAt:
		w.moveAt = 0
		n.ask(now, best, false, "it is nearer")
	}
}

// bestOffer returns the best neighbour that would take us and has something to give, or nil.
func (n *Node) bestOffer(now time.Duration, urgent, mustBeAhead bool) (best *neighbour) {
	for _, other := range n.neighbours {
		if other == n.upstream || !other.measured() || other.silent(now) || other.leadsThrough(n.id) ||
			!other.status.Room.Admits(urgent) || now-other.refused < refusalRest {
			continue
		}
		if !other.ahead() && (mustBeAhead || !other.sound(now)) || !urgent && now-other.candidate.faulted < grudge {
			continue
		}
		if best == nil || n.offer(now, other) < n.offer(now, best) {
			best = other
		}
	}
	return best
}

// offer returns what following the neighbour would cost.
func (n *Node) offer(now time.Duration, other *neighbour) time.Duration {
	cost := other.delay()
	if other.status.Room != Open {
		cost += reservePenalty
	}
	if other.status.Oldest > n.progress.Head.Seq+1 {
		cost += snapshotPenalty // our clients would get a reset
	}
	if !other.sound(now) {
		cost += unsoundPenalty
	}
	return cost
}

func (n *Node) ask(now time.Duration, other *neighbour, urgent bool, reason string) {
	n.asked, n.watch.asked = other, now
	n.actions = append(n.actions, Action{Verb: Follow, Link: other.link, URL: other.candidate.url, Urgent: urgent, Reason: reason})
}
