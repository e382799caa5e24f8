package rpc

import "time"

const (
	// longestUnread is how long a send may wait unread once that has been usual for standingQueue. A burst passes sooner.
	longestUnread, standingQueue = 50 * time.Millisecond, 500 * time.Millisecond
	// A connection's queue is measured after each markEvery bytes, so a wallet's never is.
	markEvery = 16 << 10
)

// arrears tells when a connection's sends come faster than the node reads them. They then wait in the kernel,
// where admission cannot see them, until their clients send them again and make it worse.
//
// It times a mark through the kernel's queue, and then the next. As in CoDel, only a delay that lasts counts.
type arrears struct {
	unread func() int

	// untilMark is how many bytes are left before the mark, or the next look. waited is the mark's age, as of readAt.
	untilMark int
	marked    bool
	waited    time.Duration
	readAt    time.Time
	// standing is for how long the marks have been late, less the time for which they have not.
	standing time.Duration
}

// read notes a message, and reports whether its sends should be refused.
func (a *arrears) read(size int, now time.Time) (overdue bool) {
	elapsed := now.Sub(a.readAt)
	if a.readAt = now; a.marked {
		a.waited += min(elapsed, 2*longestUnread) // A pause of the process is no overload.
	} else {
		a.standing = max(a.standing-elapsed, 0)
	}
	late := a.waited > longestUnread
	overdue = late && a.standing+a.waited > standingQueue
	if a.untilMark -= size; a.untilMark > 0 {
		return overdue
	}
	if late {
		a.standing = min(a.standing+a.waited, 2*standingQueue)
	} else {
		a.standing = max(a.standing-a.waited, 0)
	}
	queued := a.unread() * 3 / 4 // Framing and TLS are no part of the messages, and the mark must be reached.
	a.untilMark, a.marked, a.waited = max(queued, markEvery), queued >= markEvery, 0
	return overdue
}
