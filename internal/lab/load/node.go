package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/netem"
	"kestrel/internal/retry"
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
	Name   string
	URL    string
	Region int
	// TLS and Token are as in [client.Config].
	TLS   *tls.Config
	Token string
}

func (e *Endpoint) dial(ctx context.Context) (*client.Conn, error) {
	return client.DialWithToken(ctx, e.URL, e.TLS, e.Token)
}

// A node is the load's connections to one node, and its opinion of that node's health.
type node struct {
	Endpoint
	index int
	conns []atomic.Pointer[client.Conn]

	// troubled is set when a validator fails a wallet, until it reports that it is well.
	troubled atomic.Bool
	// stale is what its latest status said.
	stale atomic.Bool
	// overloadedAt is when it last refused a payment as overloaded.
	overloadedAt atomic.Pointer[time.Time]
	// heardAt is when it last answered about a payment or showed an event.
	heardAt   atomic.Pointer[time.Time]
	questions atomic.Int32
	// The node's stream has been current from currentSince, and was last so at currentAt. Nil means that it is not.
	currentSince, currentAt atomic.Pointer[time.Time]
}

func newNodes(endpoints []Endpoint, conns int) []*node {
	nodes := make([]*node, len(endpoints))
	for i, endpoint := range endpoints {
		nodes[i] = &node{Endpoint: endpoint, index: i, conns: make([]atomic.Pointer[client.Conn], conns)}
	}
	return nodes
}

// connect keeps one of the node's connections open until the context ends.
func (n *node) connect(ctx context.Context, slot *atomic.Pointer[client.Conn], jsonSends bool) {
	dial := client.DialWithToken
	if jsonSends {
		dial = client.DialJSON
	}
	for again := true; again; again = wait.For(ctx, retryInterval) {
		dialing, cancel := context.WithTimeout(ctx, dialPatience)
		conn, err := dial(dialing, n.URL, n.TLS, n.Token)
		cancel()
		if err != nil {
			continue
		}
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

// hangUp closes all of the node's connections, which connect then replaces.
func (n *node) hangUp() {
	for i := range n.conns {
		if conn := n.conns[i].Load(); conn != nil {
			conn.Close()
		}
	}
}

// conn returns one of the node's connections, or nil if that one is down.
func (n *node) conn(choice uint64) *client.Conn {
	conn := n.conns[choice%uint64(len(n.conns))].Load()
	if conn == nil {
		n.troubled.Store(true)
	}
	return conn
}

func (n *node) call(ctx context.Context, method string, params, result any) (history.Exchange, error) {
	exchange, err := history.Exchange{Node: n.Name, Asked: time.Now()}, errDown
	if conn := n.conn(0); conn != nil {
		err = conn.Call(ctx, method, params, result)
	}
	exchange.Answered = time.Now()
	return exchange, err
}

// request starts a call whose result is a payment's state. It may reply before it returns.
func (n *node) request(conn *client.Conn, method string, params any, reply func(history.Exchange, *api.Payment, error)) {
	if conn == nil {
		reply(history.Exchange{}, nil, errDown)
		return
	}
	done := n.timed(reply)
	conn.Go(method, params, func(result []byte, err error) {
		answer := new(api.Payment)
		if err == nil {
			err = client.Decode(result, answer)
		}
		done(answer, err)
	})
}

// timed returns the reply for a call that begins now.
func (n *node) timed(reply func(history.Exchange, *api.Payment, error)) func(*api.Payment, error) {
	asked := time.Now()
	return func(answer *api.Payment, err error) {
		answered := time.Now()
		n.heardAt.Store(&answered)
		reply(history.Exchange{Node: n.Name, Asked: asked, Answered: answered}, answer, err)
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

func (n *node) usable() bool { return !n.troubled.Load() }

// backedUp reports whether sends are queuing on any of its connections, which all share one way to it.
func (n *node) backedUp() bool {
	for i := range n.conns {
		if conn := n.conns[i].Load(); conn != nil && conn.BackedUp() {
			return true
		}
	}
	return false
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

// byDistance groups nodes into rings of equal distance from a region, the nearest first.
func byDistance(region int, nodes []*node) (rings [][]*node) {
	distance := func(n *node) time.Duration { return netem.RoundTrip(region, n.Region) }
	sorted := slices.SortedStableFunc(slices.Values(nodes), func(a, b *node) int { return cmp.Compare(distance(a), distance(b)) })
	for i, n := range sorted {
		if i == 0 || distance(n) != distance(sorted[i-1]) {
			rings = append(rings, nil)
		}
		rings[len(rings)-1] = append(rings[len(rings)-1], n)
	}
	return rings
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
