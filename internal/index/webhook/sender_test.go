package webhook

import (
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"testing"

	"kestrel/api"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/memnet"
)

func TestAnAnswersHeadersAreReadOnlyUpToALimit(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		memory := memnet.New()
		for size, accepted := range map[int]bool{30 << 10: true, 40 << 10: false} {
			server := memory.Server(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Padding", strings.Repeat("x", size)) }))
			s := newSender(database.Endpoint{WebhookEndpoint: api.WebhookEndpoint{URL: server.URL, Secret: "whsec_AAAA"}}, memory.DialContext, nil)
			if err := s.send(t.Context(), new(database.Message)); (err == nil) != accepted {
				t.Errorf("headers of %d bytes give %v", size, err)
			}
			s.client.CloseIdleConnections()
			server.Close()
		}
	})
}

func TestAPrivateProxyCarriesWebhooksOnlyToAllowedAddresses(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		memory := memnet.New()
		server := memory.Server(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		defer server.Close()
		guard := Guard{Proxy: must(url.Parse(server.URL)), Allowed: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}
		dial, proxy := guard.route(memory.Dialer)
		for target, want := range map[string]error{"http://192.0.2.1/hooks": nil, "http://10.0.0.1/": errPrivate, server.URL: errPrivate} {
			s := newSender(database.Endpoint{WebhookEndpoint: api.WebhookEndpoint{URL: target, Secret: "whsec_AAAA"}}, dial, proxy)
			if err := s.send(t.Context(), new(database.Message)); !errors.Is(err, want) {
				t.Errorf("%s gives %v", target, err)
			}
			s.client.CloseIdleConnections()
		}
	})
}
