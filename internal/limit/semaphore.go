package limit

import (
	"context"
	"runtime"
	"time"
)

// A Semaphore bounds what is done at once, and serves its waiters in order. A rate cannot: Go shares
// the processors equally among goroutines, so thousands of busy callers would starve a server's own work.
type Semaphore chan struct{}

// PerProcessors returns a semaphore with one permit for every so many processors, and at least one.
func PerProcessors(processors int) Semaphore {
	return make(Semaphore, max(runtime.GOMAXPROCS(0)/processors, 1))
}

// Acquire reports whether it got a permit within the patience. It takes a free one even if the context has ended.
func (s Semaphore) Acquire(ctx context.Context, patience time.Duration) bool {
	return s.acquireOr(ctx, nil, patience) != nil
}

// acquireOr is Acquire that makes do with a permit of another semaphore, which may be nil. It returns the one that gave it, or nil.
func (s Semaphore) acquireOr(ctx context.Context, other Semaphore, patience time.Duration) Semaphore {
	if s.TryAcquire(cap(s)) {
		return s
	}
	select {
	case s <- struct{}{}:
		return s
	case other <- struct{}{}:
		return other
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return nil
}

// TryAcquire takes a permit without waiting, if fewer than quota are out.
func (s Semaphore) TryAcquire(quota int) bool {
	if len(s) >= quota {
		return false
	}
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

// Release gives a permit back.
func (s Semaphore) Release() { <-s }

// Nested is a source's own semaphore and the server's. A caller needs the first to queue for the second, so no source can fill that queue.
type Nested struct{ Own, All Semaphore }

// Acquire reports whether it got a permit of each within the patience.
func (n Nested) Acquire(ctx context.Context, patience time.Duration) bool {
	began := time.Now()
	if !n.Own.Acquire(ctx, patience) {
		return false
	}
	acquired := n.All.Acquire(ctx, patience-time.Since(began))
	if !acquired {
		n.Own.Release()
	}
	return acquired
}

// Release gives both back.
func (n Nested) Release() {
	n.All.Release()
	n.Own.Release()
}
