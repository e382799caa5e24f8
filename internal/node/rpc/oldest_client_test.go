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

func wantWords(t testing.TB, message, words string) {
	t.Helper()
	if !strings.Contains(message, words) {
		t.Errorf("got %.300s, which lacks %s", message, words)
	}
}

func (f *fixture) tillsSubscription() string {
	return fmt.Sprintf(`"from_seq":1,"signed":true,"accounts":["%v"]`, f.Address(1))
}

func claiming(version chain.Protocol) string { return fmt.Sprint(api.VersionSubprotocol, version) }

func TestTheSwitchStopsOldLibrariesBeforeTheirNextReceipt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, 4)
		old, present, plain := f.offering(socket.TextOnly, claiming(4)), f.offering(socket.TextOnly, claiming(5)), f.offering()
		send := func(c *bareClient) string {
			return c.call(api.MethodSend, fmt.Sprintf(`"payment":"%#x"`, f.Signed(f.Purchase(0, 2, 5))[0].Append(nil)))
		}
		for _, c := range []*bareClient{old, present, plain} {
			wantWords(t, send(c), served)
			wantWords(t, c.call(api.MethodSubscribe, f.tillsSubscription()), served)
		}
		for _, unstated := range [][]string{{compact.Subprotocol}, {socket.TextOnly, compact.EventsSubprotocol}} {
			wantWords(t, send(f.offering(unstated...)), tooOld)
		}

		f.node.FinalizeActs(f.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 5}}))
		f.node.EnterEpoch()
		f.node.Finalize(f.Purchase(0, 1, 5))
		for c, want := range map[*bareClient]string{old: tooOld, present: `"receipts":[`, plain: `"receipts":[`} {
			wantWords(t, c.await(`"receipts":[`, `"ended"`), want)
		}
		for c, want := range map[*bareClient]string{old: tooOld, present: served, plain: served} {
			wantWords(t, c.call(api.MethodStatus, ""), want)
			wantWords(t, send(c), want)
		}
		wantWords(t, plain.call(api.MethodEpochs, `"protocol":4`), tooOld)
		wantWords(t, plain.call(api.MethodEpochs, `"protocol":5`), `"oldest_client":5`)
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

func TestSubprotocolsOnSeveralLinesCountAsOneList(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, lines := startIn(t, 5), http.Header{}
		lines.Add("Sec-WebSocket-Protocol", compact.Subprotocol)
		lines.Add("Sec-WebSocket-Protocol", claiming(4))
		f.web = &http.Client{Transport: replacingHeaders{f.web.Transport, lines}}
		wantWords(t, f.offering(compact.Subprotocol).call(api.MethodNetwork, ""), tooOld)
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
