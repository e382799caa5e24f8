package endtoend

import (
	"encoding/csv"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"time"

	"kestrel/api"
)

// upgradeHooks has the amount of each payment that the index has announced to upgradeShop, by its id.
type upgradeHooks struct {
	mu       sync.Mutex
	received map[string]string
}

// addWebhooks has the previous release add an endpoint.
func (n *releasedNetwork) addWebhooks() *upgradeHooks {
	h := &upgradeHooks{received: map[string]string{}}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, r *http.Request) {
		var message api.Webhook
		if err := json.NewDecoder(r.Body).Decode(&message); err != nil { // The index may have been killed.
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		if message.Type == api.WebhookHoldPlaced {
			return
		}
		if message.Type != api.WebhookReceived {
			n.t.Errorf("the shop gets a webhook of type %s", message.Type)
			return
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		h.received[message.Payment.ID.String()] = message.Payment.Amount.String()
	}))
	n.t.Cleanup(server.Close)
	n.await("", n.previous, "webhook", "add", server.URL, "--account", upgradeShop.String(), "--index", n.urls("index"), "--index-token-file", "index.token")
	return h
}

// checkBooks demands that the shop has made so many sales, and that the webhooks and both releases' statements from the index agree with the chain.
func (n *releasedNetwork) checkBooks(h *upgradeHooks, sales int) {
	n.t.Helper()
	var statement string
	for began := time.Now(); strings.Count(statement, "\n") <= sales && time.Since(began) < 90*time.Second; { // v0 may lag behind the node of the last sale.
		statement = n.mustRun(program, "statement", upgradeShop.String(), "--node", n.urls("v0"))
	}
	want := map[string]string{}
	for _, row := range must(csv.NewReader(strings.NewReader(statement)).ReadAll())[1:] {
		want[row[2]] = row[5]
	}
	if len(want) != sales {
		n.t.Fatalf("after %d sales the statement is:\n%s", sales, statement)
	}
	for _, build := range []string{n.previous, program} {
		n.await(statement, build, "statement", upgradeShop.String(), "--index", n.urls("index"))
	}
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		h.mu.Lock()
		got := maps.Clone(h.received)
		h.mu.Unlock()
		if maps.Equal(got, want) {
			return
		}
		if time.Since(began) > 90*time.Second {
			n.t.Fatalf("the webhooks announce %v, want %v", got, want)
		}
	}
}
