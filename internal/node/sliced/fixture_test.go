package sliced

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/omit"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
)

// The accounts. The shop has the keeper's home.
const keeper, otherKeeper, shop, shopper, stranger = 0, 1, 2, 3, 4

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A fixture is a running chain with two full nodes, each of which can be made to lie.
type fixture struct {
	*testing.T
	*rpctest.Cluster
	net    transport.Net
	faults [2]omit.Fault
}

func test(t *testing.T, run func(*fixture)) { testIn(t, chain.LatestProtocol, rpc.Access{}, run) }

func testEach[Case any](t *testing.T, cases []Case, run func(*fixture, Case)) {
	t.Parallel()
	for _, c := range cases {
		t.Run(fmt.Sprint(c), func(t *testing.T) { test(t, func(f *fixture) { run(f, c) }) })
	}
}

func testIn(t *testing.T, protocol chain.Protocol, access rpc.Access, run func(*fixture)) {
	memnet.Test(t, func(t *testing.T) {
		f := &fixture{T: t, net: memnet.New()}
		f.Cluster = rpctest.StartIn(protocol, f.net, 0, rpc.Limits{})
		t.Cleanup(f.Close)
		for i := range f.faults {
			f.faults[i].Chain, f.WrapSlices, f.Access = f.Genesis.Network.ID, f.faults[i].Wrap, access
			f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
		}
		if protocol.Rules().Slices {
			f.Nodes[0].Finalize(f.move(shop, keeper)...)
		}
		time.Sleep(time.Second)
		f.RunFrom(f.Nodes[0])
		f.eventually("the running chain has a final block", func() bool { return f.Nodes[1].Tip(chain.Final).Block > 1 })
		run(f)
	})
}

func (f *fixture) move(account, home int) []chain.Purchase {
	admission, joining := f.purchase(home, account), f.purchase(account, home)
	admission.Amount, admission.Reference, joining.Amount, joining.Reference = 0, "", 0, ""
	return []chain.Purchase{must(admission.AdmittingToHome()), must(joining.SettingHome())}
}

// execute has the lanes accept some purchases, and returns their ids.
func (f *fixture) execute(purchases ...chain.Purchase) (ids []chain.ID) {
	for _, payment := range f.Signed(purchases...) {
		f.Accept(&payment, func(_ api.Acceptance, refusal *api.Error) {
			if refusal != nil {
				f.Fatal(refusal)
			}
		})
		ids = append(ids, payment.ID)
	}
	return ids
}

func (f *fixture) purchase(payer, payee int) (p chain.Purchase) {
	f.BetweenSteps(func() { p = f.Purchase(payer, payee, 1) })
	return p
}

func (f *fixture) sell() chain.ID { return f.execute(f.purchase(shopper, shop))[0] }

// A running is a sliced node.
type running struct {
	*fixture
	config Config
	URL    string
	stop   func()
}

// start runs a node for some keepers' homes, under both full nodes unless adjust says otherwise.
func (f *fixture) start(adjust func(*Config), keepers ...int) *running {
	config := Config{
		Settings: daemon.Settings{Genesis: &genesis.Genesis{Network: f.Genesis.Network}, Net: f.net, Log: slog.New(slog.NewTextHandler(f.Output(), nil))},
		Parents:  f.URLs(), Disk: new(store.Memory),
	}
	for _, account := range keepers {
		config.Slices = slicing.NewSet(append(config.Slices, slicing.Home(f.Address(account)))...)
	}
	if adjust != nil {
		adjust(&config)
	}
	n := &running{fixture: f, config: config}
	n.run()
	return n
}

func (n *running) run() {
	n.config.Listener = must(n.net.Listen(cmp.Or(strings.TrimPrefix(n.URL, "http://"), "127.0.0.1:0")))
	n.URL = "http://" + n.config.Listener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func(config Config) { stopped <- Run(ctx, config) }(n.config)
	n.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-stopped; err != nil {
			n.Error(err)
		}
	})
	n.Cleanup(n.stop)
}

func (f *fixture) eventually(what string, holds func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal("it never came true that", what)
		}
	}
}

func (n *running) status() (status api.Status) {
	if err := n.call(api.MethodStatus, nil, &status); err != nil {
		n.Fatal(err)
	}
	return status
}

