package rpc

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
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

	// hush is nil unless it is quiet.
	hush *hush

	// Until it is live: what it was last told.
	told   *notice
	cursor replica.Cursor
}

func (c *call) subscribe(p *api.SubscribeParams) *api.Error {
	if c.session == nil || len(c.ID) == 0 {
		return api.Errorf(api.CodeInvalidRequest, "a subscription needs a WebSocket, and a request with an id")
	}
	filter, err := newFilter(p)
	if err != nil {
		return err
	}
	cursor, head, err := c.startOf(p)
	if err != nil {
		return err
	}
	start := startingAt(cursor, head, !c.health.current())
	s := &subscription{filter: filter, session: c.session, told: start, cursor: cursor}
	if p.Quiet {
		s.hush = &hush{owed: cursor.Head(), stale: start.event.Stale, spokeAt: start.at}
	}
	if err := c.server.hub.add(s); err != nil {
		return err
	}
	s.head = fmt.Appendf(nil, `{"jsonrpc":"2.0","method":%q,"params":{"subscription":%d,"event":`, api.MethodEvent, s.id)
	// No event may overtake the answer, which in a batch waits for the other calls.
	c.answered = func() {
		if c.server.running.join() {
			go func() {
				defer c.server.running.leave()
				s.catchUp(c.server)
			}()
		}
	}
	return c.reply(api.Subscription{Subscription: s.id, Cursor: start.event.Cursor, AsOf: c.server.asOf(&c.health)})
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
		if more := s.pull(from); more {
			continue
		}
		retry := from.hub.join(s)
		if retry == nil {
			return
		}
		select {
		case <-retry:
			s.reassure(from)
		case <-from.stopping.Done():
		}
	}
}

// pull waits for a turn, and uses it to go as far as the client will read. Short turns for
// all would be fairer, but a crowd would then move more slowly than the chain, for ever.
func (s *subscription) pull(from *server) (more bool) {
	turns := from.hub.shortTurns
	if s.cursor.Head()+shortBacklog < from.Replica.Tips().Shown.Seq {
		turns = from.hub.longTurns
	}
	if !turns.take(func() bool { return s.reassure(from) }) {
		return true
	}
	defer turns.give()
	for range stepsPerTurn {
		step, ok := from.Replica.Next(s.cursor)
		if !ok {
			return false
		}
		health := from.Node.Health()
		n := s.told.then(&step, !health.current())
		s.tell(n, s.scan(n.frames))
		if s.cursor = step.Cursor; s.session.socket.Backlog() > socket.Allowance {
			break
		}
	}
	return true
}

// reassure sends a heartbeat, if one is due, to a subscription that is getting nowhere: it is waiting
// for a turn, or has seen more than this node has. Either way this node is not current for it.
func (s *subscription) reassure(from *server) (stillWanted bool) {
	health := from.Node.Health()
	due := time.Since(s.told.at) >= heartbeatAfter || !health.current() && !s.told.event.Stale
	if due && !s.session.socket.Full() {
		s.tell(s.told.repeat(api.EventHeartbeat, true), nil)
	}
	return !s.removed.Load() && from.stopping.Err() == nil
}

// tell sends a notice that is for this subscription alone.
func (s *subscription) tell(n *notice, matches []match) {
	s.send(n, n.body(s.signed, matches), len(matches) > 0)
	s.told = n
}

func (s *subscription) send(n *notice, body []byte, matched bool) {
	head := s.head
	if s.hush != nil {
		instead, skipped := s.hush.sift(n, matched)
		if instead == nil {
			return
		} else if instead != n {
			body = instead.bare(false)
		}
		if skipped > 0 {
			head, body = append(appendNumber(slices.Clip(head), `{"skipped":`, skipped), ','), body[len("{"):]
		}
	}
	s.session.socket.Send(head, body)
}
