package stream

import (
	"crypto/sha256"
	"slices"
	"sync"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

const (
	// stretch is how many partial blocks a convoy holds at a time, and tells each member in one go.
	stretch = 10
	// A turn ends after stepsPerTurn reads of the feed, or once the riders have been told ridesPerTurn events and receipts.
	stepsPerTurn, ridesPerTurn = 2048, 1 << 19
)

// A rider is a subscription that waits for a turn, and can be taken along in another's meanwhile.
type rider struct {
	*Subscription
	// boarded is closed when a convoy takes it. That convoy owns the subscription until more says whether there is more to pull.
	boarded chan struct{}
	more    chan bool
}

// riders holds those that are waiting, by the head of their cursors.
type riders struct {
	mu     sync.Mutex
	byHead map[uint64]map[*rider]struct{}
}

func (w *riders) enter(s *Subscription) *rider {
	w.mu.Lock()
	defer w.mu.Unlock()
	r, head := &rider{s, make(chan struct{}), make(chan bool, 1)}, s.cursor.Head()
	if w.byHead[head] == nil {
		w.byHead[head] = map[*rider]struct{}{}
	}
	w.byHead[head][r] = struct{}{}
	return r
}

// leave withdraws a rider that entered at this head, unless it has boarded.
func (w *riders) leave(r *rider, head uint64) (left bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, left = w.byHead[head][r]
	if delete(w.byHead[head], r); len(w.byHead[head]) == 0 {
		delete(w.byHead, head)
	}
	return left
}

// board takes those whose heads are in the stretch that begins at first.
func (w *riders) board(first uint64) (boarded []*rider) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for head := first; head < first+stretch; head++ {
		for r := range w.byHead[head] {
			close(r.boarded)
			boarded = append(boarded, r)
		}
		delete(w.byHead, head)
	}
	return boarded
}

// A convoy is one turn at a backlog. It reads, matches and encodes each event once, for its leader and all the waiting subscriptions that it passes.
// If each of a crowd read the backlog alone, the others' would grow meanwhile, and the time would be exponential in their number.
type convoy struct {
	hub     *Hub
	riders  []*rider
	filters directory
	// read has the present stretch's steps, by the cursor that they follow. A nil one says that there is none yet.
	read         map[replica.Cursor]*sharedStep
	steps, rides int
}

// A sharedStep is a step with the work that has been done on it.
type sharedStep struct {
	replica.Step
	// stale is as of just before it was read.
	stale bool
	// matches is by the filter's key. If it is nil, each filter scans for itself.
	matches map[[sha256.Size]byte][][]match
	notices map[noticeKind]*notice
}

// noticeKind is all that differs between two subscriptions' notices of one step.
type noticeKind struct {
	headBefore           chain.Position
	stale, backlog, kept bool
}

// lead goes as far as the leader's client will read, and reports whether there is more for it to pull.
func (h *Hub) lead(leader *Subscription) (more bool) {
	c := &convoy{hub: h, filters: newDirectory(), read: map[replica.Cursor]*sharedStep{}}
	for arrived := true; arrived && c.steps < stepsPerTurn && c.rides < ridesPerTurn; clear(c.read) {
		first := leader.cursor.Head()
		for _, r := range h.waiting.board(first) {
			c.riders = append(c.riders, r)
			c.include(leader.filter)
			c.include(r.filter)
		}
		rides := c.rides
		arrived, more = c.carry(leader, first+stretch)
		c.rides = rides
		c.riders = slices.DeleteFunc(c.riders, func(r *rider) bool {
			stays, more := c.carry(r.Subscription, first+stretch)
			if !stays {
				r.more <- more
			}
			return !stays
		})
	}
	for _, r := range c.riders {
		r.more <- true
	}
	return more
}

func (c *convoy) include(f *filter) {
	if c.filters.byFilter[f.key] == nil {
		c.filters.gather(f)
	}
}

// carry tells a member all up to a partial block, unless it or the turn runs out first.
func (c *convoy) carry(s *Subscription, to uint64) (arrived, more bool) {
	for s.cursor.Head() < to {
		// The connection's other subscriptions may have filled it while this one waited.
		if c.steps >= stepsPerTurn || c.rides >= 2*ridesPerTurn || s.removed.Load() || s.subscriber.socket.Backlog() > socket.Allowance {
			return false, true
		}
		if !s.step(c) {
			return false, false
		}
	}
	return true, true
}

// next returns the event that follows a cursor, or nil.
func (c *convoy) next(cursor replica.Cursor) *sharedStep {
	if shared, found := c.read[cursor]; found {
		return shared
	}
	feed, stale := c.hub.config.Feed, c.hub.stale()
	step, ok := feed.Undone(cursor) // first, or a gap in the history would hide it
	if !ok {
		step, ok = feed.Next(cursor)
	}
	if c.read[cursor] = nil; ok {
		c.read[cursor] = c.share(step, stale)
	}
	return c.read[cursor]
}

func (c *convoy) share(step replica.Step, stale bool) *sharedStep {
	c.steps++
	shared := &sharedStep{Step: step, stale: stale, notices: map[noticeKind]*notice{}}
	if step.Frame != nil && len(c.filters.byFilter) > 0 {
		shared.matches = map[[sha256.Size]byte][][]match{}
		for _, a := range c.filters.match([]*chain.Frame{step.Frame}) {
			shared.matches[a.key], a.hits = a.hits, nil
		}
	}
	return shared
}

// notice returns the step's notice for a subscription that was last told another.
func (s *sharedStep) notice(told *notice, stale, backlog, kept bool) *notice {
	kind := noticeKind{told.head, stale, backlog, kept}
	if s.notices[kind] == nil {
		n := told.then(&s.Step, stale)
		n.backlog, n.event.Kept, s.notices[kind] = backlog, kept, n
	}
	return s.notices[kind]
}

func (s *sharedStep) passing(f *filter, frames []*chain.Frame) []match {
	if s.matches == nil {
		return f.scan(frames)
	}
	return merge(s.matches[f.key])
}
