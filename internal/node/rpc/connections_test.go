package rpc

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/knownissue"
	"kestrel/internal/transport/socket"
)

// An idleConn comes from the address 198.18.host.1, so each host has a subnet of its own.
type idleConn struct {
	net.Conn
	host   byte
	closed atomic.Bool
}

func (c *idleConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(198, 18, c.host, 1)} }
func (c *idleConn) Close() error         { c.closed.Store(true); return nil }

// fill connects from an address until it is refused, and returns the callers that got in.
func fill(t *testing.T, l *connections, host byte, token bool) (admitted []*caller) {
	for {
		c := l.enter(t.Context(), &idleConn{host: host}).Value(callerKey{}).(*caller)
		if c.refusal != nil {
			l.leave(c)
			return admitted
		}
		l.vouchFor(c, token)
		admitted = append(admitted, c)
	}
}

func TestAFullNodeTakesFromItsLargestCrowd(t *testing.T) {
	l := newConnections(Limits{Connections: 600}.withDefaults(), new(socket.Budget), true)
	first := fill(t, l, 1, false)
	for i, want := range []int{300, 200, 150} {
		if got := len(fill(t, l, byte(2+i), false)); got != want || l.count() != 600 {
			t.Errorf("address %d got %d of %d connections, and not %d", 2+i, got, l.count(), want)
		}
	}
	if oldest := first[0]; l.callers[oldest.conn] != oldest {
		t.Error("an old connection was closed before a new one")
	}
}

func TestAFullNodeTakesNothingFromTokensOrFromAnAddressWithAFewConnections(t *testing.T) {
	l := newConnections(Limits{Connections: 4 * fewConnections}.withDefaults(), new(socket.Budget), true)
	fill(t, l, 1, true)
	fill(t, l, 2, false)
	if got := len(fill(t, l, 3, false)); got != 0 {
		t.Errorf("a newcomer got %d connections", got)
	}
}

func TestALastingShortageClosesTheLargestHoldersFurthestBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newConnections(Limits{}.withDefaults(), &socket.Budget{Limit: 64 << 20}, false)
		hold := func(host byte, mib int) *caller {
			c := l.enter(t.Context(), &idleConn{host: host}).Value(callerKey{}).(*caller)
			c.serving.Store(c)
			c.backlogs.Spend(mib << 20)
			return c
		}
		furthest := hold(1, 20)
		hold(1, 18)
		hold(2, 24)
		go l.reclaimBacklogs(t.Context())
		if time.Sleep(shortLooks*reclaimInterval - time.Millisecond); l.count() != 3 {
			t.Error("a short shortage closed a connection")
		}
		time.Sleep(2 * time.Millisecond)
		if _, open := l.admitted.State(furthest.conn); open || l.count() != 2 {
			t.Errorf("%d connections are left, and the one furthest behind should not be", l.count())
		}
	})
}

func TestACrowdCannotCloseAnotherAddressInItsHandshake(t *testing.T) {
	l := newConnections(Limits{Connections: 600}.withDefaults(), new(socket.Budget), true)
	fill(t, l, 1, false)
	fill(t, l, 2, false)
	wallet := &idleConn{host: 3}
	l.enter(t.Context(), wallet)
	for _, host := range []byte{1, 2, 1, 2, 4} {
		if l.enter(t.Context(), &idleConn{host: host}); l.callers[wallet] == nil {
			t.Fatalf("address %d took the wallet's place", host)
		}
	}
}

func TestATokenDoesNotProtectIdleConnections(t *testing.T) {
	l := newConnections(Limits{Connections: 600}.withDefaults(), new(socket.Budget), true)
	for _, c := range append(fill(t, l, 1, true), fill(t, l, 2, true)...) {
		l.observe(c.conn, http.StateIdle)
	}
	if got := len(fill(t, l, 3, true)); got < 200 {
		t.Errorf("another holder got %d connections", got)
	}
}

