// Package transit keeps the payments that a node has passed on towards their lane's owner,
// until the answer comes back. Each gets exactly one reply, whatever becomes of the link.
// At the owner, it remembers what was decided, so that a request which arrives twice is decided once.
//
// It touches only the clock. Sending is its caller's.
package transit

import (
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/admission"
)

// Each node waits longer than the one that it has passed a payment to, so that only a fault leaves an outcome unknown.
const (
	// ForwardTimeout is how long a validator waits for a lane's owner: its longest hold, and as long again for the way there and back.
	// A burst needs several round trips to pass a connection that was idle.
	ForwardTimeout = 2 * admission.LongestHold
	// ForwardSweep is how often it looks for payments that have waited so long.
	ForwardSweep = 250 * time.Millisecond
	// SubmitTimeout is how long a read node waits for its upstream: all of that, and another round trip.
	SubmitTimeout = ForwardTimeout + ForwardSweep + 250*time.Millisecond
)

// WalletTimeout is how long a node lets a wallet wait for a payment that it has passed on. It leaves a round trip before
// the libraries take the node for dead. A table may wait longer, for a client whose burst is still being answered.
const WalletTimeout = 1350 * time.Millisecond

// A Reply takes a lane's acceptance, or an error. It does not block.
type Reply func(api.Acceptance, *api.Error)

// Within returns a Reply that stands in for r. If that is not called in time, r is told that the outcome is unknown.
func (r Reply) Within(patience time.Duration) Reply {
	overdue := time.AfterFunc(patience, r.giveUp)
	return func(acceptance api.Acceptance, err *api.Error) {
		if overdue.Stop() {
			r(acceptance, err)
		}
	}
}

func (r Reply) giveUp() {
	r(api.Acceptance{}, api.Errorf(api.CodeOutcomeUnknown, "the payment was passed on, but no answer came back"))
}

// A Table holds replies under the keys that their answers will name. It is safe for concurrent use.
type Table[Key comparable] struct {
	limit    int
	patience time.Duration

	mu      sync.Mutex
	waiting map[Key]entry
	// slowAt is when an answer last came for a payment that had used up half of its patience.
	slowAt time.Time
}

type entry struct {
	payment *chain.Payment
	reply   Reply
	since   time.Time
}

// NewTable returns a table in which at most limit payments wait, each for the patience and until the next Expire.
func NewTable[Key comparable](limit int, patience time.Duration) *Table[Key] {
	return &Table[Key]{limit: limit, patience: patience, waiting: map[Key]entry{}}
}

// Add takes on the reply to a payment that is about to be sent, under a new key. It reports false if the table is full.
func (t *Table[Key]) Add(key Key, payment *chain.Payment, reply Reply) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) >= t.limit {
		return false
	}
	t.waiting[key] = entry{payment, reply, time.Now()}
	return true
}

// Open returns the payments that have had no reply, among those with a wanted key.
func (t *Table[Key]) Open(wanted func(Key) bool) map[Key]*chain.Payment {
	t.mu.Lock()
	defer t.mu.Unlock()
	open := map[Key]*chain.Payment{}
	for key, e := range t.waiting {
		if wanted(key) {
			open[key] = e.payment
		}
	}
	return open
}

// Answer replies for a payment. It ignores a key that is unknown, or has had its reply.
func (t *Table[Key]) Answer(key Key, acceptance api.Acceptance, err *api.Error) {
	t.mu.Lock()
	e, ok := t.waiting[key]
	if delete(t.waiting, key); ok && time.Since(e.since) > t.patience/2 {
		t.slowAt = time.Now()
	}
	t.mu.Unlock()
	if ok {
		e.reply(acceptance, err)
	}
}

// Expire gives up on the payments that have waited too long, and returns how many are left.
//
// While slow answers keep arriving, the rest are probably queued behind those, and not lost. They then get twice the patience.
func (t *Table[Key]) Expire() (left int) {
	now := time.Now()
	return t.giveUp(func(e entry) bool {
		waited := now.Sub(e.since)
		return waited > 2*t.patience || waited > t.patience && now.Sub(t.slowAt) > t.patience/2
	})
}

// Abandon gives up on all of them, because no answer can come any more.
func (t *Table[Key]) Abandon() { t.giveUp(func(entry) bool { return true }) }

// giveUp never refuses: the lane may have the payment.
func (t *Table[Key]) giveUp(lost func(entry) bool) (left int) {
	var replies []Reply
	t.mu.Lock()
	for key, e := range t.waiting {
		if lost(e) {
			replies = append(replies, e.reply)
			delete(t.waiting, key)
		}
	}
	left = len(t.waiting)
	t.mu.Unlock()
	for _, reply := range replies {
		reply.giveUp()
	}
	return left
}
