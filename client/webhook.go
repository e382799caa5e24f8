package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/go-json-experiment/json"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"kestrel/api"
	"kestrel/chain"
)

// CreateWebhook has the index tell a URL of an account's payments from now on.
// Save the Secret of the result, because no later answer has it.
func (x *Index) CreateWebhook(ctx context.Context, endpoint api.WebhookEndpoint) (api.WebhookEndpoint, error) {
	return ask[api.WebhookEndpoint](ctx, x, http.MethodPost, "/v1/webhooks", endpoint)
}

// Webhooks lists the index's endpoints.
func (x *Index) Webhooks(ctx context.Context) ([]api.WebhookEndpoint, error) {
	list, err := ask[api.WebhookEndpoints](ctx, x, http.MethodGet, "/v1/webhooks", nil)
	return list.Endpoints, err
}

// DeleteWebhook removes an endpoint, and the messages that it has not been sent yet.
func (x *Index) DeleteWebhook(ctx context.Context, id string) error {
	_, err := ask[any](ctx, x, http.MethodDelete, webhookPath(id), nil)
	return err
}

// WebhookMessages returns one page of an endpoint's messages, the newest first. The page is empty, or the Next of the one before.
func (x *Index) WebhookMessages(ctx context.Context, id, page string) (api.WebhookMessagePage, error) {
	return ask[api.WebhookMessagePage](ctx, x, http.MethodGet, webhookPath(id)+"/messages"+Query{Page: page}.parameters().String(), nil)
}

// ReplayWebhooks sends some of an endpoint's messages again, under their old ids, and returns how many.
func (x *Index) ReplayWebhooks(ctx context.Context, id string, which api.WebhookReplay) (uint64, error) {
	replayed, err := ask[api.WebhookReplayed](ctx, x, http.MethodPost, webhookPath(id)+"/replay", which)
	return replayed.Messages, err
}

// WatchRequest has the payee's endpoints sent a webhook once the request is paid or has expired, even if that has happened already.
func (x *Index) WatchRequest(ctx context.Context, request chain.Request) error {
	_, err := ask[api.RequestWatch](ctx, x, http.MethodPost, "/v1/requests", api.RequestWatch{URI: request.String()})
	return err
}

func webhookPath(id string) string { return "/v1/webhooks/" + url.PathEscape(id) }

// ErrWebhook is wrapped by the error about a request that cannot be believed to come from the index.
var ErrWebhook = errors.New("the webhook is not authentic")

// VerifyWebhook checks that a request was signed with an endpoint's secret within five minutes of now, and
// returns what it says. Pass the body exactly as it arrived.
//
// A webhook may arrive more than once, always with the same header "webhook-id".
func VerifyWebhook(secret string, header http.Header, body []byte) (webhook api.Webhook, err error) {
	verifier, err := standardwebhooks.NewWebhook(secret)
	if err != nil {
		return webhook, fmt.Errorf("the webhook's secret: %w", err)
	}
	if err := verifier.Verify(body, header); err != nil {
		return webhook, fmt.Errorf("%w: %w", ErrWebhook, err)
	}
	err = json.Unmarshal(body, &webhook)
	return webhook, err
}
