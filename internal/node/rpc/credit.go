package rpc

import (
	"context"
	"sync"
	"time"

	"kestrel/internal/wait"
)

const (
	// longestHold is how long a message may wait for its source's credit. It outlasts any overdraft that nobody adds to.
	longestHold = 2 * time.Second
	// smallMessage is the size up to which the cost of a call covers the parsing.
	smallMessage = 2 << 10
)

// A credit is a token bucket that may be overdrawn. It gains its rate each second, and can save up or owe at most a second's worth.
//
// A call's cost is known only step by step, and can be more than a modest rate. So any call may begin
// while something is left, and it is the later calls that wait for what it has overdrawn.
type credit struct {
	rate int
	// halved makes it gain that only every two seconds. It can still save up or owe as much.
	halved bool
	// line has one place, so that only the first of those who await the credit keeps looking at it.
	line places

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
	if full := now.Add(-c.worth(c.rate)); c.spentUntil.Before(full) {
		c.spentUntil = full
	}
	c.spentUntil = c.spentUntil.Add(c.worth(cost))
	if most := now.Add(c.worth(c.rate)); c.spentUntil.After(most) {
		c.spentUntil = most
	}
}

func (c *credit) worth(cost int) time.Duration {
	if c.halved {
		cost *= 2
	}
	return time.Duration(cost) * time.Second / time.Duration(c.rate)
}

// await is take for those who can wait, for up to longestHold.
func (c *credit) await(ctx context.Context, cost int) bool {
	return c.take(cost) || c.line.poll(ctx, longestHold, func() bool { return c.take(cost) }, c.wait)
}

// poll waits for a place, and keeps it while it tries take, with the pauses given. It reports whether that succeeded within the patience.
func (p places) poll(ctx context.Context, patience time.Duration, take func() bool, pause func() time.Duration) bool {
	began := time.Now()
	if !p.take(ctx, patience) {
		return false
	}
	defer p.give()
	for !take() {
		left := patience - time.Since(began)
		if left <= 0 || !wait.For(ctx, min(max(pause(), time.Millisecond), left)) {
			return false
		}
	}
	return true
}

// An allowance is what one kind of call, sends or questions, may use of a source's rate: all that the other kind leaves, and half in any case.
// With one credit for both, either would starve the other, and a wallet needs both to make a payment.
type allowance struct {
	whole *credit
	half  credit
}

func allowanceOf(whole *credit) *allowance {
	return &allowance{whole: whole, half: credit{rate: whole.rate, halved: true, line: make(places, 1)}}
}

// take spends the cost if the call may begin, and says whether it came out of the half that is assured.
func (a *allowance) take(cost int) (assured, ok bool) {
	if a.half.take(cost) {
		a.whole.spend(cost)
		return true, true
	}
	return false, a.whole.take(cost)
}

// await is take for those who can wait. They are served in order.
func (a *allowance) await(ctx context.Context, cost int, patience time.Duration) (assured, ok bool) {
	const refundPoll = 5 * time.Millisecond // A call that cost less than it paid ends the wait early.
	a.half.line.poll(ctx, patience, func() bool {
		assured, ok = a.take(cost)
		return ok
	}, func() time.Duration { return min(a.wait(), refundPoll) })
	return assured, ok
}

// spend adds to the cost of a call that take has let in. A negative cost is a refund.
func (a *allowance) spend(cost int, assured bool) {
	if a.whole.spend(cost); assured {
		a.half.spend(cost)
	}
}

func (a *allowance) wait() time.Duration { return min(a.whole.wait(), a.half.wait()) }

// waste counts calls that were unreadable, or over the rate.
func (c *caller) waste(calls int) {
	c.itsConnection().wasteful.Store(true)
	c.source.waste.spend(calls)
}

// wasteCheck counts a transfer that was refused. Its signature was dear to check, and took no room that would mark its payer as a bulk one.
// So a source may have as many of them as of bad signatures.
func (c *caller) wasteCheck() { c.waste(max(c.source.waste.rate/c.source.limits.badSignatures, 1)) }

// slowDown holds back a connection that has wasted a call, while its source has wasted too many.
// It spares the others, which may be other clients behind the same proxy.
func (c *caller) slowDown(ctx context.Context) {
	if wasteful := &c.itsConnection().wasteful; wasteful.Load() {
		wasteful.Store(false)
		c.source.waste.await(ctx, 0)
	}
}

// afford waits until the source can pay for parsing a message, and reports whether it came to that. A batch needs a source
// that has not wasted too many calls, or each new connection could waste a thousand.
func (c *caller) afford(ctx context.Context, size int, batch bool) bool {
	return (!batch || c.source.waste.await(ctx, 0)) && (size <= smallMessage || c.source.kibibytes.await(ctx, size>>10))
}
