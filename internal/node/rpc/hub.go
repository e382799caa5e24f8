package rpc

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// An audience is the live subscriptions that have the same filter, and so get the same bytes.
type audience struct {
	*filter
	members map[*subscription]struct{}
	// matches belong to the notice being published. served is hub.published once they have been sent.
	matches []match
	served  uint64
}

type audiences map[*audience]struct{}

// The hub pulls the feed once for all live subscriptions: those whose cursor is its own.
type hub struct {
	server *server
	// These are for subscriptions that are not live yet, by the length of their backlog.
	shortTurns, longTurns turns

	mu sync.Mutex
	// told is what the live subscriptions were last told.
	told      *notice
	cursor    replica.Cursor
	published uint64
	// rested is closed when the hub next has nothing more to pull.
	rested chan struct{}

	subscriptions, weight int // live or not
	byFilter              map[[sha256.Size]byte]*audience
	byAccount             map[chain.Address]audiences
	scanning              audiences // those that byAccount cannot find
}

func newHub(s *server) *hub {
	h := &hub{
		server: s, shortTurns: newTurns(), longTurns: newTurns(), rested: make(chan struct{}),
		byFilter: map[[sha256.Size]byte]*audience{}, byAccount: map[chain.Address]audiences{}, scanning: audiences{},
	}
	h.cursor = s.Replica.Start()
	h.told = startingAt(h.cursor, s.positionAt(h.cursor), false)
	return h
}

func (h *hub) run(ctx context.Context) {
	look := time.NewTimer(healthPoll)
	defer look.Stop()
	for rest := healthPoll; ; {
		changed := h.server.Replica.Changed()
		for h.advance() && ctx.Err() == nil {
		}
		look.Reset(rest)
		select {
		case <-ctx.Done():
			return
		case <-changed:
			// While the chain flows and the node is far from stale, the next change comes before the next look.
			rest = min(max(h.server.Node.Health().CurrentFor, healthPoll), longestRest)
		case <-look.C:
			rest = healthPoll
		}
	}
}

// advance publishes the feed's next step if there is one, and else a heartbeat if one is due.
func (h *hub) advance() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	step, ok := h.server.Replica.Next(h.cursor)
	health := h.server.Node.Health()
	stale := !health.current()
	if ok {
		h.publish(h.told.then(&step, stale))
		h.cursor = step.Cursor
		return true
	}
	if stale != h.told.event.Stale || time.Since(h.told.at) >= heartbeatAfter {
		h.publish(h.told.repeat(api.EventHeartbeat, stale))
	}
	close(h.rested)
	h.rested = make(chan struct{})
	return false
}

// publish serves those with receipts first: a shopper may be standing at their till.
func (h *hub) publish(n *notice) {
	h.published++
	for _, a := range h.match(n.frames) {
		h.serve(a, n)
	}
	for _, a := range h.byFilter {
		if a.served != h.published {
			h.serve(a, n)
		}
	}
	h.told = n
	h.server.metrics.publish.Observe(time.Since(n.at).Seconds())
}

// match gives each audience its receipts, and returns those that got any.
func (h *hub) match(frames []*chain.Frame) (matched []*audience) {
	offer := func(account chain.Address, m match) {
		for a := range h.byAccount[account] {
			if len(a.matches) == 0 {
				matched = append(matched, a)
			} else if a.matches[len(a.matches)-1] == m {
				continue // It follows both payer and payee.
			}
			a.matches = append(a.matches, m)
		}
	}
	for _, frame := range frames {
		for i := 0; i < len(frame.Receipts) && len(h.byAccount) > 0; i++ {
			offer(frame.Receipts[i].Payee, match{frame, i})
			offer(frame.Receipts[i].Payer, match{frame, i})
		}
	}
	for a := range h.scanning {
		if a.matches = a.scan(frames); len(a.matches) > 0 {
			matched = append(matched, a)
		}
	}
	return matched
}

func (h *hub) serve(a *audience, n *notice) {
	var body []byte
	for member := range a.members {
		if member.session.socket.Full() {
			h.evict(member)
			continue
		}
		if body == nil {
			body = n.body(a.signed, a.matches)
		}
		member.send(n, body, len(a.matches) > 0)
	}
	a.matches, a.served = nil, h.published
}

// evict ends a subscription whose client is not keeping up. The word goes
// behind all that is queued for it, so its cursor is that of the event before.
func (h *hub) evict(s *subscription) {
	h.remove(s)
	h.server.metrics.errors[api.CodeTooSlow].Inc()
	n := h.told.repeat(api.EventEnded, h.told.event.Stale)
	n.event.Error = api.Errorf(api.CodeTooSlow, "this connection fell too far behind: resume from the cursor").After(retryHint)
	n.event.Error.Data.AsOf = &api.AsOf{Position: n.head, Stale: n.event.Stale}
	s.tell(n, nil)
}

// add counts a new subscription, which is not live yet, and gives it an id.
func (h *hub) add(s *subscription) *api.Error {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch limits := &h.server.Limits; {
	case len(s.session.subscriptions) >= limits.ConnectionSubscriptions:
		return api.Errorf(api.CodeTooManySubscriptions, "a connection may have %d subscriptions", limits.ConnectionSubscriptions)
	case h.subscriptions >= limits.Subscriptions:
		return api.Errorf(api.CodeTooManySubscriptions, "this node serves %d subscriptions", limits.Subscriptions)
	case h.weight+s.weight() > limits.Accounts:
		return api.Errorf(api.CodeTooManySubscriptions, "this node follows %d accounts", limits.Accounts)
	}
	h.subscriptions++
	h.weight += s.weight()
	s.session.lastID++
	s.id = s.session.lastID
	s.session.subscriptions[s.id] = s
	return nil
}

// join makes a subscription live if it has been told exactly what the hub has
// told. Otherwise it returns a channel that says when to try again.
func (h *hub) join(s *subscription) (retry <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.removed.Load() {
		return nil
	}
	if s.cursor != h.cursor {
		return h.rested
	}
	if stale := h.told.event.Stale; s.told.event.Stale != stale {
		s.tell(h.told.repeat(api.EventHeartbeat, stale), nil)
	}
	s.told = nil
	if s.audience = h.byFilter[s.key]; s.audience == nil {
		s.audience = h.gather(s.filter)
	}
	s.audience.members[s] = struct{}{}
	return nil
}

func (h *hub) gather(f *filter) *audience {
	a := &audience{filter: f, members: map[*subscription]struct{}{}}
	h.byFilter[f.key] = a
	if f.accounts == nil {
		h.scanning[a] = struct{}{}
	}
	for account := range f.accounts {
		if h.byAccount[account] == nil {
			h.byAccount[account] = audiences{}
		}
		h.byAccount[account][a] = struct{}{}
	}
	return a
}

// remove needs the lock held.
func (h *hub) remove(s *subscription) {
	s.removed.Store(true)
	h.subscriptions--
	h.weight -= s.weight()
	delete(s.session.subscriptions, s.id)
	a := s.audience
	if a == nil {
		return
	}
	if delete(a.members, s); len(a.members) > 0 {
		return
	}
	delete(h.byFilter, a.key)
	delete(h.scanning, a)
	for account := range a.accounts {
		if delete(h.byAccount[account], a); len(h.byAccount[account]) == 0 {
			delete(h.byAccount, account)
		}
	}
}

func (h *hub) removeOne(from *session, id uint64) (found bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, found := from.subscriptions[id]
	if found {
		h.remove(s)
	}
	return found
}

func (h *hub) removeAll(from *session) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range from.subscriptions {
		h.remove(s)
	}
}

func (h *hub) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.subscriptions
}
