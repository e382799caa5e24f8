package client

import (
	"context"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// canvassInterval is the time between two rounds, while the client is in use.
	canvassInterval = 5 * time.Second
	// canvassGrace is how much longer a round still counts. The next one ends by then, so a busy client never waits.
	canvassGrace = 2 * time.Second
)

// A canvass asks all of a client's nodes for their status, in rounds, and so learns of any restart that one of them has.
// Validators that a restart has removed can run on unaware, and nothing in their answers says so.
type canvass struct {
	mu sync.Mutex
	// round is the latest. due is the uptime at which to begin another, and until the one up to which the last to end counts.
	round      *errand
	due, until time.Duration
}

// canvass begins a round if one is due. It returns the round to wait for, or nil if a recent one has ended.
func (c *Client) canvass() *errand {
	if len(c.config.URLs) == 1 {
		return nil
	}
	r := &c.restarts
	r.mu.Lock()
	defer r.mu.Unlock()
	now := uptime()
	if now >= r.due {
		r.round, r.due = &errand{began: now, done: make(chan struct{})}, now+canvassInterval
		go c.askEveryNode(r.round)
	}
	if now < r.until {
		return nil
	}
	return r.round
}

// askEveryNode ends the round when all have answered or failed, or after two thirds of the client's patience, but within the grace. Later answers still count.
func (c *Client) askEveryNode(round *errand) {
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		_, _ = askAll(c.open, c, func(node int, _ *link) (api.Status, error) { return c.StatusOf(c.open, node) })
	}()
	select {
	case <-answered:
	case <-time.After(min(c.config.Patience*2/3, canvassGrace)):
	}
	c.restarts.mu.Lock()
	defer c.restarts.mu.Unlock()
	c.restarts.until = max(c.restarts.until, round.began+canvassInterval+canvassGrace)
	close(round.done)
}

// awaitCanvass returns once the client has lately asked all its nodes about restarts.
func (c *Client) awaitCanvass(ctx context.Context) error {
	if round := c.canvass(); round != nil {
		return round.wait(ctx)
	}
	return nil
}

// needsCanvass reports whether the answers to a method wait for that. A pursuit decides for itself, since a tap must not wait.
func needsCanvass(method string) bool {
	switch method {
	case api.MethodBalance, api.MethodBlock, api.MethodGovernance, api.MethodAct, api.MethodSend:
		return true
	}
	return false
}

// lastRestart returns the epoch of the latest restart that the client knows of, or 0.
func (c *Client) lastRestart() chain.Epoch {
	if restart := c.Network().LastRestart(); restart != nil {
		return restart.Epoch
	}
	return 0
}
