package eth

import (
	"context"

	"kestrel/chain"
)

type sightKey struct{}

// WithSight marks a call whose caller may read only some accounts. A block then lists only their transfers,
// and an estimate of gas looks at no other's balance. Stock wallets cannot pay if either call fails.
func WithSight(ctx context.Context, sees func(chain.Address) bool) context.Context {
	return context.WithValue(ctx, sightKey{}, sight(sees))
}

// A sight is nil for a caller who may read all accounts.
type sight func(chain.Address) bool

func sightOf(ctx context.Context) sight {
	s, _ := ctx.Value(sightKey{}).(sight)
	return s
}

func (s sight) has(account chain.Address) bool { return s == nil || s(account) }
