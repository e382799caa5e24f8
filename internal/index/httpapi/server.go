// Package httpapi is the index's HTTP interface: queries, the management of webhooks, health, and the explorer's files.
// docs/index.md and docs/webhooks.md describe it, and package index tests it as clients see it.
package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/internal/index/database"
	"kestrel/internal/index/webhook"
)

// Health is how well the index is following the chain.
type Health struct {
	// Ready says that the database may be read.
	Ready    bool
	Progress database.Progress
	// ChainLocked is the latest seq that a node is known to have locked. It is nil until a current node has answered.
	ChainLocked *uint64
	// The rest are as in api.IndexAsOf and api.IndexStatus.
	BehindMS *int64
	Stale    bool
	Problem  string
}

// A Follower is what fills the database.
type Follower interface{ Health() Health }

// Config is what the handler needs.
type Config struct {
	DB        *database.DB
	Scope     database.Scope
	Described api.IndexScope
	Follower  Follower
	Webhooks  *webhook.Dispatcher
	Token     string
	Explorer  fs.FS
	Log       *slog.Logger
	Metrics   prometheus.Gatherer
}

// requestTimeout is how long a request may wait for the database.
const requestTimeout = 10 * time.Second

// New returns the handler of all paths.
func New(config Config) http.Handler {
	mux := http.NewServeMux()
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	warn := func(r *http.Request, err error) {
		warnings.Do(func() { config.Log.Warn("requests are failing", "path", r.URL.Path, "error", err) })
	}
	route := func(pattern string, status int, handle handler) {
		mux.Handle(pattern, respond(warn, status, handle))
	}
	q, w := &queries{config}, &webhooks{config}
	for path, plan := range map[string]planner{
		"/v1/status":                      q.status,
		"/v1/search":                      q.search,
		"/v1/request":                     q.request,
		"/v1/payments":                    q.payments,
		"/v1/payments/{id}":               q.payment,
		"/v1/payments/{id}/refunds":       q.refunds,
		"/v1/accounts/{account}/payments": q.history,
		"/v1/accounts/{account}/totals":   q.totals,
		"/v1/blocks":                      q.blocks,
		"/v1/blocks/{number}":             q.block,
		"/v1/blocks/{number}/payments":    q.blockPayments,
	} {
		route("GET "+path, http.StatusOK, q.answer(plan))
	}
	route("POST /v1/webhooks", http.StatusCreated, w.guarded(w.add))
	route("GET /v1/webhooks", http.StatusOK, w.guarded(w.list))
	route("DELETE /v1/webhooks/{id}", http.StatusOK, w.guarded(w.remove))
	route("GET /v1/webhooks/{id}/messages", http.StatusOK, w.guarded(w.messages))
	route("POST /v1/webhooks/{id}/replay", http.StatusOK, w.guarded(w.replay))
	route("/v1/", http.StatusOK, func(r *http.Request) (any, error) {
		return nil, failure(api.IndexInvalid, "there is no %s %s", r.Method, r.URL.Path)
	})

	route("GET /livez", http.StatusOK, func(*http.Request) (any, error) { return "ok", nil })
	route("GET /readyz", http.StatusOK, func(*http.Request) (any, error) {
		if health := config.Follower.Health(); health.Stale {
			return nil, failure(api.IndexBehind, "the index is not current. %s", health.Problem)
		}
		return "ok", nil
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(config.Metrics, promhttp.HandlerOpts{}))
	if config.Explorer != nil {
		files := http.FileServerFS(config.Explorer)
		mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'")
			w.Header().Set("X-Content-Type-Options", "nosniff")
			files.ServeHTTP(w, r)
		})
	}
	return mux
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
	api.IndexInvalid: http.StatusBadRequest, api.IndexUnauthorized: http.StatusUnauthorized,
	api.IndexNotFound: http.StatusNotFound, api.IndexNotHeld: http.StatusNotFound, api.IndexWrongChain: http.StatusConflict,
	api.IndexBehind: http.StatusServiceUnavailable, api.IndexUnavailable: http.StatusServiceUnavailable,
}

func respond(warn func(*http.Request, error), success int, handle handler) http.HandlerFunc {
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
		header := w.Header()
		header.Set("Content-Type", "application/json")
		header.Set("Cache-Control", "no-store")
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("X-Content-Type-Options", "nosniff")
		if status == http.StatusServiceUnavailable {
			header.Set("Retry-After", "1")
		}
		w.WriteHeader(status)
		_ = json.MarshalWrite(w, answer, jsontext.AllowInvalidUTF8(true)) // An error message may quote the request.
	}
}
