// Package wait sleeps no longer than a context lives. It touches only the clock.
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
