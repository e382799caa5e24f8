package sliced

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport"
)

// A forgetfulNet can lose what is sent on all connections but the first few, without closing them.
type forgetfulNet struct {
	transport.Net
	dialled, spared, lostUpTo atomic.Int64
}

type forgottenConn struct {
	net.Conn
	lost func() bool
}

func (c forgottenConn) Write(b []byte) (int, error) {
	if c.lost() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (f *forgetfulNet) Dialer(allow func(string) error) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := f.Net.Dialer(allow)(ctx, network, address)
		if err != nil {
			return nil, err
		}
		number := f.dialled.Add(1)
		return forgottenConn{conn, func() bool { return number > f.spared.Load() && number <= f.lostUpTo.Load() }}, nil
	}
}

func (n *running) send() error {
	payment := n.Signed(n.purchase(shopper, stranger))[0]
	return n.call(api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, nil)
}

func (n *running) balance() error {
	return n.call(api.MethodBalance, api.BalanceParams{Account: n.Address(shop), Level: chain.Provisional}, nil)
}

func TestADeadConnectionForQuestionsIsReplaced(t *testing.T) {
	testEach(t, []int{1, 2}, func(f *fixture, parents int) {
		network := &forgetfulNet{Net: f.net}
		n := f.start(func(c *Config) { c.Net, c.Parents = network, c.Parents[:parents] }, keeper).current()
		time.Sleep(time.Second)
		network.spared.Store(network.dialled.Load()) // the feeds
		if err := n.send(); err != nil {
			f.Fatal(err)
		}
		network.lostUpTo.Store(network.dialled.Load())
		if err := n.balance(); err != nil && parents > 1 {
			f.Error("the question did not go to the other parent:", err)
		}
		if err := n.send(); err != nil {
			f.Errorf("with %d parents: %v", parents, err)
		}
	})
}

// witness returns the parent that the node asks first, and the other.
func (n *running) witness() (first, second *rpctest.Node) {
	if n.status().Upstream == n.Nodes[0].URL {
		return n.Nodes[0], n.Nodes[1]
	}
	return n.Nodes[1], n.Nodes[0]
}

func TestAWaitLeavesAParentThatIsCutOff(t *testing.T) {
	testEach(t, []int{shop, stranger}, func(f *fixture, payee int) {
		n, purchase, answered := f.start(nil, keeper).current(), f.purchase(shopper, payee), make(chan api.Payment)
		go func() {
			var answer api.Payment
			_ = n.call(api.MethodPayment, api.PaymentParams{ID: f.ID(purchase), Wait: chain.Locked, WhileStale: true}, &answer) // It would leave no receipt.
			answered <- answer
		}()
		time.Sleep(10 * time.Millisecond)
		first, _ := n.witness()
		first.SetHealth(true, true)
		f.execute(purchase)
		began := time.Now()
		if answer := <-answered; answer.State.Level() < chain.Locked || time.Since(began) > time.Second {
			f.Errorf("after %v a payment to account %d is %q", time.Since(began), payee, answer.State)
		}
	})
}

func TestAWaitThatBeginsWhileAllParentsAreCutOffGoesToTheFirstThatReturns(t *testing.T) {
	testEach(t, []int{0, 1}, func(f *fixture, returning int) {
		n, purchase, answered := f.start(nil, keeper).current(), f.purchase(shopper, stranger), make(chan api.Payment)
		for _, parent := range f.Nodes {
			parent.SetHealth(true, true)
		}
		time.Sleep(time.Second)
		go func() {
			var answer api.Payment
			_ = n.call(api.MethodPayment, api.PaymentParams{ID: f.ID(purchase), Wait: chain.Locked, WhileStale: true}, &answer) // It would leave no receipt.
			answered <- answer
		}()
		time.Sleep(time.Second)
		f.Nodes[returning].SetHealth(true, false)
		f.execute(purchase)
		began := time.Now()
		if answer := <-answered; answer.State.Level() < chain.Locked || time.Since(began) > time.Second {
			f.Errorf("%v after the return of parent %d, the payment is %q", time.Since(began), returning, answer.State)
		}
	})
}

func TestAWaitEndsFromTheNodesOwnSlices(t *testing.T) {
	test(t, func(f *fixture) {
		network := &forgetfulNet{Net: f.net}
		n := f.start(func(c *Config) { c.Net = network }, keeper).current()
		time.Sleep(time.Second)
		network.spared.Store(network.dialled.Load())
		network.lostUpTo.Store(1 << 30)
		purchase, began := f.purchase(shopper, shop), time.Now()
		time.AfterFunc(10*time.Millisecond, func() { f.execute(purchase) })
		var answer api.Payment
		if err := n.call(api.MethodPayment, api.PaymentParams{ID: f.ID(purchase), Wait: chain.Locked}, &answer); err != nil || answer.Receipt == nil || time.Since(began) > time.Second {
			f.Fatalf("after %v: %+v, %v", time.Since(began), answer, err)
		}
	})
}

