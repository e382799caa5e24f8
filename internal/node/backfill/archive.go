package backfill

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
	"kestrel/internal/transport/socket"
)

// Path is where a node takes the POST of a want from an archive. The response's body is the answer.
const Path = "/history"

const (
	// maxRequests bounds the requests that wait for their turn, or whose answers are on their way.
	maxRequests = 8
	// maxRequestsOfOne leaves half of those to other addresses. Its further ones wait behind its own.
	maxRequestsOfOne = maxRequests / 2
	// maxPassing bounds those that a read node passes on, so that it leaves its upstream's other places free.
	maxPassing  = 2
	maxWantSize = 64
	// maxAnswerSize allows for answerSize and then the largest partial block.
	maxAnswerSize = chain.MaxPartialBytes + 4*answerSize
	// transferPatience is how long a request may take, from its first byte to its answer's last.
	transferPatience = 30 * time.Second
)

// An asker is an address, with its questions whose answers are tiny or with its others.
type asker struct {
	source netip.Prefix
	tiny   bool
}

type request struct {
	read   func() []byte
	answer chan []byte
}

// parse returns the function that reads the answer to a want, a wantLedger, a wantHeld, a wantDescent, or the first byte of a report.
func (b *Backfill) parse(body []byte) (read func() []byte, err error) {
	if bytes.Equal(body, []byte{kindReport}) {
		return func() []byte { return b.newReport().encode() }, nil
	}
	if len(body) > 0 && body[0] == kindWantLedger {
		w, err := chain.Decode[wantLedger](body)
		return func() []byte { return b.answerLedger(w) }, err
	}
	if len(body) > 0 && body[0] == kindWantHeld {
		w, err := chain.Decode[wantHeld](body)
		return func() []byte { return b.answerHeld(w) }, err
	}
	if len(body) > 0 && body[0] == kindWantDescent {
		w, err := chain.Decode[wantDescent](body)
		return func() []byte { return b.answerDescent(w) }, err
	}
	w, err := chain.Decode[want](body)
	return func() []byte { return b.answerUpTo(b.Replica.Tips().Shown.Seq, w) }, err // An archive does not wait for finality.
}

// ServeHTTP answers an archive or FetchLedger, at the pace that it shares with all others who ask.
func (b *Backfill) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxWantSize))
	if len(body) > 0 && body[0] == kindWantAhead {
		if body = b.holdAhead(r.Context(), body); body == nil {
			http.Error(w, "this node cannot give that partial block as it comes", http.StatusServiceUnavailable)
			return
		}
	}
	wantsCopies := len(body) > 0 && body[0] == kindWantCopies
	if wantsCopies && b.name.Load() == 0 {
		http.Error(w, "this archive has yet to read its bucket's name", http.StatusServiceUnavailable)
		return
	} else if wantsCopies {
		body[0] = kindWantHeld
	}
	read, malformed := b.parse(body)
	if err := errors.Join(err, malformed); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), transferPatience)
	defer cancel()
	tiny := body[0] == kindWantHeld // Validators do not prune without that answer, so it waits for no large one.
	done, err := b.turns.Take(ctx, asker{limit.SourceOf(r.RemoteAddr), tiny}, maxRequestsOfOne)
	if err != nil {
		http.Error(w, "this address has too many requests in progress", http.StatusServiceUnavailable)
		return
	}
	defer done()
	if !tiny {
		defer b.serving.Add(-1)
		if b.serving.Add(1) > maxRequests {
			http.Error(w, "too many archives are asking", http.StatusServiceUnavailable)
			return
		}
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferPatience)) // Not every writer has one.
	if b.passesOn(body, r.RemoteAddr) {
		b.passOn(ctx, w, body)
		return
	}
	asked := request{read, make(chan []byte, 1)}
	select {
	case b.requests <- asked:
		answer := <-asked.answer
		if tiny && answer != nil { // It waits here, so that a hung disk holds up no other answer.
			if answer = b.confirmHeld(ctx, body, answer); answer == nil {
				http.Error(w, "this node cannot write its history to its disk, or read it back", http.StatusServiceUnavailable)
				return
			} else if wantsCopies {
				answer = b.signHeld(answer)
			}
		}
		_, _ = w.Write(answer) // The archive asks again.
	case <-ctx.Done():
		http.Error(w, "this node is too busy", http.StatusServiceUnavailable)
	}
}

// passesOn reports whether a request is for sub-blocks that only the upstream can give. So an archive gets them by the way that its stream comes.
func (b *Backfill) passesOn(body []byte, caller string) bool {
	w, err := chain.Decode[want](body)
	return err == nil && w.detail == withBodies && b.Trusts != nil && b.Trusts(caller) && !b.Store.Has(store.Wholes, w.seq)
}

