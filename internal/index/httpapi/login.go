package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/limit"
)

// loginsOfOne is how many of one address's logins are checked at once. Anybody can make one, and each costs a call to a node.
const loginsOfOne = 2

// admitLogin lets the bearer of a login read its account, as a tenant. It can change nothing, since a webhook would outlast the key.
func (c *Config) admitLogin(r *http.Request, text string, who audience) (grant, error) {
	g := grant{caller: limit.SourceOf(r.RemoteAddr)}
	if who&(public|tenants) != public|tenants {
		return g, failure(api.IndexForbidden, "a login only reads its own account: this needs a token from the index's operator")
	}
	ctx, cancel := context.WithTimeout(context.WithValue(r.Context(), grantKey{}, g), requestTimeout)
	defer cancel()
	done, err := c.shares.logins.Take(ctx, g.caller, loginsOfOne)
	if err != nil {
		return g, failure(api.IndexUnavailable, "too many logins from this address are being checked; try again later")
	}
	defer done()
	login, err := c.Logins.CheckLogin(text, access.LocalAddress(r), time.Now())
	if err != nil {
		return g, failure(api.IndexUnauthorized, "%v", err)
	}
	notBefore, _ := strconv.ParseUint(r.URL.Query().Get("not_before"), 10, 64) // The query refuses a bad one.
	if g.refunder, err = c.checkReader(ctx, login, notBefore, who); err == nil && g.refunder == nil {
		g.accounts = []chain.Address{login.Account()}
	}
	g.named = g.refunder != nil
	return g, err
}

// A refunder may refund an account's payments to some payers, and cannot read the account.
type refunder struct {
	account chain.Address
	payers  []chain.Address
}

// check refuses the tally of a payment that the key could not refund. A nil refunder refuses none.
func (r *refunder) check(payee chain.Address, original *chain.Receipt) error {
	if r != nil && (payee != r.account || !slices.Contains(r.payers, original.Source())) {
		return failure(api.IndexForbidden, "the login's key may refund only its own account's payments, and only to the accounts that it lists")
	}
	return nil
}

// checkReader asks a current node each time, so a revocation holds at once. It returns a refunder for a key that is admitted only as that.
func (c *Config) checkReader(ctx context.Context, login *chain.Login, notBefore uint64, who audience) (*refunder, error) {
	var keys api.Keys
	err := c.Follower.AwaitRation(ctx)
	if err == nil {
		asking, cancel := context.WithTimeout(ctx, notBeforePatience)
		defer cancel()
		keys, err = c.Follower.Keys(asking, login.Account(), chain.Provisional)
	}
	if err != nil {
		return nil, failure(api.IndexBehind, "no current node told the index whether the login's key is still the account's")
	}
	denial := chain.KeyUnknown
	if key, found := keys.Find(login.Key()); found {
		now := chain.SlotAt(time.Now()).Second()
		if who&refunders != 0 && key.IsListed(chain.MayRefund, keys.Stopped, now) {
			return &refunder{login.Account(), key.Payees}, nil
		}
		denial = key.CheckReader(keys.Stopped, now)
	}
	if denial != 0 && keys.AsOf.Seq < notBefore {
		return nil, failure(api.IndexBehind, "the index's node lacks partial block %d, which may have added the login's key", notBefore)
	}
	if denial != 0 {
		return nil, failure(api.IndexForbidden, "the login's key may not read %v: %v", login.Account(), denial)
	}
	return nil, nil
}
