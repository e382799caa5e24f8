package index_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index"
	"kestrel/internal/index/httpapi"
	"kestrel/internal/index/webhook"
)

// A receiver is a shop's endpoint. It checks every signature, and remembers every request.
type receiver struct {
	t   *testing.T
	url string

	mu       sync.Mutex
	endpoint api.WebhookEndpoint
	requests []request
	// status is what it answers. If that is 0, it holds each request open until it is not.
	status int
}

type request struct {
	api.Webhook
	id, body string
	at       time.Time
	status   int
}

func (f *fixture) newReceiver() *receiver {
	r := &receiver{t: f.t, status: http.StatusOK}
	server := &httptest.Server{Listener: f.listen(), Config: &http.Server{Handler: r}}
	server.Start()
	f.t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, incoming *http.Request) {
	body, err := io.ReadAll(incoming.Body)
	if err != nil {
		return // The index was stopped.
	}
	r.mu.Lock()
	got := request{id: incoming.Header.Get("webhook-id"), body: string(body), at: time.Now(), status: r.status}
	if err := must(standardwebhooks.NewWebhook(r.endpoint.Secret)).Verify(body, incoming.Header); err != nil || json.Unmarshal(body, &got.Webhook) != nil {
		r.t.Errorf("a bad webhook %s: %v", body, err)
	}
	r.requests = append(r.requests, got)
	r.mu.Unlock()
	for got.status == 0 && incoming.Context().Err() == nil {
		time.Sleep(5 * time.Millisecond)
		r.mu.Lock()
		got.status = r.status
		r.mu.Unlock()
	}
	w.Header().Set("Location", r.url+"/elsewhere")
	w.WriteHeader(max(got.status, http.StatusOK))
}

func (r *receiver) answer(status int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status = status
}

func (r *receiver) all() []request {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.requests)
}

// await returns the requests once there are so many.
func (r *receiver) await(count int) []request {
	r.t.Helper()
	eventually(r.t, fmt.Sprint(count, " webhooks arrive"), func() bool { return len(r.all()) >= count })
	return r.all()
}

// messages returns the first request with each id, in the order of arrival. Those that repeat an id must repeat the body.
func (r *receiver) messages() (firsts []request) {
	for _, got := range r.all() {
		if i := slices.IndexFunc(firsts, func(first request) bool { return first.id == got.id }); i < 0 {
			firsts = append(firsts, got)
		} else if firsts[i].body != got.body {
			r.t.Errorf("%s was both %s and %s", got.id, firsts[i].body, got.body)
		}
	}
	return firsts
}

func (s *service) messages(r *receiver, state string) []api.WebhookMessage {
	s.f.t.Helper()
	return get[api.WebhookMessagePage](s, "/v1/webhooks/%s/messages?limit=1000&state=%s", r.endpoint.ID, state).Messages
}

// drain waits until the index has caught up, and owes the receiver nothing.
func (s *service) drain(r *receiver) {
	s.f.t.Helper()
	s.catchUp()
	eventually(s.f.t, "no message is pending", func() bool { return len(s.messages(r, api.MessagePending)) == 0 })
}

// expectOnly checks that the receiver is told of these payments and no others, each under one id.
func (r *receiver) expectOnly(s *service, want []api.IndexedPayment) {
	r.t.Helper()
	s.drain(r)
	messages := r.messages()
	slices.SortFunc(messages, func(a, b request) int { return int(a.Sequence) - int(b.Sequence) })
	var got []api.IndexedPayment
	for i, message := range messages {
		if got = append(got, *message.Payment); i < len(want) {
			want[i].Level = r.endpoint.Level
		}
	}
	expect(r.t, "webhooks", got, want)
}

func (s *service) addEndpoint(r *receiver, account chain.Address, level chain.Level) {
	s.f.t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	var failure *api.IndexError
	body := fmt.Sprintf(`{"url": %q, "account": "%v", "level": "%v"}`, r.url, account, level)
	if r.endpoint, failure = callIn[api.WebhookEndpoint](insisting(s.f.t.Context()), s, http.MethodPost, "/v1/webhooks", body, token); failure != nil {
		s.f.t.Fatal(failure)
	}
}

