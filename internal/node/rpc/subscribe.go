package rpc

import (
	"context"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/node/stream"
	"kestrel/internal/wait"
)

func newHub(s *server) *stream.Hub {
	health := func() (bool, time.Duration) {
		h := s.Node.Health()
		return h.current(), h.CurrentFor
	}
	return stream.NewHub(stream.Config{
		Replica: s.Replica, Feed: s.Replica.Feed, Health: health, Slow: func() bool { return s.Node.Health().Slow },
		Backlogs: &s.backlogs, Publishing: s.metrics.publish, Evictions: s.metrics.errors[api.CodeTooSlow], Trace: s.Trace,
		Limits: stream.Limits{
			Subscriptions: s.Limits.Subscriptions, Accounts: s.Limits.Accounts, ConnectionSubscriptions: s.Limits.ConnectionSubscriptions,
		},
	})
}

func (c *call) subscribe(p *api.SubscribeParams) *api.Error {
	if c.session == nil || len(c.ID) == 0 {
		return api.Errorf(api.CodeInvalidRequest, "a subscription needs a WebSocket, and a request with an id")
	}
	if _, refusal := c.server.kept(p.AfterEnd); refusal != nil {
		return refusal
	}
	c.session.subscriber.InCrowd = c.caller.source.isCrowd()
	s, err := c.session.subscriber.Subscribe(p)
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	} else if err != nil {
		return c.unreadable(err)
	}
	if refusal := s.Within(c.server.coverage(p)); refusal != nil {
		return refusal
	}
	s.Require(c.server.withVersionCheck(c.session.version, c.permit))
	// No event may overtake the answer, which in a batch waits for the other calls.
	c.answered = func() {
		if c.server.running.join() {
			go func() {
				defer c.server.running.leave()
				s.CatchUp(c.server.stopping)
			}()
		}
	}
	id, start := s.Opened()
	reply := func() *api.Error {
		head := c.server.Replica.Tip(chain.Provisional)
		return c.reply(api.Subscription{Subscription: id, Cursor: start, Slot: head.Slot, AsOf: c.asOf(head.Position())})
	}
	seq, top, suspect := s.Unchecked()
	if top == nil {
		return reply()
	}
	refuse := func(refusal *api.Error) *api.Error {
		c.answered = nil
		c.session.subscriber.Unsubscribe(id)
		return refusal
	}
	// The answer waits for this, since a client soon leaves a subscription that is silent.
	if refusal := c.detach(keptWait, func(ctx context.Context) *api.Error {
		hash, answered := c.server.hashBefore(ctx, c.paths(), seq, top, suspect)
		if c.look(); !answered {
			return refuse(api.Errorf(api.CodeOverloaded, "this node must ask its upstream about the cursor, and has had no answer").After(retryHint))
		}
		s.Check(hash, suspect)
		return reply()
	}); refusal != nil {
		return refuse(refusal)
	}
	return nil
}

// hashBefore returns the hash at a seq of the chain that ends with a header, or zero if the upstreams lack it.
// It returns false if they have not said before the context ends. Unless the cursor is suspect, it waits only for its turn to ask:
// an upstream of an earlier build will never answer, and that must not hide an ordinary gap for ever.
func (s *server) hashBefore(ctx context.Context, turn limit.Nested, seq uint64, top *chain.Header, suspect bool) (_ chain.Hash, answered bool) {
	if seq == top.Seq {
		return top.Hash, true
	}
	if s.Kept == nil {
		return chain.Hash{}, true
	}
	for first := true; first || wait.For(ctx, keptWait/10); first = false {
		kept, err := s.keptInTurn(ctx, turn, seq, top)
		if kept != nil {
			return kept.Hash, true
		}
		// A later try has only what is left of the time, so its end is no sign of a silent upstream.
		busy := err != nil && (err.Code == api.CodeOverloaded || err.Code == api.CodeRateLimited || !first && ctx.Err() != nil)
		if err == nil || !suspect && !busy {
			return chain.Hash{}, true
		}
	}
	return chain.Hash{}, false
}

func (c *call) unsubscribe(p *api.UnsubscribeParams) *api.Error {
	if c.session == nil || !c.session.subscriber.Unsubscribe(p.Subscription) {
		return api.Errorf(api.CodeInvalidParams, "this connection has no subscription %d", p.Subscription)
	}
	return c.reply(true)
}
