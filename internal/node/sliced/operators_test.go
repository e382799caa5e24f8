package sliced

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/transport/socket"
)

// claiming returns the URL of a parent whose feed calls an act executed, and which has the first full node answer its questions.
func (f *fixture) claiming(act *chain.Act) string {
	const subprotocol, kindSuccession = "kestrel.slices.1", 12
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(f.Nodes[0].URL)))
	proxy.Transport = &http.Transport{DialContext: f.DialContext, DisableKeepAlives: true}
	routes := http.NewServeMux()
	routes.Handle("/", proxy)
	routes.HandleFunc(slicefeed.Path, func(w http.ResponseWriter, r *http.Request) {
		child := must(socket.Accept(w, r, socket.Limits{Message: 1 << 20, ReadPatience: time.Minute, WritePatience: time.Minute}, subprotocol))
		defer child.Close()
		for child.Read(func([]byte, bool) {}) == nil {
			child.SendBinary(nil, act.Append(chain.AppendCount([]byte{kindSuccession}, 1)))
		}
	})
	return f.serveHTTP(routes)
}

// serveHTTP returns the URL of a new server.
func (f *fixture) serveHTTP(routes http.Handler) string {
	listener, server := must(f.net.Listen("127.0.0.1:0")), &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	f.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }() // It ends with the test.
	return "http://" + listener.Addr().String()
}

func TestTheNodeKeepsOnlyASuccessionThatHasExecuted(t *testing.T) {
	test(t, func(f *fixture) {
		appoint := func(heir int) *chain.Act {
			return f.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{f.AccountKeys[heir].Public()}})
		}
		rival, chosen := appoint(stranger), appoint(shopper)
		n := f.start(func(c *Config) { c.Parents = []string{f.claiming(rival), f.Nodes[0].URL} }, keeper).current()
		believed := func() []*chain.Act {
			var answer api.Epochs
			time.Sleep(3 * time.Second)
			if err := n.call(api.MethodEpochs, api.EpochsParams{Protocol: chain.LatestProtocol}, &answer); err != nil {
				f.Fatal(err)
			}
			return answer.Succession
		}
		if acts := believed(); len(acts) > 0 {
			f.Fatal("the node believes an act that has not executed")
		}
		f.BetweenSteps(func() { f.Proposer.FinalizeActs(chosen) })
		if acts := believed(); len(acts) != 1 || acts[0].Digest() != chosen.Digest() {
			f.Fatalf("the node believes %v", acts)
		}
	})
}

func TestTheGovernanceIsAParents(t *testing.T) {
	test(t, func(f *fixture) {
		var answer api.Governance
		if err := f.start(nil, keeper).current().call(api.MethodGovernance, nil, &answer); err != nil || answer.Governance.Hash() != f.Genesis.Network.OpeningGovernance().Hash() {
			f.Fatal(answer, err)
		}
	})
}
