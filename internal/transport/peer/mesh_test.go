package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/netem"
	"kestrel/internal/lab/ports"
	"kestrel/internal/lab/realclock"
	"kestrel/internal/transport"
	"kestrel/internal/transport/datagram"
	"kestrel/internal/transport/link"
)

const patience = 30 * time.Second

func key(i int) chain.PrivateKey { return chain.NewKey([32]byte{byte(i + 1)}) }

func network(t testing.TB, name string, keys ...int) *chain.Network {
	genesis := chain.Genesis{Name: name}
	for _, i := range keys {
		genesis.Validators = append(genesis.Validators, key(i).Public())
	}
	network, err := chain.NewNetwork(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return network
}

type node struct {
	*Mesh
	inbox chan []byte
	downs chan chain.Validator
	log   lines
	// bulkLost is set once a bulk connection has been lost.
	bulkLost atomic.Bool
}

// lines passes on what is written to it, as far as it has room.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

// A lan is a network with an address for each of two validators.
type lan struct {
	transport.Net
	addresses []string
}

func newLAN() lan {
	memory := memnet.New()
	return lan{memory, memory.Addresses(2)}
}

func (l lan) dial(t *testing.T, address string) (net.Conn, error) {
	return l.Dialer(nil)(t.Context(), "tcp", address)
}

func start(t *testing.T, self int, on lan) *node {
	n := &node{inbox: make(chan []byte, 2000), downs: make(chan chain.Validator, 100), log: make(lines, 1)}
	var err error
	n.Mesh, err = Start(Config{
		Network: network(t, "test", 0, 1), Self: chain.Validator(self), Key: key(self), Listen: on.addresses[self],
		Addresses: on.addresses, Net: on.Net, Log: slog.New(slog.NewTextHandler(n.log, nil)),
		Receive:  func(_ chain.Validator, message []byte) { n.inbox <- message },
		Down:     func(from chain.Validator) { n.downs <- from },
		BulkLost: func(chain.Validator) { n.bulkLost.Store(true) },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

func awaitLinks(t *testing.T, a, b *node) {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if a.Connected(1) && b.Connected(0) && a.remotes[1].bulk.current.Load() != nil {
			return
		}
	}
	t.Fatal("the validators never linked")
}

func next[T any](t *testing.T, from chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	memnet.Test(t, func(t *testing.T) { expectWholeAndInOrder(t, newLAN()) })
}

func TestRealSocketsCarryMessagesAndDatagrams(t *testing.T) {
	realclock.Need()
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	addresses, err := claims.Addresses(2)
	if err != nil {
		t.Fatal(err)
	}
	a, b := expectWholeAndInOrder(t, lan{transport.OS{}, addresses})
	awaitDatagrams(t, a, b)
}

func expectWholeAndInOrder(t *testing.T, lan lan) (a, b *node) {
	a, b = start(t, 0, lan), start(t, 1, lan)
	awaitLinks(t, a, b)
	for i := range 1000 {
		b.Send(0, Reliable, bytes.Repeat([]byte{byte(i)}, i+1))
	}
	for i := range 1000 {
		if got := next(t, a.inbox); !bytes.Equal(got, bytes.Repeat([]byte{byte(i)}, i+1)) {
			t.Fatalf("message %d is %x", i, got)
		}
	}
	a.Send(1, Bulk, make([]byte, MaxMessage))
	if got := next(t, b.inbox); len(got) != MaxMessage {
		t.Fatalf("the largest message arrived with %d bytes", len(got))
	}
	return a, b
}

func TestBulkMessagesWaitBrieflyForTheirLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		r := &remote{config: new(Config), path: new(datagram.Path)}
		r.send(Bulk, []byte("old"))
		time.Sleep(2 * holdFor)
		r.send(Bulk, []byte("first"))
		r.send(Bulk, []byte("second"))
		go r.serve(t.Context(), connection{purpose: bulk, stream: near, socket: near}, nil)
		arrived := make(chan []byte, 3)
		go func() {
			_ = link.New(far, limits).Run(t.Context(), func(message []byte) error { arrived <- message; return nil })
		}()
		if a, b := next(t, arrived), next(t, arrived); string(a) != "first" || string(b) != "second" {
			t.Errorf("got %q and %q", a, b)
		}
	})
}

