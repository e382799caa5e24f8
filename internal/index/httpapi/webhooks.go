package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
	"kestrel/internal/index/webhook"
)

// webhooks manages the endpoints, each for whoever has a token for its account or group.
type webhooks struct{ Config }

const mostBody = 8 << 10

func withoutParams(handle handler) func(*params) handler {
	return func(*params) handler { return handle }
}

// checked runs a handler only if its plan has read all the parameters, and the database is open and has the chain that the client expects.
func (w *webhooks) checked(plan func(*params) handler) handler {
	return func(r *http.Request) (any, error) {
		if health := w.Follower.Health(); !health.Ready {
			return nil, failure(api.IndexUnavailable, "the index has not opened its database yet. %s", grantOf(r.Context()).problem(health))
		}
		p := newParams(r)
		id, handle := p.chainID(), plan(p)
		if err := p.finish(); err != nil {
			return nil, err
		}
		if err := w.checkChainID(r.Context(), id); err != nil {
			return nil, err
		}
		answer, err := handle(r)
		if errors.Is(err, database.ErrNotFound) {
			return nil, failure(api.IndexNotFound, "there is no endpoint %q", r.PathValue("id"))
		}
		return answer, err
	}
}

func readBody(r *http.Request, into any) error {
	if err := json.UnmarshalRead(io.LimitReader(r.Body, mostBody), into, json.RejectUnknownMembers(true)); err != nil {
		return failure(api.IndexInvalid, "the body must be a JSON object of at most %d bytes, with the documented members: %v", mostBody, err)
	}
	return nil
}

