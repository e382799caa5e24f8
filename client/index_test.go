package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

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

func TestASealedListDoesNotWaitForTheSealOfWhatIsOnlyLocked(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network := memnet.New()
		server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			page := api.PaymentPage{AsOf: api.IndexAsOf{Locked: 9, Final: 8, Sealed: 3}}
			if r.FormValue("page") == "" {
				page.Next = "2"
			} else if seq := r.FormValue("not_before"); seq != "3" {
				t.Errorf("the second page demands seq %q", seq)
			}
			_ = json.MarshalWrite(w, page)
		}))
		defer server.Close()
		query := client.HistoryQuery{Query: client.Query{Level: chain.Sealed}}
		for _, err := range (&client.Index{URL: server.URL, HTTP: network.Client()}).AllHistory(t.Context(), chain.Address{1}, query) {
			must(t, err)
		}
	})
}

func TestAPrivateIndexGetsALoginThatItTakes(t *testing.T) {
	key, other := chain.NewKey([32]byte{1}), chain.NewKey([32]byte{2})
	for name, test := range map[string]struct {
		keys  []client.Signer
		ahead time.Duration
	}{
		"of the second key":             {[]client.Signer{other, key}, 0},
		"if the device's clock is slow": {[]client.Signer{key}, day},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			network, now := memnet.New(), time.Now().Add(test.ahead)
			server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
				login, err := chain.ParseLogin(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
				if err != nil || login.Payment.Expiry.Time().Before(now) {
					w.WriteHeader(http.StatusUnauthorized)
				} else if login.Account() != key.Account() {
					w.WriteHeader(http.StatusForbidden)
				}
				_, _ = w.Write([]byte("{}"))
			}))
			defer server.Close()
			_, err := (&client.Index{URL: server.URL, HTTP: network.Client(), Keys: test.keys}).Hold(t.Context(), chain.ID{}, chain.Final)
			must(t, err)
		})
	}
}

func reasonOf(err error) string {
	if failure, ok := errors.AsType[*api.IndexError](err); ok {
		return failure.Reason
	}
	return ""
}