func (s *service) replay(r *receiver, body string) uint64 {
	s.f.t.Helper()
	answer, failure := call[api.WebhookReplayed](s, http.MethodPost, "/v1/webhooks/"+r.endpoint.ID+"/replay", body, token)
	if failure != nil {
		s.f.t.Fatal(failure)
	}
	return answer.Messages
}

func types(requests []request) (names []string) {
	for _, r := range requests {
		names = append(names, strings.TrimPrefix(r.Type, "payment."))
	}
	return names
}

func TestEachEndpointIsToldAtItsLevel(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(0, 1, 1)) // before the endpoints, so not announced
		s, shops := f.start().catchUp(), map[chain.Level]*receiver{}
		for level := chain.Provisional; level <= chain.Final; level++ {
			shops[level] = f.newReceiver()
			s.addEndpoint(shops[level], f.Address(1), level)
		}
		sale := f.Purchase(0, 1, 2)
		seq := f.node.Propose(sale, f.Purchase(0, 2, 3), f.Purchase(0, 1, 500*chain.Unit), f.refund(sale, 1, 0, 1)).Header.Seq
		all := f.payments()
		all[1].Refunded = nil // A webhook tells of the payment as it was made.
		for level, reach := range []func(){chain.Provisional: func() {}, chain.Locked: func() { f.node.LockAt(seq) }, chain.Final: func() { f.node.Finalize() }} {
			if level := chain.Level(level); level > 0 {
				reach()
				shops[level].expectOnly(s, []api.IndexedPayment{all[1], all[4]})
				if level < chain.Final && len(shops[level+1].all()) > 0 {
					t.Fatalf("a payment that is only %v was announced as %v", level, level+1)
				}
			}
		}
		if got := slices.Sorted(slices.Values(types(shops[chain.Final].messages()))); !slices.Equal(got, []string{"received", "sent"}) {
			t.Errorf("the types are %v", got)
		}
	})
}

func TestOnlyAProvisionalEndpointHearsOfARevocation(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, eager, careful := f.start().catchUp(), f.newReceiver(), f.newReceiver()
		s.addEndpoint(eager, f.Address(1), chain.Provisional)
		s.addEndpoint(careful, f.Address(1), chain.Locked)
		sale := f.Purchase(0, 1, 2)
		f.node.Propose(sale)
		s.drain(eager)
		f.node.Fork(0)
		f.node.Propose()
		f.node.Finalize(sale)
		careful.expectOnly(s, f.payments())
		s.drain(eager)
		if got := types(eager.messages()); !slices.Equal(got, []string{"received", "revoked", "received"}) {
			t.Fatalf("the provisional endpoint heard %v", got)
		}

		before := len(eager.all())
		if count := s.replay(eager, `{"from": 0}`); count != 2 {
			t.Errorf("%d messages were replayed", count)
		}
		s.drain(eager)
		if got := slices.Compact(types(eager.all()[before:])); !slices.Equal(got, []string{"revoked", "received"}) {
			t.Errorf("a replay sent %v", got)
		}
	})
}

func TestARevokedPaymentIsNotRetriedAndItsReturnWaitsForTheRevocation(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, shop := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Provisional)
		shop.answer(http.StatusInternalServerError)
		sale := f.Purchase(0, 1, 2)
		f.node.Propose(sale)
		shop.await(1)
		f.node.Fork(0)
		f.node.Finalize(sale)
		s.catchUp()
		shop.await(len(shop.all()) + 4)
		shop.answer(http.StatusNoContent)
		s.drain(shop)
		if got := slices.Compact(types(shop.all())); !slices.Equal(got, []string{"received", "revoked", "received"}) || len(s.messages(shop, api.MessageCancelled)) != 1 {
			t.Errorf("the endpoint heard %v", got)
		}
	})
}

