package stream

import (
	"fmt"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

// A Subscriber is one connection's subscriptions.
type Subscriber struct {
	// InCrowd says that its source has many connections. Set it before Subscribe, on the same goroutine.
	InCrowd bool
	// Compact says that it takes receipts in the encoding of package compact. Set it likewise.
	Compact bool

	hub    *Hub
	socket *socket.Socket
	share  Share

	// The hub's lock guards these.
	subscriptions map[uint64]*Subscription
	weight        int
	lastID        uint64
}

// NewSubscriber returns a Subscriber whose events go to the socket. The caller must Close it.
func (h *Hub) NewSubscriber(to *socket.Socket, share Share) *Subscriber {
	return &Subscriber{hub: h, socket: to, share: share, subscriptions: map[uint64]*Subscription{}}
}

// Subscribe opens a subscription, which is silent until its CatchUp. The error is an *api.Error, or the replica's.
func (c *Subscriber) Subscribe(p *api.SubscribeParams) (*Subscription, error) {
	filter, refusal := newFilter(p, c)
	if refusal != nil {
		return nil, refusal
	}
	stale := c.hub.stale()
	cursor, head, err := c.hub.startOf(p)
	if err != nil {
		return nil, err
	}
	start := startingAt(cursor, head, stale)
	s := &Subscription{filter: filter, subscriber: c, told: start, cursor: cursor, opened: cursor.Locked(), afterEnd: p.AfterEnd}
	if p.Quiet {
		s.hush = &hush{owed: cursor.Head(), stale: start.event.Stale, spokeAt: start.at}
	}
	if refusal := c.hub.add(s); refusal != nil {
		return nil, refusal
	}
	s.head = fmt.Appendf(nil, `{"jsonrpc":"2.0","method":%q,"params":{"subscription":%d,"event":`, api.MethodEvent, s.id)
	return s, nil
}

// Unsubscribe ends a subscription, if the subscriber has it.
func (c *Subscriber) Unsubscribe(id uint64) (found bool) {
	c.hub.mu.Lock()
	defer c.hub.mu.Unlock()
	s, found := c.subscriptions[id]
	if found {
		c.hub.remove(s)
	}
	return found
}

// Close ends all of them.
func (c *Subscriber) Close() {
	c.hub.mu.Lock()
	defer c.hub.mu.Unlock()
	for _, s := range c.subscriptions {
		c.hub.remove(s)
	}
}

// Seen returns the seq of the partial block after which a subscription asks to begin, or 0 if it names none.
func Seen(p *api.SubscribeParams) uint64 {
	if cursor, err := replica.ParseCursor(string(unmarked(p.Cursor))); err == nil {
		return cursor.Head()
	}
	return max(p.FromSeq, 1) - 1
}

// OnOtherBranch reports whether a subscription's cursor is ahead of the shown chain or beside it, and not merely older than the history.
func (h *Hub) OnOtherBranch(p *api.SubscribeParams) bool {
	cursor, err := replica.ParseCursor(string(unmarked(p.Cursor)))
	return err == nil && cursor.Head() >= h.config.Replica.Tips().Oldest && h.config.Feed.Lacks(cursor)
}

func (h *Hub) startOf(p *api.SubscribeParams) (replica.Cursor, chain.Position, error) {
	switch {
	case p.Cursor != "":
		cursor, err := replica.ParseCursor(string(unmarked(p.Cursor)))
		if err != nil {
			return cursor, chain.Position{}, api.Errorf(api.CodeInvalidParams, "that is not a cursor")
		}
		// The cursor may be on a branch that this node has never seen.
		return cursor, chain.Position{Seq: cursor.Head()}, nil
	case p.FromSeq != 0:
		cursor, err := h.config.Feed.CursorAt(p.FromSeq - 1)
		if err != nil {
			return cursor, chain.Position{}, err
		}
		return cursor, h.positionAt(cursor), nil
	}
	cursor := h.config.Feed.Start()
	return cursor, h.positionAt(cursor), nil
}

// positionAt names the head of a cursor that this node has just made.
func (h *Hub) positionAt(cursor replica.Cursor) chain.Position {
	header, err := h.config.Replica.Header(cursor.Head())
	if err != nil {
		return chain.Position{Seq: cursor.Head()} // It has been pruned since, so a reset comes next.
	}
	return header.Position()
}