func TestCrowdsOfStrangersDoNotShutOutAProxyWithAToken(t *testing.T) {
	for _, shape := range []struct{ idle, addresses int }{{40, 16}, {200, 16}, {40, 55}, {200, 55}} {
		idle := shape.idle
		l := newConnections(Limits{Connections: 2000}.withDefaults(), new(socket.Budget), true)
		enter := func(host byte) *caller {
			return l.enter(t.Context(), &idleConn{host: host}).Value(callerKey{}).(*caller)
		}
		for i := range 200 + idle {
			c := enter(1)
			if l.vouchFor(c, true); i < idle {
				l.observe(c.conn, http.StateIdle)
			}
		}
		for i := 0; l.count() < 2000; i++ {
			enter(byte(2 + i%shape.addresses))
		}
		for i := range 100 {
			c := enter(1)
			if l.vouchFor(c, true); c.refusal != nil {
				t.Fatalf("with %d idle connections it got %d more", idle, i)
			}
		}
	}
}

func TestAConnectionThatIsUsedAgainIsNotClosedAsIdle(t *testing.T) {
	l := newConnections(Limits{Connections: 2000}.withDefaults(), new(socket.Budget), true)
	enter := func(host byte) *caller {
		return l.enter(t.Context(), &idleConn{host: host}).Value(callerKey{}).(*caller)
	}
	var pool []*caller
	for range 80 {
		c := enter(1)
		l.vouchFor(c, true)
		l.observe(c.conn, http.StateIdle)
		pool = append(pool, c)
	}
	for _, c := range pool[:10] {
		l.vouchFor(c, false)
	}
	for i := 0; l.count() < 2000; i++ {
		l.vouchFor(enter(byte(2+i%24)), false)
	}
	for range 10 {
		c := enter(1)
		if l.vouchFor(c, false); c.refusal != nil {
			t.Fatal("no idle connection made way")
		}
	}
	for i, c := range pool[:10] {
		if l.callers[c.conn] != c {
			t.Errorf("connection %d was closed in use", i)
		}
	}
}

func TestRefusedConnectionsDoNotCloseAnAdmittedOne(t *testing.T) {
	l := newConnections(Limits{Connections: 600, SourceConnections: 10}.withDefaults(), new(socket.Budget), false)
	var last *idleConn
	for range 11 + l.mostRefused {
		last = &idleConn{host: 1}
		l.enter(t.Context(), last)
	}
	till := &idleConn{host: 2}
	if l.enter(t.Context(), till); till.closed.Load() || !last.closed.Load() {
		t.Errorf("closed: the till's connection %t, the flood's %t", till.closed.Load(), last.closed.Load())
	}
}

func TestATokensConnectionsDoNotCountAgainstItsAddress(t *testing.T) {
	l := newConnections(Limits{Connections: 100, SourceConnections: 10}.withDefaults(), new(socket.Budget), true)
	if strangers, holders := len(fill(t, l, 1, false)), len(fill(t, l, 2, true)); strangers != 10 || holders != 90 {
		t.Errorf("an address got %d connections without a token, and another %d with one", strangers, holders)
	}
}

func TestKnownIssueStrangersCrowdOutAProxyWithoutAToken(t *testing.T) {
	l := newConnections(Limits{Connections: 680}.withDefaults(), new(socket.Budget), true)
	proxy := fill(t, l, 1, false)[0].source
	for host := range byte(16) {
		fill(t, l, 2+host, false)
	}
	knownissue.Expect(t, "the proxy is left with one address's share", proxy.connections.Load() <= 680/17)
}

func TestKnownIssueManyAddressesWithAFewConnectionsEachFillANode(t *testing.T) {
	const addresses = 10
	l := newConnections(Limits{Connections: addresses * fewConnections, SourceConnections: fewConnections}.withDefaults(), new(socket.Budget), true)
	for host := range byte(addresses) {
		fill(t, l, host, false)
	}
	knownissue.Expect(t, "a newcomer gets no connection", len(fill(t, l, addresses, false)) == 0)
}
