package rpc

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestANodeWhoseStreamsStandStillIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 1, 1, 1)
		s := newServer(t.Context(), Config{Genesis: network.Genesis, Replica: network.NewNode(replica.Options{}).Reader, Node: currentNode{}})
		expect := func(status int) {
			t.Helper()
			time.Sleep(3 * time.Second)
			response := httptest.NewRecorder()
			if s.serveReadiness(response, nil); response.Code != status {
				t.Errorf("got %d %s, want %d", response.Code, response.Body, status)
			}
		}
		expect(http.StatusServiceUnavailable)
		go s.hub.Run(t.Context())
		expect(http.StatusOK)
	})
}
