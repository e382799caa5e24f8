package rpc

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/node/stream"
)

// loginCost is how many calls the check of a login's signature counts as, and slowLoginCost that of any but an Ed25519 key.
const loginCost, slowLoginCost = 10, 50

// A viewer is what an HTTP request or a WebSocket has shown of itself. The zero value is a stranger.
type viewer struct {
	seesAll bool
	// holder has a limited token.
	holder *access.Holder
	// login was shown in place of a token. Only a call that needs it checks it, and pays for that.
	login string
	// unknownToken is the hash of one that it has shown, which another node may know.
	unknownToken *chain.Hash
}

func (g *guard) viewerOf(r *http.Request) viewer {
	if g.List == nil || g.OpenToClients {
		return viewer{seesAll: true}
	}
	token := access.Token(r)
	switch holder := g.List.Find(token); {
	case holder != nil:
		return viewer{seesAll: !holder.Limited(), holder: holder}
	case strings.HasPrefix(token, chain.LoginPrefix):
		return viewer{login: strings.Clone(token)}
	case token != "":
		return viewer{unknownToken: new(access.HashOf(token))}
	}
	return viewer{}
}

// hasLearned reports whether the viewer's token has been listed since it was shown.
func (g *guard) hasLearned(v *viewer) bool {
	return v.unknownToken != nil && g.List.Has(*v.unknownToken)
}

func (v *viewer) forbid(format string, args ...any) *api.Error {
	if v.unknownToken != nil {
		return api.Errorf(api.CodeUnauthorized, "this node does not know the token, and "+format, args...)
	}
	return api.Errorf(api.CodeForbidden, format, args...)
}

// A sight is the accounts that a limited viewer may read, with the logins of one call. It follows changes of groups and keys.
type sight struct {
	viewer // A copy, since a subscription must not keep its whole call alive.
	server *server
	// logins are by account.
	logins map[chain.Address][]checkedLogin
	// flaw is what was wrong with a login that is not among them. It matters only if that was needed.
	flaw *api.Error
}

type checkedLogin struct {
	key    chain.Address
	expiry chain.Expiry
}

// sight checks the signatures of the call's logins, and of its connection's.
func (c *call) sight(logins []string) *sight {
	s := &sight{viewer: c.viewer, server: c.server, logins: map[chain.Address][]checkedLogin{}}
	if len(logins) > api.MaxLogins {
		logins, s.flaw = nil, api.Errorf(api.CodeOversized, "a call carries at most %d logins: ask the node's operator for a token", api.MaxLogins)
	}
	if c.viewer.login != "" {
		logins = append(logins, c.viewer.login)
	}
	for _, text := range logins {
		login, err := c.server.Access.Names.CheckLogin(text, c.caller.conn.LocalAddr(), c.server.slot().Start())
		if err != nil || login.Payment.Scheme().Slow || login.Payment.Signatures() > 1 {
			c.charge(slowLoginCost)
		} else {
			c.charge(loginCost)
		}
		if err != nil {
			s.flaw = api.Errorf(api.CodeUnauthorized, "%v", err)
			continue
		}
		c.loggedIn = true
		s.logins[login.Account()] = append(s.logins[login.Account()], checkedLogin{login.Key(), login.Payment.Expiry})
	}
	return s
}

// check returns why one of the accounts may not be read now, or nil.
func (s *sight) check(accounts ...chain.Address) *api.Error {
	for _, account := range accounts {
		if s.tokenCovers(account) {
			continue
		}
		if refusal := s.checkLogins(account); refusal != nil {
			return refusal
		}
	}
	return nil
}

func (s *sight) tokenCovers(account chain.Address) bool {
	return s.holder != nil && s.holder.Covers(account)
}

// checkLogins tries first the login that passed last time, so that those which fail are not tried for each record or event.
func (s *sight) checkLogins(account chain.Address) (refusal *api.Error) {
	logins, now := s.logins[account], s.server.slot().Second()
	for i, login := range logins {
		switch denial, failure := s.server.checkReader(account, login.key, now); {
		case now >= login.expiry:
			refusal = api.Errorf(api.CodeUnauthorized, "%v", access.ErrLoginExpired)
		case failure != nil:
			refusal = failure
		case denial == 0:
			logins[0], logins[i] = login, logins[0]
			return nil
		case !new(s.server.Node.Health()).current():
			refusal = api.Errorf(api.CodeBehind, "this node is not current, so it cannot say whether the login's key may read %v", account).After(retryHint)
		default:
			refusal = api.Errorf(api.CodeForbidden, "the login's key may not read %v: %v", account, denial)
		}
	}
	if refusal = cmp.Or(refusal, s.flaw); refusal == nil {
		refusal = s.forbid("the account %v is private: show a login by one of its keys, or a token for it", account)
	}
	return refusal
}

// has is check for a caller that needs no reason.
func (s *sight) has(account chain.Address) bool {
	return s.tokenCovers(account) || len(s.logins[account]) > 0 && s.checkLogins(account) == nil
}

// hasFence reports whether a login's key lists the payee at whose printed code one of its account's fences stands.
func (s *sight) hasFence(account chain.Address, fence chain.RecordKey) bool {
	now := s.server.slot().Second()
	return slices.ContainsFunc(s.logins[account], func(login checkedLogin) bool {
		return now < login.expiry && s.server.mayReadFence(fence, login.key, now)
	})
}

// fixed returns the accounts that may be read now, as a test that a login's later end does not narrow, and those in doubt, as in [access.Holder.Coverage].
// It fails if the viewer has shown a token or a login that is no good.
func (s *sight) fixed() (sees, doubtful func(chain.Address) bool, _ *api.Error) {
	if s.unknownToken != nil {
		return nil, nil, s.forbid("so it cannot tell whose transfers to list")
	}
	if s.holder != nil {
		sees, doubtful = s.holder.Coverage()
		return sees, doubtful, nil
	}
	accounts := slices.Collect(maps.Keys(s.logins))
	if refusal := cmp.Or(s.flaw, s.check(accounts...)); refusal != nil {
		return nil, nil, refusal
	}
	return func(account chain.Address) bool { return slices.Contains(accounts, account) }, nil, nil
}

// permit returns a check of some accounts that is cheap to repeat, on one goroutine at a time.
// It goes through those that the token covers only after a group has changed.
func (s *sight) permit(accounts []chain.Address) func() *api.Error {
	accounts = stream.Distinct(accounts)
	maps.DeleteFunc(s.logins, func(account chain.Address, _ []checkedLogin) bool { return !slices.Contains(accounts, account) })
	if s.holder == nil {
		return func() *api.Error { return s.check(accounts...) }
	}
	uncovered := func() []chain.Address {
		return slices.Clone(slices.DeleteFunc(slices.Clone(accounts), s.tokenCovers))
	}
	changed, others := s.server.Access.Groups.Changed(), uncovered()
	return func() *api.Error {
		if now := s.server.Access.Groups.Changed(); now != changed {
			changed, others = now, uncovered()
		}
		return s.check(others...)
	}
}
