package netem

import (
	"sync/atomic"
	"time"
)

// queueLimit is how much traffic a throttled link queues.
const queueLimit = 100 * time.Millisecond

// A queue is one direction of a node's link, which all its streams and datagrams share in
// order of arrival. It holds no data, only the time at which it will be empty. It lies in the
// shared file and takes no lock, so a node that is killed or paused cannot block the others.
type queue struct {
	// bitsPerSecond is zero unless the node is throttled.
	bitsPerSecond atomic.Int64
	all           backlog
	// datagrams is what the queue would hold if datagrams had half of the link to themselves.
	datagrams backlog
}

// cost returns how long so many bytes occupy the link.
func (q *queue) cost(size int) time.Duration {
	rate := q.bitsPerSecond.Load()
	if rate == 0 {
		return 0
	}
	return time.Duration(size) * 8 * time.Second / time.Duration(rate)
}

// addSegment queues a packet of a stream, and returns how long it takes to get through.
// It is never dropped. If the result is over queueLimit, the sender must wait for the excess.
func (q *queue) addSegment(now time.Time, size int) time.Duration {
	return q.all.add(now, q.cost(size))
}

// addDatagram queues a datagram, and returns how long it takes to get through, or false if it is dropped.
//
// Waiting streams refill the queue the instant that it has room, so it would never have any for
// a datagram. Real streams back off instead. To the same effect, a full queue still takes datagrams
// while they use less than half of the link, and puts them ahead of the streams that are waiting.
func (q *queue) addDatagram(now time.Time, size int) (time.Duration, bool) {
	cost := q.cost(size)
	if cost == 0 {
		return 0, true
	}
	withinShare := q.datagrams.length(now) < queueLimit
	if !withinShare && q.all.length(now) >= queueLimit {
		return 0, false
	}
	if withinShare {
		q.datagrams.add(now, 2*cost)
	}
	return min(q.all.add(now, cost), queueLimit+cost), true
}

// A backlog is work that drains in real time.
type backlog struct {
	emptyAt atomic.Int64 // in Unix nanoseconds
}

func (b *backlog) length(now time.Time) time.Duration {
	return time.Duration(max(b.emptyAt.Load()-now.UnixNano(), 0))
}

// add appends work, and returns how long it is until that is done.
func (b *backlog) add(now time.Time, work time.Duration) time.Duration {
	if work == 0 {
		return 0
	}
	for {
		before := b.emptyAt.Load()
		after := max(before, now.UnixNano()) + int64(work)
		if b.emptyAt.CompareAndSwap(before, after) {
			return time.Duration(after - now.UnixNano())
		}
	}
}
