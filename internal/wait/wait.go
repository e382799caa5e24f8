// Package wait waits no longer than a context lives: for the clock, or for a turn.
package wait

import (
	"context"
	"time"
)

// For waits so long, or until the context ends, and reports whether the context is still live.
func For(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Until is For up to a moment.
func Until(ctx context.Context, moment time.Time) bool { return For(ctx, time.Until(moment)) }

// Breather returns a function that spreads long work out. Called between its steps, it rests for twice as long
// as the last step took, but for 2 to 20 ms, and reports whether the context is still live.
func Breather(ctx context.Context) func() bool {
	began := time.Now()
	return func() bool {
		live := For(ctx, min(max(2*time.Since(began), 2*time.Millisecond), 20*time.Millisecond))
		began = time.Now()
		return live
	}
}
