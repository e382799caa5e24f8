package rpc_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func batchOf(call string, count int) string {
	return "[" + strings.Repeat(call+",", count-1) + call + "]"
}

// feeHistory is a short request with a long answer, which comes from a goroutine of its own.
const feeHistory = `{"jsonrpc":"2.0","id":1,"method":"eth_feeHistory","params":["0x400","latest",[1,2,3]]}`

func TestOneConnectionCannotTakeEverySeat(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{Waits: 100})
		unsent := f.Purchase(0, 1, 2)
		var last <-chan outcome
		for range 100 {
			last = f.begin(api.MethodPayment, api.PaymentParams{ID: unsent.ID(f.Genesis.Network.ID), Wait: chain.Final, TimeoutMS: 30_000})
		}
		wantError(t, receive(t, last).err, api.CodeRateLimited, "")
		f.conn = f.dial(f.node)
		tap := f.Purchase(0, 1, 1)
		wait := f.sendAndWait(tap, chain.Provisional)
		f.node.Propose(tap)
		wantState(t, receive(t, wait), api.StateProvisional)
	})
}

func TestLateAnswersCountAgainstABatchsSize(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		for range 210 {
			f.node.Finalize(f.Purchase(0, 1, 1))
			for range 4 {
				f.node.Propose()
			}
		}
		if _, body := f.http("POST", "/", batchOf(feeHistory, 1000)); len(body) > 12<<20 || !strings.Contains(body, "oversized") {
			t.Errorf("a batch got %d bytes", len(body))
		}
		time.Sleep(time.Second) // The batch has used up the source's rate.
		if _, body := f.http("POST", "/", strings.Replace(feeHistory, "1,2,3", strings.Repeat("1,", 99)+"1", 1)); len(body) > 32<<10 {
			t.Errorf("one call got %d bytes", len(body))
		}
		_, body := f.http("POST", "/", strings.Replace(feeHistory, "1,2,3", strings.Repeat(" ", 100<<10), 1))
		equal(t, summarize(t, body), "1=oversized")
	})
}

// An error in place of an acceptance would tell a wallet that its payment was turned down, when it was not.
func TestASmallAnswerIsGivenEvenWhenThereIsNoRoomForLargeOnes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		accept, answer := make(chan func(), 1), make(chan string, 1)
		f.node.Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			accept <- func() { f.Accept(p, reply) }
		})
		send := fmt.Sprintf(`{"jsonrpc":"2.0","id":"send","method":"kestrel_send","params":{"payment":"%#x"}}`, f.sign(f.Purchase(0, 1, 1)).Append(nil))
		go func() {
			defer close(answer)
			batch := "[" + send + strings.Repeat(`,{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`, 999) + "]"
			if response, err := f.web.Post(f.node.URL, "application/json", strings.NewReader(batch)); err == nil {
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				answer <- string(body)
			}
		}()
		until(t, "the batch is full", func() bool {
			_, metrics := f.http("GET", "/metrics", "")
			return regexp.MustCompile(`reason="oversized"} [1-9]`).MatchString(metrics)
		})
		receive(t, accept)()
		if _, rest, _ := strings.Cut(receive(t, answer), `"id":"send",`); !strings.HasPrefix(rest, `"result"`) {
			t.Errorf("the send was accepted, but its answer is %.200q", rest)
		}
	})
}

func TestUnreadAnswersOverHTTPShareTheBudget(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		// An answer has up to 8 MiB. The rest of the budget is more than the system's buffers can take off the node.
		f := start(t, rpc.Limits{TotalBacklogBytes: 20 << 20}) // of which this source may have 15 MiB
		request := batchOf(`{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`, 1000)
		refused := func() bool {
			_, body := f.http("POST", "/", batchOf(`{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`, 20))
			return strings.Contains(body, "waiting to be read")
		}
		var deaf []net.Conn
		for range 2 {
			until(t, "there is room for large answers", func() bool { return !refused() })
			conn, err := f.DialContext(t.Context(), "tcp", strings.TrimPrefix(f.node.URL, "http://"))
			must(t, err)
			deaf = append(deaf, conn)
			_, err = fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(request), request)
			must(t, err)
			_, err = conn.Read(make([]byte, 1))
			must(t, err)
		}
		equal(t, refused(), true)
		wantState(t, f.send(f.sign(f.Purchase(0, 1, 1))), api.StateAccepted)
		// An answer that fits a connection's own allowance needs none of the budget.
		_, body := f.http("POST", "/", `{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`)
		equal(t, strings.Contains(body, "waiting to be read"), false)
		for _, conn := range deaf {
			conn.Close()
		}
		until(t, "the budget is given back", func() bool { return !refused() })
	})
}

