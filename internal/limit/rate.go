package limit

import (
	"context"
	"sync"
	"time"

	"kestrel/internal/wait"
)

// A Bucket is a token bucket that may be overdrawn. It can save up, or owe, what it gains in one period.
//
// A call's cost is known only step by step, and can be more than a modest rate. So any call may begin
// while something is left, and it is the later calls that wait for what it has overdrawn.
type Bucket struct {
	tokens int
	period time.Duration
	// line has one permit, so that only the first of those who wait keeps looking at the bucket.
	line Semaphore

	mu sync.Mutex
	// spentUntil is the time up to which the rate has been used. It is in the future while the bucket is overdrawn.
	spentUntil time.Time
}

// NewBucket returns a full bucket that gains so many tokens a second.
func NewBucket(rate int) *Bucket {
	return &Bucket{tokens: rate, period: time.Second, line: make(Semaphore, 1)}
}

// Size returns how many tokens it holds when it is full.
func (b *Bucket) Size() int { return b.tokens }

// Delay returns how long it is until a token is there. It is not positive if one is.
func (b *Bucket) Delay() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.delayAt(time.Now())
}

func (b *Bucket) delayAt(now time.Time) time.Duration { return b.spentUntil.Add(b.worth(1)).Sub(now) }

// Take spends the cost if at least one token is there.
func (b *Bucket) Take(cost int) bool { return b.take(time.Now(), cost) }

func (b *Bucket) take(now time.Time, cost int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.delayAt(now) > 0 {
		return false
	}
	b.spendAt(now, cost)
	return true
}

// Spend spends the cost whatever is there. A negative cost is a refund.
func (b *Bucket) Spend(cost int) { b.spend(time.Now(), cost) }

func (b *Bucket) spend(now time.Time, cost int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spendAt(now, cost)
}

func (b *Bucket) spendAt(now time.Time, cost int) {
	if full := now.Add(-b.period); b.spentUntil.Before(full) {
		b.spentUntil = full
	}
	b.spentUntil = b.spentUntil.Add(b.worth(cost))
	if most := now.Add(b.period); b.spentUntil.After(most) {
		b.spentUntil = most
	}
}

func (b *Bucket) worth(cost int) time.Duration {
	return time.Duration(cost) * b.period / time.Duration(b.tokens)
}

// Wait is Take for those who can wait. They are served in order.
func (b *Bucket) Wait(ctx context.Context, cost int, patience time.Duration) bool {
	return b.Take(cost) || b.poll(ctx, patience, func() bool { return b.Take(cost) }, b.Delay)
}

// poll waits in line, and then tries take with the pauses given. It reports whether that succeeded within the patience.
func (b *Bucket) poll(ctx context.Context, patience time.Duration, take func() bool, pause func() time.Duration) bool {
	began := time.Now()
	if !b.line.Acquire(ctx, patience) {
		return false
	}
	defer b.line.Release()
	for !take() {
		left := patience - time.Since(began)
		if left <= 0 || !wait.For(ctx, min(max(pause(), time.Millisecond), left)) {
			return false
		}
	}
	return true
}

// A Class is what one of two kinds of call may use of a bucket: all that the other kind leaves, and half in any case.
// So neither can starve the other, as in a hierarchical token bucket.
type Class struct{ whole, half *Bucket }

// NewClass returns one of a bucket's two classes.
func NewClass(whole *Bucket) *Class {
	half := NewBucket(whole.tokens)
	half.period *= 2
	return &Class{whole, half}
}

// Take spends the cost if the call may begin, and says whether it came out of the half that is assured.
func (c *Class) Take(cost int) (assured, ok bool) {
	now := time.Now()
	if c.half.take(now, cost) {
		c.whole.spend(now, cost)
		return true, true
	}
	return false, c.whole.take(now, cost)
}

// Wait is Take for those who can wait. They are served in order.
func (c *Class) Wait(ctx context.Context, cost int, patience time.Duration) (assured, ok bool) {
	const refundPoll = 5 * time.Millisecond // A call that cost less than it paid ends the wait early.
	c.half.poll(ctx, patience, func() bool {
		assured, ok = c.Take(cost)
		return ok
	}, func() time.Duration { return min(c.Delay(), refundPoll) })
	return assured, ok
}

// Spend adds to the cost of a call that has been let in. A negative cost is a refund.
func (c *Class) Spend(cost int, assured bool) {
	if c.whole.Spend(cost); assured {
		c.half.Spend(cost)
	}
}

// Delay returns how long it is until a call may begin.
func (c *Class) Delay() time.Duration { return min(c.whole.Delay(), c.half.Delay()) }