func TestHubsThatBackEachOtherUpPassNothingRoundForEver(t *testing.T) {
	test(t, func(f *fixture) {
		a, b := f.start(nil, keeper).current(), f.start(nil, keeper).current()
		for i, pair := range [][2]*running{{a, b}, {b, a}} {
			pair[0].stop()
			pair[0].config.Parents = []string{f.Nodes[i].URL, pair[1].URL}
			pair[0].run()
			pair[0].current()
		}
		for _, full := range f.Nodes { // Each hub comes to rely on the other.
			full.SetHealth(true, true)
			time.Sleep(2 * time.Second)
			full.SetHealth(true, false)
			time.Sleep(2 * time.Second)
		}
		if err := errors.Join(a.send(), b.send(), a.balance(), b.balance()); err != nil {
			f.Fatal(err)
		}
		for _, full := range f.Nodes { // Their feeds go on, but they send every question elsewhere.
			full.SetHealth(false, false)
		}
		const calls = `kestrel_rpc_calls_total{method="` + api.MethodBalance + `"`
		before := f.metric(b.URL, calls)
		if err := a.balance(); err == nil || f.metric(b.URL, calls)-before > 3 {
			f.Fatalf("the other hub was asked %v times: %v", f.metric(b.URL, calls)-before, err)
		}
	})
}

func TestOneCallersWaitsKeepNoSendOutOfAHub(t *testing.T) {
	test(t, func(f *fixture) {
		hub := f.start(nil, keeper).current()
		time.Sleep(5 * time.Second)
		n := f.start(func(c *Config) { c.Parents = []string{hub.URL} }, keeper).current()
		conn := must(client.DialWith(f.Context(), n.URL, client.Config{DialContext: f.DialContext}))
		defer conn.Close()
		unsent := api.PaymentParams{ID: f.ID(f.purchase(shopper, stranger)), Wait: chain.Final}
		for range 3100 {
			conn.Go(api.MethodPayment, unsent, func([]byte, error) {})
		}
		time.Sleep(200 * time.Millisecond)
		if err := errors.Join(n.send(), n.balance()); err != nil {
			f.Fatal(err)
		}
	})
}

func TestACallerThatHangsUpGetsNoMoreOfAHubsRoom(t *testing.T) {
	test(t, func(f *fixture) {
		hub := f.start(nil, keeper).current()
		time.Sleep(5 * time.Second)
		n := f.start(func(c *Config) { c.Parents = []string{hub.URL} }, keeper).current()
		unsent := api.PaymentParams{ID: f.ID(f.purchase(shopper, stranger)), Wait: chain.Final, TimeoutMS: 30_000}
		for range 2 {
			conn := must(client.DialWith(f.Context(), n.URL, client.Config{DialContext: f.DialContext}))
			for range 2000 {
				conn.Go(api.MethodPayment, unsent, func([]byte, error) {})
			}
			time.Sleep(100 * time.Millisecond)
			conn.Close()
			time.Sleep(100 * time.Millisecond)
		}
		if refused := f.metric(hub.URL, `kestrel_rpc_errors_total{reason="overloaded"`); refused > 0 {
			f.Fatalf("the hub had no room for %v waits", refused)
		}
	})
}

func TestOneCallerCannotUseUpTheNodesRateAtItsParent(t *testing.T) {
	test(t, func(f *fixture) {
		limits := rpc.Limits{SourceRate: 5000}
		var parent string
		f.BetweenSteps(func() { parent = f.Serve(f.NewNode(replica.Options{}), limits).URL })
		n := f.start(func(c *Config) { c.Parents, c.Limits = []string{parent}, limits }, keeper).current()
		old := must(f.client(f.Nodes[0].URL).NewRequest(f.Context(), sale(f, stranger, 0)))
		old.Expiry -= 3600
		conn := must(client.DialWith(f.Context(), n.URL, client.Config{DialContext: f.DialContext}))
		defer conn.Close()
		var answered sync.WaitGroup
		for range 100 {
			answered.Add(1)
			conn.Go(api.MethodRequest, api.RequestParams{Request: old}, func([]byte, error) { answered.Done() })
			time.Sleep(30 * time.Millisecond)
		}
		if answered.Wait(); f.metric(parent, `kestrel_rpc_errors_total{reason="rate_limited"`) > 0 {
			f.Fatal("the parent has limited the node's rate")
		}
	})
}

func TestANodeWithoutParentsShowsThatAsAReadNodeWould(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		for i, parent := range f.Nodes {
			if time.Sleep(time.Second); f.metric(n.URL, "kestrel_relay_links") != float64(len(f.Nodes)-i) {
				f.Fatalf("with %d parents lost it counts %v", i, f.metric(n.URL, "kestrel_relay_links"))
			}
			parent.Stop()
		}
	})
}

func TestAWaitLeavesAParentThatOnlyCallsItselfCurrent(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		first, _ := n.witness()
		first.Trail(time.Minute)
		began, answer := time.Now(), api.Payment{}
		err := n.call(api.MethodPayment, api.PaymentParams{ID: f.execute(f.purchase(shopper, stranger))[0], Wait: chain.Final, TimeoutMS: 10_000}, &answer)
		if err != nil || answer.State != api.StateFinal || time.Since(began) > waitSlack {
			f.Fatalf("after %v it is %q: %v", time.Since(began), answer.State, err)
		}
	})
}
