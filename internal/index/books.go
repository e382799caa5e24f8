package index

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index/database"
)

// Balances implements httpapi.Follower.
func (f *follower) Balances(ctx context.Context, accounts []chain.Address) (api.Balances, error) {
	nodes := f.nodes.Load()
	if nodes == nil {
		return api.Balances{}, client.ErrStale
	}
	return nodes.Balances(ctx, accounts)
}

// keepBooks is no part of tidy, whose chores can take seconds: queries add up whatever it has yet to count.
func keepBooks(ctx context.Context, config Config, books *database.Books, failures *taskFailures) {
	if config.Groups == nil {
		return
	}
	count := func(ctx context.Context) (more bool, err error) {
		if groups := config.Groups.All(); len(groups) > 0 {
			return books.Count(ctx, groups)
		}
		return false, nil
	}
	task{"add up the groups' payments", count}.repeat(ctx, 500*time.Millisecond, databasePatience, failures, config.Log)
}
