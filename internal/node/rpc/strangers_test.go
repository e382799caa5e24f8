package rpc_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport/socket"
)

// rawSocket opens a WebSocket on which a test can send anything.
func (f *fixture) rawSocket() *socket.Socket {
	limits := socket.Limits{Message: 1 << 24, ReadPatience: eventually, WritePatience: eventually}
	opened, err := socket.Dial(f.t.Context(), f.DialContext, f.node.URL, socket.Credentials{}, limits)
	must(f.t, err)
	f.t.Cleanup(opened.Close)
	return opened
}

// rawConn opens a connection, writes to it, and reads nothing.
func (f *fixture) rawConn(text string) net.Conn {
	conn, err := f.DialContext(f.t.Context(), "tcp", strings.TrimPrefix(f.node.URL, "http://"))
	must(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	_, _ = io.WriteString(conn, text) // It may have been closed already.
	return conn
}

func TestACallThatCostsMoreThanTheRateIsServedAndDelaysTheNext(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 30})
		paid := f.Purchase(0, 1, 1)
		f.node.Finalize(paid)
		for method, params := range map[string]any{
			api.MethodBlock:   api.BlockParams{Receipts: true},
			api.MethodPayment: api.PaymentParams{ID: f.ID(paid), Proof: true},
			api.MethodSend:    api.SendParams{Payment: f.sign(paid).Append(nil), Proof: true},
			api.MethodBalance: api.BalanceParams{Account: chain.Address{1}, Proof: true},
		} {
			// A call delays only those of its own kind.
			cheap, scope := func() error { return f.conn.Call(t.Context(), api.MethodStatus, nil, nil) }, api.Scope("")
			if method == api.MethodSend {
				cheap, scope = func() error {
					return f.conn.Call(t.Context(), method, api.SendParams{Payment: f.sign(paid).Append(nil)}, nil)
				}, api.ScopeSend
			}
			time.Sleep(2 * time.Second)
			must(t, cheap())
			must(t, f.conn.Call(t.Context(), method, params, nil))
			wantError(t, cheap(), api.CodeRateLimited, scope)
			time.Sleep(100 * time.Millisecond)
			must(t, cheap())
		}
	})
}

func TestSendsWaitOnlyForOtherSends(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 5})
		f.node.Finalize()
		must(t, f.conn.Call(t.Context(), api.MethodStatus, nil, nil))
		must(t, f.conn.Call(t.Context(), api.MethodBlock, api.BlockParams{}, nil))
		wantState(t, f.send(f.sign(f.Purchase(0, 1, 1))), api.StateAccepted)
		_, body := f.http("POST", "/", batchOf(`{"jsonrpc":"2.0","id":1,"method":"kestrel_send","params":{"payment":"0x00"}}`, 20))
		if served := 20 - strings.Count(body, "rate_limited"); served < 4 || served > 5 {
			t.Errorf("%d more sends were served", served)
		}
	})
}

func TestSendsAndQuestionsTogetherStayWithinTheRate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const rate, seconds = 100, 20
		f := start(t, rpc.Limits{SourceRate: rate})
		f.node.Finalize()
		served := map[string]int{}
		for began := time.Now(); time.Since(began) < seconds*time.Second; {
			for _, method := range []string{api.MethodSend, api.MethodStatus} {
				if refusal, ok := errors.AsType[*api.Error](f.conn.Call(t.Context(), method, nil, nil)); !ok || refusal.Code != api.CodeRateLimited {
					served[method]++
				}
			}
			time.Sleep(time.Second / rate)
		}
		if sends, questions := served[api.MethodSend], served[api.MethodStatus]; min(sends, questions) < rate*seconds/2 || sends+questions > rate*(seconds+2) {
			t.Errorf("it served %d sends and %d questions", sends, questions)
		}
	})
}

func TestSendsAtTheWholeRateHoldUpNoQuestion(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 10})
		f.node.Finalize()
		for range 10 {
			f.http("POST", "/", batchOf(`{"jsonrpc":"2.0","id":1,"method":"kestrel_send","params":{"payment":"0x00"}}`, 13))
			must(t, f.conn.Call(t.Context(), api.MethodStatus, nil, nil))
			time.Sleep(time.Second)
		}
	})
}

func TestAModestRateCannotHoldEveryPlaceForCallsThatWaitForAPosition(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 1000})
		_, body := f.http("POST", "/", batchOf(`{"jsonrpc":"2.0","id":1,"method":"kestrel_balance","params":{"account":"`+f.Address(0).String()+`","not_before":9}}`, 1000))
		if waited := strings.Count(body, `"behind"`); waited == 0 || waited > 50 {
			t.Errorf("%d calls waited", waited)
		}
	})
}

func TestASourceThatWastesCallsIsReadMoreSlowly(t *testing.T) {
	for name, junk := range map[string]string{
		"unreadable": batchOf("1", 1000), "over the rate": batchOf(statusRequest, 1000), "oversized": batchOf("1", 100_000),
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f := start(t, rpc.Limits{SourceRate: 100})
				raw := f.rawSocket()
				for _, send := range []func(){
					func() { raw.Send(nil, []byte(junk)); must(t, raw.Read(func([]byte, bool) {})) },
					func() { f.http("POST", "/", junk) },
				} {
					began := time.Now()
					for range 10 {
						send()
					}
					if took := time.Since(began); took < 7*time.Second || took > 11*time.Second {
						t.Errorf("ten thousand wasted calls took %v", took)
					}
				}
			})
		})
	}
}

