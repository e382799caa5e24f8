package index

import (
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index/database"
	"kestrel/internal/wait"
)

// Balances implements httpapi.Follower.
func (f *follower) Balances(ctx context.Context, accounts []chain.Address) (api.Balances, error) {
	nodes := f.nodes.Load()
	if nodes == nil {
		return api.Balances{}, client.ErrStale
	}
	balances, err := nodes.Balances(ctx, accounts)
	if lacksBalances(err) {
		return firstBalance(ctx, nodes, accounts[0])
	}
	return balances, err
}

// keepBooks is no part of tidy, whose chores can take seconds: queries add up whatever it has yet to count.
func keepBooks(ctx context.Context, config Config, books *database.Books) {
	for more := false; config.Groups != nil && (more || wait.For(ctx, 500*time.Millisecond)); {
		groups := config.Groups.All()
		if more = false; len(groups) == 0 {
			continue
		}
		working, cancel := context.WithTimeout(ctx, databasePatience)
		waiting, err := books.Count(working, groups)
		if cancel(); err != nil {
			config.Log.Debug("cannot add up the groups' payments", "error", err)
		}
		more = waiting && err == nil
	}
}
