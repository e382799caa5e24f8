package rpc

import (
	"errors"
	"time"

	"kestrel/api"
	"kestrel/internal/node/stream"
)

func newHub(s *server) *stream.Hub {
	health := func() (bool, time.Duration) {
		h := s.Node.Health()
		return h.current(), h.CurrentFor
	}
	return stream.NewHub(stream.Config{
		Replica: s.Replica, Health: health, Backlogs: &s.backlogs, Publishing: s.metrics.publish, Evictions: s.metrics.errors[api.CodeTooSlow],
		Limits: stream.Limits{
			Subscriptions: s.Limits.Subscriptions, Accounts: s.Limits.Accounts, ConnectionSubscriptions: s.Limits.ConnectionSubscriptions,
		},
	})
}

func (c *call) subscribe(p *api.SubscribeParams) *api.Error {
	if c.session == nil || len(c.ID) == 0 {
		return api.Errorf(api.CodeInvalidRequest, "a subscription needs a WebSocket, and a request with an id")
	}
	c.session.subscriber.InCrowd = c.caller.source.isCrowd()
	s, err := c.session.subscriber.Subscribe(p)
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	} else if err != nil {
		return c.unreadable(err)
	}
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
	return c.reply(api.Subscription{Subscription: id, Cursor: start, AsOf: c.asOfHead()})
}

func (c *call) unsubscribe(p *api.UnsubscribeParams) *api.Error {
	if c.session == nil || !c.session.subscriber.Unsubscribe(p.Subscription) {
		return api.Errorf(api.CodeInvalidParams, "this connection has no subscription %d", p.Subscription)
	}
	return c.reply(true)
}
