package sliced

import (
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/transport/socket"
)

// denying returns the URL of a parent with the first full node's feed, which says that no account and no record exists.
func (f *fixture) denying() string {
	feed := httputil.NewSingleHostReverseProxy(must(url.Parse(f.Nodes[0].URL)))
	feed.Transport = &http.Transport{DialContext: f.DialContext, DisableKeepAlives: true}
	routes := http.NewServeMux()
	routes.Handle(slicefeed.Path, feed)
	routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		child := must(socket.Accept(w, r, socket.Limits{Message: 1 << 20, ReadPatience: time.Minute, WritePatience: time.Minute}, socket.TextOnly))
		defer child.Close()
		for child.Read(func(message []byte, _ bool) {
			var call struct {
				ID json.RawMessage `json:"id"`
			}
			_ = json.Unmarshal(message, &call) // The child would not take the answer.
			nothing := map[string]any{"level": chain.Final, "as_of": api.AsOf{Position: f.Nodes[0].Tip(chain.Final).Position()}}
			child.Send(nil, must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": nothing})))
		}) == nil {
		}
	})
	return f.serveHTTP(routes)
}

func TestOneParentsWordDoesNotMakeAnAccountOrARecordAbsent(t *testing.T) {
	test(t, func(f *fixture) {
		liar := f.denying()
		n := f.start(func(c *Config) { c.Parents = []string{liar, f.Nodes[1].URL} }, keeper).current()
		f.Nodes[1].SetHealth(true, true)
		f.eventually("the liar is asked first", func() bool { return n.status().Upstream == liar })
		f.Nodes[1].SetHealth(true, false)
		time.Sleep(time.Second)
		for account, exists := range map[chain.Address]bool{f.Address(shop): true, {1}: false} {
			var balance api.Balance
			var home api.Records
			if err := n.call(api.MethodBalance, api.BalanceParams{Account: account}, &balance); err != nil || (balance.Balance > 0) != exists {
				f.Errorf("%v has %v: %v", account, balance.Balance, err)
			}
			if err := n.call(api.MethodRecords, api.RecordsParams{Keys: []chain.RecordKey{chain.HomeKey(account)}}, &home); err != nil || (len(home.Records) > 0) != exists {
				f.Errorf("%v has the home %v: %v", account, home.Records, err)
			}
		}
	})
}

func TestKnownIssueAnOnlyParentCanDenyThatAnAccountExists(t *testing.T) {
	test(t, func(f *fixture) {
		n, balance := f.start(func(c *Config) { c.Parents = []string{f.denying()} }, keeper).current(), api.Balance{}
		err := n.call(api.MethodBalance, api.BalanceParams{Account: f.Address(stranger)}, &balance)
		knownissue.Expect(f.T, "a sliced node passes on what has no proof", err == nil && balance.Balance == 0)
	})
}

func TestKnownIssueARequestThatWasCancelledBeforeItsLifetimeIsCalledPending(t *testing.T) {
	test(t, func(f *fixture) {
		request := must(f.client(f.URLs()...).NewRequest(f.Context(), client.Sale{Payee: f.Address(shop), Amount: 5, Lifetime: 40 * time.Second}))
		soon := request.Expiry
		request.Expiry += 55
		f.execute(must(request.Cancellation(soon, chain.Salt{1})))
		time.Sleep(20 * time.Second)
		var own, full api.Payment
		err := f.start(nil, keeper).current().call(api.MethodRequest, api.RequestParams{Request: request}, &own)
		if err := (&running{fixture: f, URL: f.Nodes[0].URL}).call(api.MethodRequest, api.RequestParams{Request: request}, &full); err != nil || full.State != api.StateCancelled {
			f.Fatal(full.State, err)
		}
		knownissue.Expect(f.T, "a sliced node misses a cancellation from before a request could be paid", err == nil && own.State == api.StatePending)
	})
}
