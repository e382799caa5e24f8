package rpc_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport/socket"
)

const served, tooOld, hungUp = `"result"`, "this client is too old", "the node hung up"

func startIn(t *testing.T, protocol chain.Protocol) *fixture {
	return onCluster(t, rpctest.StartIn(protocol, memnet.New(), 1, rpc.Limits{})).connected()
}

// A bareClient writes its own calls, as another release's library does.
type bareClient struct {
	t      testing.TB
	conn   *websocket.Conn
	lastID int
}

func (f *fixture) offering(subprotocols ...string) *bareClient {
	conn, _, err := websocket.Dial(f.t.Context(), f.node.URL, &websocket.DialOptions{HTTPClient: f.web, Subprotocols: subprotocols}) //nolint:bodyclose // The library closes it.
	must(f.t, err)
	f.t.Cleanup(func() { _ = conn.CloseNow() })
	return &bareClient{t: f.t, conn: conn}
}

// await returns the first message that has any of some words.
func (c *bareClient) await(words ...string) string {
	ctx, cancel := context.WithTimeout(c.t.Context(), eventually)
	defer cancel()
	for {
		_, message, err := c.conn.Read(ctx)
		if must(c.t, ctx.Err()); err != nil {
			return hungUp
		}
		for _, word := range words {
			if strings.Contains(string(message), word) {
				return string(message)
			}
		}
	}
}

func (c *bareClient) call(method, params string) string {
	c.lastID++
	must(c.t, c.conn.Write(c.t.Context(), websocket.MessageText, fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%d,"method":%q,"params":{%s}}`, c.lastID, method, params)))
	return c.await(fmt.Sprintf(`"id":%d,`, c.lastID))
}

func (c *bareClient) open(params string) *bareClient {
	wantWords(c.t, c.call(api.MethodNetwork, params), served)
	wantWords(c.t, c.call(api.MethodStatus, ""), served)
	return c
}

func wantWords(t testing.TB, message, words string) {
	t.Helper()
	if !strings.Contains(message, words) {
		t.Errorf("got %.300s, which lacks %s", message, words)
	}
}

func (f *fixture) tillsSubscription() string {
	return fmt.Sprintf(`"from_seq":1,"signed":true,"accounts":["%v"]`, f.Address(1))
}

func TestTheSwitchStopsOldClientsBeforeTheirNextReceipt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, 2)
		oldGo, oldSDK, later := f.offering(compact.Subprotocol), f.offering(), f.offering(socket.TextOnly, compact.EventsSubprotocol)
		for _, c := range []*bareClient{oldGo, oldSDK, later} {
			wantWords(t, c.open("").call(api.MethodSubscribe, f.tillsSubscription()), served)
		}
		plain := f.offering()
		wantWords(t, plain.call(api.MethodSubscribe, f.tillsSubscription()), served)

		f.node.FinalizeActs(f.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 3}}))
		f.node.Finalize(f.Purchase(0, 1, 5))
		for c, want := range map[*bareClient]string{oldGo: tooOld, oldSDK: "connect again", later: `"receipts":[`, plain: `"receipts":[`} {
			wantWords(t, c.await(`"receipts":[`, `"ended"`), want)
		}
		for c, want := range map[*bareClient]string{oldGo: tooOld, oldSDK: hungUp, later: served, plain: served} {
			wantWords(t, c.call(api.MethodStatus, ""), want)
		}

		again := f.offering().open("")
		wantWords(t, again.call(api.MethodEpochs, `"protocol":2`), tooOld)
		wantWords(t, again.call(api.MethodEpochs, `"protocol":3`), served)
	})
}

func TestAChainThatBeganInVersion3RefusesOldClients(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, 3)
		wantWords(t, f.offering(compact.Subprotocol).call(api.MethodNetwork, ""), tooOld)
		wantWords(t, f.offering(compact.Subprotocol, socket.TextOnly).call(api.MethodNetwork, ""), served)
		for opening, want := range map[string]string{"": tooOld, `"successor":true`: served} {
			wantWords(t, f.offering().open(opening).call(api.MethodSubscribe, f.tillsSubscription()), want)
		}
	})
}

func TestTheSwitchToVersion4StopsTheSendsOfOlderLibraries(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, 3)
		old, plain := f.offering(socket.TextOnly, compact.EventsSubprotocol), f.offering()
		present := f.offering(socket.TextOnly, api.VersionSubprotocol+"4", compact.EventsSubprotocol)
		send := func(c *bareClient) string {
			return c.call(api.MethodSend, fmt.Sprintf(`"payment":"%#x"`, f.Signed(f.Purchase(0, 1, 5))[0].Append(nil)))
		}
		wantWords(t, send(old), served)
		f.node.FinalizeActs(f.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 4}}))
		for c, want := range map[*bareClient]string{old: tooOld, plain: served, present: served} {
			wantWords(t, send(c), want)
		}
	})
}

func TestACursorWithATillsMarkStillResumes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, 3)
		opened, err := f.conn.Subscribe(t.Context(), api.SubscribeParams{}, func(api.Event) {})
		must(t, err)
		f.node.Finalize(f.Purchase(0, 1, 5))
		f.subscribe(f.conn, api.SubscribeParams{Cursor: opened.Cursor + ".till-1-0-0"}).expect("partial 1 [5]")
	})
}

// In a chain's first epoch, the SDK of 0.1.0 makes only the calls that docs/api.md has any client make.
func TestKnownIssueAnOldSDKFollowsAChainThatBeganInVersion3(t *testing.T) {
	for _, version := range []chain.Protocol{3, 4} {
		memnet.Run(t, fmt.Sprint("version ", version), func(t *testing.T) {
			answer := startIn(t, version).offering().open("").call(api.MethodSubscribe, "")
			knownissue.Expect(t, "it is given receipts that it may misread", strings.Contains(answer, served))
		})
	}
}

func TestSubprotocolsOnSeveralLinesCountAsOneList(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, lines := startIn(t, 3), http.Header{}
		lines.Add("Sec-WebSocket-Protocol", compact.Subprotocol)
		lines.Add("Sec-WebSocket-Protocol", socket.TextOnly)
		f.web = &http.Client{Transport: replacingHeaders{f.web.Transport, lines}}
		wantWords(t, f.offering(compact.Subprotocol).call(api.MethodNetwork, ""), served)
	})
}

type replacingHeaders struct {
	http.RoundTripper
	with http.Header
}

func (h replacingHeaders) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	maps.Copy(r.Header, h.with)
	return h.RoundTripper.RoundTrip(r)
}
