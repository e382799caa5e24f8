package rpc_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// A guarded fixture's node needs tokens. Each holder's is "kestrel_" and its name.
type guarded struct {
	*fixture
	file string
}

func startGuarded(t *testing.T, rules rpc.Access, limits rpc.Limits, holders ...access.Entry) *guarded {
	g := &guarded{fixture: onCluster(t, rpctest.StartIn(chain.LatestProtocol, memnet.New(), 0, limits)), file: filepath.Join(t.TempDir(), "access.toml")}
	g.list(holders...)
	var err error
	rules.List, err = access.Open(g.file, nil)
	must(t, err)
	g.Access = rules
	g.node = g.Serve(g.NewNode(replica.Options{}), limits)
	return g
}

func (g *guarded) list(holders ...access.Entry) {
	var text []byte
	for _, holder := range holders {
		holder.Hash = access.HashOf("kestrel_" + holder.Name)
		entry, err := holder.Text()
		must(g.t, err)
		text = append(text, entry...)
	}
	must(g.t, errors.Join(os.WriteFile(g.file+".new", text, 0o600), os.Rename(g.file+".new", g.file)))
}

func (g *guarded) dialAs(name string) (*client.Conn, error) {
	conn, err := client.DialWith(g.t.Context(), g.node.URL, client.Config{DialContext: g.DialContext, Token: "kestrel_" + name})
	if err == nil {
		g.t.Cleanup(conn.Close)
	}
	return conn, err
}

func (g *guarded) connect(name string) *client.Conn {
	conn, err := g.dialAs(name)
	must(g.t, err)
	return conn
}