func TestOnlyAFewOfASourcesLargeRequestsAreReadAtOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		var unfinished []net.Conn
		for range 32 {
			unfinished = append(unfinished, f.rawConn("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 900000\r\n\r\n"+strings.Repeat(" ", 100_000)))
		}
		time.Sleep(time.Second)
		large, began, socket := statusRequest+strings.Repeat(" ", 200_000), time.Now(), f.rawSocket()
		wantState(t, f.send(f.sign(f.Purchase(0, 1, 1))), api.StateAccepted)
		equal(t, time.Since(began) < 10*time.Millisecond, true)
		time.AfterFunc(time.Second, func() { _ = unfinished[0].Close() })
		socket.Send(nil, []byte(large))
		must(t, socket.Read(func(answer []byte, _ bool) { equal(t, strings.Contains(string(answer), `"result"`), true) }))
		equal(t, time.Since(began) >= time.Second, true)
		for range 3 { // Each gives the one place back.
			_, body := f.http("POST", "/", large)
			equal(t, strings.Contains(body, `"result"`) && time.Since(began) < 2*time.Second, true)
		}
	})
}

func TestOtherSourcesUnfinishedRequestsStopNobodysLargeOnes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var slow []access.Entry
		for i := range 12 {
			slow = append(slow, access.Entry{Name: fmt.Sprint("slow", i)})
		}
		g := startGuarded(t, rpc.Access{OpenToClients: true}, rpc.Limits{}, slow...)
		for _, holder := range slow {
			for range 40 {
				g.rawConn("POST / HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer kestrel_" + holder.Name + "\r\nContent-Length: 900000\r\n\r\n" + strings.Repeat(" ", 40_000))
			}
		}
		time.Sleep(time.Second)
		began := time.Now()
		for range 300 { // Each gives its place back.
			if _, body := g.http("POST", "/", statusRequest+strings.Repeat(" ", 40_000)); !strings.Contains(body, `"result"`) || time.Since(began) > time.Second {
				t.Fatalf("after %v it answers %s", time.Since(began), body)
			}
		}
	})
}

func TestOneAddressCannotHoldEveryConnection(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{Connections: 8})
		for range 5 {
			f.dial(f.node)
		}
		_, body := f.http("POST", "/", statusRequest)
		equal(t, strings.Contains(body, "6 connections from one address"), true)
	})
}

func TestACrowdOfQuietConnectionsCannotTakeEverySeat(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{Waits: 48, Subscriptions: 48})
		unsent := api.PaymentParams{ID: f.ID(f.Purchase(0, 1, 2)), Wait: chain.Final, TimeoutMS: 30_000}
		for range 42 {
			f.conn = f.dial(f.node)
			f.begin(api.MethodPayment, unsent)
			f.subscribe(f.conn, api.SubscribeParams{})
		}
		wantError(t, f.conn.Call(t.Context(), api.MethodSubscribe, api.SubscribeParams{}, nil), api.CodeTooManySubscriptions, "")
		wantError(t, f.ask(unsent).err, api.CodeRateLimited, "")
	})
}

func TestSmallAnswersDoNotPileUpInBatchesThatNobodyReads(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{TotalBacklogBytes: 20 << 20}) // of which this source may have 15 MiB
		large := batchOf(`{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`, 1000)
		for range 2 {
			f.rawConn(fmt.Sprintf("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(large), large))
			time.Sleep(time.Second)
		}
		_, body := f.http("POST", "/", batchOf(statusRequest, 1000))
		equal(t, summarize(t, body), "null=overloaded")
		_, body = f.http("POST", "/", batchOf(statusRequest, 3))
		equal(t, strings.Count(body, `"result"`), 3)
	})
}

