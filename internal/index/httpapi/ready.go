package httpapi

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"kestrel/api"
	"kestrel/internal/index/database"
)

// trialPatience is how long readiness waits for its query. Probes seldom wait longer for their answer.
const trialPatience = 3 * time.Second

// readiness says whether the index is current, and can answer a query. The follower has connections of its own, so the one does not show the other.
type readiness struct {
	Config
	// trials makes one query serve all who ask meanwhile, since anybody may.
	trials singleflight.Group
}

func (c *readiness) check(r *http.Request) (any, error) {
	if health := c.Follower.Health(); health.Stale {
		return nil, failure(api.IndexBehind, "the index is not current. %s", grantOf(r.Context()).problem(health))
	}
	answer, err, _ := c.trials.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), trialPatience)
		defer cancel()
		return "ok", c.DB.View(ctx, func(context.Context, *database.View) error { return nil })
	})
	return answer, err
}

// stuckAfter is twice the longest timeout of a step. So a database or a node that is merely down fails only readiness, since no restart would help.
const stuckAfter = 2 * time.Minute

func (c *Config) checkLive(*http.Request) (any, error) {
	if loop, found := c.Watchdog.Stuck(stuckAfter); found {
		return nil, failure(api.IndexUnavailable, "the loop that %s has been stuck for over %v", loop, stuckAfter)
	}
	return "ok", nil
}