func TestFailedWebhooksBackOffGiveUpAndCanBeReplayed(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		backoff := []time.Duration{100 * time.Millisecond, 400 * time.Millisecond}
		s, shop := f.start(func(c *index.Config) { c.Backoff = backoff }).catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Final)
		f.node.Finalize(f.Purchase(0, 1, 1))
		s.drain(shop)
		shop.answer(http.StatusTemporaryRedirect) // A redirect is a failure, and is not followed.
		f.node.Finalize(f.Purchase(0, 1, 2))
		s.drain(shop)
		attempts, failed := shop.all()[1:], s.messages(shop, api.MessageFailed)
		if len(attempts) != 3 || len(failed) != 1 || failed[0].Attempts != 3 || !strings.Contains(failed[0].Problem, "307") {
			t.Fatalf("after %d attempts, these have failed: %+v", len(attempts), failed)
		}
		for i, pause := range backoff {
			if got := attempts[i+1].at.Sub(attempts[i].at); got < pause-time.Millisecond {
				t.Errorf("pause %d was %v, not %v", i, got, pause)
			}
		}

		shop.answer(http.StatusOK)
		second := f.payments()[1].Time
		for i, which := range []string{`{"from": 0, "only_failed": true}`, fmt.Sprintf(`{"message": %q}`, failed[0].ID), fmt.Sprintf(`{"from": %d}`, second)} {
			count := s.replay(shop, which)
			if s.drain(shop); count != 1 || shop.await(5 + i)[4+i].id != failed[0].ID {
				t.Errorf("%s replayed %d messages, or the wrong one", which, count)
			}
		}
		shop.expectOnly(s, f.payments())
	})
}

func TestWebhooksSurviveRestartsWithTheirIDs(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, shop := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Locked)
		shop.answer(0)
		f.node.Finalize(f.Purchase(0, 1, 1))
		f.node.Propose(f.Purchase(0, 1, 2))
		shop.await(1)
		_ = s.catchUp().stop()
		f.node.Finalize(f.Purchase(0, 1, 3))
		shop.answer(http.StatusOK)
		if shop.expectOnly(f.start(), f.payments()); len(shop.all()) < 4 {
			t.Error("the message that was never answered was not sent again")
		}
	})
}

func TestAnEndpointThatHangsDelaysNoOther(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, stuck, healthy := f.start().catchUp(), f.newReceiver(), f.newReceiver()
		s.addEndpoint(stuck, f.Address(1), chain.Final)
		s.addEndpoint(healthy, f.Address(1), chain.Final)
		stuck.answer(0)
		// If they shared their workers, these would take the healthy one longer than the test waits.
		for range 8 {
			var sales []chain.Purchase
			for range 50 {
				sales = append(sales, f.Purchase(0, 1, 1))
			}
			f.node.Finalize(sales...)
		}
		healthy.expectOnly(s, f.payments())
		stuck.answer(http.StatusOK)
		stuck.expectOnly(s, f.payments())
	})
}

func TestPrivateAddressesAreRefusedUnlessAllowed(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, shop := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Final)
		_ = s.stop()

		// The saved endpoint now stands for a name that was public when it was added.
		s = f.start(func(c *index.Config) { c.Guard, c.Backoff = webhook.Guard{}, []time.Duration{} })
		f.node.Finalize(f.Purchase(0, 1, 1))
		s.drain(shop)
		if failed := s.messages(shop, api.MessageFailed); len(shop.all()) > 0 || len(failed) != 1 || !strings.Contains(failed[0].Problem, "private address") ||
			strings.Contains(failed[0].Problem, "127.0.0.1") {
			t.Errorf("%d requests arrived, and these failed: %+v", len(shop.all()), failed)
		}
		for _, url := range []string{shop.url, "ftp://example.com", "example.com/hook"} {
			_, failure := call[any](s, http.MethodPost, "/v1/webhooks", fmt.Sprintf(`{"url": %q, "account": "%v"}`, url, f.Address(1)), token)
			if failure == nil || failure.Parameter != "url" {
				t.Errorf("adding %s: %v", url, failure)
			}
		}
	})
}

