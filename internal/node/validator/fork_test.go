package validator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/reader"
)

// startReader returns the URL of a new read node that follows validator 0. Stopping it returns its log.
func (n *network) startReader(adjust ...func(*reader.Config)) (url string, stop func() string) {
	var log strings.Builder
	config := reader.Config{Seeds: []string{n.members[0].url}, Settings: daemon.Settings{
		Genesis: n.Genesis, Data: n.t.TempDir(), Net: n.net, Listener: n.listen(), Log: slog.New(slog.NewTextHandler(&log, nil)),
	}}
	for _, change := range adjust {
		change(&config)
	}
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := reader.Run(ctx, config); err != nil {
			n.t.Error(err)
		}
	})
	stop = func() string { cancel(); running.Wait(); return log.String() }
	n.t.Cleanup(func() { stop() })
	return "http://" + config.Listener.Addr().String(), stop
}

func (n *network) expectPage(url string, status int, text string) {
	n.t.Helper()
	web := &http.Client{Transport: &http.Transport{DialContext: n.net.Dialer(nil), DisableKeepAlives: true}}
	n.eventually(func() error {
		response := must(web.Get(url))
		defer response.Body.Close()
		if body := must(io.ReadAll(response.Body)); response.StatusCode != status || !strings.Contains(string(body), text) {
			return fmt.Errorf("%s gave %d: %.200s", url, response.StatusCode, body)
		}
		return nil
	})
}

// expectHalted checks all that a client or an operator sees of a halted node.
func (n *network) expectHalted(url string) {
	n.t.Helper()
	n.expectPage(url+"/readyz", http.StatusServiceUnavailable, "halted by a fork")
	n.expectPage(url+"/metrics", http.StatusOK, "\nkestrel_forked 1\n")
	ctx := n.t.Context()
	conn := must(client.DialWith(ctx, url, client.Config{DialContext: n.net.Dialer(nil)}))
	defer conn.Close()
	var status api.Status
	var list api.EvidenceList
	if err := errors.Join(conn.Call(ctx, api.MethodStatus, nil, &status), conn.Call(ctx, api.MethodEvidence, nil, &list)); err != nil {
		n.t.Fatal(err)
	}
	if len(list.Forks) != 1 || list.Forks[0].Verify(n.Genesis.Network) != nil || status.Fork != list.Forks[0].Seq() || !status.AsOf.Stale || status.Voting {
		n.t.Errorf("%s has the status %+v, and the evidence %+v", url, status, list)
	}
	for method, params := range map[string]any{
		api.MethodSend:    api.SendParams{Payment: n.sign(n.purchase(), 0).Append(nil)},
		api.MethodPayment: api.PaymentParams{ID: n.ID(n.purchase())},
		api.MethodBalance: api.BalanceParams{Account: n.Address(1)},
	} {
		if refusal, ok := errors.AsType[*api.Error](conn.Call(ctx, method, params, new(any))); !ok || refusal.Code != api.CodeBehind {
			n.t.Errorf("%s answers %s with %v", url, method, refusal)
		}
	}
}

// The same three keys run twice, and then one validator of the first network gets its twin's disk.
func TestAForkHaltsEveryNodeForGood(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, twins := newNetwork(t, 3), newNetwork(t, 3)
		n.pay(0, 0)
		twins.pay(2, 2)
		for v := range 3 {
			twins.stop(v)
		}
		readerURL, stopReader := n.startReader()
		n.expectPage(readerURL+"/readyz", http.StatusOK, "ready")

		n.stop(2)
		n.members[2].dir = twins.members[2].dir
		n.start(2)
		n.expectHalted(readerURL)
		if log := stopReader(); !strings.Contains(log, "the chain has forked") {
			t.Errorf("the read node's log is:\n%s", log)
		}
		for _, m := range n.members {
			n.expectHalted(m.url)
		}
		for v := range 3 {
			n.stop(v)
		}
		n.start(0)
		n.expectHalted(n.members[0].url)
		n.stop(0)
	})
}