func TestARestartedValidatorIsReportedAndRedialled(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		lan := newLAN()
		a, b := start(t, 0, lan), start(t, 1, lan)
		awaitLinks(t, a, b)
		b.Close()
		if down := next(t, a.downs); down != 1 {
			t.Fatalf("validator %d was reported down", down)
		}
		b = start(t, 1, lan)
		awaitLinks(t, a, b)
		a.Send(1, Reliable, []byte("again"))
		next(t, b.inbox)
	})
}

func TestACutIsNoticedAndHeals(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		path, direct := filepath.Join(t.TempDir(), "network"), newLAN()
		control, err := netem.Create(path, 2, 0, geo.Regions())
		if err != nil {
			t.Fatal(err)
		}
		var nodes [2]*node
		for i := range nodes {
			emulator, err := netem.Open(direct.Net, path, netem.Validator(i))
			if err != nil {
				t.Fatal(err)
			}
			nodes[i] = start(t, i, lan{emulator, direct.addresses})
		}
		awaitLinks(t, nodes[0], nodes[1])
		if err := control.Isolate([]string{"v1"}); err != nil {
			t.Fatal(err)
		}
		nodes[0].Send(1, Reliable, []byte("lost"))
		next(t, nodes[0].downs)
		next(t, nodes[1].downs)
		if err := control.Heal([]string{"v1"}); err != nil {
			t.Fatal(err)
		}
		awaitLinks(t, nodes[0], nodes[1])
		nodes[0].Send(1, Reliable, []byte("healed"))
		if got := next(t, nodes[1].inbox); string(got) != "healed" {
			t.Fatalf("%q crossed the cut", got)
		}
	})
}

func TestOnlyThisChainsValidatorsLink(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		lan := newLAN()
		honest := start(t, 1, lan)
		for want, config := range map[string]Config{
			"bad certificate":   {Network: network(t, "test", 7, 1), Key: key(7)},
			"not a validator's": {Network: network(t, "test", 0, 7), Key: key(0)},
			"is on chain":       {Network: network(t, "another", 0, 1), Key: key(0)},
		} {
			config.Net = lan.Net
			stranger, err := newIdentity(config)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := stranger.dial(context.Background(), lan.addresses[1], 1, live); err == nil {
				t.Errorf("linked, instead of failing with %q", want)
			} else if !strings.Contains(err.Error(), want) && !unreachable(err) {
				t.Errorf("got %q, want %q", err, want)
			}
		}
		if honest.Connected(0) {
			t.Error("a stranger has a validator's link")
		}
	})
}

func TestAnotherVersionIsReportedAtEitherEnd(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for self := range 2 {
			lan, other := newLAN(), 1-self
			newer, err := newIdentity(Config{Network: network(t, "test", 0, 1), Self: chain.Validator(other), Key: key(other)})
			if err != nil {
				t.Fatal(err)
			}
			listener, err := lan.Listen(lan.addresses[other])
			if err != nil {
				t.Fatal(err)
			}
			listener = tls.NewListener(listener, newer.tls)
			defer listener.Close()
			ours, connect := start(t, self, lan), listener.Accept
			if other < self {
				connect = func() (net.Conn, error) {
					conn, err := lan.dial(t, lan.addresses[self])
					return tls.Client(conn, newer.tls), err
				}
			}
			conn, err := connect()
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if _, err := conn.Write((&hello{version: version + 1, chain: newer.network.ID}).append(nil)); err != nil {
				t.Fatal(err)
			}
			if line := next(t, ours.log); !strings.Contains(line, "it speaks protocol version") || ours.Connected(chain.Validator(other)) {
				t.Errorf("validator %d logged %s", self, line)
			}
		}
	})
}

func FuzzHello(f *testing.F) {
	ours := hello{version: version, chain: chain.Hash{1}}
	f.Add(ours.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		theirs, err := ours.check(data)
		if err == nil && (theirs.chain != ours.chain || theirs.purpose >= purposes || !bytes.Equal(theirs.append(nil), data)) {
			t.Fatalf("accepted %x", data)
		}
	})
}

func TestARefusedKeyIsReportedOnlyOnceThatLasts(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		lan := newLAN()
		// To this validator, the other's seat has another key.
		theirs, err := Start(Config{
			Network: network(t, "test", 2, 1), Self: 1, Key: key(1), Listen: lan.addresses[1], Addresses: lan.addresses, Net: lan.Net, Log: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		defer theirs.Close()
		began, ours := time.Now(), start(t, 0, lan)
		if line := next(t, ours.log); !strings.Contains(line, "cannot link to a validator") || time.Since(began) < 4*time.Second {
			t.Errorf("after %v: %s", time.Since(began), line)
		}
	})
}
