package validator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/ports"
	"kestrel/internal/lab/realclock"
	"kestrel/internal/node/daemon"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/transport"
)

// patience is long, because these tests are about what happens and not how soon.
const patience = time.Minute

// A network is validators in this process, with real disks.
type network struct {
	*chaintest.Network
	t       *testing.T
	net     transport.Net
	members []*member
	peers   []string
	nonce   uint64
	// adjust changes each validator's settings before it starts.
	adjust []func(v int, config *Config)
}

type member struct {
	*client.Conn
	dir, runtimeDir, url string
	cancel               context.CancelFunc
	ended                chan error
	// suspended is how long its host is said to have been suspended.
	suspended atomic.Int64
}

// A member's clocks go by package time, which synctest replaces.
func (m *member) Elapsed() time.Duration   { return time.Duration(time.Now().UnixNano()) }
func (m *member) Uptime() time.Duration    { return m.Elapsed() }
func (m *member) Suspended() time.Duration { return time.Duration(m.suspended.Load()) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newNetwork(t *testing.T, size int) *network { return newNetworkIn(t, t.TempDir(), size) }

func newNetworkIn(t *testing.T, dir string, size int, adjust ...func(v int, config *Config)) *network {
	memory := memnet.New()
	return startNetwork(t, chain.LatestProtocol, memory, memory.Addresses(size), dir, adjust...)
}

// newOldNetworkIn begins in the first version, with the genesis of the stored folders.
func newOldNetworkIn(t *testing.T, dir string, size int, adjust ...func(v int, config *Config)) *network {
	memory := memnet.New()
	return startNetwork(t, 0, memory, memory.Addresses(size), dir, adjust...)
}

// newRealNetwork starts validators on the operating system's own sockets and clocks.
func newRealNetwork(t *testing.T, dir string, size int) *network {
	realclock.Need()
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	return startNetwork(t, chain.LatestProtocol, transport.OS{}, must(claims.Addresses(size)), dir, func(_ int, config *Config) { config.Clock = nil })
}

func startNetwork(t *testing.T, version chain.Protocol, on transport.Net, peers []string, dir string, adjust ...func(v int, config *Config)) *network {
	_, err := os.Stat(filepath.Join(dir, "0"))
	n := launchNetwork(t, version, on, peers, dir, adjust...)
	status := n.expectStatus(0, "asks for an order", func(s api.Status) bool { return strings.Contains(s.Reason, "kestrel resume") })
	n.resume(recovery.Order{First: err != nil, Epoch: status.Epoch})
	return n
}

// launchNetwork starts the validators, and gives no order.
func launchNetwork(t *testing.T, version chain.Protocol, on transport.Net, peers []string, dir string, adjust ...func(v int, config *Config)) *network {
	size := len(peers)
	n := &network{Network: chaintest.NewNetworkIn(version, size, 2, 0), t: t, net: on, peers: peers, adjust: adjust}
	for v := range size {
		n.members = append(n.members, &member{dir: filepath.Join(dir, fmt.Sprint(v)), runtimeDir: t.TempDir()})
	}
	t.Cleanup(func() {
		for _, m := range n.members {
			m.cancel()
		}
		for v := range size {
			n.stop(v)
		}
	})
	for v := range size {
		n.start(v)
	}
	return n
}

func (n *network) resume(order recovery.Order) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), patience)
	defer cancel()
	if _, err := n.order(ctx, order); err != nil {
		n.t.Fatal(err)
	}
}

// order gives an order to validator 0, and has the operators sign it if that asks.
func (n *network) order(ctx context.Context, order recovery.Order) (needed bool, err error) {
	dir := n.members[0].dir
	needed, err = Resume(ctx, dir, order, nil)
	if unsigned, ok := errors.AsType[*UnsignedError](err); ok {
		return Resume(ctx, dir, order, approved(unsigned.Draft.Act, n.OperatorKeys))
	}
	return needed, err
}

func approved(draft *chain.Act, keys []chain.PrivateKey) *chain.Act {
	act := &chain.Act{Chain: draft.Chain, Change: draft.Change}
	for _, key := range keys {
		act.Approve(key)
	}
	return act
}