func TestEndpointsAreListedAndRemovedAndOldMessagesForgotten(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, kept, removed := f.start(func(c *index.Config) { c.KeepMessages = time.Hour }).catchUp(), f.newReceiver(), f.newReceiver()
		s.addEndpoint(kept, f.Address(1), chain.Final)
		s.addEndpoint(removed, f.Address(1), chain.Final)
		f.node.Finalize(f.Purchase(0, 1, 1))
		s.drain(kept)
		s.drain(removed)
		if _, failure := call[any](s, http.MethodDelete, "/v1/webhooks/"+removed.endpoint.ID, "", token); failure != nil {
			t.Fatal(failure)
		}
		want := kept.endpoint
		want.Secret = ""
		if got := get[api.WebhookEndpoints](s, "/v1/webhooks").Endpoints; len(got) != 1 || got[0] != want {
			t.Errorf("the endpoints are %+v", got)
		}

		kept.answer(http.StatusBadGateway)
		f.node.Finalize(f.Purchase(0, 1, 2))
		f.Slot += chain.Slot(2 * time.Hour / chain.SlotDuration)
		f.node.Finalize()
		eventually(t, "the old message is forgotten", func() bool { return len(s.messages(kept, api.MessageDelivered)) == 0 })
		kept.answer(http.StatusOK)
		eventually(t, "the one that was still owed arrives", func() bool {
			return slices.ContainsFunc(kept.all(), func(r request) bool { return r.Payment.Amount == 2 && r.status == http.StatusOK })
		})
		if got := removed.messages(); len(got) != 1 {
			t.Errorf("the removed endpoint got %d messages", len(got))
		}
	})
}

// Without knowing where the chain is, the index would announce its whole past to the new endpoint.
func TestAnEndpointCannotBeAddedBeforeTheIndexHasSeenTheChain(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.node.Stop()
		s := f.start()
		s.awaitStatus("the database is open", func(api.IndexStatus) bool { return true })
		_, failure := call[any](s, http.MethodPost, "/v1/webhooks", fmt.Sprintf(`{"url": "http://127.0.0.1:1", "account": "%v"}`, f.Address(1)), token)
		if failure == nil || failure.Reason != api.IndexBehind {
			t.Errorf("got %v", failure)
		}
	})
}

// Such an index forgets the partial blocks around the revocation, so their times cannot be used to find it.
func TestAnIndexOfOneAccountReplaysARevocation(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, shop := f.start(func(c *index.Config) { c.Scope.Accounts = []chain.Address{f.Address(1)} }).catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Provisional)
		f.node.Propose(f.Purchase(0, 1, 1))
		s.drain(shop)
		f.node.Fork(0)
		f.node.Finalize()
		f.node.Finalize()
		s.drain(shop)
		if count := s.replay(shop, `{"from": 0}`); count != 1 {
			t.Errorf("%d messages were replayed", count)
		}
	})
}

// The handler here ignores the type, reads whatever it finds in data, and skips an id that it has seen.
func TestARevocationDoesNotLookLikeAPayment(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		s, shop := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Provisional)
		sale := f.Purchase(0, 1, 2)
		for range 2 {
			f.node.Propose(sale)
			s.drain(shop)
			f.node.Fork(0)
			f.node.Propose()
			s.drain(shop)
		}
		seen := map[any]bool{f.ID(sale).String(): true}
		for _, message := range shop.messages() {
			var body struct {
				Data map[string]any `json:"data"`
			}
			if must(0, json.Unmarshal([]byte(message.body), &body)); message.Type != api.WebhookRevoked {
				continue
			}
			if len(body.Data) != 2 || body.Data["payment_id"] != f.ID(sale).String() || seen[body.Data["id"]] {
				t.Errorf("a revocation should have a new id, the payment's id and nothing else, but has %v", body.Data)
			}
			seen[body.Data["id"]] = true
		}
		if len(seen) != 3 {
			t.Errorf("%d revocations were news, not 2", len(seen)-1)
		}
	})
}

