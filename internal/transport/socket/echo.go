package socket

import (
	"context"
	"sync/atomic"
	"time"
)

var echoPing = controlFrame(finalPing, nil, false)

// An echo times pings that travel behind the messages. So it sees those that wait in a proxy, or in the other end's kernel.
type echo struct {
	// listening says that Read waits for the other end. Otherwise an answer may have come, and lie unread.
	listening atomic.Bool

	// The outbox's lock guards these.
	wanted, open, answered bool
	askedAt                time.Time
	// quickest is the shortest wait for an answer, which is taken for the route's own.
	quickest time.Duration
}

// WatchReading lets Late ping the client, for one that may not notice by itself that it reads too slowly.
func (s *Socket) WatchReading() {
	s.outbox.mu.Lock()
	defer s.outbox.mu.Unlock()
	s.echo.wanted = true
}

// echoOverdue sends the next ping if that is due, and reports whether the last has waited longer than the limit. The outbox is locked.
func (s *Socket) echoOverdue(now time.Time, limit time.Duration) bool {
	e := &s.echo
	waited := now.Sub(e.askedAt)
	if e.wanted && !e.open && waited >= limit {
		e.open, e.askedAt = true, now
		s.outbox.queue = append(s.outbox.queue, message{control: echoPing})
		s.queued(0)
		return false
	}
	return e.open && waited > limit+min(e.quickest, limit) && e.listening.Load()
}

// hearPong takes any pong for the answer, since a client may answer only the latest of several pings.
func (s *Socket) hearPong(context.Context, []byte) {
	s.outbox.mu.Lock()
	defer s.outbox.mu.Unlock()
	if e := &s.echo; e.open {
		if took := time.Since(e.askedAt); !e.answered || took < e.quickest {
			e.quickest = took
		}
		e.open, e.answered = false, true
	}
}
