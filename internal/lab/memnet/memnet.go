// Package memnet is a network in memory, for tests that run nodes under testing/synctest.
//
// A goroutine that waits for a real socket keeps synctest's clock from advancing. One that waits
// here does not, so a test's minutes pass at once, and a busy machine cannot make a timeout fire.
package memnet

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"kestrel/internal/transport"
	"kestrel/internal/wait"
)

// Latency is how long everything takes to arrive, about as on loopback. It is
// not zero, so that the clock also advances while two ends keep each other busy.
const Latency = 50 * time.Microsecond

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A Net is a transport.Net with ports of its own. Addresses are IP addresses with a port, and callers come from 127.0.0.1.
type Net struct {
	transport.Nameless
	client *http.Client

	mu        sync.Mutex
	lastPort  uint16
	calls     uint16 // numbers the callers' ports
	listeners map[netip.AddrPort]*listener
	sockets   map[netip.AddrPort]*socket
}

// New returns a network on which nothing listens.
func New() *Net {
	n := &Net{lastPort: 10000, listeners: map[netip.AddrPort]*listener{}, sockets: map[netip.AddrPort]*socket{}}
	n.client = &http.Client{Transport: &http.Transport{DialContext: n.DialContext, IdleConnTimeout: 90 * time.Second}}
	return n
}

// Addresses returns addresses that nothing else will be given, so that a stopped node can come back to its own.
func (n *Net) Addresses(count int) (addresses []string) {
	for range count {
		addresses = append(addresses, netip.AddrPortFrom(loopback, n.newPort()).String())
	}
	return addresses
}

func (n *Net) newPort() uint16 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lastPort++; n.lastPort == 0 {
		panic("memnet: every port has been used")
	}
	return n.lastPort
}

func failure(op string, err error) error { return &net.OpError{Op: op, Net: "tcp", Err: err} }

// Listen implements transport.Net. Port 0 stands for a new one.
func (n *Net) Listen(address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, failure("listen", err)
	}
	if at.Port() == 0 {
		at = netip.AddrPortFrom(at.Addr(), n.newPort())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[at] != nil {
		return nil, failure("listen", syscall.EADDRINUSE)
	}
	l := &listener{net: n, at: at, waiting: make(chan net.Conn, acceptQueue), closed: make(chan struct{})}
	n.listeners[at] = l
	return l, nil
}

// Dialer implements transport.Net.
func (n *Net) Dialer(allow func(address string) error) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if allow != nil {
			if err := allow(address); err != nil {
				return nil, failure("dial", err)
			}
		}
		return n.DialContext(ctx, network, address)
	}
}

// DialContext is a transport.DialFunc.
func (n *Net) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, failure("dial", err)
	}
	if !wait.For(ctx, 2*Latency) {
		return nil, failure("dial", ctx.Err())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to]
	if l == nil || len(l.waiting) == cap(l.waiting) {
		return nil, failure("dial", syscall.ECONNREFUSED)
	}
	n.calls++
	near, far := connect(netip.AddrPortFrom(loopback, 32768|n.calls), to)
	l.waiting <- far
	return near, nil
}

// acceptQueue is how many connections may wait for Accept, as on Linux.
const acceptQueue = 4096

type listener struct {
	net     *Net
	at      netip.AddrPort
	waiting chan net.Conn
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.waiting:
		return conn, nil
	case <-l.closed:
		return nil, failure("accept", net.ErrClosed)
	}
}

func (l *listener) Close() error {
	l.net.mu.Lock()
	defer l.net.mu.Unlock()
	if l.net.listeners[l.at] != l {
		return failure("close", net.ErrClosed)
	}
	delete(l.net.listeners, l.at)
	for {
		select {
		case conn := <-l.waiting:
			_ = conn.Close()
		default:
			close(l.closed)
			return nil
		}
	}
}