func (s *service) tryToAdd(query string, account chain.Address) *api.IndexError {
	_, failure := call[any](s, http.MethodPost, "/v1/webhooks"+query, fmt.Sprintf(`{"url": "http://127.0.0.1:1", "account": "%v"}`, account), token)
	return failure
}

func TestAnEndpointCannotBeAddedWhileNoNodeSaysWhereTheChainIs(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		s := f.start().catchUp()
		s.mayBeStale()
		f.node.Stop()
		if failure := s.tryToAdd("", f.Address(1)); failure == nil || failure.Reason != api.IndexBehind {
			t.Errorf("got %v", failure)
		}
	})
}

func TestRequestsThatWaitToAddAnEndpointHoldUpNothingElse(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		s := f.start().catchUp()
		s.mayBeStale()
		f.node.Stop()
		var tills sync.WaitGroup
		var refused atomic.Bool
		for range 20 {
			tills.Go(func() {
				if failure := s.tryToAdd("", f.Address(1)); failure == nil || failure.Reason != api.IndexBehind {
					t.Errorf("got %v", failure)
				}
				refused.Store(true)
			})
		}
		defer tills.Wait()
		time.Sleep(100 * time.Millisecond)
		for _, path := range []string{"/v1/payments", "/v1/webhooks"} {
			if _, failure := call[any](s, http.MethodGet, path, "", token); failure != nil || refused.Load() {
				t.Errorf("%s waited for the tills, and got %v", path, failure)
			}
		}
	})
}

func TestEndpointsThatAreRestoredUnderARunningIndexMissNothing(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(0, 1, 1))
		s, shop, db := f.start().catchUp(), f.newReceiver(), f.sql()
		account := f.Address(1)
		shop.endpoint = api.WebhookEndpoint{ID: "ep_restored", Level: chain.Final, Secret: "whsec_c2VjcmV0"}
		afterSeq := f.node.Tips().Final.Seq
		f.node.Finalize(f.Purchase(0, 1, 2), f.Purchase(1, 0, 3), f.Purchase(0, 2, 4))
		s.catchUp()
		must(db.Exec("INSERT INTO endpoints (id, url, account, level, secret, after_seq) VALUES ($1, $2, $3, 'final', $4, $5)",
			shop.endpoint.ID, shop.url, account[:], shop.endpoint.Secret, afterSeq))
		f.node.Finalize(f.Purchase(0, 1, 5))
		eventually(t, "the endpoint is told", func() bool { f.node.Finalize(); return len(shop.all()) >= 3 })
		shop.expectOnly(s, where(f.payments(), func(p api.IndexedPayment) bool { return p.Amount != 1 && p.Amount != 4 }))
	})
}

func TestAnAccountHasOnlyAFewEndpoints(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s := f.start().catchUp()
		for range 8 {
			s.addEndpoint(f.newReceiver(), f.Address(1), chain.Final)
		}
		if failure := s.tryToAdd("", f.Address(1)); failure == nil || failure.Parameter != "account" {
			t.Errorf("got %v", failure)
		}
		s.addEndpoint(f.newReceiver(), f.Address(2), chain.Final)
	})
}

func TestNoWebhookRouteActsOnAnUnknownParameter(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		s, shop := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Final)
		for _, pattern := range httpapi.Patterns() {
			if method, path, _ := strings.Cut(pattern, " "); strings.HasPrefix(path, "/v1/webhooks") {
				_, failure := call[any](s, method, strings.Replace(path, "{id}", shop.endpoint.ID, 1)+"?only_failed=true", `{"from": 0}`, token)
				if failure == nil || failure.Parameter != "only_failed" {
					t.Errorf("%s: %v", pattern, failure)
				}
			}
		}
	})
}
