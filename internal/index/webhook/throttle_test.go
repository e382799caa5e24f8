package webhook

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
)

// owing returns a rig on the virtual clock, and an endpoint that is owed so many messages.
func owing(t *testing.T, count int, respond func(http.ResponseWriter)) (r *rig, endpoint string) {
	r = newRig(t, memnet.New())
	r.respond = respond
	r.open()
	endpoint = r.add(chain.Provisional, 0)
	r.apply(sales(1, count))
	return r, endpoint
}

func (r *rig) requestsAfter(pause time.Duration) int {
	time.Sleep(pause)
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.bodies)
}

func (r *rig) expectDeliveredAtFirstAttempt(endpoint string, want int) {
	r.t.Helper()
	got := 0
	for _, m := range must(r.db.Messages(r.t.Context(), endpoint, api.MessageDelivered, 1<<60, 1000)) {
		if m.Attempts == 1 {
			got++
		}
	}
	if got != want {
		r.t.Errorf("%d of %d messages were delivered with one attempt counted", got, want)
	}
}

func TestAnEndpointWithARateLimitIsSentToAtThatRate(t *testing.T) {
	for _, retryAfter := range []string{"1", ""} {
		memnet.Run(t, retryAfter, func(t *testing.T) {
			limiter := rate.NewLimiter(5, 5)
			r, endpoint := owing(t, 100, func(w http.ResponseWriter) {
				if !limiter.Allow() {
					w.Header().Set("Retry-After", retryAfter)
					w.WriteHeader(http.StatusTooManyRequests)
				}
			})
			if requests := r.requestsAfter(25 * time.Second); requests > 400 {
				t.Errorf("100 messages took %d requests", requests)
			}
			r.expectDeliveredAtFirstAttempt(endpoint, 100)
		})
	}
}

func TestNothingIsSentBeforeRetryAfter(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		memnet.Run(t, http.StatusText(status), func(t *testing.T) {
			back := time.Now().Add(90 * time.Second).Truncate(time.Second)
			r, endpoint := owing(t, 1, func(w http.ResponseWriter) {
				if time.Now().Before(back) {
					w.Header().Set("Retry-After", back.UTC().Format(http.TimeFormat))
					w.WriteHeader(status)
				}
			})
			time.Sleep(time.Second)
			r.apply(sales(2, 1))
			if requests := r.requestsAfter(87 * time.Second); requests != 1 {
				t.Errorf("%d requests followed status %d", requests-1, status)
			}
			r.await(endpoint, 2, 0)
			if late := time.Since(back); late > time.Second {
				t.Errorf("after status %d the messages came %v late", status, late)
			}
		})
	}
}

func TestAnEndpointThatIsGoneIsPausedUntilAReplay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		back := time.Now().Add(time.Second)
		r, endpoint := owing(t, 100, func(w http.ResponseWriter) {
			if time.Now().Before(back) {
				w.WriteHeader(http.StatusGone)
			}
		})
		if requests := r.requestsAfter(2 * time.Minute); requests > mostInFlight || !r.IsPaused(&api.WebhookEndpoint{ID: endpoint}) {
			t.Errorf("it got %d requests, or is not shown as paused", requests)
		}
		must(r.Replay(t.Context(), endpoint, "", api.WebhookReplay{From: new(api.Timestamp), OnlyFailed: true}))
		time.Sleep(time.Second)
		r.expectDeliveredAtFirstAttempt(endpoint, 100)
	})
}
