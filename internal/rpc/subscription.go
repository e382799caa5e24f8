package rpc

import (
	"fmt"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/replica"
	"kestrel/internal/socket"
)

// A subscription first catches up by pulling the feed itself, as fast as its
// client reads. Once it has been told what the hub has told, the hub takes over.
type subscription struct {
	*filter
	session *session
	id      uint64
	// head opens each of its notifications.
	head    []byte
	removed atomic.Bool
	// audience is nil until it is live. The hub's lock guards it.
	audience *audience

	// Until it is live: what it was last told, and when.
	cursor replica.Cursor
	told   api.Event
	toldAt time.Time
}

func (c *call) subscribe(p *api.SubscribeParams) *api.Error {
	if c.session == nil || len(c.ID) == 0 {
		return api.Errorf(api.CodeInvalidRequest, "a subscription needs a WebSocket, and a request with an id")
	}
	s := &subscription{session: c.session, toldAt: time.Now()}
	var err *api.Error
	if s.filter, err = newFilter(p); err != nil {
		return err
	}
	if s.cursor, s.told.Position, err = c.startOf(p); err != nil {
		return err
	}
	if err := c.server.hub.add(s); err != nil {
		return err
	}
	s.head = fmt.Appendf(nil, `{"jsonrpc":"2.0","method":%q,"params":{"subscription":%d,"event":`, api.MethodEvent, s.id)
	s.told.Cursor, s.told.Stale = api.Cursor(s.cursor.String()), !c.health.current()
	// No event may overtake the answer, which in a batch waits for the other calls.
	c.answered = func() {
		if c.server.running.join() {
			go func() {
				defer c.server.running.leave()
				s.catchUp(c.server)
			}()
		}
	}
	return c.reply(api.Subscription{Subscription: s.id, Cursor: s.told.Cursor, AsOf: c.server.asOf(&c.health)})
}

func (c *call) startOf(p *api.SubscribeParams) (replica.Cursor, chain.Position, *api.Error) {
	switch {
	case p.Cursor != "":
		cursor, err := replica.ParseCursor(string(p.Cursor))
		if err != nil {
			return cursor, chain.Position{}, api.Errorf(api.CodeInvalidParams, "that is not a cursor")
		}
		// The cursor may be on a branch that this node has never seen.
		return cursor, chain.Position{Seq: cursor.Head()}, nil
	case p.FromSeq != 0:
		cursor, err := c.server.Replica.CursorAt(p.FromSeq - 1)
		if err != nil {
			return cursor, chain.Position{}, c.unreadable(err)
		}
		return cursor, c.server.positionAt(cursor), nil
	}
	cursor := c.server.Replica.Start()
	return cursor, c.server.positionAt(cursor), nil
}

// positionAt names the head of a cursor that this node has just made.
func (s *server) positionAt(cursor replica.Cursor) chain.Position {
	header, err := s.Replica.Header(cursor.Head())
	if err != nil {
		return chain.Position{Seq: cursor.Head()} // It has been pruned since, so a reset comes next.
	}
	return header.Position()
}

func (c *call) unsubscribe(p *api.UnsubscribeParams) *api.Error {
	if c.session == nil || !c.server.hub.removeOne(c.session, p.Subscription) {
		return api.Errorf(api.CodeInvalidParams, "this connection has no subscription %d", p.Subscription)
	}
	return c.reply(true)
}

func (s *subscription) catchUp(from *server) {
	for s.session.socket.Drain(socket.Allowance) && !s.removed.Load() && from.stopping.Err() == nil {
		if s.pull(from) {
			continue
		}
		retry := from.hub.join(s)
		if retry == nil {
			return
		}
		select {
		case <-retry:
		case <-from.stopping.Done():
		}
		// If nothing has come for so long, the client has seen more than this node has.
		if health := from.Node.Health(); time.Since(s.toldAt) >= heartbeatAfter || !health.current() && !s.told.Stale {
			s.tell(heartbeat(s.told, true), nil)
		}
	}
}

// pull tells the subscription its next step, if there is one.
func (s *subscription) pull(from *server) bool {
	from.hub.turns <- struct{}{}
	defer func() { <-from.hub.turns }()
	step, ok := from.Replica.Next(s.cursor)
	if ok {
		health := from.Node.Health()
		n := noticeOf(&step, !health.current())
		s.tell(n, s.scan(n.frames))
		s.cursor = step.Cursor
	}
	return ok
}

func (s *subscription) tell(n *notice, matches []match) {
	s.session.socket.Send(s.head, n.body(s.signed, matches))
	remember(&s.told, &n.event)
	s.toldAt = time.Now()
}
