package index_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// patience is how tests on the real clock reach an index. After a second's pause of the machine an index honestly says that it is
// stale, and hides or refuses what it cannot vouch for. So the question is asked again once it is current, and the test judges that answer.
// On the virtual clock nothing pauses, so there a stale answer always reaches the test.
type patience struct {
	url string
	// wantsCurrent says that the index was current when the test last waited for its status.
	wantsCurrent atomic.Bool
}

// mayBeStale lets stale answers through at once, for a test that is about to cause them.
func (s *service) mayBeStale() { s.patience.wantsCurrent.Store(false) }

type insistence struct{}

// insisting marks a question that must succeed. It is asked again for as long as the answer is "behind", and for no other.
func insisting(ctx context.Context) context.Context {
	return context.WithValue(ctx, insistence{}, true)
}

// longestPause is more than any machine stands still, and less than a test may take.
const longestPause = 5 * time.Minute

func (p *patience) RoundTrip(request *http.Request) (*http.Response, error) {
	var body []byte
	if request.Body != nil {
		body = must(io.ReadAll(request.Body))
		request.Body.Close()
	}
	for tries, began := 1, time.Now(); ; tries++ {
		again := request.Clone(request.Context())
		if body != nil {
			again.Body = io.NopCloser(bytes.NewReader(body))
		}
		response, stale, err := askOnce(again)
		if stale && response.StatusCode != http.StatusOK && request.Context().Value(insistence{}) != nil && time.Since(began) < longestPause {
			time.Sleep(20 * time.Millisecond)
			tries--
			continue
		}
		if !stale || tries == 5 || !p.wantsCurrent.Load() || !p.recovers(request) {
			return response, err
		}
	}
}

// recovers waits for the index to be current. It counts questions, since a pause would use up a time limit.
func (p *patience) recovers(request *http.Request) bool {
	status := must(http.NewRequestWithContext(request.Context(), http.MethodGet, p.url+"/v1/status?level=provisional", nil))
	status.Header.Set("Authorization", "Bearer "+token)
	for range 500 {
		response, stale, err := askOnce(status) //nolint:bodyclose // It is in memory.
		if !stale {
			return err == nil && response.StatusCode == http.StatusOK
		}
		time.Sleep(20 * time.Millisecond)
	}
	return false
}

// askOnce reports whether the answer says that the index is not current, and the request has changed nothing.
func askOnce(request *http.Request) (response *http.Response, stale bool, err error) {
	if response, err = http.DefaultTransport.RoundTrip(request); err != nil {
		return nil, false, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, false, err
	}
	response.Body = io.NopCloser(bytes.NewReader(answer))
	says := func(words string) bool { return bytes.Contains(answer, []byte(words)) }
	return response, says(`"reason":"behind"`) || request.Method == http.MethodGet && says(`"stale":true`), nil
}
