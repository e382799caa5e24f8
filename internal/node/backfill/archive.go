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
	"kestrel/internal/transport"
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

// parse returns the function that reads the answer to a want, a wantLedger, or the first byte of a report.
func (b *Backfill) parse(body []byte) (read func() []byte, err error) {
	if bytes.Equal(body, []byte{kindReport}) {
		return func() []byte { return b.newReport().encode() }, nil
	}
	if len(body) > 0 && body[0] == kindWantLedger {
		w, err := chain.Decode[wantLedger](body)
		return func() []byte { return b.answerLedger(w) }, err
	}
	w, err := chain.Decode[want](body)
	return func() []byte { return b.answerUpTo(b.Replica.Tips().Shown.Seq, w) }, err // An archive does not wait for finality.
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

// seeds are a read node's sources, and a validator's last resort.
type seeds struct {
	urls        []string
	credentials socket.Credentials
	client      *http.Client
	// asked is the latest seed, and askedAt when.
	asked   int
	askedAt time.Time
	// shunned holds for each seed the time until which the others are asked first.
	shunned []time.Time
}

func newSeeds(network transport.Net, urls []string, credentials socket.Credentials) *seeds {
	return &seeds{urls: urls, credentials: credentials, asked: len(urls) - 1, shunned: make([]time.Time, len(urls)), client: &http.Client{
		Transport: &http.Transport{
			DialContext: network.Dialer(nil), TLSClientConfig: credentials.TLS, ForceAttemptHTTP2: credentials.TLS == nil,
			IdleConnTimeout: transferPatience, DisableCompression: true, MaxResponseHeaderBytes: 16 << 10,
		},
		Timeout:       transferPatience,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (s *seeds) count() int { return len(s.urls) }

func (s *seeds) turns() int { return len(s.urls) }

// ask takes the seeds in turn. Each rests after an answer, so together they give more than one would.
func (s *seeds) ask(ctx context.Context, w *want) (source any, answer []byte) {
	return s.askNext(ctx, w.encode())
}

func (s *seeds) askNext(ctx context.Context, question []byte) (url string, answer []byte) {
	url = s.choose(time.Now())
	answer, err := s.post(ctx, url, question)
	// However true its answers are, a seed that sends them slowly gets no more than its share of our time.
	s.shunned[s.asked] = time.Now().Add(time.Duration(len(s.urls)) * time.Since(s.askedAt))
	if err != nil {
		answer = nil
	}
	return url, answer
}

// choose returns the next seed that is not shunned, or if all are, the one that is so for the shortest time.
func (s *seeds) choose(now time.Time) (url string) {
	left := func(i int) time.Duration { return max(s.shunned[i].Sub(now), 0) }
	first := s.asked + 1
	s.asked, s.askedAt = first%len(s.urls), now
	for turn := range s.urls {
		if i := (first + turn) % len(s.urls); left(i) < left(s.asked) {
			s.asked = i
		}
	}
	return s.urls[s.asked]
}

// passOver shuns a seed for so long that asking it again takes at most a twentieth of our time.
func (s *seeds) passOver() {
	s.shunned[s.asked] = time.Now().Add(20 * (time.Since(s.askedAt) + retryPause))
}

// post gives up on a seed that sends nothing for answerPatience, if there is another to ask.
func (s *seeds) post(ctx context.Context, url string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := answerPatience
	if len(s.urls) == 1 {
		patience = transferPatience
	}
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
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
	return io.ReadAll(watchedReader{io.LimitReader(response.Body, maxAnswerSize), func() { silence.Reset(patience) }})
}

// A watchedReader calls a function before each read.
type watchedReader struct {
	io.Reader
	beforeRead func()
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.beforeRead()
	return r.Reader.Read(p)
}
