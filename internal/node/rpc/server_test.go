package rpc_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

const statusRequest = `{"jsonrpc":"2.0","id":1,"method":"kestrel_status"}`

// summarize reduces responses to "id=ok" or "id=reason", in order.
func summarize(t *testing.T, body string) string {
	if !strings.HasPrefix(body, "[") {
		body = "[" + body + "]"
	}
	var responses []struct {
		ID     json.RawMessage
		Result struct {
			AsOf *api.AsOf `json:"as_of"`
		}
		Error *api.Error
	}
	must(t, json.Unmarshal([]byte(body), &responses))
	var words []string
	for _, r := range responses {
		outcome, asOf := "ok", r.Result.AsOf
		if r.Error != nil {
			outcome, asOf = r.Error.Data.Reason, r.Error.Data.AsOf
		}
		equal(t, asOf != nil, true)
		words = append(words, fmt.Sprintf("%s=%s", r.ID, outcome))
	}
	slices.Sort(words)
	return strings.Join(words, " ")
}

func TestJSONRPCFraming(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{BatchCalls: 3, RequestBytes: 1000})
		const notification = `{"jsonrpc":"2.0","method":"kestrel_status"}`
		for _, c := range [][2]string{
			{statusRequest, "1=ok"},
			{`{"jsonrpc":"2.0","id":"a","method":"kestrel_network","params":[]}`, `"a"=ok`},
			{`{"jsonrpc":"2.0","id":null,"method":"kestrel_evidence","params":null}`, "null=ok"},
			{`{"jsonrpc":"2.0","id":1,"method":"kestrel_subscribe"}`, "1=invalid_request"},
			{`{"jsonrpc":"2.0","id":1,"method":"nothing"}`, "1=no_method"},
			{`{"jsonrpc":"2.0","id":1,"method":"kestrel_balance","params":{"level":"soon"}}`, "1=invalid_params"},
			{`{"jsonrpc":"2.0","id":1,"method":"kestrel_balance","params":[1]}`, "1=invalid_params"},
			{`{"jsonrpc":"2.0","id":1,"method":"kestrel_balance"}`, "1=invalid_params"},
			{`{"jsonrpc":"2.0","id":1,"method":"kestrel_payment"}`, "1=invalid_params"},
			{`{"jsonrpc":"1.0","id":1,"method":"kestrel_status"}`, "1=invalid_request"},
			{`{"jsonrpc":"2.0","id":{},"method":"kestrel_status"}`, "null=invalid_request"},
			{`{"jsonrpc":"2.0","id":1,"method":"kestrel_status","method":"kestrel_send"}`, "null=parse_error"},
			{`{"jsonrpc":`, "null=parse_error"},
			{``, "null=parse_error"},
			{notification, ""},
			{"[" + notification + "]", ""},
			{`[]`, "null=invalid_request"},
			{` [` + statusRequest + `,` + notification + `,5]`, "1=ok null=invalid_request"},
			{`[1,2,3,4]`, "null=oversized"},
			{strings.Repeat(" ", 1000) + statusRequest, "null=oversized"},
		} {
			if _, body := f.http("POST", "/", c[0]); summarize(t, body) != c[1] {
				t.Errorf("%s got %s, want %s", c[0], body, c[1])
			}
		}
		preflight, _ := f.http("OPTIONS", "/", "")
		equal(t, preflight.Header.Get("Access-Control-Allow-Origin"), "*")

		err := f.conn.Call(t.Context(), api.MethodSend, api.SendParams{Payment: make([]byte, 1000)}, nil)
		equal(t, errors.Is(err, client.ErrClosed) && strings.Contains(err.Error(), "oversized"), true)
	})
}

func TestBalancesAndBlocks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.Finalize(f.Purchase(0, 1, 1))
		f.node.LockAt(f.node.Propose(f.Purchase(0, 1, 10)).Header.Seq)
		f.node.Propose(f.Purchase(0, 1, 100))
		for level, want := range map[chain.Level][2]uint64{0: {1, 1}, chain.Locked: {11, 2}, chain.Provisional: {111, 3}} {
			var got api.Balance
			must(t, f.conn.Call(t.Context(), api.MethodBalance, api.BalanceParams{Account: f.Address(1), Level: level}, &got))
			equal(t, [2]uint64{uint64(got.Balance - chaintest.Funds), got.AsOf.Seq}, want)
		}
		var block api.Block
		must(t, f.conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Receipts: true}, &block))
		equal(t, block.Partials[0].Receipts[0].Amount, 1)
		wantError(t, f.conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: 9}, nil), api.CodeNotFound, "")
		f.node.SetHealth(true, true)
		wantError(t, f.conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: 9}, nil), api.CodeBehind, "")
	})
}

