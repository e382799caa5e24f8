package client_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

func TestAListIsNotCutShortByAnIndexThatIsBehind(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network := memnet.New()
		server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var answer any = api.PaymentPage{AsOf: api.IndexAsOf{Locked: 3}}
			if r.FormValue("page") == "" {
				answer = api.PaymentPage{Next: "2", AsOf: api.IndexAsOf{Locked: 9}}
			} else if r.FormValue("not_before") == "9" {
				w.WriteHeader(http.StatusServiceUnavailable)
				answer = api.IndexFailure{Error: &api.IndexError{Reason: api.IndexBehind}}
			}
			_ = json.MarshalWrite(w, answer)
		}))
		defer server.Close()
		var last error
		for _, err := range (&client.Index{URL: server.URL, HTTP: network.Client()}).AllHistory(t.Context(), chain.Address{1}, client.HistoryQuery{}) {
			last = err
		}
		equal(t, reasonOf(last), api.IndexBehind)
	})
}

func reasonOf(err error) string {
	if failure, ok := errors.AsType[*api.IndexError](err); ok {
		return failure.Reason
	}
	return ""
}
