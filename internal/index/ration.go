package index

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrel/api"
)

const (
	// rationedRate is a little under the 60 calls a second that the index needs of a token, so that a spent allowance fills again.
	rationedRate = 57
	// rationFor is how long a ration lasts after the latest refusal. The token's rate may have been raised since.
	rationFor = time.Hour
	// An index that no node serves needs 26 calls in a row for each try to subscribe. To leave room for those, a balance then counts
	// as doubtfulBalance calls.
	doubtfulBalance = 5
)

// A ration keeps the balances to what a token's rate leaves of the polls, once a node has refused one. It is safe for concurrent use.
type ration struct {
	mu       sync.Mutex
	until    time.Time
	balances *rate.Limiter
}

// note takes the outcome of a poll and the time between polls, and reports whether the node refused it for its rate.
func (r *ration) note(err error, interval time.Duration) (limited bool) {
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeRateLimited {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	left, now := rationedRate-rate.Every(interval), time.Now()
	if now.After(r.until) {
		r.balances = rate.NewLimiter(left, int(left))
	}
	r.balances.SetLimit(min(left, r.balances.Limit()))
	r.balances.SetBurst(int(r.balances.Limit()))
	r.until = now.Add(rationFor)
	return true
}

// await waits until there is a call to spare for a balance. It fails at once if there will be none before the context ends.
func (r *ration) await(ctx context.Context, inDoubt bool) error {
	r.mu.Lock()
	until, balances := r.until, r.balances
	r.mu.Unlock()
	if time.Now().After(until) {
		return nil
	}
	if inDoubt {
		return balances.WaitN(ctx, doubtfulBalance)
	}
	return balances.Wait(ctx)
}
