package netem

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel/internal/wait"
)

// queueLimit is how much traffic a thin link queues.
const queueLimit = 100 * time.Millisecond

// A link joins a node to the other nodes, or a site to the other sites.
type link struct{ out, in queue }

// A queue is one direction of a link, which all its streams and datagrams share in
// order of arrival. It holds no data, only the time at which it will be empty. It lies in the
// shared file and takes no lock, so a node that is killed or paused cannot block the others.
type queue struct {
	// bitsPerSecond is zero unless the link is throttled or squeezed.
	bitsPerSecond atomic.Int64
	all           backlog
	// datagrams is what the queue would hold if datagrams had half of the link to themselves.
	datagrams backlog
}

func (q *queue) limited() bool { return q.bitsPerSecond.Load() != 0 }

// setRate changes the limit. The senders that were waiting for room lose their places: see awaitRoom.
func (q *queue) setRate(now time.Time, bitsPerSecond int64) {
	if bitsPerSecond == q.bitsPerSecond.Load() {
		return
	}
	for _, b := range []*backlog{&q.all, &q.datagrams} {
		b.emptyAt.Store(min(b.emptyAt.Load(), now.Add(queueLimit).UnixNano()))
	}
	q.bitsPerSecond.Store(bitsPerSecond)
}

// awaitRoom keeps a packet of a stream with its sender until its turn to enter a full queue. It reports false if the
// context ends, or if the rate changes meanwhile: then the packet must be queued anew, or it would wait for a link that is gone.
func awaitRoom(ctx context.Context, turn time.Time, rateChanged func() bool) bool {
	for left := time.Until(turn); left > 0; left = time.Until(turn) {
		if !wait.For(ctx, min(left, queueLimit/2)) || rateChanged() {
			return false
		}
	}
	return true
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