func (n *running) current() *running {
	n.Helper()
	n.eventually("the node is current", func() bool { return !n.status().AsOf.Stale })
	return n
}

// settled returns once the node covers the whole lifetime of a new request.
func (n *running) settled() *running {
	n.current()
	time.Sleep(chain.MaxLifetime)
	return n
}

func (n *running) call(method string, params, result any) error {
	conn := must(client.DialWith(n.Context(), n.URL, client.Config{DialContext: n.DialContext}))
	defer conn.Close()
	return conn.Call(n.Context(), method, params, result)
}

func (f *fixture) client(urls ...string) *client.Client {
	c := must(client.Connect(f.Context(), client.Config{URLs: urls, DialContext: f.DialContext}))
	f.Cleanup(c.Close)
	return c
}

// metric adds up the samples of a node whose names and labels begin so.
func (f *fixture) metric(url, name string) (sum float64) {
	response := must((&http.Client{Transport: &http.Transport{DialContext: f.DialContext, DisableKeepAlives: true}}).Get(url + "/metrics"))
	defer response.Body.Close()
	for _, match := range regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(name)+`\S* (\S+)$`).FindAllSubmatch(must(io.ReadAll(response.Body)), -1) {
		sum += must(strconv.ParseFloat(string(match[1]), 64))
	}
	return sum
}

func (f *fixture) askedParents(method string) float64 {
	name := `kestrel_rpc_calls_total{method="` + method + `"`
	return f.metric(f.Nodes[0].URL, name) + f.metric(f.Nodes[1].URL, name)
}

func (f *fixture) wantCode(err error, code api.Code) {
	f.Helper()
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != code {
		f.Fatalf("got %v, want %s", err, api.Kinds[code].Reason)
	}
}

// A books follows the shop's account with the Go client, and fails the test at a gap.
type books struct {
	*fixture
	mu sync.Mutex
	// shown has the receipts that stand, and revoked those that were taken back.
	shown, revoked map[chain.ID]api.Receipt
	head, final    uint64
	resets         int
}

func (f *fixture) follow(urls ...string) *books { return f.followWith(f.client(urls...)) }

func (f *fixture) followWith(c *client.Client) *books {
	b := &books{fixture: f, shown: map[chain.ID]api.Receipt{}, revoked: map[chain.ID]api.Receipt{}}
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	f.Cleanup(func() { cancel(); following.Wait() })
	following.Go(func() {
		for event, err := range c.Follow(ctx, api.SubscribeParams{Accounts: []chain.Address{f.Address(shop)}}) {
			if err != nil && !errors.Is(err, client.ErrReset) && ctx.Err() == nil {
				f.Error(err)
			}
			b.take(&event)
		}
	})
	f.eventually("the shop follows", func() bool { return b.is(func() bool { return b.head > 0 }) })
	return b
}

func (b *books) take(event *api.Event) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch event.Type {
	case api.EventPartial:
		if b.head != 0 && event.Position.Seq != b.head+1 {
			b.Errorf("partial block %d follows %d", event.Position.Seq, b.head)
		}
		b.head = event.Position.Seq
		for _, r := range event.Receipts {
			b.shown[r.ID] = r
		}
	case api.EventRevoked:
		b.head = event.Position.Seq
		for _, r := range event.Receipts {
			b.revoked[r.ID] = r
			delete(b.shown, r.ID)
		}
	case api.EventFinal:
		b.final = event.Position.Seq
	case api.EventReset:
		b.head, b.resets = event.Position.Seq, b.resets+1
	}
}

func (b *books) is(condition func() bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return condition()
}

// await returns once these payments are final in the books, as a full node has them, and there was no reset.
func (b *books) await(ids ...chain.ID) {
	b.Helper()
	for _, id := range ids {
		var got api.Receipt
		b.eventually("the payment is final in the shop's books", func() bool {
			return b.is(func() bool { got = b.shown[id]; return got.Seq != 0 && got.Seq <= b.final || b.resets > 0 })
		})
		if want := must(b.Proposer.Payments.Payment(id, 0, false)).Receipt; want == nil || got != *want {
			b.Fatalf("the shop has %+v, and the chain %+v", got, want)
		}
	}
}
