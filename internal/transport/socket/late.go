package socket

import "time"

// A checkpoint is how much a socket had been given at some time, and how much of that it had begun to pass to the kernel.
type checkpoint struct {
	at           time.Time
	queued, sent int64
	// late says that some of the previous checkpoint's bytes had still not left.
	late bool
}

// muteShare is the part of the limit that is left to a client which has answered no ping, since its own buffers may hide the rest.
const muteShare = 5

// Late reports whether messages have lately waited longer than the limit to leave this host, in the outbox or in the kernel.
// It looks again only once in that time. It sees what waits at the other end only after WatchReading, and if that answers pings.
func (s *Socket) Late(now time.Time, limit time.Duration) bool {
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	overdue := s.echoOverdue(now, limit)
	if overdue && !s.echo.answered {
		overdue, limit = false, limit/muteShare
	}
	if before := o.checked; now.Sub(before.at) >= limit {
		unsent := int64(unsentBytes(s.wire.Conn))
		sent := s.wire.sent.Load()
		newer := sent - before.sent
		late := o.retired < before.queued || before.sent > 0 && unsent > newer+newer/4 // The kernel's count includes what TLS adds.
		o.checked = checkpoint{now, o.retired + int64(o.backlog), sent, late}
	}
	return overdue || o.checked.late
}
