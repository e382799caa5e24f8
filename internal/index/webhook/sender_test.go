package webhook

import (
	"net/http"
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
			s := newSender(database.Endpoint{WebhookEndpoint: api.WebhookEndpoint{URL: server.URL, Secret: "whsec_AAAA"}}, memory.DialContext)
			if err := s.send(t.Context(), new(database.Message)); (err == nil) != accepted {
				t.Errorf("headers of %d bytes give %v", size, err)
			}
			s.client.CloseIdleConnections()
			server.Close()
		}
	})
}
