package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

func TestPayFallsBackToJSONAtANodeWithoutTheCompactEncoding(t *testing.T) {
	f := start(t, 1)
	node, err := url.Parse(f.Nodes[0].URL)
	must(t, err)
	// A node that never sees the offer answers as one that does not know it.
	proxy := httputil.NewSingleHostReverseProxy(node)
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Sec-WebSocket-Protocol")
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(old.Close)
	f.reconnect(client.Config{URLs: []string{old.URL}})
	f.Run()
	_, err = f.pay(f.prepare(1, 50*time.Second), chain.Final)
	must(t, err)
}
