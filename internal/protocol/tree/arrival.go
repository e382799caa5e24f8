package tree

import "time"

// longestWork is the most that decoding and executing one partial block excuses.
const longestWork = 250 * time.Millisecond

// An arrival tells the node's own work on a partial block from its upstream's lateness. No move shortens that work, and a race adds to it.
type arrival struct {
	// tip is the latest successor of the head whose bytes were all here, and at when they were.
	tip Tip
	at  time.Duration
	// work averages the time from there to the new head.
	work time.Duration
}

// Arrived reports that a partial block with a true signature is here, and has yet to be decoded and executed. The driver may leave out small ones.
func (n *Node) Arrived(now time.Duration, link Link, tip Tip) {
	if a := &n.arrival; n.Follows(link) && tip.Seq == n.progress.Head.Seq+1 && (tip.Seq != a.tip.Seq || tip.Term > a.tip.Term) {
		a.tip, a.at = tip, now
	}
}

func (a *arrival) inHand(now time.Duration, progress Progress) bool {
	return progress.Lacks(a.tip) && now-a.at < longestWork
}

// finish takes a new head, and returns when it arrived.
func (a *arrival) finish(now time.Duration, head Tip) time.Duration {
	var work time.Duration
	if a.tip == head {
		work = min(now-a.at, longestWork)
	}
	a.work += (work - a.work) / 8
	return now - work
}