// passOn copies the upstream's answer unchecked, since whoever asked trusts no source.
func (b *Backfill) passOn(ctx context.Context, w http.ResponseWriter, body []byte) {
	defer b.passing.Add(-1)
	url, client := b.Upstream()
	if b.passing.Add(1) > maxPassing || url == "" {
		http.Error(w, "this node has no sub-blocks, and cannot ask for them now", http.StatusServiceUnavailable)
		return
	}
	response, err := send(ctx, client, socket.Credentials{}, url, body)
	if err != nil {
		http.Error(w, "this node has no sub-blocks, and its upstream gave none", http.StatusServiceUnavailable)
		return
	}
	defer response.Body.Close()
	_, _ = io.Copy(w, io.LimitReader(response.Body, maxAnswerSize)) // The archive asks again.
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
	// responsive holds for each seed whether it began to answer when it was last asked.
	responsive []bool
	// unanswered counts the questions since the last answer.
	unanswered int

	// upstream is Config.Upstream, or nil. It stands in while every seed has lately been of no use, and atUpstream says that it was asked last.
	upstream   func() (string, *http.Client)
	atUpstream bool
	// uselessUntil is the part of shunned that passOver has set. Its last is the upstream's.
	uselessUntil []time.Time
}

func (b *Backfill) newSeeds() *seeds {
	s := newSeeds(transport.OrOS(b.Net), b.Seeds, b.Credentials)
	s.upstream = b.Upstream
	return s
}

func newSeeds(network transport.Net, urls []string, credentials socket.Credentials) *seeds {
	client := &http.Client{
		Transport: &http.Transport{
			DialContext: network.Dialer(nil), TLSClientConfig: credentials.TLS, ForceAttemptHTTP2: credentials.TLS == nil,
			IdleConnTimeout: transferPatience, DisableCompression: true, MaxResponseHeaderBytes: 16 << 10,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &seeds{
		urls: urls, credentials: credentials, client: client, asked: len(urls) - 1,
		shunned: make([]time.Time, len(urls)), uselessUntil: make([]time.Time, len(urls)+1), responsive: make([]bool, len(urls)),
	}
}

func (s *seeds) count() int {
	if url, _ := s.standIn(); url != "" {
		return len(s.urls) + 1
	}
	return len(s.urls)
}

func (s *seeds) turns() int { return s.count() }

// standIn returns the upstream, unless that is a seed.
func (s *seeds) standIn() (url string, client *http.Client) {
	if s.upstream != nil {
		url, client = s.upstream()
	}
	if url == "" || slices.Contains(s.urls, url) {
		return "", nil
	}
	return url, client
}

// upstreamIsDue reports whether every seed is passed over, and for longer than the upstream is.
func (s *seeds) upstreamIsDue() bool {
	soonest := slices.MinFunc(s.uselessUntil[:len(s.urls)], time.Time.Compare)
	return soonest.After(time.Now()) && soonest.After(s.uselessUntil[len(s.urls)])
}

// ask takes the seeds in turn. Each rests after an answer, so together they give more than one would.
func (s *seeds) ask(ctx context.Context, w *want) (source any, answer []byte) {
	return s.askNext(ctx, w.encode())
}

func (s *seeds) askNext(ctx context.Context, question []byte) (url string, answer []byte) {
	defer func() {
		if s.unanswered++; len(answer) > 0 {
			s.unanswered = 0
		}
	}()
	url, client := s.standIn()
	if s.atUpstream = url != "" && s.upstreamIsDue(); s.atUpstream {
		s.askedAt = time.Now()
		answer, _ = postWith(ctx, client, socket.Credentials{}, url, question, answerPatience) // That client shows the token only where it may.
		return url, answer
	}
	s.choose(time.Now())
	if begun := s.beginHedged(ctx, question); begun != nil {
		answer, _ = begun.read()
	}
	// However true its answers are, a seed that sends them slowly gets no more than its share of our time.
	s.shunned[s.asked] = time.Now().Add(time.Duration(len(s.urls)) * time.Since(s.askedAt))
	return s.urls[s.asked], answer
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
	until := time.Now().Add(20 * (time.Since(s.askedAt) + retryPause))
	if s.atUpstream {
		s.uselessUntil[len(s.urls)] = until
	} else {
		s.shunned[s.asked], s.uselessUntil[s.asked] = until, until
	}
}

// send returns the response to a request at Path, if that is an answer.
func send(ctx context.Context, client *http.Client, credentials socket.Credentials, url string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(url, "/")+Path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	credentials.Authorize(request.Header)
	response, err := client.Do(request)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, errors.Join(errors.New(response.Status), response.Body.Close())
	}
	return response, err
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