func TestReadinessMeansCurrent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		for _, c := range []struct{ caughtUp, stale, ready bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
			f.node.SetHealth(c.caughtUp, c.stale)
			ready, _ := f.http("GET", "/readyz", "")
			live, _ := f.http("GET", "/livez", "")
			equal(t, ready.StatusCode == http.StatusOK, c.ready)
			equal(t, live.StatusCode, http.StatusOK)
			var status api.Status
			must(t, f.conn.Call(t.Context(), api.MethodStatus, nil, &status))
			equal(t, status.AsOf.Stale, !c.ready)
		}
		wantError(t, f.ask(api.PaymentParams{}).err, api.CodeBehind, "")
		wantError(t, f.send(f.sign(f.Purchase(0, 1, 1))).err, api.CodeBehind, api.ScopeSend)
	})
}

func TestConnectionsAreLimitedAndGiveTheirPlacesBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, limits := range []rpc.Limits{{Connections: 1}, {SourceConnections: 1}} {
			f := start(t, limits)
			_, err := client.DialWith(t.Context(), f.node.URL, client.Config{DialContext: f.DialContext})
			wantError(t, err, api.CodeTooManyConnections, "")
			f.conn.Close()
			for range 2 {
				until(t, "the place is free", func() bool {
					_, body := f.http("POST", "/", statusRequest)
					return summarize(t, body) == "1=ok"
				})
			}
		}
	})
}

func TestCallsAreLimitedByRateAndInFlight(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 5})
		_, body := f.http("POST", "/", "["+strings.Repeat(statusRequest+",", 99)+statusRequest+"]")
		got := summarize(t, body)
		equal(t, strings.HasPrefix(got, strings.Repeat("1=ok ", 5)) && strings.HasSuffix(got, "1=rate_limited"), true)

		f = start(t, rpc.Limits{ConnectionCalls: 1})
		f.sendAndWait(f.Purchase(0, 1, 1), chain.Final)
		wantError(t, f.send(f.sign(f.Purchase(0, 1, 1))).err, api.CodeRateLimited, api.ScopeSend)
	})
}

func TestARequestThatTricklesInIsCutOff(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{ReadPatience: time.Second})
		const upgrade = "GET / HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
		for _, unfinished := range []string{
			"POST / HTTP/1.1\r\nHost:",
			"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 100\r\n\r\n{",
			upgrade + "\x81\xe4mask{",
		} {
			conn, err := f.DialContext(t.Context(), "tcp", strings.TrimPrefix(f.node.URL, "http://"))
			must(t, err)
			must(t, conn.SetDeadline(time.Now().Add(eventually)))
			_, err = io.WriteString(conn, unfinished)
			must(t, err)
			if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the node still waits for the rest of %q", unfinished)
			}
			must(t, conn.Close())
		}
		// An idle WebSocket is not slow.
		must(t, f.conn.Call(t.Context(), api.MethodStatus, nil, nil))
	})
}

func TestAWaitOverHTTPOutlastsTheTimeAllowedForItsRequest(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{ReadPatience: time.Second})
		_, body := f.http("POST", "/", fmt.Sprintf(
			`{"jsonrpc":"2.0","id":1,"method":"kestrel_payment","params":{"id":"%v","wait":"final","timeout_ms":1500}}`, f.ID(f.Purchase(0, 1, 1))))
		equal(t, strings.Contains(body, `"state":"pending"`), true)
	})
}

func TestStoppingEndsConnectionsAndWaits(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		wait := f.sendAndWait(f.Purchase(0, 1, 1), chain.Final)
		f.subscribe(f.conn, api.SubscribeParams{})
		f.node.Stop()
		equal(t, errors.Is(receive(t, wait).err, client.ErrClosed), true)
	})
}

func TestAStoppingNodeAnswersTheSendsThatItHasNotYetRead(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		// The node is slow, so the later sends wait in its socket.
		f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			time.Sleep(10 * time.Millisecond)
			reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "stopping"))
		})
		const sends = 5
		answers := make(chan error, sends)
		for range sends {
			f.conn.Go(api.MethodSend, api.SendParams{Payment: f.sign(f.Purchase(0, 1, 1)).Append(nil)}, func(_ []byte, err error) { answers <- err })
			time.Sleep(time.Millisecond)
		}
		f.node.Stop()
		for range sends {
			wantError(t, receive(t, answers), api.CodeCutOff, api.ScopeSend)
		}
	})
}

func TestTheTableOfErrorsIsInStep(t *testing.T) {
	text, err := os.ReadFile("../../../docs/api.md")
	must(t, err)
	_, table, _ := strings.Cut(string(text), "| code | reason | retry |")
	table, _, _ = strings.Cut(table, "\n\n")
	for code, kind := range api.Kinds {
		if row := fmt.Sprintf("\n| %d | `%s` | %s | ", code, kind.Reason, kind.Retry); !strings.Contains(table, row) {
			t.Errorf("docs/api.md lacks%s", row)
		}
	}
	equal(t, strings.Count(table, "\n| "), len(api.Kinds))
}
