package socket

import (
	"context"
	"time"
)

// idleCheck is how often a socket looks whether it has written anything. It is silent for
// at most twice that, which is less than the 30 s after which the strictest common proxies close it.
const idleCheck = 12 * time.Second

// keepAlive pings the other end whenever the socket has been idle, until it is closed.
func (s *Socket) keepAlive() {
	s.outbox.mu.Lock()
	defer s.outbox.mu.Unlock()
	s.idle = time.AfterFunc(idleCheck, func() {
		if s.wasIdle() {
			ctx, cancel := context.WithTimeout(context.Background(), idleCheck)
			defer cancel()
			s.AwaitUnread(ctx)
		}
	})
}

// wasIdle reports whether nothing was written since the last call, and schedules the next.
func (s *Socket) wasIdle() bool {
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	select {
	case <-s.done:
		return false
	default:
	}
	s.idle.Reset(idleCheck)
	idle := !o.used && !o.writing
	o.used = false
	return idle
}