func (w *webhooks) add(r *http.Request) (any, error) {
	var endpoint api.WebhookEndpoint
	if err := readBody(r, &endpoint); err != nil {
		return nil, err
	}
	if endpoint.ID != "" || endpoint.Secret != "" || endpoint.Paused {
		return nil, failure(api.IndexInvalid, "the index chooses an endpoint's id and secret, and whether it is paused")
	}
	if err := w.checkSubject(r.Context(), &endpoint); err != nil {
		return nil, err
	}
	endpoint.Level = cmp.Or(endpoint.Level, chain.Final)
	var present database.Moment
	err := w.shares.asking(r.Context(), func() (err error) {
		if err := w.Webhooks.CheckURL(r.Context(), endpoint.URL); err != nil {
			return badParameter("url", "%v", err)
		}
		// An index that is still filling its past must not announce that past.
		asking, cancel := context.WithTimeout(r.Context(), requestTimeout/2)
		defer cancel()
		if present, err = w.Follower.Present(asking); err != nil {
			return failure(api.IndexBehind, "no current node tells the index how far the chain has got, so it cannot tell new payments from old ones")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = w.shares.managing(r.Context(), func() (err error) {
		endpoint, err = w.Webhooks.Add(r.Context(), endpoint, grantOf(r.Context()).token, present)
		return err
	})
	if errors.Is(err, database.ErrTooManyEndpoints) {
		return nil, badParameter("account", "%v; remove one first", err)
	}
	return endpoint, err
}

// checkSubject refuses an endpoint unless it names one account or one group, which the caller may read.
func (w *webhooks) checkSubject(ctx context.Context, endpoint *api.WebhookEndpoint) error {
	if (endpoint.Account == chain.Address{}) == (endpoint.Group == "") {
		return badParameter("account", "name either the account or the group whose payments the endpoint is told of")
	} else if endpoint.Group == "" {
		return w.checkAccount(ctx, endpoint.Account)
	}
	_, err := w.findGroup(ctx, endpoint.Group)
	return err
}

func (g grant) manages(endpoint *database.Endpoint) bool {
	if endpoint.Group != "" {
		return g.coversGroup(endpoint.Group)
	}
	return g.covers(endpoint.Account)
}

func (w *webhooks) list(r *http.Request) (any, error) {
	var answer api.WebhookEndpoints
	var all []database.Endpoint
	err := w.shares.managing(r.Context(), func() (err error) {
		all, err = w.DB.Endpoints(r.Context())
		return err
	})
	for _, endpoint := range all {
		if grantOf(r.Context()).manages(&endpoint) {
			endpoint.Secret, endpoint.Paused = "", w.Webhooks.IsPaused(&endpoint.WebhookEndpoint)
			answer.Endpoints = append(answer.Endpoints, endpoint.WebhookEndpoint)
		}
	}
	return answer, err
}

// endpoint returns the id in the path, if there is such an endpoint and it is the caller's.
func (w *webhooks) endpoint(r *http.Request) (string, error) {
	id := r.PathValue("id")
	if chain.CheckReference(id) != nil { // PostgreSQL takes some bytes for an error, and no id has them.
		return "", database.ErrNotFound
	}
	return id, w.shares.managing(r.Context(), func() error {
		endpoint, err := w.DB.Endpoint(r.Context(), id)
		if err == nil && !grantOf(r.Context()).manages(&endpoint) {
			return database.ErrNotFound
		}
		return err
	})
}

func (w *webhooks) remove(r *http.Request) (any, error) {
	id, err := w.endpoint(r)
	if err != nil {
		return nil, err
	}
	return struct{}{}, w.shares.managing(r.Context(), func() error { return w.Webhooks.Remove(r.Context(), id) })
}

func (w *webhooks) messages(p *params) handler {
	state := p.choice("state", "", api.MessagePending, api.MessageDelivered, api.MessageFailed, api.MessageCancelled)
	before, limit := p.page(math.MaxInt64), p.limit()
	return func(r *http.Request) (any, error) {
		id, err := w.endpoint(r)
		if err != nil {
			return nil, err
		}
		var found []api.WebhookMessage
		err = w.shares.reading(r.Context(), func(ctx context.Context) (err error) {
			found, err = w.DB.Messages(ctx, id, state, before, limit+1)
			return err
		})
		page := api.WebhookMessagePage{Messages: found}
		if len(found) > limit {
			page.Messages, page.Next = found[:limit], strconv.FormatUint(found[limit-1].Sequence, 10)
		}
		return page, err
	}
}

func (w *webhooks) replay(r *http.Request) (any, error) {
	var which api.WebhookReplay
	if err := readBody(r, &which); err != nil {
		return nil, err
	}
	if (which.Message == "") == (which.From == nil) || chain.CheckReference(which.Message) != nil {
		return nil, failure(api.IndexInvalid, "give either 'message', an id, or 'from', a time in milliseconds since 1970")
	}
	id, err := w.endpoint(r)
	if err != nil {
		return nil, err
	}
	var count uint64
	err = w.shares.managing(r.Context(), func() error {
		return w.shares.inTurn(r.Context(), func() (err error) { // A replay also queries.
			count, err = w.Webhooks.Replay(r.Context(), id, grantOf(r.Context()).token, which)
			return err
		})
	})
	if errors.Is(err, webhook.ErrTokenLost) {
		return nil, failure(api.IndexInvalid, "%v", err)
	}
	return api.WebhookReplayed{Messages: count}, err
}

func (w *webhooks) watchRequest(r *http.Request) (any, error) {
	var watch api.RequestWatch
	if err := readBody(r, &watch); err != nil {
		return nil, err
	}
	request, err := chain.ParseRequest(watch.URI)
	if request.IsReusable() {
		err = chain.ErrReusable
	}
	if err != nil {
		return nil, badParameter("uri", "%v", err)
	}
	if err := w.checkAccount(r.Context(), request.Payee); err != nil {
		return nil, err
	}
	err = w.shares.managing(r.Context(), func() error { return w.DB.WatchRequest(r.Context(), request) })
	if errors.Is(err, database.ErrNoEndpoint) || errors.Is(err, database.ErrTooManyRequests) || errors.Is(err, database.ErrRequestNotHeld) {
		return nil, badParameter("uri", "%v", err)
	} else if errors.Is(err, database.ErrNoChain) {
		return nil, failure(api.IndexBehind, "%v", err)
	}
	return watch, err
}
