// Package httpapi is the index's HTTP interface: queries, the management of webhooks, health, and the explorer's files.
// docs/index.md and docs/webhooks.md describe it, and package index tests it as clients see it.
package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index/database"
	"kestrel/internal/index/webhook"
	"kestrel/internal/wait"
)

// Health is how well the index is following the chain.
type Health struct {
	// Ready says that the database may be read.
	Ready    bool
	Progress database.Progress
	// Lagging says that the index is too far behind to vouch for provisional payments. That comes well before it is stale.
	Lagging bool
	// Unconfirmed says that the index may have forgotten a conflict, because it did not stop cleanly. It lasts until a current node confirms the rows.
	Unconfirmed bool
	// FailingTasks says which background work keeps failing, and why.
	FailingTasks string
	// The rest are as in api.IndexAsOf and api.IndexStatus.
	BehindMS     *int64
	Stale        bool
	Conflict     bool
	Ended        bool
	Successor    chain.Hash
	WebhooksHeld bool
	Problem      string
	Currency     string
}

// At returns the health as it concerns a question at a level.
func (h Health) At(level chain.Level) Health {
	h.Stale = h.Stale || h.Lagging && level == chain.Provisional
	return h
}

// A Follower is what fills the database.
type Follower interface {
	Health() Health
	// Present waits for a current node to say how far the chain has got now.
	Present(context.Context) (database.Moment, error)
	// AwaitRation waits until the rate that the nodes allow the index has room for one Balance.
	AwaitRation(context.Context) error
	// Balance asks a current node, because the database has no balances.
	Balance(context.Context, chain.Address, chain.Level) (api.Balance, error)
	// Balances does the same for some accounts, or at least for the first of them.
	Balances(context.Context, []chain.Address) (api.Balances, error)
	// Keys does the same, in up to two calls.
	Keys(context.Context, chain.Address, chain.Level) (api.Keys, error)
	// RecallRefunds begins to fetch an account's skipped refunds, if the ledger shows that a tally lacks them, and waits a little for that.
	RecallRefunds(context.Context, DoubtfulTally)
}

// Config is what the handler needs.
type Config struct {
	DB        *database.DB
	Books     *database.Books
	Scope     database.Scope
	Described api.IndexScope
	Follower  Follower
	Webhooks  *webhook.Dispatcher
	Watchdog  *wait.Watchdog
	// Token returns the operator's, for all accounts. Access, unless it is nil, lists the other holders, and keeps everybody else out.
	Token    func() string
	Access   *access.List
	Groups   *access.Groups
	Explorer fs.FS
	Log      *slog.Logger
	Metrics  prometheus.Gatherer
	// Logins, unless it is nil, opens the index to payers, and lets an account's keys read it, by logins for these names.
	Logins *access.Names

	shares *shares
}

// requestTimeout is how long a request may wait for the database.
const requestTimeout = 10 * time.Second

// New returns the handler of all paths.
func New(config Config) http.Handler {
	config.shares = new(shares)
	mux := http.NewServeMux()
	for pattern, route := range routes(config) {
		if route.who&anyone == 0 {
			route.handler = config.unlessConflict(route.handler)
		}
		mux.Handle(pattern, config.gate(route))
	}
	return mux
}

// openInConflict are the routes that an operator needs, and that say nothing about money.
var openInConflict = []string{"GET /v1/status", "GET /metrics", "GET /v1/webhooks", "DELETE /v1/webhooks/{id}"}

// checkConflict refuses a request while the index knows that its final payments may have been undone.
// A flag in the answer would not do, since 'paid' from an index that is merely stale is still true.
func (c *Config) checkConflict(r *http.Request) error {
	switch health := c.Follower.Health(); {
	case slices.Contains(openInConflict, r.Pattern):
	case health.Ended:
		return failure(api.IndexEnded, "the operators have ended the chain, and the index has not adopted a successor yet")
	case health.Conflict:
		return failure(api.IndexConflict, "the index holds a branch of the chain that the nodes have abandoned. Ask a current node, or an index with a new database")
	case health.Unconfirmed && !asksForSealed(r):
		return failure(api.IndexBehind, "the index did not stop cleanly, and no current node has confirmed its payments since. %s", grantOf(r.Context()).problem(health))
	}
	return nil
}

