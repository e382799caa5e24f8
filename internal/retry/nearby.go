package retry

import (
	"time"

	"kestrel/api"
)

// queuedAfter is how much longer than its read node a far node may take to answer, before the client takes its own way there for full. Distance alone explains less.
const queuedAfter = 80 * time.Millisecond

// Nearby keeps a purchase's questions at the wallet's nearest read node, although it had to be sent through a farther node.
// From afar a proof takes 2.5 KB, and in the read node's stream 25 bytes. So wallets that leave their read node when a thin link makes
// it stale take the link from its stream, and it never catches up.
//
// The zero value is ready for a purchase. Once that has left its read node, it does not return, so no one node can keep a receipt from it.
type Nearby struct {
	// queued says that the answer to the latest send was late. seq and stale are from the read node's latest word.
	queued, stale bool
	seq           uint64
	// The purchase came at since, and leaves at until.
	since, until time.Duration
	left         bool
}

// Takes reports whether to ask the read node about a send. That had its answer after wait, and meanwhile the read node told its status within roundTrip.
func (n *Nearby) Takes(status api.AsOf, roundTrip, wait, now time.Duration) bool {
	n.queued, n.stale, n.seq = wait-roundTrip > queuedAfter, status.Stale, status.Seq
	n.since, n.until = now, now+FinalityHold
	if n.queued {
		n.until = now + stayPatience
	}
	return !n.left && (n.queued || !status.Stale && !status.Slow)
}

// CatchesUp reports whether the read node is stale. The wallet then asks with while_stale, and does not hedge, since the lack of a receipt says nothing.
func (n *Nearby) CatchesUp() bool { return n.stale }

// Keeps takes an answer that fell short of the level, and reports whether to ask there again.
func (n *Nearby) Keeps(asOf api.AsOf, now time.Duration) bool {
	if n.queued && n.stale && asOf.Seq > n.seq {
		n.until = min(now+stayPatience, n.since+longestStay)
	}
	n.stale, n.seq = asOf.Stale, asOf.Seq
	n.left = n.left || now >= n.until || n.stale && !n.queued
	return !n.left
}

// Failed notes that the read node gave no useful answer.
func (n *Nearby) Failed() { n.left = true }
