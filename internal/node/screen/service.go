package screen

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/redact"
	"kestrel/internal/transport"
)

const (
	// LongestDeadline leaves a payment time to reach the chain before its wallet tries another lane.
	LongestDeadline = 200 * time.Millisecond
	// mostConnections is more than the calls that a lane can have open within that deadline.
	mostConnections = 256
	// longestAnswer has room for the ids of the largest batch, ten times over.
	longestAnswer = 1 << 20
)

// A Service is the operator's own, which says over HTTP which payments of a batch to deny.
type Service struct {
	// PassUnanswered lets payments in if the service fails or is late.
	PassUnanswered bool

	url    string
	client *http.Client
}

// NewService checks the settings. A user and a password in the URL become basic authentication.
func NewService(url string, deadline time.Duration, trust *tls.Config, dial transport.DialFunc) (*Service, error) {
	if !redact.Usable(url) || !strings.HasPrefix(url, "http://") && !strings.HasPrefix(url, "https://") {
		return nil, fmt.Errorf("%q is not a URL such as http://127.0.0.1:8080/screen", redact.URL(url))
	}
	if deadline <= 0 || deadline > LongestDeadline {
		return nil, fmt.Errorf("its deadline must be above 0 and at most %v, not %v", LongestDeadline, deadline)
	}
	return &Service{url: url, client: &http.Client{
		Timeout: deadline,
		Transport: &http.Transport{
			DialContext: dial, TLSClientConfig: trust, TLSHandshakeTimeout: 10 * time.Second, ForceAttemptHTTP2: true,
			MaxConnsPerHost: mostConnections, MaxIdleConnsPerHost: mostConnections, MaxResponseHeaderBytes: longestAnswer,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

func (s *Service) close() {
	if s != nil {
		s.client.CloseIdleConnections()
	}
}

// A question is what the service is told of a payment.
type question struct {
	ID        chain.ID        `json:"id"`
	Kind      string          `json:"kind"`
	Payer     chain.Address   `json:"payer"`
	Signer    chain.Address   `json:"signer,omitzero"`
	Payee     chain.Address   `json:"payee"`
	Amount    chain.Amount    `json:"amount"`
	Reference string          `json:"reference"`
	Legs      []chain.Posting `json:"legs"`
}

// ask returns the payments that the service denies.
func (s *Service) ask(payments []*chain.Payment) (map[chain.ID]bool, error) {
	questions := make([]question, len(payments))
	for i, p := range payments {
		questions[i] = question{p.ID, p.Kind().Name, p.Payer, p.Signer, p.Payee, p.Amount, p.Reference, legsOf(p)}
	}
	body, err := json.Marshal(map[string][]question{"payments": questions})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequest(http.MethodPost, s.url, bytes.NewReader(body)) //nolint:noctx // The client has the deadline.
	if err != nil {
		return nil, err
	}
	// The empty key lets the client ask again if the service has just closed an idle connection, and is not sent.
	request.Header = http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": nil}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, errors.New(redact.Text(err.Error()))
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("its status is %d, not 200", response.StatusCode)
	}
	answer, err := io.ReadAll(io.LimitReader(response.Body, longestAnswer))
	if err != nil {
		return nil, err
	}
	return readAnswer(answer, payments)
}

// readAnswer takes no silence for consent: the list must be there, and name only payments that were asked about.
func readAnswer(text []byte, asked []*chain.Payment) (map[chain.ID]bool, error) {
	var answer struct {
		Denied []chain.ID `json:"denied"`
	}
	if err := json.Unmarshal(text, &answer); err != nil {
		return nil, fmt.Errorf("its answer is malformed: %w", err)
	} else if answer.Denied == nil {
		return nil, errors.New(`its answer lacks the list "denied"`)
	}
	denied := make(map[chain.ID]bool, len(asked))
	for _, p := range asked {
		denied[p.ID] = false
	}
	for _, id := range answer.Denied {
		if _, known := denied[id]; !known {
			return nil, fmt.Errorf("its answer denies %s, which it was not asked about", id)
		}
		denied[id] = true
	}
	return denied, nil
}
