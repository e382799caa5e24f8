package rpc_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// eventually is how long a test waits for what must happen.
const eventually = 20 * time.Second

// A fixture is one node whose chain the test writes, and a connection to it.
type fixture struct {
	*rpctest.Cluster
	t    testing.TB
	node *rpctest.Node
	conn *client.Conn
	web  *http.Client
}

func start(t *testing.T, limits rpc.Limits) *fixture {
	return onCluster(t, rpctest.StartIn(chain.LatestProtocol, memnet.New(), 1, limits)).connected()
}

// startOnLoopback is for what cannot run under synctest: benchmarks, fuzzing, and a test that must be alone in its process.
func startOnLoopback(t testing.TB, limits rpc.Limits) *fixture {
	return onCluster(t, rpctest.StartIn(chain.LatestProtocol, nil, 1, limits)).connected()
}

func onCluster(t testing.TB, cluster *rpctest.Cluster) *fixture {
	t.Cleanup(cluster.Close)
	return &fixture{Cluster: cluster, t: t, web: &http.Client{Transport: &http.Transport{DialContext: cluster.DialContext}}}
}

func (f *fixture) connected() *fixture {
	f.node = f.Nodes[0]
	f.conn = f.dial(f.node)
	return f
}

func (f *fixture) dial(node *rpctest.Node) *client.Conn {
	conn, err := client.DialWith(f.t.Context(), node.URL, client.Config{DialContext: f.DialContext})
	must(f.t, err)
	f.t.Cleanup(conn.Close)
	return conn
}

// sign signs a purchase of account 0's.
func (f *fixture) sign(p chain.Purchase) *chain.Payment {
	payment := p.Sign(f.Genesis.Network.ID, 0, 1, f.AccountKeys[0])
	return &payment
}

func forge(p *chain.Payment) *chain.Payment {
	p.Nonce++
	return p
}

type outcome struct {
	api.Payment
	err error
}

// begin makes a call that answers with an api.Payment, and returns once the node has it.
func (f *fixture) begin(method string, params any) <-chan outcome {
	done := make(chan outcome, 1)
	f.conn.Go(method, params, func(result []byte, err error) {
		var o outcome
		if o.err = err; err == nil {
			o.err = client.Decode(result, &o.Payment)
		}
		done <- o
	})
	_ = f.conn.Call(f.t.Context(), api.MethodStatus, nil, nil) // A connection's calls start in order.
	return done
}

func (f *fixture) send(p *chain.Payment) outcome {
	return receive(f.t, f.begin(api.MethodSend, api.SendParams{Payment: p.Append(nil)}))
}

func (f *fixture) ask(params api.PaymentParams) outcome {
	return receive(f.t, f.begin(api.MethodPayment, params))
}

func (f *fixture) http(method, path, body string) (*http.Response, string) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.node.URL+path, strings.NewReader(body))
	must(f.t, err)
	request.Close = true
	response, err := f.web.Do(request)
	must(f.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(f.t, err)
	return response, string(text)
}

func receive[T any](t testing.TB, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(eventually):
		t.Fatal("nothing came")
	}
	return value
}

func until(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(eventually); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never came true that ", what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func (o outcome) String() string { return fmt.Sprint(o.State, o.err) }

func wantState(t testing.TB, o outcome, state api.State) {
	t.Helper()
	if o.err != nil || o.State != state {
		t.Fatalf("got %v, want %s", o, state)
	}
}

// wantError takes api.ScopeSend for a refusal, which a client must get without a scope.
func wantError(t testing.TB, err error, code api.Code, scope api.Scope) {
	t.Helper()
	got, ok := errors.AsType[*api.Error](err)
	refused := scope != ""
	if scope == api.ScopeSend {
		scope = ""
	}
	if !ok || got.Code != code || got.Data.Refused != refused || got.Data.Scope != scope || got.Data.AsOf == nil {
		t.Fatalf("got %#v, want %s with refused %t, scope %q and as_of", err, api.Kinds[code].Reason, refused, scope)
	}
}
