package httpapi

import (
	"context"
	"crypto/subtle"
	"net/http"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index/database"
	"kestrel/internal/limit"
)

// An audience says who may call a route besides the holders of a token for all accounts.
// The zero value is nobody else, so a route is closed until it says otherwise.
type audience uint8

const (
	// tenants hold a token for some accounts. The route's handler must keep to its grant.
	tenants audience = 1 << iota
	// public is everybody, but only at an index without an access file.
	public
	// payers are everybody, at an index that is open to them. The route must tell of one payment, named by what only those concerned can know.
	payers
	// refunders have a login by a key that may refund only listed payees. The route must tell no more than such a refund needs.
	refunders
	// anyone may call it at any index. The route must tell nothing of the chain or of the set-up.
	anyone
)

// A grant is the set of accounts that a request may see and manage. The zero value has none.
type grant struct {
	all      bool
	accounts []chain.Address
	// holder, unless it is nil, adds the members of its groups.
	holder *access.Holder
	// named says that it may also see the one payment that it names.
	named bool
	// refunder, unless it is nil, is all that a key with a list of payees is given.
	refunder *refunder
	// caller is whose share the request uses.
	caller caller
	// token is the ID of the caller's entry in the access file, if it has one.
	token string
}

type grantKey struct{}

// grantOf returns the grant that the gate gave a request.
func grantOf(ctx context.Context) grant {
	g, _ := ctx.Value(grantKey{}).(grant)
	return g
}

func (g grant) covers(account chain.Address) bool {
	return g.all || g.named || g.holder != nil && g.holder.Covers(account) || slices.Contains(g.accounts, account)
}

func (g grant) coversGroup(name string) bool {
	return g.all || g.holder != nil && g.holder.CoversGroup(name)
}

func (g grant) checkAll() error {
	if !g.all {
		return failure(api.IndexForbidden, "this shows every account, and the token is not for all accounts")
	}
	return nil
}

// problem returns why the index is not following the chain. The text may name hosts, so not everybody is told.
func (g grant) problem(health Health) string {
	if health.Problem != "" && !g.all {
		return "the index is not following the chain, and its operator can see why"
	}
	return health.Problem
}

// checkAccount refuses a question about an account that is another's, or that this index could answer only in part.
func (c *Config) checkAccount(ctx context.Context, account chain.Address) error {
	switch {
	case !grantOf(ctx).covers(account):
		return failure(api.IndexForbidden, "the token is not for the account %v", account)
	case c.Scope.Spreads(account):
		return failure(api.IndexNotHeld, "the account %v is spread over all shares. Ask each for its history or totals with part=true", account)
	case !c.Scope.Holds(account):
		return failure(api.IndexNotHeld, "this index does not hold the account %v; /v1/status says which it holds", account)
	}
	return nil
}

// checkPart is checkAccount, unless only this share's part of a spread account is asked for.
func (c *Config) checkPart(ctx context.Context, account chain.Address, part bool) error {
	switch spread := c.Scope.Spreads(account); {
	case !part || !grantOf(ctx).covers(account):
		return c.checkAccount(ctx, account)
	case !spread:
		return badParameter("part", "this index does not spread the account %v", account)
	}
	return nil
}

var errOthersPayment = failure(api.IndexForbidden, "this needs a login or a token for one of the payment's accounts")

// othersPayment returns the error for a payment between other people's accounts. A closed index hides even that it exists.
// One that is open to payers shows it to anybody who has its id, so there "not found" would only mislead.
func (c *Config) othersPayment() error {
	if c.Logins == nil {
		return database.ErrNotFound
	}
	return errOthersPayment
}

// errUnknownGroup takes the place of any answer that would depend on who is a member.
var errUnknownGroup = failure(api.IndexUnavailable, "the file of a group has a mistake or cannot be read, so its members are not known. The index's log says why")

// findGroup is checkAccount for a group. A token for others cannot learn whether it exists.
func (c *Config) findGroup(ctx context.Context, name string) (*access.Group, error) {
	group := c.Groups.Find(name)
	switch {
	case !grantOf(ctx).coversGroup(name):
		return nil, failure(api.IndexForbidden, "the token is not for the group %.70q", name)
	case group == nil && c.Groups.IsUnknown(name):
		return nil, errUnknownGroup
	case group == nil:
		return nil, failure(api.IndexNotFound, "this index has no group %.70q; its setting groups names their folder", name)
	}
	if err := c.Scope.CheckGroups(group); err != nil {
		return nil, failure(api.IndexNotHeld, "%v", err)
	}
	return group, nil
}

// admit returns the grant of a request to a route, or why it is refused.
func (c *Config) admit(r *http.Request, who audience) (grant, error) {
	token := access.Token(r)
	if token != "" && c.Token != nil && subtle.ConstantTimeCompare([]byte(token), []byte(c.Token())) == 1 {
		return grant{all: true, caller: "the operator"}, nil
	}
	if c.Access == nil && who&(public|anyone) != 0 {
		return grant{all: true, caller: limit.SourceOf(r.RemoteAddr)}, nil
	}
	var holder *access.Holder
	if c.Access != nil {
		holder = c.Access.Find(token)
	}
	switch named := c.Logins != nil && who&payers != 0; {
	case holder != nil:
		g := grant{all: holder.AllAccounts, accounts: holder.Accounts, holder: holder, named: named, caller: holder.Hash, token: holder.ID()}
		if who&(tenants|anyone) == 0 {
			return g, g.checkAll()
		} else if who&anyone == 0 && !g.all && slices.ContainsFunc(holder.Groups, c.Groups.IsUnknown) {
			return g, errUnknownGroup
		}
		return g, nil
	case who&anyone != 0 || named:
		return grant{named: named, caller: limit.SourceOf(r.RemoteAddr)}, nil
	case c.Logins != nil && strings.HasPrefix(token, chain.LoginPrefix):
		return c.admitLogin(r, token, who)
	case token != "" && c.Access.Unknown():
		return grant{}, failure(api.IndexUnavailable, "the access file has a mistake, so the index knows no token. Its log names the line")
	case token == "" && c.Logins != nil:
		return grant{}, failure(api.IndexUnauthorized, "accounts are private: this needs a login or a token, in the header 'Authorization: Bearer TOKEN'")
	case token == "":
		return grant{}, failure(api.IndexUnauthorized, "this needs a token from the index's operator, in the header 'Authorization: Bearer TOKEN'")
	}
	return grant{}, failure(api.IndexUnauthorized, "this index does not know the token")
}

// gate lets through only the route's audience, each with its grant.
func (c *Config) gate(to route) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		g, err := c.admit(r, to.who)
		if err != nil {
			c.respond(nil, 0, func(*http.Request) (any, error) { return nil, err })(w, r)
			return
		}
		to.handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), grantKey{}, g)))
	}
}