func TestAStoppingNodeGivesUpTheRestOfABatch(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			go f.node.Stop()
			time.Sleep(10 * time.Millisecond)
			f.Accept(p, reply)
		})
		socket := f.rawSocket()
		socket.Send(nil, fmt.Appendf(nil, `[{"jsonrpc":"2.0","id":0,"method":"kestrel_send","params":{"payment":"%#x"}},%s]`, f.sign(f.Purchase(0, 1, 1)).Append(nil), statusRequest))
		must(t, socket.Read(func(answer []byte, _ bool) { equal(t, summarize(t, string(answer)), "0=ok 1=cut_off") }))
	})
}

func TestAConnectionWhoseTransfersAreRefusedIsReadMoreSlowly(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{BadSignatureRate: 5})
		f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeMalformed, "no"))
		})
		transfer := f.Transfer(0, 0, 1, 1)
		for method, params := range map[string]any{api.MethodSend: api.SendParams{Payment: transfer.Append(nil)}, "eth_sendRawTransaction": []any{transfer.Transfer.Raw}} {
			began := time.Now()
			for range 20 {
				equal(t, f.conn.Call(t.Context(), method, params, nil) != nil, true)
			}
			equal(t, time.Since(began) > 2*time.Second, true)
		}
	})
}

func TestOtherSourcesUnreadAnswersStopNobodysBatches(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var deaf []access.Entry
		for i := range 6 {
			deaf = append(deaf, access.Entry{Name: fmt.Sprint("deaf", i)})
		}
		const budget = 63 << 20
		var unread []net.Conn
		g := startGuarded(t, rpc.Access{OpenToClients: true}, rpc.Limits{TotalBacklogBytes: budget, WritePatience: time.Hour}, deaf...)
		large := batchOf(`{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`, 1000)
		for i, holder := range deaf {
			for range []int{9, 9, 1, 1, 1, 1}[i] {
				unread = append(unread, g.rawConn(fmt.Sprintf("POST / HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer kestrel_%s\r\nContent-Length: %d\r\n\r\n%s", holder.Name, len(large), large)))
				time.Sleep(time.Second)
			}
			time.Sleep(time.Second / 2)
			_, body := g.http("POST", "/", batchOf(statusRequest, 50))
			equal(t, strings.Count(body, `"result"`), 50)
		}
		var held int64
		for _, conn := range unread {
			if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				if size, err := io.Copy(io.Discard, answer.Body); err == nil && size > 4<<20 { // The others were taken back, or fit the network's buffer.
					held += size
				}
				_ = answer.Body.Close()
			}
		}
		if held > budget || held < budget/2 {
			t.Errorf("the node held %d MiB for all of them together", held>>20)
		}
	})
}

// hoard makes a call that waits 3,072 times on one connection, and eight times on each of so many more.
func (f *fixture) hoard(connections int, method string, params any) {
	for i := range 1 + connections {
		conn, calls := f.dial(f.node), 8
		if i == 0 {
			calls = 3072
		}
		for range calls {
			conn.Go(method, params, func([]byte, error) {})
		}
		must(f.t, conn.Call(f.t.Context(), api.MethodStatus, nil, nil)) // A connection's calls start in order.
	}
}

func TestWaitsForSealsLeaveRoomForATill(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.Finalize()
		f.hoard(64, api.MethodSeal, api.SealParams{Seq: 1 << 40, TimeoutMS: 30_000})
		wantState(t, f.askRequest(api.RequestParams{Request: f.newRequest(5, 0)}), api.StatePending)
	})
}

func TestOneSourceCannotTakeTheLastQuarterOfTheGoroutines(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		params := api.BalanceParams{Account: f.Address(0), NotBefore: 1 << 40}
		f.hoard(0, api.MethodBalance, params)
		wantError(t, f.conn.Call(t.Context(), api.MethodBalance, params, nil), api.CodeOverloaded, "")
	})
}