// keepOrdering has the order for epoch 0 stand from now on. A payment shows whether it has worked.
func (n *network) keepOrdering() {
	go func() { _, _ = n.order(n.t.Context(), recovery.Order{}) }()
}

func (n *network) listen() net.Listener { return must(n.net.Listen("127.0.0.1:0")) }

func (n *network) config(v int) Config {
	m := n.members[v]
	return Config{
		Settings: daemon.Settings{
			Genesis: n.Genesis, Data: m.dir, Net: n.net, Listener: n.listen(),
			Log: slog.New(slog.NewTextHandler(n.t.Output(), nil)).With("validator", v),
		},
		Key: n.ValidatorKeys[v], PeerListen: n.peers[v], Peers: n.peers, RuntimeDir: m.runtimeDir,
		Clock: m,
	}
}

func (n *network) start(v int) {
	m, config := n.members[v], n.config(v)
	for _, adjust := range n.adjust {
		adjust(v, &config)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() {
		ended <- Run(ctx, config)
		close(ended)
	}()
	m.cancel, m.ended, m.url = cancel, ended, "http://"+config.Listener.Addr().String()
	m.Conn = must(client.DialWith(n.t.Context(), "ws://"+config.Listener.Addr().String(), client.Config{DialContext: n.net.Dialer(nil)}))
}

func (n *network) stop(v int) {
	m := n.members[v]
	m.cancel()
	if err := <-m.ended; err != nil {
		n.t.Errorf("validator %d stopped with: %v", v, err)
	}
	m.Close()
}

// eventually calls attempt until it succeeds.
func (n *network) eventually(attempt func() error) {
	n.t.Helper()
	deadline := time.Now().Add(patience)
	for err := attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			n.t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// purchase returns a new purchase of one unit, from account 0 to account 1.
func (n *network) purchase() chain.Purchase {
	p := n.Purchase(0, 1, chain.Unit)
	p.Expiry = chain.ExpiryAt(time.Now().Add(chain.MaxLifetime - 5*time.Second))
	return p
}

func (n *network) sign(p chain.Purchase, lane int) *chain.Payment {
	n.nonce++
	return new(p.Sign(n.Genesis.Network.ID, chain.Validator(lane), n.nonce, n.AccountKeys[0]))
}

func (n *network) send(via int, payment *chain.Payment) (answer api.Payment, err error) {
	params := api.SendParams{Payment: payment.Append(nil), Wait: chain.Final}
	return answer, n.members[via].Call(n.t.Context(), api.MethodSend, params, &answer)
}

// pay makes a purchase final, through one validator and in another's lane, retrying as a wallet does.
func (n *network) pay(via, lane int) {
	n.t.Helper()
	p := n.purchase()
	n.eventually(func() error {
		answer, err := n.send(via, n.sign(p, lane))
		if err == nil && (answer.State != api.StateFinal || answer.Receipt.Lane != chain.Validator(lane)) {
			err = fmt.Errorf("the answer is %+v", answer)
		}
		return err
	})
}

// expectPaid waits until a validator says that so many purchases are final.
func (n *network) expectPaid(v int, purchases chain.Amount) {
	n.t.Helper()
	n.eventually(func() error {
		var answer api.Balance
		err := n.members[v].Call(n.t.Context(), api.MethodBalance, api.BalanceParams{Account: n.Address(1), Level: chain.Final}, &answer)
		if want := chaintest.Funds + purchases*chain.Unit; err == nil && answer.Balance != want {
			err = fmt.Errorf("validator %d says %v, want %v", v, answer.Balance, want)
		}
		return err
	})
}

// expectRefusal waits until a validator refuses a new payment with this code, once edited.
func (n *network) expectRefusal(via, lane int, code api.Code, edit func(*chain.Payment)) {
	n.t.Helper()
	n.eventually(func() error {
		payment := n.sign(n.purchase(), lane)
		edit(payment)
		_, err := n.send(via, payment)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != code || !refusal.Refused() {
			return errors.Join(fmt.Errorf("no refusal with code %d", code), err)
		}
		return nil
	})
}
