package eth

import (
	"context"
	"runtime"
	"time"
)

// smallBlock is how many payments a partial block may have, and be read without a turn.
const smallBlock = 16

// A semaphore bounds the calls that do one kind of costly work at once. Every call has a goroutine,
// so without it thousands could each hold a whole partial block, and take every processor.
type semaphore chan struct{}

func quarterOfTheProcessors() semaphore { return make(semaphore, max(runtime.GOMAXPROCS(0)/4, 1)) }

// take fails with ErrBusy if no turn comes while the call lasts.
func (s semaphore) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	default:
	}
	select {
	case s <- struct{}{}:
		return nil
	case <-time.After(LongestCall):
	case <-ctx.Done():
	}
	return ErrBusy
}

func (s semaphore) give() { <-s }
