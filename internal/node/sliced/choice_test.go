package sliced

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/transport"
)

// An unevenNet can keep new connections from one URL, and delay what is sent to another.
type unevenNet struct {
	transport.Net
	blocked atomic.Pointer[string]
	slow    string
	delay   atomic.Int64
}

type delayedConn struct {
	net.Conn
	delay *atomic.Int64
}

func (c delayedConn) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(c.delay.Load()))
	return c.Conn.Write(b)
}

func (u *unevenNet) Dialer(allow func(string) error) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if blocked := u.blocked.Load(); blocked != nil && strings.HasSuffix(*blocked, address) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		conn, err := u.Net.Dialer(allow)(ctx, network, address)
		if err == nil && strings.HasSuffix(u.slow, address) {
			conn = delayedConn{conn, &u.delay}
		}
		return conn, err
	}
}

// sendWithin fails the test unless a payment is accepted so soon. It hangs up then, as a till would.
func (n *running) sendWithin(patience time.Duration) {
	n.Helper()
	payment := n.Signed(n.purchase(shopper, stranger))[0]
	ctx, cancel := context.WithTimeout(n.Context(), patience)
	defer cancel()
	conn := must(client.DialWith(ctx, n.URL, client.Config{DialContext: n.DialContext}))
	defer conn.Close()
	if err := conn.Call(ctx, api.MethodSend, api.SendParams{Payment: payment.Append(nil)}, nil); err != nil {
		n.Fatalf("a send with %v of patience: %v", patience, err)
	}
}

func TestAParentThatTakesNoNewConnectionsDelaysOnlyOneSend(t *testing.T) {
	test(t, func(f *fixture) {
		network := &unevenNet{Net: f.net}
		n := f.start(func(c *Config) { c.Net = network }, keeper).current()
		time.Sleep(time.Second)
		first, _ := n.witness()
		network.blocked.Store(&first.URL)
		n.sendWithin(time.Second)
		for range 6 {
			n.sendWithin(100 * time.Millisecond)
			time.Sleep(2 * time.Second)
		}
		network.blocked.Store(nil)
		time.Sleep(dialPatience + longestPause)
		if n.sendWithin(100 * time.Millisecond); f.metric(first.URL, `kestrel_rpc_calls_total{method="`+api.MethodSend+`"`) != 1 {
			f.Error("the parent is not asked again once it can be reached")
		}
	})
}

func TestAFullParentComesBeforeAHubOnlyWhileItIsNear(t *testing.T) {
	test(t, func(f *fixture) {
		hub := f.start(func(c *Config) { c.Parents = c.Parents[1:] }, keeper).current()
		time.Sleep(5 * time.Second)
		network := &unevenNet{Net: f.net, slow: f.Nodes[0].URL}
		n := f.start(func(c *Config) { c.Net, c.Parents = network, []string{hub.URL, network.slow} }, keeper).current()
		time.Sleep(2 * time.Second)
		if n.sendWithin(100 * time.Millisecond); f.metric(hub.URL, `kestrel_rpc_calls_total{method="`+api.MethodSend+`"`) != 0 {
			f.Error("the hub is asked before a full node that is as near")
		}
		network.delay.Store(int64(300 * time.Millisecond))
		time.Sleep(3 * time.Second)
		n.sendWithin(100 * time.Millisecond)
	})
}

func TestAWaitWhileStaleOutlastsAHaltBetweenLockAndFinality(t *testing.T) {
	test(t, func(f *fixture) {
		n, purchase, answered := f.start(nil, keeper).current(), f.purchase(shopper, stranger), make(chan api.Payment, 1)
		time.Sleep(time.Second)
		go func() {
			var answer api.Payment
			_ = n.call(api.MethodPayment, api.PaymentParams{ID: f.ID(purchase), Wait: chain.Final, WhileStale: true}, &answer) // It would leave no state.
			answered <- answer
		}()
		final := f.Nodes[0].Tip(chain.Final).Seq
		f.eventually("a block has just ended", func() bool { return f.Nodes[0].Tip(chain.Final).Seq > final })
		id := f.execute(purchase)[0]
		first, _ := n.witness()
		for must(first.Payments.Payment(id, 0, false)).State.Level() < chain.Locked {
			time.Sleep(time.Millisecond)
		}
		if must(first.Payments.Payment(id, 0, false)).State != api.StateLocked {
			f.Fatal("the payment was locked with the end of its block")
		}
		for _, stale := range []bool{true, false} {
			for _, parent := range f.Nodes {
				parent.SetHealth(true, stale)
			}
			time.Sleep(2 * time.Second)
		}
		if answer := <-answered; answer.State != api.StateFinal {
			f.Errorf("the wait ended with %q", answer.State)
		}
	})
}

func TestAHubThatRefusesTheFeedIsNoLink(t *testing.T) {
	test(t, func(f *fixture) {
		hub := f.start(nil, otherKeeper).current()
		n := f.start(func(c *Config) { c.Parents = []string{hub.URL} }, keeper)
		for range 30 {
			if time.Sleep(100 * time.Millisecond); f.metric(n.URL, "kestrel_relay_links") != 0 {
				f.Fatal("the hub counts as a link")
			}
		}
	})
}
