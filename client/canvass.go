package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

const (
	// canvassInterval is the time between two rounds, while the client is in use.
	canvassInterval = 5 * time.Second
	// canvassGrace is how much longer a round still counts. The next one ends by then, so a busy client never waits.
	canvassGrace = 2 * time.Second
	// canvassLimit is the longest that a round waits for a busy node, and all that a node gains by always saying so.
	canvassLimit = 4 * time.Second
	// A busy node is asked again after the pause that it names, within these bounds.
	leastBusyPause, longestBusyPause = 100 * time.Millisecond, time.Second
)

// A canvass asks all of a client's nodes for their status, in rounds, and so learns of any restart that one of them has.
// Validators that a restart has removed can run on unaware, and nothing in their answers says so.
type canvass struct {
	mu sync.Mutex
	// round is the latest. due is the uptime at which to begin another, and until the one up to which the last to end counts.
	round      *errand
	due, until time.Duration
	// pausedUntil is the uptime at which the last pause for a busy node ends.
	pausedUntil time.Duration
}

// notePause keeps a round open while the client pauses for a busy node. That node is up, and may have a restart.
func (r *canvass) notePause(pause time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pausedUntil = max(r.pausedUntil, uptime()+pause)
}

func (r *canvass) endOfPauses() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pausedUntil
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
		go c.askEveryNode(r.round, now >= r.until)
	}
	if now < r.until {
		return nil
	}
	return r.round
}

// askEveryNode ends the round when all have answered or failed, or after two thirds of the client's patience, but within the grace. Later answers still count.
// For a new or idle client, which has no earlier round to go by, that time starts afresh after each pause for a busy node.
func (c *Client) askEveryNode(round *errand, first bool) {
	limit := round.began + canvassLimit
	answered, allAnswered := context.WithCancel(c.open)
	go func() {
		defer allAnswered()
		var all sync.WaitGroup
		for node := range c.config.URLs {
			all.Go(func() { c.askWhileBusy(node, limit) })
		}
		all.Wait()
	}()
	silence := min(c.config.Patience*2/3, canvassGrace)
	for left := silence; left > 0 && wait.For(answered, left) && first; {
		left = min(c.restarts.endOfPauses()+silence, limit) - uptime()
	}
	c.restarts.mu.Lock()
	defer c.restarts.mu.Unlock()
	c.restarts.until = max(c.restarts.until, round.began+canvassInterval+canvassGrace)
	close(round.done)
}

// askWhileBusy asks a node for its status, and again up to an uptime for as long as it says that it is busy.
func (c *Client) askWhileBusy(node int, limit time.Duration) {
	for least := leastBusyPause; ; least += leastBusyPause {
		_, err := c.StatusOf(c.open, node)
		refusal, ok := errors.AsType[*api.Error](err)
		if !ok || refusal.Code != api.CodeRateLimited && refusal.Code != api.CodeOverloaded && refusal.Code != api.CodeTooManyConnections {
			return
		}
		hint := min(refusal.Data.RetryAfterMS, longestBusyPause.Milliseconds()) + 1 // It was rounded down.
		pause := max(time.Duration(hint)*time.Millisecond, least)
		if uptime()+pause >= limit {
			return
		}
		if c.restarts.notePause(pause); !wait.For(c.open, pause) {
			return
		}
	}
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
