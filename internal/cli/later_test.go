package cli

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrel/chain"
)

func TestCommandsWaitOutAnIndexThatSaysLater(t *testing.T) {
	w := newWallet(t)
	request := chain.Request{ChainID: w.Genesis.Network.ID, Payee: w.Address(1), Amount: 1, Expiry: w.Purchase(0, 1, 1).Expiry, Salt: chain.Salt{1}}
	token := w.key + ".token"
	w.expectOf([]string{"token", "new", token, "--name", "shop"}, 0, "")
	paid, replay := "paid "+request.String(), "webhook replay ep_1 --message msg_1 --index-token-file "+token
	for _, c := range []struct {
		command     string
		status      int
		body        string
		code, calls int
	}{
		{paid, http.StatusTooManyRequests, "later", exitUndecided, 3},
		{paid, http.StatusBadGateway, "later", exitUndecided, 3},
		{paid, http.StatusServiceUnavailable, `{"error": {"reason": "unavailable"}}`, exitUndecided, 3},
		{paid, http.StatusServiceUnavailable, `{"error": {"reason": "behind"}}`, exitStale, 1},
		{paid, http.StatusInternalServerError, "broken", 1, 1},
		{replay, http.StatusTooManyRequests, "later", 0, 3},
		{replay, http.StatusGatewayTimeout, "it may have been done", 1, 1},
	} {
		var calls atomic.Int64
		proxy := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) {
			body := `{"state": "open"}`
			if calls.Add(1) < 3 {
				out.WriteHeader(c.status)
				body = c.body
			}
			_, _ = fmt.Fprint(out, body)
		}))
		w.expectOf(strings.Fields(c.command+" --index "+proxy.URL), c.code, "")
		if proxy.Close(); int(calls.Load()) != c.calls {
			t.Errorf("%s made %d calls after %d %s, and not %d", c.command, calls.Load(), c.status, c.body, c.calls)
		}
	}
}

func TestACommandDialsAgainAfterASilentHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index, err := new(indexFlags).openIndex(chain.Hash{}, new(caFlags))
		if err != nil {
			t.Fatal(err)
		}
		var dials atomic.Int32
		index.URL, index.HTTP.Transport.(patientTransport).Proxy = "https://index.test", nil
		index.HTTP.Transport.(patientTransport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			ours, _ := net.Pipe()
			return ours, nil
		}
		if _, err := index.Status(t.Context()); err == nil || dials.Load() != 2 {
			t.Errorf("got %v after %d dials", err, dials.Load())
		}
	})
}
