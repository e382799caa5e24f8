package load

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/lab/history"
	"kestrel/internal/retry"
	"kestrel/internal/transport"
	"kestrel/internal/transport/socket"
	"kestrel/internal/wait"
)

const (
	dialPatience  = 3 * time.Second
	retryInterval = 50 * time.Millisecond
	// A stream that has shown no partial block for this long is silent.
	streamPatience = 350 * time.Millisecond
)

var errDown = errors.New("not connected")

// An Endpoint is a node's place.
type Endpoint struct {
	// Name is "v3" or "r17".
	Name string
	URL  string
	// Region is its site on the map.
	Region int
	// TLS, Token and DialContext are as in [client.Config].
	TLS         *tls.Config
	Token       string
	DialContext transport.DialFunc
}

func (e *Endpoint) config() client.Config {
	return client.Config{TLS: e.TLS, Token: e.Token, DialContext: e.DialContext}
}

func (e *Endpoint) dial(ctx context.Context) (*client.Conn, error) {
	return client.DialWith(ctx, e.URL, e.config())
}

// A node is the connections to one node from the clients at one site, and the load's opinion of that node's health.
type node struct {
	// probes counts those that had a purchase to ask about.
	probes atomic.Uint64
	Endpoint
	*health
	index int
	// clientSite is, for a validator, where its wallets and shops are.
	clientSite int

	conns []atomic.Pointer[connection]
	// elsewhere says that they lead to another site than the clients' own.
	elsewhere bool
	fromSite  int
	// heardAt is when it last answered about a payment or showed an event.
	heardAt atomic.Pointer[time.Time]

	// clearUntil is a time of the schedule until which its connections are taken not to be backed up.
	clearUntil atomic.Int64

	// far holds the same node as the clients at other sites reach it, by site, if their distance is emulated.
	far []*node
	// Those have near, which is the node as seen from its own site.
	near *node
}

// health is what the load thinks of a node. The clients at all sites share it.
type health struct {
	// troubled is set when a validator fails a wallet, until it reports that it is well.
	troubled atomic.Bool
	// stale is what its latest status said.
	stale atomic.Bool
	// overloadedAt is when it last refused a payment as overloaded.
	overloadedAt atomic.Pointer[time.Time]
	questions    atomic.Int32
	// latestShown is the last partial block that its witness had.
	latestShown atomic.Pointer[arrival]
	// The node's stream has been current from currentSince, and was last so at currentAt. Nil means that it is not.
	currentSince, currentAt atomic.Pointer[time.Time]
}

func newNodes(endpoints []Endpoint, conns int) []*node {
	nodes := make([]*node, len(endpoints))
	for i, endpoint := range endpoints {
		nodes[i] = &node{Endpoint: endpoint, health: new(health), index: i, conns: make([]atomic.Pointer[connection], conns)}
	}
	return nodes
}

// from returns the node as the clients at a site reach it.
func (n *node) from(site int) *node {
	if site < len(n.far) && n.far[site] != nil {
		return n.far[site]
	}
	return n
}

// addFar gives the clients at another site connections of their own.
func (n *node) addFar(site int, dialer transport.DialFunc) *node {
	far := &node{
		Endpoint: n.Endpoint, health: n.health, index: n.index, clientSite: n.clientSite,
		conns: make([]atomic.Pointer[connection], len(n.conns)), elsewhere: true, fromSite: site, near: n,
	}
	far.DialContext = dialer
	*element(&n.far, site) = far
	return far
}

// exchange returns the record of a request that left at this time.
func (n *node) exchange(asked, answered time.Time) history.Exchange {
	return history.Exchange{Node: n.Name, Far: n.elsewhere, ClientSite: uint32(n.fromSite), Asked: asked, Answered: answered}
}

// A connection is one to a node, with the wire beneath it.
type connection struct {
	*client.Conn
	wire wire
	// shared says that it carries all kinds of message.
	shared bool
}

// open makes a new connection by client.DialWith or client.DialJSON.
func (n *node) open(ctx context.Context, dial func(context.Context, string, client.Config) (*client.Conn, error)) (_ *connection, err error) {
	c, config := new(connection), n.config()
	if config.DialContext == nil {
		config.DialContext = socket.EnvironmentDialer(n.URL)
	}
	config.DialContext = c.wire.over(config.DialContext)
	c.Conn, err = dial(ctx, n.URL, config)
	return c, err
}

// connect keeps one of the node's connections open until the context ends.
func (n *node) connect(ctx context.Context, slot *atomic.Pointer[connection], jsonSends bool) {
	dial := client.DialWith
	if jsonSends {
		dial = client.DialJSON
	}
	for again := true; again; again = wait.For(ctx, retryInterval) {
		if n.near != nil && !n.near.connected() {
			continue // It is enough that one site keeps trying a node that is down.
		}
		dialing, cancel := context.WithTimeout(ctx, dialPatience)
		conn, err := n.open(dialing, dial)
		cancel()
		if err != nil {
			continue
		}
		conn.shared = true
		slot.Store(conn)
		select {
		case <-conn.Done():
		case <-ctx.Done():
		}
		slot.Store(nil)
		n.troubled.Store(true)
		conn.Close()
		<-conn.Done()
	}
}

