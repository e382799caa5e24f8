package retry

import (
	"math"
	"time"
)

const (
	// queueLimit is how much longer than the quickest one a send may wait for its answer before its connection counts as slow.
	queueLimit = 300 * time.Millisecond
	// slowMemory is how long a connection still counts as slow after that. Otherwise it would take a new burst whenever it had drained.
	slowMemory = 2 * time.Second
	// A connection may hold as many sends as it has lately carried in the time that one may wait, and
	// this many more: a burst if it is well, and if it is slow just enough to find out when it has recovered.
	burstSends = 512
	fewSends   = 16
)

// Room says whether a connection should take another send.
type Room uint8

// The answers.
const (
	// Free means that it should.
	Free Room = iota
	// Busy means that it holds a burst, and will have room once answers come.
	Busy
	// BackedUp means that it is slow, and holds all that it can carry in time. Another node would serve the purchase sooner.
	BackedUp
	// Shut means that its node accepts nothing, and that another purchase has just tried it: see [Course.TakeTurn].
	Shut
)

// A Backlog bounds the sends that are queued on one connection, wherever they wait: in the client,
// in either kernel, in the network or at the node. It is not safe for concurrent use.
//
// A node reads a connection's sends in order. So an answer shows that all earlier sends have
// left the queue too, even if one of those is still waiting for a distant lane.
type Backlog struct {
	// sentAt has the times of the sends after the latest that was answered. The first of them has the number first.
	sentAt []time.Duration
	first  uint64
	// quickest is the shortest wait for an answer, or zero before the first.
	quickest time.Duration
	// carried counts the sends that have left the queue, and fades with their age. It is as of carriedAt.
	carried              float64
	carriedAt, slowUntil time.Duration
}

// Sent adds a send, and returns its number. The first is 0.
func (b *Backlog) Sent(now time.Duration) uint64 {
	b.sentAt = append(b.sentAt, now)
	return b.first + uint64(len(b.sentAt)-1)
}

// Answered takes note of any answer to the send with this number.
func (b *Backlog) Answered(number uint64, now time.Duration) {
	if number < b.first {
		return
	}
	b.noteDelay(now)
	count := int(number-b.first) + 1
	if wait := max(now-b.sentAt[count-1], 1); b.quickest == 0 || wait < b.quickest {
		b.quickest = wait
	}
	b.carried, b.carriedAt = b.carriedLately(now)+float64(count), now
	b.sentAt, b.first = b.sentAt[count:], number+1
}

// Room reports whether there is room for a send, beside so many others that are about to be made.
//
// A purchase that has failed before gets only half of a slow connection's room. The repeats of a
// refused crowd would otherwise keep it full, and other purchases would expire without ever having been sent.
func (b *Backlog) Room(coming int, repeat bool, now time.Duration) Room {
	if len(b.sentAt)+coming < fewSends {
		return Free
	}
	b.noteDelay(now)
	switch queued, carried := len(b.sentAt)+coming, int(b.carriedLately(now)); {
	case now < b.slowUntil && (queued >= carried+fewSends || repeat && queued >= carried/2+fewSends):
		return BackedUp
	case queued >= carried+burstSends:
		return Busy
	}
	return Free
}

func (b *Backlog) allowedWait() time.Duration { return b.quickest + queueLimit }

// noteDelay finds the connection slow if its queue is long and old. A few late sends may just be waiting for a distant lane.
func (b *Backlog) noteDelay(now time.Duration) {
	if len(b.sentAt) >= fewSends && now-b.sentAt[0] > b.allowedWait() {
		b.slowUntil = now + slowMemory
	}
}

// carriedLately is, at a steady rate, how many sends the connection carries in the time that one may wait.
func (b *Backlog) carriedLately(now time.Duration) float64 {
	return b.carried * math.Exp(-float64(max(now-b.carriedAt, 0))/float64(b.allowedWait()))
}
