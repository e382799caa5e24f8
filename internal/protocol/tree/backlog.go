package tree

import "time"

const (
	// longestWork is the most that decoding and executing one partial block excuses. Only a proposer's false outcome should use it up.
	longestWork = time.Second
	// A node whose partial blocks wait slowWork for it on average cannot keep the chain's pace. It is slow until they wait half as long.
	slowWork = 100 * time.Millisecond
)

// ownDelay is the node's own part in the wait for a partial block. No move shortens it, and each adds to it.
type ownDelay struct {
	// arrivals are when the first copy of each recent seq came.
	arrivals [32]struct {
		seq uint64
		at  time.Duration
	}
	// work averages the time from a partial block's arrival until it is the head.
	work time.Duration
	// overworked follows work, and stalling is the driver's word.
	overworked, stalling bool
}

func (o *ownDelay) slow() bool { return o.overworked || o.stalling }

func (o *ownDelay) begin(at time.Duration, seq uint64) {
	if slot := &o.arrivals[seq%uint64(len(o.arrivals))]; seq > slot.seq {
		slot.seq, slot.at = seq, at
	}
}

func (o *ownDelay) finish(now time.Duration, seq uint64) {
	work := 2 * slowWork
	if slot := &o.arrivals[seq%uint64(len(o.arrivals))]; slot.seq < seq {
		return // It came with a snapshot.
	} else if slot.seq == seq {
		work = min(work, now-slot.at)
	}
	o.work += (work - o.work) / 8
	o.overworked = o.work > slowWork || o.overworked && o.work > slowWork/2
}

// Stalling reports whether the host has lately kept the node from running for much of the time.
func (n *Node) Stalling(stalling bool) { n.own.stalling = stalling }

// Arrived reports when all of a partial block had come from a parent, however long it then waits to be decoded and
// executed. It comes for every copy. Unless the partial block is at or below our lock, the driver has checked the signature.
func (n *Node) Arrived(at time.Duration, link Link, tip Tip) {
	from := n.neighbour(link)
	if from == nil || !n.Follows(link) {
		return
	}
	if !n.progress.Lacks(from.delivered) {
		from.waitingSince = at
	}
	if from == n.second && !from.delivered.beyond(n.upstream.delivered) {
		n.watch.level = max(n.watch.level, at)
	}
	if from.delivered = tip; from == n.upstream && n.deficit() <= catchingUp {
		n.sightings.record(at, from, tip.Seq)
	}
	n.own.begin(at, tip.Seq)
}

// backlog returns how many partial blocks have come, and wait for the node itself.
func (n *Node) backlog(now time.Duration) (backlog uint64) {
	for _, from := range n.parents() {
		if from != nil && n.progress.Lacks(from.delivered) && now-max(from.waitingSince, n.advanced) < longestWork {
			backlog = max(backlog, from.delivered.Seq-min(from.delivered.Seq-1, n.progress.Head.Seq))
		}
	}
	return backlog
}

// deficit returns how many partial blocks the furthest neighbour has that have not come yet.
func (n *Node) deficit() (deficit uint64) {
	here := n.progress.Head.Seq + n.backlog(n.stepped)
	for _, neighbour := range n.neighbours {
		if seq := neighbour.status.Head.Seq; neighbour.ahead() && seq > here {
			deficit = max(deficit, seq-here)
		}
	}
	return deficit
}