// hangUp closes all of the node's connections, from every site, which connect then replaces.
func (n *node) hangUp() {
	for _, far := range n.far {
		if far != nil {
			far.hangUp()
		}
	}
	for i := range n.conns {
		if conn := n.conns[i].Load(); conn != nil {
			conn.Close()
		}
	}
}

// conn returns one of the node's connections, or nil if that one is down.
func (n *node) conn(choice uint64) *connection {
	conn := n.conns[choice%uint64(len(n.conns))].Load()
	if conn == nil {
		n.troubled.Store(true)
	}
	return conn
}

func (n *node) call(ctx context.Context, method string, params, result any) (history.Exchange, error) {
	exchange, err := n.exchange(time.Now(), time.Time{}), errDown
	if conn := n.conn(0); conn != nil {
		err = conn.Call(ctx, method, params, result)
	}
	exchange.Answered = time.Now()
	return exchange, err
}

// ask starts a question about a payment. It may reply before it returns.
func (n *node) ask(question api.PaymentParams, reply func(history.Exchange, *api.Payment, error)) {
	if conn := n.conn(0); conn == nil {
		reply(history.Exchange{}, nil, errDown)
	} else {
		conn.Ask(question, n.timed(reply))
	}
}

// timed returns the reply for a call that begins now.
func (n *node) timed(reply func(history.Exchange, *api.Payment, error)) func(*api.Payment, error) {
	asked := time.Now()
	return func(answer *api.Payment, err error) {
		answered := time.Now()
		n.heardAt.Store(&answered)
		reply(n.exchange(asked, answered), answer, err)
	}
}

// silentFor reports whether nothing has been heard from the node for some time.
func (n *node) silentFor(span time.Duration) bool {
	heard := n.heardAt.Load()
	return heard == nil || time.Since(*heard) > span
}

func (n *node) hasRoom() bool { return n.questions.Load() < mostQuestions }

func (n *node) connected() bool {
	for i := range n.conns {
		if n.conns[i].Load() == nil {
			return false
		}
	}
	return true
}

func (n *node) unwell() bool { return !n.connected() || n.stale.Load() }

func (n *node) usable() bool { return !n.troubled.Load() }

// backedUp reports whether sends are queuing on any of its connections, which all share one way to it.
func (n *node) backedUp() bool { return n.anyConn((*client.Conn).BackedUp) }

// lacksRoomFor is backedUp for a shipped wallet's purchase.
func (n *node) lacksRoomFor(c *retry.Course) bool {
	if c.Failures > 0 {
		return n.anyConn((*client.Conn).BackedUpForRepeats)
	}
	return n.backedUp()
}

func (n *node) anyConn(is func(*client.Conn) bool) bool {
	for i := range n.conns {
		if conn := n.conns[i].Load(); conn != nil && is(conn.Conn) {
			return true
		}
	}
	return false
}

// backedUpLately is like backedUp, but a no holds for a millisecond. Asking each connection about every send took a tenth of the load's time.
func (n *node) backedUpLately(now time.Duration) bool {
	if now < time.Duration(n.clearUntil.Load()) {
		return false
	}
	backedUp := n.backedUp()
	if !backedUp {
		n.clearUntil.Store(int64(now + time.Millisecond))
	}
	return backedUp
}

// takesMore reports whether a validator shows no sign of being full, so that other validators' wallets may turn to it.
func (n *node) takesMore() bool {
	refused := n.overloadedAt.Load()
	return n.usable() && (refused == nil || time.Since(*refused) > retry.QuietAfterRefusal) && !n.backedUp()
}

func (n *node) streaming() bool { return n.streamingFor(0) }

// streamingFor reports whether the node's stream is current, and has been for some time.
func (n *node) streamingFor(span time.Duration) bool {
	since, last := n.currentSince.Load(), n.currentAt.Load()
	return since != nil && last != nil && time.Since(*last) < streamPatience && time.Since(*since) >= span
}

func (n *node) noteCurrent(now time.Time) {
	if !n.streaming() {
		n.currentSince.Store(&now)
	}
	n.currentAt.Store(&now)
}

// choose returns any good node of the nearest ring that has one, or nil.
func choose(rings [][]*node, good func(*node) bool) *node {
	for _, ring := range rings {
		first := rand.IntN(len(ring))
		for i := range ring {
			if n := ring[(first+i)%len(ring)]; good(n) {
				return n
			}
		}
	}
	return nil
}