func TestAWastefulConnectionDoesNotSlowAnotherAtItsAddress(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 100})
		raw := f.rawSocket()
		for range 20 {
			raw.Send(nil, []byte(batchOf("1", 1000)))
		}
		time.Sleep(time.Second / 2)
		began := time.Now()
		wantState(t, f.send(f.sign(f.Purchase(0, 1, 1))), api.StateAccepted)
		equal(t, time.Since(began) < 10*time.Millisecond, true)
	})
}

func TestWastedCallsHoldABatchUpOnlyBriefly(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g := startGuarded(t, rpc.Access{}, rpc.Limits{}, access.Entry{Name: "shop", Rate: 10})
		g.node.URL = strings.Replace(g.node.URL, "//", "//x:kestrel_shop@", 1)
		for range 6000 { // Each is on a new connection, and so is not slowed.
			g.http("POST", "/", statusRequest)
		}
		began := time.Now()
		_, body := g.http("POST", "/", batchOf(statusRequest, 2))
		if took := time.Since(began); took > 2*time.Second || summarize(t, body) != "1=ok 1=ok" {
			t.Errorf("after %v the batch got %s", took, body)
		}
	})
}

func TestLargeRequestsArePaidForByTheirSize(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 2000})
		large, served := statusRequest+strings.Repeat(" ", 500<<10), make(chan bool, 40)
		for range cap(served) {
			raw := f.rawSocket()
			raw.Send(nil, []byte(large))
			go func() {
				_ = raw.Read(func(answer []byte, _ bool) { served <- !strings.Contains(string(answer), "rate_limited") })
			}()
		}
		wantState(t, f.send(f.sign(f.Purchase(0, 1, 1))), api.StateAccepted)
		count := 0
		for range cap(served) {
			if receive(t, served) {
				count++
			}
		}
		// That is four a second, for the second that was saved up and the two that they may wait.
		if count < 12 || count > 14 {
			t.Errorf("%d were served", count)
		}
	})
}

func TestTheWaitsOfAClientThatHasGoneAreGivenUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		waiting := func(count int) func() bool {
			return func() bool {
				_, metrics := f.http("GET", "/metrics", "")
				return strings.Contains(metrics, fmt.Sprintf("kestrel_rpc_waiting_calls %d\n", count))
			}
		}
		id := f.ID(f.Purchase(0, 1, 1))
		f.begin(api.MethodPayment, api.PaymentParams{ID: id, Wait: chain.Final, TimeoutMS: long})
		request := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"kestrel_payment","params":{"id":"%v","wait":"final","timeout_ms":%d}}`, id, long)
		post := f.rawConn(fmt.Sprintf("POST / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", len(request), request))
		until(t, "both wait", waiting(2))
		f.conn.Close()
		until(t, "the WebSocket's wait is gone", waiting(1))
		must(t, post.Close())
		until(t, "the request's wait is gone", waiting(0))
	})
}

func TestStrangersAtAHoldersOwnAddressCannotKeepItOut(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, limits := range []rpc.Limits{{Connections: 4}, {SourceConnections: 4}} {
			g := startGuarded(t, rpc.Access{}, limits, access.Entry{Name: "shop"})
			first := g.connect("shop")
			for range 12 {
				g.rawConn("GET /livez HTTP/1.1\r\nHost: x\r\n\r\n")
			}
			must(t, g.connect("shop").Call(t.Context(), api.MethodStatus, nil, nil))
			must(t, first.Call(t.Context(), api.MethodStatus, nil, nil))
		}
	})
}

func TestAClosedNodeTellsStrangersNothingOfTheChain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g := startGuarded(t, rpc.Access{}, rpc.Limits{Connections: 1}, access.Entry{Name: "shop"})
		head := g.node.Finalize().Header.Hash.String()
		for _, status := range []int{http.StatusUnauthorized, http.StatusTooManyRequests} {
			if response, body := g.http("GET", "/", ""); response.StatusCode != status || strings.Contains(body, head) {
				t.Errorf("got %s: %s", response.Status, body)
			}
			if status == http.StatusUnauthorized {
				g.connect("shop") // It takes the only place.
			}
		}
	})
}

func TestClientsThatDoNotReadTheMetricsKeepNobodyFromThem(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		for range 9 {
			f.rawConn(strings.Repeat("GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n", 1000))
			time.Sleep(time.Second)
		}
		response, _ := f.http("GET", "/metrics", "")
		equal(t, response.StatusCode, http.StatusOK)
		time.Sleep(time.Minute)
		_, metrics := f.http("GET", "/metrics", "")
		equal(t, slices.Contains(strings.Split(metrics, "\n"), "kestrel_rpc_connections 2"), true)
	})
}

func TestConnectionsLeaveFilesForTheStore(t *testing.T) {
	for files, want := range map[uint64]int{1024: 256, 4096: 1596, 65536: 0, 1<<64 - 1: 0} {
		if limits, lowered := (rpc.Limits{}).WithinFiles(files); limits.Connections != want || lowered != (want != 0) {
			t.Errorf("%d files allow %d connections", files, limits.Connections)
		}
	}
}
