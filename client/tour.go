package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"kestrel/api"
	"kestrel/internal/wait"
)

// A tour takes one operation from node to node until one of them serves it.
type tour struct {
	client *Client
	node   int
	// failures counts those since the last success, and last is the latest.
	failures int
	last     error
	// waited is the time spent waiting at stale nodes since the last pause. It counts towards the next.
	waited time.Duration
}

func (c *Client) tour() tour {
	c.mu.Lock()
	defer c.mu.Unlock()
	return tour{client: c, node: c.preferred}
}

// laps returns how many times every node has failed since the last success.
func (t *tour) laps() int { return t.failures / len(t.client.links) }

// recover does what an error asks for: it waits, or moves to the next node. It
// returns an error if there is no point in going on.
func (t *tour) recover(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), t.last)
	}
	t.last = err
	t.failures++
	var pause time.Duration
	refusal, answered := errors.AsType[*api.Error](err)
	// Waiting does not bring pruned history back, so one lap is enough.
	if answered && (refusal.Data.Retry == api.RetryNever || refusal.Code == api.CodePruned && t.laps() > 0) {
		return err
	}
	later := answered && refusal.Data.Retry == api.RetryLater
	if later {
		pause = time.Duration(min(refusal.Data.RetryAfterMS, 10_000)) * time.Millisecond
	}
	// A node that keeps saying "later" may be the only one with a problem.
	if (!later || t.failures%3 == 0) && !t.moveOn() {
		return ErrClosed
	}
	if pause == 0 && (later || t.failures%len(t.client.links) == 0) {
		pause, t.waited = max(25*time.Millisecond<<min(t.laps(), 4)-t.waited, 0), 0
	}
	// The jitter keeps a crowd that was turned away together from returning together.
	if !wait.For(ctx, pause+rand.N(pause/2+1)) {
		return errors.Join(ctx.Err(), err)
	}
	return nil
}

// moveOn reports whether the client is still open.
func (t *tour) moveOn() bool {
	t.node = t.client.passOver(t.node)
	return !t.client.isClosed()
}

// passOver spares later operations a node that has failed, and returns the next.
func (c *Client) passOver(node int) (next int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if next = (node + 1) % len(c.links); c.preferred == node {
		c.preferred = next
	}
	return next
}

// read runs a query until a node answers it, or all have failed three times.
func (c *Client) read(ctx context.Context, query func(*link) error) error {
	for t := c.tour(); ; {
		l, err := c.link(ctx, t.node)
		if err == nil {
			err = query(l)
		}
		if err == nil || t.laps() == 3 {
			return err
		}
		if err := t.recover(ctx, err); err != nil {
			return err
		}
	}
}
