package wait

import (
	"context"
	"time"
)

// WithCondition returns a context that also ends once a condition holds. It tries that at an interval, and keeps no goroutine meanwhile.
func WithCondition(ctx context.Context, interval time.Duration, condition func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	var try func()
	try = func() {
		if ctx.Err() != nil || condition() {
			cancel()
			return
		}
		time.AfterFunc(interval, try)
	}
	time.AfterFunc(interval, try)
	return ctx, cancel
}
