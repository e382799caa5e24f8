package rpc

import (
	"context"
	"sync"
	"time"

	"kestrel/internal/wait"
)

// A credit is a token bucket that may be overdrawn. It gains its rate each second, and saves up at most a second's worth.
//
// A call's cost is known only step by step, and can be more than a modest rate. So any call may begin
// while something is left, and it is the later calls that wait for what it has overdrawn.
type credit struct {
	rate int

	mu sync.Mutex
	// spentUntil is the time up to which the rate has been used. It is in the future while the credit is overdrawn.
	spentUntil time.Time
}

// wait returns how long it is until one unit is there. It is not positive if one is.
func (c *credit) wait() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waitAt(time.Now())
}

func (c *credit) waitAt(now time.Time) time.Duration { return c.spentUntil.Add(c.worth(1)).Sub(now) }

// take spends the cost if at least one unit is there.
func (c *credit) take(cost int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.waitAt(now) > 0 {
		return false
	}
	c.spendAt(now, cost)
	return true
}

func (c *credit) spend(cost int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spendAt(time.Now(), cost)
}

func (c *credit) spendAt(now time.Time, cost int) {
	if full := now.Add(-time.Second); c.spentUntil.Before(full) {
		c.spentUntil = full
	}
	c.spentUntil = c.spentUntil.Add(c.worth(cost))
}

func (c *credit) worth(cost int) time.Duration {
	return time.Duration(cost) * time.Second / time.Duration(c.rate)
}

// await returns once a unit is there, or false if the context ends first.
func (c *credit) await(ctx context.Context) bool {
	for delay := c.wait(); delay > 0; delay = c.wait() {
		if !wait.For(ctx, delay) {
			return false
		}
	}
	return true
}

// waste counts calls that were unreadable, or over the rate.
func (c *caller) waste(calls int) {
	c.wasteful.Store(true)
	c.source.waste.spend(calls)
}

// pace holds a message back while its source has wasted too many calls, and returns false if the context ends first.
// It spares the single calls of connections that have wasted none, which may be other clients behind the same
// proxy. It cannot spare their batches, or each new connection could waste a thousand calls.
func (c *caller) pace(ctx context.Context, batch bool) bool {
	if !batch && !c.wasteful.Load() {
		return true
	}
	c.wasteful.Store(false)
	return c.source.waste.await(ctx)
}
