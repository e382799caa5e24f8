package socket

import (
	"sync"
	"time"
)

// slowMessage is longer than a message takes from its first byte to its last, unless the link holds it up.
const slowMessage = 10 * time.Millisecond

// An arrival watches the bytes of incoming messages, below TLS.
type arrival struct {
	mu sync.Mutex
	// began is when the first bytes came after the last whole message, and slowAt when any last came of a slow one.
	began, slowAt time.Time
}

func (a *arrival) note(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.began.IsZero() {
		a.began = now
	} else if now.Sub(a.began) >= slowMessage {
		a.slowAt = now
	}
}

func (a *arrival) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.began = time.Time{}
}

// Arriving returns when bytes last came of a message that was slow to arrive, or the zero time. Such a message holds up
// all that follow it, so the other end is not silent. Quick ones say nothing of why an answer is missing, and do not count.
func (s *Socket) Arriving() time.Time {
	a := &s.wire.arrival
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.slowAt
}
