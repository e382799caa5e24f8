package stream

import (
	"context"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/internal/limit"
	"kestrel/internal/node/monitor"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/replica"
)

// A Hub pulls the feed once for all live subscriptions: those whose cursor is its own.
type Hub struct {
	config Config
	// These are for subscriptions that are not live yet, by the length of their backlog.
	shortTurns, longTurns turns
	waiting               riders
	// advanced is when Run last began a step.
	advanced limit.LastSeen

	mu sync.Mutex
	// told is what the live subscriptions were last told.
	told      *notice
	cursor    replica.Cursor
	published uint64
	// rested is closed when the hub next has nothing more to pull.
	rested chan struct{}

	subscriptions, weight int // live or not
	directory             directory
}

// NewHub returns a Hub that has yet to Run.
func NewHub(config Config) *Hub {
	h := &Hub{
		config: config, shortTurns: newTurns(), longTurns: newTurns(), rested: make(chan struct{}), directory: newDirectory(),
		waiting: riders{byHead: map[uint64]map[*rider]struct{}{}},
	}
	h.advanced.Note()
	h.cursor = config.Feed.Start()
	h.told = startingAt(h.cursor, h.positionAt(h.cursor), false)
	return h
}

// Run serves the live subscriptions until the context ends.
func (h *Hub) Run(ctx context.Context) {
	look := time.NewTimer(healthPoll)
	defer look.Stop()
	for rest := healthPoll; ; {
		changed := h.config.Replica.Changed()
		for h.advance() && ctx.Err() == nil {
		}
		look.Reset(rest)
		select {
		case <-ctx.Done():
			return
		case <-changed:
			// While the chain flows and the node is far from stale, the next change comes before the next look.
			_, currentFor := h.config.Health()
			rest = min(max(currentFor, healthPoll), longestRest)
		case <-look.C:
			rest = healthPoll
		}
	}
}

// Stalled reports whether the live subscriptions have long had neither an event nor a heartbeat. It takes no lock.
func (h *Hub) Stalled() bool { return !h.advanced.Within(stalledAfter) }

// advance publishes the feed's next step if there is one, and else a heartbeat if one is due.
func (h *Hub) advance() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.advanced.Note()
	if ended := h.ended(); ended != nil {
		h.closeAll(ended)
		return false
	}
	wasStale := h.stale() // Health comes first, or a node that catches up would vouch for what was read before.
	if step, ok := h.config.Feed.Next(h.cursor); ok {
		h.publish(h.told.then(&step, wasStale || h.staleAt(step.Cursor)))
		h.cursor = step.Cursor
		return true
	}
	stale := wasStale || h.staleAt(h.cursor)
	if stale != h.told.event.Stale || time.Since(h.told.at) >= heartbeatAfter {
		h.publish(h.told.repeat(api.EventHeartbeat, stale))
	}
	close(h.rested)
	h.rested = make(chan struct{})
	return false
}

// publish serves those with receipts first: a shopper may be standing at their till.
func (h *Hub) publish(n *notice) {
	h.published++
	n.event.Slow = h.config.Slow != nil && h.config.Slow()
	for wave := range inWaves(h.directory.match(n.frames)) {
		bodies := make([][]byte, len(wave))
		parallel.For(len(wave), func(i int) {
			if a := wave[i]; a.hasRoom() {
				bodies[i] = n.body(a.filter, a.matches())
			}
		})
		for i, a := range wave {
			h.serve(a, n, bodies[i])
		}
	}
	for _, a := range h.directory.byFilter {
		if a.served != h.published {
			h.serve(a, n, nil)
		}
	}
	h.told = n
	h.config.Publishing.Observe(time.Since(n.at).Seconds())
	if h.config.Trace != nil && n.event.Type == api.EventPartial {
		h.config.Trace(monitor.Published, 0, n.event.Position.Seq, 0)
	}
}