// statusOf returns the HTTP status of a call with a header, such as "Authorization: Bearer x".
func (g *guarded) statusOf(path, header string) int {
	request, err := http.NewRequestWithContext(g.t.Context(), http.MethodPost, g.node.URL+path, strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}`))
	must(g.t, err)
	if name, value, ok := strings.Cut(header, ": "); ok {
		request.Header.Set(name, value)
	}
	response, err := g.web.Do(request) // It reuses connections, as a proxy would.
	must(g.t, err)
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestOnlyHoldersOfTokensGetIn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g := startGuarded(t, rpc.Access{}, rpc.Limits{}, access.Entry{Name: "shop"}, access.Entry{Name: "tenant", Accounts: []chain.Address{{1}}})
		for _, c := range []struct {
			path, header string
			want         int
		}{
			{"/", "Authorization: Bearer kestrel_shop", http.StatusOK},
			{"/", "", http.StatusUnauthorized}, // on the connection that has just shown a token
			{"/", "Authorization: Bearer kestrel_guess", http.StatusUnauthorized},
			{"/", "Authorization: Bearer kestrel_tenant", http.StatusOK},
			{"/", "Authorization: Bearer " + access.HashOf("kestrel_shop").String(), http.StatusUnauthorized},
			{"/", "Authorization: Basic eDprZXN0cmVsX3Nob3A=", http.StatusOK},
			{"/", "Sec-WebSocket-Protocol: kestrel.json, kestrel.token.kestrel_shop", http.StatusOK},
			{"/metrics", "", http.StatusUnauthorized},
			{"/metrics", "Authorization: Bearer kestrel_shop", http.StatusOK},
			{"/readyz", "", http.StatusOK},
		} {
			if got := g.statusOf(c.path, c.header); got != c.want {
				t.Errorf("%s with %q: %d, want %d", c.path, c.header, got, c.want)
			}
		}
		_, err := client.DialWith(t.Context(), g.node.URL, client.Config{DialContext: g.DialContext})
		wantError(t, err, api.CodeUnauthorized, "")
		must(t, g.connect("shop").Call(t.Context(), api.MethodStatus, nil, nil))
	})
}

func TestANodeCanStayOpenToClients(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g := startGuarded(t, rpc.Access{OpenToClients: true}, rpc.Limits{})
		equal(t, g.statusOf("/", ""), http.StatusOK)
		equal(t, g.statusOf("/", "Authorization: Bearer kestrel_for_another_node"), http.StatusOK)
	})
}

func TestEachHolderHasItsOwnLimits(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g := startGuarded(t, rpc.Access{}, rpc.Limits{SourceRate: 1}, access.Entry{Name: "till", Rate: 2, Connections: 1}, access.Entry{Name: "gateway", Rate: 1e6})
		till, gateway := g.connect("till"), g.connect("gateway")
		_, err := g.dialAs("till")
		wantError(t, err, api.CodeTooManyConnections, "")

		// These are compact sends, which are no JSON-RPC requests.
		limited := func(conn *client.Conn) (count int) {
			const sends = 500
			answers := make(chan error, sends)
			for range sends {
				payment := g.sign(g.Purchase(0, 1, 1))
				conn.Send(payment.ID, payment.Append(nil), func(_ *api.Payment, err error) { answers <- err })
			}
			for range sends {
				if refusal, ok := errors.AsType[*api.Error](receive(t, answers)); ok && refusal.Code == api.CodeRateLimited {
					count++
				}
			}
			return count
		}
		if byTill, byGateway := limited(till), limited(gateway); byTill == 0 || byGateway > 0 {
			t.Errorf("%d of the till's sends were limited, and %d of the gateway's", byTill, byGateway)
		}
		till.Close()
		until(t, "the till's place was free again", func() bool { _, err := g.dialAs("till"); return err == nil })
	})
}

func TestWithdrawingATokenClosesItsConnections(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g := startGuarded(t, rpc.Access{}, rpc.Limits{}, access.Entry{Name: "stolen"}, access.Entry{Name: "shop"})
		stolen, shop := g.connect("stolen"), g.connect("shop")
		g.list(access.Entry{Name: "shop"}, access.Entry{Name: "new"})
		receive(t, stolen.Done())
		_, err := g.dialAs("stolen")
		wantError(t, err, api.CodeUnauthorized, "")
		must(t, shop.Call(t.Context(), api.MethodStatus, nil, nil))
		g.connect("new")
	})
}

func TestIdleStrangersCannotKeepAHolderOut(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const places = 4
		g := startGuarded(t, rpc.Access{}, rpc.Limits{Connections: places, SourceConnections: 100, ReadPatience: time.Hour}, access.Entry{Name: "shop"})
		first := g.connect("shop")
		for range 3 * places {
			conn, err := g.DialContext(t.Context(), "tcp", strings.TrimPrefix(g.node.URL, "http://"))
			must(t, err)
			defer conn.Close()
			_, _ = fmt.Fprint(conn, "POST / HTTP/1.1\r\n") // It may have been closed already.
		}
		must(t, g.connect("shop").Call(t.Context(), api.MethodStatus, nil, nil))
		must(t, first.Call(t.Context(), api.MethodStatus, nil, nil))
	})
}

func TestAWebSocketThatOpenedBeforeItsTokenWasListedDoesNotStayAStrangers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g := startGuarded(t, rpc.Access{OpenToPayers: true}, rpc.Limits{}, access.Entry{Name: "other"})
		g.node.Finalize()
		shop, err := client.Connect(t.Context(), client.Config{DialContext: g.DialContext, URLs: []string{g.node.URL}, Token: "kestrel_shop"})
		must(t, err)
		defer shop.Close()
		g.list(access.Entry{Name: "shop"})
		time.Sleep(3 * time.Second)
		_, err = shop.Balance(t.Context(), g.Address(0), chain.Final)
		must(t, err)
	})
}

func TestListeningAtASecondNodeTakesNoPlaceThatAnotherProgramNeeds(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g := startGuarded(t, rpc.Access{}, rpc.Limits{}, access.Entry{Name: "shop", Connections: 2})
		other := g.Serve(g.NewNode(replica.Options{}), rpc.Limits{})
		g.Run()
		// Each program needs two connections at its first node: one for its calls, and one for its events.
		run := func(urls ...string) (events *atomic.Int64) {
			shop, err := client.Connect(t.Context(), client.Config{URLs: urls, DialContext: g.DialContext, Token: "kestrel_shop"})
			must(t, err)
			t.Cleanup(shop.Close)
			request, err := shop.NewRequest(t.Context(), client.Sale{Payee: chain.Address{1}, Amount: chain.Unit})
			must(t, err)
			go func() { _, _ = shop.AwaitRequest(t.Context(), request, chain.Locked) }()
			events = new(atomic.Int64)
			go func() {
				for event, err := range shop.Follow(t.Context(), api.SubscribeParams{}) {
					if err == nil && event.Type == api.EventPartial {
						events.Add(1)
					}
				}
			}()
			return events
		}
		first := run(other.URL, g.node.URL)
		time.Sleep(3 * time.Second)
		second := run(g.node.URL, other.URL)
		time.Sleep(10 * time.Second)
		if first.Load() < 120 || second.Load() < 90 {
			t.Errorf("the programs were shown %d and %d partial blocks", first.Load(), second.Load())
		}
		_, err := g.dialAs("shop")
		wantError(t, err, api.CodeTooManyConnections, "")
	})
}

// shareToken starts two nodes at which a token has two places.
func shareToken(t *testing.T) (g *guarded, home *rpctest.Node) {
	g = startGuarded(t, rpc.Access{}, rpc.Limits{}, access.Entry{Name: "shop", Connections: 2})
	home = g.Serve(g.NewNode(replica.Options{}), rpc.Limits{})
	g.Run()
	return g, home
}

// countCurrent follows the chain with the shop's token, and counts the partial blocks that are not stale.
func (g *guarded) countCurrent(params api.SubscribeParams, urls ...string) *atomic.Int64 {
	shop, err := client.Connect(g.t.Context(), client.Config{URLs: urls, DialContext: g.DialContext, Token: "kestrel_shop"})
	must(g.t, err)
	g.t.Cleanup(shop.Close)
	events := new(atomic.Int64)
	go func() {
		for event, err := range shop.Follow(g.t.Context(), params) {
			if err == nil && !event.Stale {
				events.Add(1)
			}
		}
	}()
	return events
}

func TestAFollowerThatHasMovedHoldsJustOnePlaceAndKeepsIt(t *testing.T) {
	for name, params := range map[string]api.SubscribeParams{"ordinary": {}, "quiet": {Quiet: true}} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				g, home := shareToken(t)
				events := g.countCurrent(params, home.URL, g.node.URL)
				time.Sleep(3 * time.Second)
				home.Stop()
				time.Sleep(70 * time.Second) // It verifies a lock every minute.
				g.connect("shop")
				_, err := g.dialAs("shop")
				wantError(t, err, api.CodeTooManyConnections, "")
				for range 70 {
					before := events.Load()
					if time.Sleep(time.Second); events.Load() == before {
						t.Fatal("the follower has lost its place")
					}
				}
			})
		})
	}
}

func TestProgramsThatOnlyFollowNeedOnePlaceEach(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		g, other := shareToken(t)
		first := g.countCurrent(api.SubscribeParams{}, g.node.URL, other.URL)
		time.Sleep(time.Second)
		second := g.countCurrent(api.SubscribeParams{}, other.URL, g.node.URL)
		time.Sleep(time.Second)
		other.Stop()
		time.Sleep(time.Second)
		for range 70 {
			before := [2]int64{first.Load(), second.Load()}
			if time.Sleep(time.Second); first.Load() == before[0] || second.Load() == before[1] {
				t.Fatal("a follower has no place at the node that is left")
			}
		}
	})
}