// asksForSealed reports whether an answer will rest on seals alone, which need no node to confirm them.
func asksForSealed(r *http.Request) bool { return r.URL.Query().Get("level") == chain.Sealed.String() }

// unlessConflict checks before any work is done. A query checks again once it has its answer.
func (c *Config) unlessConflict(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if c.Follower.Health().Unconfirmed && !asksForSealed(r) && !slices.Contains(openInConflict, r.Pattern) {
			c.awaitHealth(r.Context(), func(h Health) bool { return !h.Unconfirmed || h.Ended || h.Conflict })
		}
		if err := c.checkConflict(r); err != nil {
			c.respond(nil, 0, func(*http.Request) (any, error) { return nil, err })(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	}
}

// Patterns lists the routes, so that a test can be sure to try each.
func Patterns() []string { return slices.Sorted(maps.Keys(routes(Config{}))) }

type route struct {
	handler http.Handler
	who     audience
}

func routes(config Config) map[string]route {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	warn := func(r *http.Request, err error) {
		warnings.Do(func() { config.Log.Warn("requests are failing", "path", r.URL.Path, "error", err) })
	}
	q, w := &queries{config, rate.NewLimiter(balancesPerSecond, balancesPerSecond)}, &webhooks{config}
	plain := func(handle handler) http.Handler { return config.respond(warn, http.StatusOK, handle) }
	ask := func(plan planner) http.Handler { return plain(q.answer(plan)) }
	manage := func(handle handler) http.Handler { return plain(w.checked(withoutParams(handle))) }
	return map[string]route{
		"GET /v1/status":                      {ask(q.status), public | tenants | refunders},
		"GET /v1/search":                      {ask(q.search), public | tenants},
		"GET /v1/request":                     {ask(q.request), public | tenants | payers},
		"GET /v1/payments/{id}":               {ask(q.payment), public | tenants | payers},
		"GET /v1/payments/{id}/refunds":       {ask(q.refunds), public | tenants | payers},
		"GET /v1/payments/{id}/tally":         {ask(q.tally), public | tenants | refunders},
		"GET /v1/holds/{id}":                  {ask(q.hold), public | tenants | payers},
		"GET /v1/accounts/{account}/payments": {ask(q.history), public | tenants},
		"GET /v1/accounts/{account}/totals":   {ask(q.totals), public | tenants},
		"GET /v1/accounts/{account}/balance":  {plain(q.balance), public | tenants},
		"GET /v1/accounts/{account}/keys":     {plain(q.keys), public | tenants},

		"GET /v1/accounts/{account}/statement": {plain(q.statement), public | tenants},
		"GET /v1/accounts/{account}/entries":   {ask(q.entries), public | tenants},
		"GET /v1/groups":                       {ask(q.groups), public | tenants},
		"GET /v1/groups/{group}/totals":        {ask(q.groupTotals), public | tenants},
		"GET /v1/groups/{group}/statements":    {plain(q.groupStatements), public | tenants},
		"GET /v1/settlement":                   {ask(q.settlement), public | tenants},
		"GET /v1/settlement/period":            {ask(q.settlementBetween), public | tenants},

		"GET /v1/payments":                 {ask(q.payments), public},
		"GET /v1/blocks":                   {ask(q.blocks), public},
		"GET /v1/blocks/{number}":          {ask(q.block), public},
		"GET /v1/blocks/{number}/payments": {ask(q.blockPayments), public},
		"GET /metrics":                     {http.HandlerFunc(config.metrics), public},

		"POST /v1/webhooks":              {config.respond(warn, http.StatusCreated, w.checked(withoutParams(w.add))), tenants},
		"POST /v1/requests":              {manage(w.watchRequest), tenants},
		"GET /v1/webhooks":               {manage(w.list), tenants},
		"DELETE /v1/webhooks/{id}":       {manage(w.remove), tenants},
		"GET /v1/webhooks/{id}/messages": {plain(w.checked(w.messages)), tenants},
		"POST /v1/webhooks/{id}/replay":  {manage(w.replay), tenants},

		"GET /v1/openapi.json": {plain(func(*http.Request) (any, error) { return openAPI(), nil }), anyone},

		"GET /livez":   {plain(config.checkLive), anyone},
		"GET /readyz":  {plain((&readiness{Config: config}).check), anyone},
		"OPTIONS /v1/": {http.HandlerFunc(preflight), anyone},
		"/v1/":         {plain(noSuchPath), anyone},
		"/":            {http.HandlerFunc(config.explorer), anyone},
	}
}

// metrics gathers in the caller's turn, and compresses nothing, since a compressor would be held for as long as the page is unread.
func (c *Config) metrics(w http.ResponseWriter, r *http.Request) {
	gather := prometheus.GathererFunc(func() (families []*dto.MetricFamily, err error) {
		err = c.shares.reading(r.Context(), func(context.Context) (err error) {
			families, err = c.Metrics.Gather()
			return err
		})
		return families, err
	})
	promhttp.HandlerFor(gather, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
}

// preflight lets a page of any origin send a token with its queries. A browser never adds one by itself.
func preflight(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization")
	w.Header().Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
}

func noSuchPath(r *http.Request) (any, error) {
	return nil, failure(api.IndexInvalid, "there is no %s %s", r.Method, r.URL.Path)
}

func (c *Config) explorer(w http.ResponseWriter, r *http.Request) {
	if c.Explorer == nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	http.FileServerFS(c.Explorer).ServeHTTP(w, r)
}

// A handler returns what to send as JSON. An error that is not a refusal is taken for a failure of the database.
type handler func(*http.Request) (any, error)

// A refusal is an error as the client sees it.
type refusal struct{ body api.IndexFailure }

func (e *refusal) Error() string { return e.body.Error.Error() }

func failure(reason, format string, args ...any) *refusal {
	return &refusal{api.IndexFailure{Error: &api.IndexError{Reason: reason, Message: fmt.Sprintf(format, args...)}}}
}

func badParameter(name, format string, args ...any) error {
	err := failure(api.IndexInvalid, "%s: %s", name, fmt.Sprintf(format, args...))
	err.body.Error.Parameter = name
	return err
}

var statuses = map[string]int{
	api.IndexInvalid: http.StatusBadRequest, api.IndexUnauthorized: http.StatusUnauthorized, api.IndexForbidden: http.StatusForbidden,
	api.IndexNotFound: http.StatusNotFound, api.IndexNotHeld: http.StatusNotFound, api.IndexWrongChain: http.StatusConflict, api.IndexConflict: http.StatusConflict,
	api.IndexEnded: http.StatusConflict, api.IndexLost: http.StatusGone,
	api.IndexBehind: http.StatusServiceUnavailable, api.IndexUnavailable: http.StatusServiceUnavailable,
}

func (c *Config) respond(warn func(*http.Request, error), success int, handle handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
		defer cancel()
		answer, err := handle(r.WithContext(ctx))
		status := success
		if err != nil {
			refused, ok := errors.AsType[*refusal](err)
			if !ok {
				if r.Context().Err() == nil { // Otherwise the client has merely gone.
					warn(r, err)
				}
				refused = failure(api.IndexUnavailable, "the index's database did not answer; try again later")
			}
			answer, status = refused.body, statuses[refused.body.Error.Reason]
		}
		body := encode(answer)
		abort := func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) }
		if release, ok := c.shares.hold(grantOf(ctx).caller, len(body), abort); ok {
			defer release()
		} else {
			refused := failure(api.IndexUnavailable, "too many large answers are waiting to be read; try again later, or with a lower limit")
			body, status = encode(refused.body), statuses[api.IndexUnavailable]
		}
		header := w.Header()
		header.Set("Content-Type", "application/json")
		header.Set("Cache-Control", "no-store")
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "Date") // A page dates its logins by that.
		header.Set("X-Content-Type-Options", "nosniff")
		if status == http.StatusServiceUnavailable {
			header.Set("Retry-After", "1")
		}
		w.WriteHeader(status)
		_, _ = w.Write(body)
	}
}

func encode(answer any) []byte {
	body, _ := json.Marshal(answer, jsontext.AllowInvalidUTF8(true)) // An error message may quote the request.
	return body
}
