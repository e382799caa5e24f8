package tree

import "time"

const raceLength = 500 * time.Millisecond

// A race is a short time in which two neighbours stream to us, because the upstream was late. Whichever
// of them brought the latest head is the upstream. A needless race therefore costs bytes but no time,
// so a node can start one long before it could be sure that its upstream has failed.
type race struct {
	// second is the one that is not the upstream now, or nil if there is no race.
	second *neighbour
	ends   time.Duration
}

func (n *Node) judgeRace(now time.Duration) {
	second := n.race.second
	if second == nil || now < n.race.ends && !second.silent(now) {
		return
	}
	if second == n.farSender() {
		n.slow.note(now, second.link)
	}
	switch {
	case (n.thin.holds(now) || now < n.slow.until) && second.ahead() && !n.upstream.ahead() && !second.leadsThrough(n.id):
		n.swap(now) // However slow its way here is, the other has nothing to send.
	case !second.keepsUp(now, n.progress):
		second.candidate.faulted = now
	case second.leadsThrough(n.id) || n.upstreamOutranks(now, second):
	case second.outranks(now, n.upstream) || second.delay() < n.upstream.delay():
		n.swap(now) // both keep up, so who was first last time says little
	}
	n.endRace(now)
}

// upstreamOutranks reports whether the other could win a race only by making us stale.
func (n *Node) upstreamOutranks(now time.Duration, other *neighbour) bool {
	return n.upstream.keepsUp(now, n.progress) && n.upstream.outranks(now, other)
}

func (n *Node) swap(now time.Duration) {
	second := n.race.second
	n.race.second = n.upstream
	n.takeUpstream(now, second)
}

func (n *Node) endRace(now time.Duration) {
	loser := n.race.second
	if loser == nil {
		return
	}
	n.race = race{}
	if loser.silent(now) {
		n.drop(now, loser, faultRest, "it fell silent")
	} else {
		n.unfollow(now, loser)
	}
}