// serve encodes the body if that is nil.
func (h *Hub) serve(a *audience, n *notice, body []byte) {
	for member := range a.members {
		if refusal := member.checkPermit(n, len(a.hits) > 0 || (h.published+uint64(a.key[0]))%permitInterval == 0); refusal != nil {
			h.remove(member)
			member.tell(h.told.closing(refusal, n.event.Stale), nil)
			continue
		}
		if member.subscriber.socket.Full() {
			h.evict(member, n.event.Stale)
			continue
		}
		if own := member.qualify(n); own != n {
			member.send(own, own.body(a.filter, a.matches()), len(a.hits) > 0)
			continue
		}
		if body == nil {
			body = n.body(a.filter, a.matches())
		}
		member.send(n, body, len(a.hits) > 0)
	}
	a.hits, a.served = nil, h.published
}

// evict ends a subscription whose client is not keeping up. The word goes
// behind all that is queued for it, so its cursor is that of the event before.
func (h *Hub) evict(s *Subscription, stale bool) {
	h.remove(s)
	h.config.Evictions.Inc()
	s.tell(h.told.closing(api.Errorf(api.CodeTooSlow, "this connection fell too far behind: resume from the cursor").After(resumeHint), stale), nil)
}

// add counts a new subscription, which is not live yet, and gives it an id.
func (h *Hub) add(s *Subscription) *api.Error {
	h.mu.Lock()
	defer h.mu.Unlock()
	limits, held := h.config.Limits, s.subscriber
	if len(held.subscriptions) >= fewSubscriptions || held.weight+s.weight() > fewAccounts {
		limits.Subscriptions, limits.Accounts = limits.Subscriptions-limits.Subscriptions/4, limits.Accounts-limits.Accounts/4
	} else if held.InCrowd {
		limits.Subscriptions, limits.Accounts = limits.Subscriptions-limits.Subscriptions/8, limits.Accounts-limits.Accounts/8
	}
	switch {
	case len(held.subscriptions) >= limits.ConnectionSubscriptions:
		return api.Errorf(api.CodeTooManySubscriptions, "a connection may have %d subscriptions", limits.ConnectionSubscriptions)
	case h.subscriptions >= limits.Subscriptions:
		return api.Errorf(api.CodeTooManySubscriptions, "this node serves %d subscriptions", limits.Subscriptions)
	case s.weight() > 0 && h.weight+s.weight() > limits.Accounts:
		return api.Errorf(api.CodeTooManySubscriptions, "this node follows %d accounts", limits.Accounts)
	}
	h.subscriptions++
	h.weight += s.weight()
	held.weight += s.weight()
	s.subscriber.lastID++
	s.id = s.subscriber.lastID
	s.subscriber.subscriptions[s.id] = s
	return nil
}

// join makes a subscription live if it has been told exactly what the hub has
// told. Otherwise it returns a channel that says when to try again.
func (h *Hub) join(s *Subscription) (retry <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.removed.Load() {
		return nil
	}
	if s.cursor != h.cursor {
		return h.rested
	}
	if !h.told.event.Stale && h.staleAt(h.cursor) { // After a pause, Run may not have had its turn yet.
		h.publish(h.told.repeat(api.EventHeartbeat, true))
	}
	if stale := h.told.event.Stale; s.told.event.Stale != stale {
		s.tell(h.told.repeat(api.EventHeartbeat, stale), nil)
	}
	s.told = nil
	h.directory.enter(s)
	return nil
}

// remove needs the lock held.
func (h *Hub) remove(s *Subscription) {
	s.removed.Store(true)
	h.subscriptions--
	h.weight -= s.weight()
	s.subscriber.weight -= s.weight()
	delete(s.subscriber.subscriptions, s.id)
	if s.audience != nil {
		h.directory.leave(s)
	}
}

// Held counts the subscriptions, and the accounts that they follow as Limits.Accounts does.
func (h *Hub) Held() (subscriptions, accounts int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.subscriptions, h.weight
}

func (h *Hub) stale() bool {
	current, _ := h.config.Health()
	return !current
}

// behind reports whether the node has much that a cursor has yet to be told.
func (h *Hub) behind(cursor replica.Cursor) bool {
	return cursor.Head()+mostLag < h.config.Replica.Tips().Shown.Seq
}

// staleAt judges a live stream that has reached a cursor. A current node does not make it current: with many subscribers it can fall behind.
func (h *Hub) staleAt(cursor replica.Cursor) bool { return h.stale() || h.behind(cursor) }
