package eth

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"kestrel/api"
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

type doubtKey struct{}

// WithDoubt adds to WithSight the accounts that the caller may not read, but may be watching. No block may just leave their transfers out.
func WithDoubt(ctx context.Context, doubtful func(chain.Address) bool) context.Context {
	return context.WithValue(ctx, doubtKey{}, doubt(doubtful))
}

// A doubt is nil if it is known whose transfers the caller wants.
type doubt func(chain.Address) bool

func doubtOf(ctx context.Context) doubt {
	d, _ := ctx.Value(doubtKey{}).(doubt)
	return d
}

func (d doubt) has(account chain.Address) bool { return d != nil && d(account) }

type anonymousKey struct{}

// Anonymous marks a call whose caller has no credentials that say whose transfers it wants. So all are in doubt.
func Anonymous(ctx context.Context) context.Context {
	ctx = WithDoubt(ctx, func(chain.Address) bool { return true })
	return context.WithValue(WithSight(ctx, func(chain.Address) bool { return false }), anonymousKey{}, true)
}

func isAnonymous(ctx context.Context) bool { return ctx.Value(anonymousKey{}) != nil }

// withheldHash stands for each transfer in doubt in a list of hashes. A wallet reads only the block's fee, and a watcher that looks it up gets ErrWithheld.
var withheldHash = common.MaxHash

var ErrWithheld = &Error{Code: int(api.CodeForbidden), Message: "forbidden: this block's transfers are private: show a login, or a token whose groups this node has in full"}
