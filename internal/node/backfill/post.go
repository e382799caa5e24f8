package backfill

import (
	"context"
	"io"
	"net/http"
	"time"

	"kestrel/internal/dial"
	"kestrel/internal/transport/socket"
)

// headStart is how long a seed that is not known to respond has, before a second is asked too.
const headStart = 250 * time.Millisecond

// patience gives up on a seed that sends nothing for answerPatience, if there is another to ask, and they have not all just failed.
func (s *seeds) patience() time.Duration {
	if s.count() == 1 || s.unanswered >= s.count() {
		return transferPatience
	}
	return answerPatience
}

func (s *seeds) post(ctx context.Context, url string, body []byte) ([]byte, error) {
	return postWith(ctx, s.client, s.credentials, url, body, s.patience())
}

// beginHedged asks the chosen seed, and returns nil if no answer begins. If a second seed overtakes it, that counts as the one that was asked.
// A seed that has just responded gets no rival: it is late when it is busy, and then the others are too.
func (s *seeds) beginHedged(ctx context.Context, body []byte) *reply {
	chosen, patience := s.asked, s.patience()
	urls, rival := []string{s.urls[chosen]}, chosen
	for turn := 1; turn < len(s.urls) && rival == chosen && !s.responsive[chosen]; turn++ {
		if i := (chosen + turn) % len(s.urls); !s.shunned[i].After(s.askedAt) {
			urls, rival = append(urls, s.urls[i]), i
		}
	}
	race := dial.Race[*reply]{HeadStart: headStart, Discard: (*reply).close}
	first, _ := race.First(ctx, "", urls, func(racing context.Context, url string) (*reply, error) {
		asking, cancel := context.WithCancel(ctx) // The winner's answer outlasts the race.
		defer context.AfterFunc(racing, cancel)()
		return begin(asking, cancel, s.client, s.credentials, url, body, patience)
	})
	if s.responsive[chosen] = false; first == nil {
		return nil
	}
	if first.url != urls[0] {
		s.passOver()
		s.asked = rival
	}
	s.responsive[s.asked] = true
	return first
}

func postWith(ctx context.Context, client *http.Client, credentials socket.Credentials, url string, body []byte, patience time.Duration) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	begun, err := begin(ctx, cancel, client, credentials, url, body, patience)
	if err != nil {
		return nil, err
	}
	return begun.read()
}

// A reply is an answer that has begun. It must be read or closed.
type reply struct {
	url  string
	body io.Reader
	end  func()
}

// begin takes over a context, which it cancels after a silence as long as the patience, and at the end.
func begin(ctx context.Context, cancel func(), client *http.Client, credentials socket.Credentials, url string, body []byte, patience time.Duration) (*reply, error) {
	silence, deadline := time.AfterFunc(patience, cancel), time.AfterFunc(transferPatience, cancel)
	stop := func() { silence.Stop(); deadline.Stop(); cancel() }
	response, err := send(ctx, client, credentials, url, body)
	if err != nil {
		stop()
		return nil, err
	}
	watched := watchedReader{io.LimitReader(response.Body, maxAnswerSize), func() { silence.Reset(patience) }}
	return &reply{url, watched, func() { _ = response.Body.Close(); stop() }}, nil
}

func (r *reply) close() { r.end() }

func (r *reply) read() ([]byte, error) {
	defer r.close()
	answer, err := io.ReadAll(r.body)
	if err != nil {
		return nil, err
	}
	return answer, nil
}
