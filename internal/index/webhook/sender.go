package webhook

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"kestrel/internal/index/database"
	"kestrel/internal/retry"
)

// A sender signs and posts messages to one endpoint, over connections of its own.
type sender struct {
	endpoint database.Endpoint
	client   *http.Client
}

const (
	// requestTimeout is how long an endpoint has to answer.
	requestTimeout = 15 * time.Second
	// mostHeaderBytes bounds an answer's headers. Parsed, they can take ten times as much, for each request in flight.
	mostHeaderBytes = 32 << 10
	// longestRetryAfter keeps one mistaken header from silencing an endpoint for days.
	longestRetryAfter = time.Hour
)

// A refusal is an answer other than a success.
type refusal struct {
	status     int
	retryAfter time.Duration
}

func (r refusal) Error() string { return fmt.Sprint("the endpoint answered with status ", r.status) }

func newSender(endpoint database.Endpoint, dial dialFunc, proxy proxyFunc) *sender {
	return &sender{endpoint, &http.Client{
		Timeout:       requestTimeout,
		Transport:     &http.Transport{DialContext: dial, Proxy: proxy, MaxIdleConnsPerHost: mostInFlightToGroup, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: mostHeaderBytes},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// send makes one attempt, and returns nil if the endpoint accepted the message.
func (s *sender) send(ctx context.Context, message *database.Message) error {
	signer, err := standardwebhooks.NewWebhook(s.endpoint.Secret)
	if err != nil {
		return err
	}
	now := time.Now()
	signature, err := signer.Sign(message.ID, now, []byte(message.Body))
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.endpoint.URL, strings.NewReader(message.Body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "kestrel-index")
	request.Header.Set(standardwebhooks.HeaderWebhookID, message.ID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := s.client.Do(request)
	if errors.Is(err, errPrivate) {
		return errPrivate // The dialer has added the address.
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
	if response.StatusCode/100 != 2 {
		return refusal{response.StatusCode, min(retry.ParseAfter(response.Header.Get("Retry-After"), time.Now()), longestRetryAfter)}
	}
	return nil
}
