package backfill

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/transport/socket"
)

// Path is where a node takes the POST of a want from an archive. The response's body is the answer.
const Path = "/history"

const (
	// maxRequests bounds the requests that wait for their turn, or whose answers are on their way.
	maxRequests = 8
	maxWantSize = 64
	// maxAnswerSize allows for answerSize and then the largest partial block.
	maxAnswerSize = 64 << 20
	// transferPatience is how long a request may take, from its first byte to its answer's last.
	transferPatience = 30 * time.Second
)

type request struct {
	read   func() []byte
	answer chan []byte
}

// parse returns the function that reads the answer to a want or a wantLedger.
func (b *Backfill) parse(body []byte) (read func() []byte, err error) {
	if len(body) > 0 && body[0] == kindWantLedger {
		w, err := chain.Decode[wantLedger](body)
		return func() []byte { return b.answerLedger(w) }, err
	}
	w, err := chain.Decode[want](body)
	return func() []byte { return b.answer(w) }, err
}

// ServeHTTP answers an archive or FetchLedger, at the pace that it shares with all others who ask.
func (b *Backfill) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxWantSize))
	read, malformed := b.parse(body)
	if err := errors.Join(err, malformed); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	defer b.serving.Add(-1)
	if b.serving.Add(1) > maxRequests {
		http.Error(w, "too many archives are asking", http.StatusServiceUnavailable)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), transferPatience)
	defer cancel()
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferPatience)) // Not every writer has one.
	asked := request{read, make(chan []byte, 1)}
	select {
	case b.requests <- asked:
		_, _ = w.Write(<-asked.answer) // The archive asks again.
	case <-ctx.Done():
		http.Error(w, "this node is too busy", http.StatusServiceUnavailable)
	}
}

// seeds are an archive's sources.
type seeds struct {
	urls        []string
	credentials socket.Credentials
	client      *http.Client
	next        int
}

func newSeeds(urls []string, credentials socket.Credentials) *seeds {
	return &seeds{urls: urls, credentials: credentials, client: &http.Client{
		Transport: &http.Transport{TLSClientConfig: credentials.TLS, IdleConnTimeout: transferPatience}, Timeout: transferPatience,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (s *seeds) count() int { return len(s.urls) }

// ask stays with a seed for as long as it has something. Seeds are few, and one that is down may cost a long wait.
func (s *seeds) ask(ctx context.Context, w *want) (source any, answer []byte) {
	url := s.urls[s.next]
	answer, err := s.post(ctx, url, w.encode())
	if err != nil {
		answer = nil
	}
	return url, answer
}

func (s *seeds) passOver() { s.next = (s.next + 1) % len(s.urls) }

func (s *seeds) post(ctx context.Context, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(url, "/")+Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	s.credentials.Authorize(request.Header)
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxAnswerSize))
}
