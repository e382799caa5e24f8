package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/redact"
)

type readAsKey struct{}

// ReadAs returns a context whose calls use these keys, in place of [Config.Keys] and [Index.Keys], where accounts are private.
// A call that takes a [Signer] does this by itself.
func ReadAs(ctx context.Context, keys ...Signer) context.Context {
	return context.WithValue(ctx, readAsKey{}, keys)
}

func keysIn(ctx context.Context) []Signer {
	keys, _ := ctx.Value(readAsKey{}).([]Signer)
	return keys
}

// IsForbidden reports whether a node or an index would not answer, for lack of the right key or token. That says nothing of the account or the payment.
func IsForbidden(err error) bool {
	failure, ofIndex := errors.AsType[*api.IndexError](err)
	return hasCode(err, api.CodeForbidden) || hasCode(err, api.CodeUnauthorized) ||
		ofIndex && (failure.Reason == api.IndexForbidden || failure.Reason == api.IndexUnauthorized)
}

// NewLogin returns a text that serves as a token for the key's account, at the one node or index with that URL. It can only read, and
// works until its expiry or until the key is revoked. It is for programs that cannot sign one, such as an Ethereum wallet.
func NewLogin(ctx context.Context, key Signer, url string, expiry time.Time) (string, error) {
	return signLogin(ctx, key, url, chain.ExpiryAt(expiry), newSalt())
}

// LoginHost returns what a [chain.Login] for the node or index at a URL must name, or "" if the URL has no host.
func LoginHost(address string) string {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Hostname() == "" {
		return ""
	}
	usual := "80"
	if parsed.Scheme == "https" || parsed.Scheme == "wss" {
		usual = "443"
	}
	return strings.ToLower(strings.TrimSuffix(parsed.Host, ":"+parsed.Port())) + ":" + cmp.Or(parsed.Port(), usual)
}

func signLogin(ctx context.Context, key Signer, url string, expiry chain.Expiry, salt chain.Salt) (_ string, err error) {
	host := LoginHost(url)
	if host == "" || len(host) > math.MaxUint8 {
		return "", fmt.Errorf("a login needs the URL of a node or an index, and not %q", redact.URL(url))
	}
	login := chain.NewLogin(key.Account(), host, expiry, salt)
	if login.Payment, err = complete(ctx, key, login.Payment); err != nil {
		return "", err
	}
	return login.Text(), nil
}

// A process's logins have the same terms for loginPeriod, so a passkey asks its user only once in that time.
// They last for another period beyond it, which allows for a wrong clock.
const loginPeriod = chain.Expiry(6 * time.Hour / time.Second)

var sessionSalt = newSalt()

func sessionLogin(ctx context.Context, key Signer, url string, now time.Time) (string, error) {
	second, stagger := chain.ExpiryAt(now), chain.Expiry(sessionSalt[6])<<8|chain.Expiry(sessionSalt[7])
	return signLogin(ctx, key, url, second-(second+stagger)%loginPeriod+2*loginPeriod, sessionSalt)
}

// logins returns those to show a node for some accounts. A node that shows everything gets none.
func (p *pool) logins(ctx context.Context, l *link, accounts ...chain.Address) (logins []string, _ error) {
	if !l.status.Limited || len(accounts) == 0 {
		return nil, nil
	}
	keys := keysIn(ctx)
	if len(keys) == 0 {
		keys = slices.DeleteFunc(slices.Clone(p.config.Keys), func(key Signer) bool { return !slices.Contains(accounts, key.Account()) })
	}
	now, known := p.clock.now()
	if !known {
		now = time.Now()
	}
	for _, key := range keys {
		login, err := sessionLogin(ctx, key, p.config.URLs[l.node], now)
		if err != nil {
			return nil, err
		}
		logins = append(logins, login)
	}
	return logins, nil
}

// subscribe is the link's, with logins.
func (p *pool) subscribe(ctx context.Context, l *link, params api.SubscribeParams, events chan<- api.Event) (api.Subscription, error) {
	logins, err := p.logins(ctx, l, params.Accounts...)
	if err != nil {
		return api.Subscription{}, err
	}
	params.Logins = slices.Concat(params.Logins, logins)
	return l.subscribe(ctx, params, p.config.Patience, events)
}

// recordsQuestion returns the parameters as a node is to be given them.
func (p *pool) recordsQuestion(ctx context.Context, l *link, params api.RecordsParams) (_ api.RecordsParams, err error) {
	var accounts []chain.Address
	for _, key := range params.Keys {
		if account, named := key.Account(); named {
			accounts = append(accounts, account)
		}
	}
	if params.Owner != (chain.Address{}) {
		accounts = append(accounts, params.Owner)
	}
	params.Logins, err = p.logins(ctx, l, accounts...)
	return params, err
}

// actQuestion asks what has used an act's version.
func (p *pool) actQuestion(ctx context.Context, l *link, act *chain.Act) (params api.ActParams, err error) {
	params = api.ActParams{Subject: act.Change.Subject(), Version: act.Version}
	if account, named := chain.SubjectAccount(params.Subject); named {
		params.Logins, err = p.logins(ctx, l, account)
	}
	return params, err
}

// keysFor returns the keys of the accounts that a path names, or else all.
func (x *Index) keysFor(ctx context.Context, path string) []Signer {
	keys := keysIn(ctx)
	if len(keys) == 0 {
		keys = x.Keys
	}
	path = strings.ToLower(path)
	named := slices.DeleteFunc(slices.Clone(keys), func(key Signer) bool { return !strings.Contains(path, strings.ToLower(key.Account().String())) })
	if len(named) > 0 {
		return named
	}
	return keys
}

// do makes a request. If the index wants a token and there is none, it shows one key's login after another until one will do.
func (x *Index) do(request *http.Request) (*http.Response, error) {
	ctx, web := request.Context(), cmp.Or(x.HTTP, indexHTTP)
	response, err := web.Do(request)
	if err != nil || response.StatusCode != http.StatusUnauthorized || x.Token != "" || request.Method != http.MethodGet {
		return response, err
	}
	now, err := http.ParseTime(response.Header.Get("Date")) // A login expires by the index's clock.
	if err != nil {
		now = time.Now()
	}
	for _, key := range x.keysFor(ctx, request.URL.RequestURI()) {
		_, _ = io.CopyN(io.Discard, response.Body, largestIndexAnswer) // so that the connection is used again
		response.Body.Close()
		login, err := sessionLogin(ctx, key, x.URL, now)
		if err != nil {
			return nil, err
		}
		request = request.Clone(ctx)
		request.Header.Set("Authorization", "Bearer "+login)
		if response, err = web.Do(request); err != nil || response.StatusCode != http.StatusUnauthorized && response.StatusCode != http.StatusForbidden {
			return response, err
		}
	}
	return response, nil
}
