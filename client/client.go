// Package client is Kestrel's library for wallets and shops.
//
// A [Client] knows several nodes and moves between them by itself. A shop calls
// [Client.NewRequest] for each order, and shows the request as a QR code. A wallet reads
// it with [chain.ParseRequest], and calls [Client.PurchaseFor] and [Client.Pay] as often as it
// likes: the money moves at most once. The shop calls [Client.AwaitRequest], or
// [Client.Follow] to see all its money arrive. For a payment that nobody requested,
// [Client.Prepare] takes the place of PurchaseFor. A [Conn] is the bare connection underneath.
// An [Index] answers questions about past payments and manages webhooks, and [Client.Refund] gives a payment back.
//
// Receipts from Pay and Await, and balances from [Client.ProvenBalance], are checked
// against the validators' keys. Pin [Config.ChainID] and no node can forge them.
// Events and other balances are a node's word, so a shop confirms with Await
// before it hands over goods. That a purchase never executed has no proof either:
// [ErrExpired] needs a certified block past the expiry, and the word of two nodes
// unless only one answers.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/clienttrace"
	"kestrel/internal/redact"
	"kestrel/internal/retry"
)

// Config says which nodes a Client uses.
type Config struct {
	// URLs are those of validators or read nodes, the nearest first. Put
	// one from another region among the first few, since neighbours tend to fail together.
	URLs []string
	// ChainID pins the chain. If it is zero, the first node that answers decides.
	ChainID chain.Hash
	// TLS, if not nil, replaces the default settings for https and wss URLs.
	TLS *tls.Config
	// Token is shown to every node, for those that keep strangers out. Use it only with https URLs.
	Token string
	// DialContext, if not nil, opens the TCP connections: through a proxy, for example, or on a test's network in memory.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Patience is how long a node may keep silent before the client gives up its connection. The default is 1.5 s.
	Patience time.Duration
	// OnFollow, if not nil, is told when [Client.Follow] has subscribed at a node, with a nil error, and why it left
	// or could not reach one. Follow itself only says that it is stale, so this is what a program can log. The URL has no token.
	OnFollow func(url string, err error)
	// NoHedging makes Pay and Track send a purchase again only after a failure, and never because a node is slow.
	NoHedging bool
}

// ErrWrongChain means that a node, an index or a saved purchase belongs to another chain.
var ErrWrongChain = errors.New("wrong chain")

// ErrStale means that the nodes in reach have reason to think that the chain has moved on without them.
var ErrStale = errors.New("the node is not current")

// A Client talks to a Kestrel network through whichever of its nodes works. It is safe for concurrent use.
type Client struct {
	config Config
	// network and advisor are set by Connect. network knows only the genesis, and latest every epoch so far.
	network *chain.Network
	latest  atomic.Pointer[chain.Network]
	advisor *retry.Advisor
	clock   *chainClock
	// open ends with Close. What callers share, such as a dial, runs under it, so that no caller can cut it short.
	open  context.Context
	close context.CancelFunc

	mu    sync.Mutex
	links []*link // by URL; nil until used
	// dials holds those that are under way, by URL, and askingTime the question for the time, if there is one.
	dials      []*errand
	askingTime *errand
	// lock is the latest that the client has verified.
	lock chain.Ballot
	// seen holds the latest seq that the client has reported at each level.
	seen [chain.Final + 1]uint64
	// seenIn is the latest epoch that the client then knew of.
	seenIn chain.Epoch
}

// A link is a connection to a node that serves our chain.
type link struct {
	*Conn
	node    int // its place among the URLs
	network *chain.Network
	status  api.Status // as of connecting
	// lane is the one that the node named in its latest status, and laneDue the uptime before which a failure need not ask for another.
	lane    atomic.Uint32
	laneDue atomic.Int64
	// roundTrip is how long the first status took.
	roundTrip time.Duration
	// askingEpochs is held by the one caller that is asking this node for proofs of epochs.
	askingEpochs chan struct{}
	// epoch is the latest that the node is known to have reached.
	epoch atomic.Uint32
}

// ErrUnreachable matches the error of [Connect] if no node let the client in, and none serves another chain. A later try may succeed.
var ErrUnreachable = errors.New("no node is in reach")

// unreachableError says why each node failed.
type unreachableError struct{ error }

func (e unreachableError) Unwrap() []error { return []error{ErrUnreachable, e.error} }

// Connect returns a client once one of the nodes has answered. It tries each of them once, and waits at one that limits its rate only if no later one answers.
func Connect(ctx context.Context, config Config) (*Client, error) {
	return connect(ctx, config, newChainClock(readDeviceClocks))
}

func connect(ctx context.Context, config Config, clock *chainClock) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("a client needs the URL of at least one node")
	}
	for _, url := range config.URLs {
		if err := checkURL(url); err != nil {
			return nil, err
		}
	}
	config.Patience = cmp.Or(config.Patience, retry.DefaultPatience)
	c := &Client{config: config, clock: clock, links: make([]*link, len(config.URLs)), dials: make([]*errand, len(config.URLs))}
	l, err := c.dialFirst(ctx)
	if errors.Is(err, ErrWrongChain) {
		return nil, err
	} else if err != nil {
		return nil, unreachableError{err}
	}
	c.links[l.node], c.network, c.config.ChainID = l, l.network, l.network.ID
	c.open, c.close = context.WithCancel(context.WithoutCancel(ctx))
	c.advisor = retry.NewAdvisor(len(config.URLs), l.roundTrip)
	for failed := range l.node {
		c.advisor.Suspect(failed, uptime())
	}
	return c, nil
}

// dialFirst returns a link to the first node that answers. A node that limits the rate is put off until the others have failed.
// Its connection is kept meanwhile, since beginning afresh could overdraw a modest rate again.
func (c *Client) dialFirst(ctx context.Context) (*link, error) {
	var failures []error
	var putOff []*link
	defer func() {
		for _, l := range putOff {
			l.Close()
		}
	}()
	for node := 0; node < len(c.links) || len(putOff) > 0; node++ {
		var l *link
		var err error
		if node < len(c.links) {
			l, err = c.setUp(ctx, node, nil, node < len(c.links)-1)
		} else {
			l, err = c.setUp(ctx, putOff[0].node, putOff[0], false)
			putOff = putOff[1:]
		}
		if err == nil {
			return l, nil
		} else if l != nil {
			putOff = append(putOff, l)
		} else {
			failures = append(failures, err)
		}
		c.latest.Store(nil) // the next node may serve another chain
	}
	return nil, errors.Join(failures...)
}

func (c *Client) isClosed() bool { return c.open.Err() != nil }

// name returns a node's URL without its token.
func (c *Client) name(node int) string { return redact.URL(c.config.URLs[node]) }

// Close ends the client's connections. Each Follow has one of its own, which ends with its loop.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.close()
	for _, l := range c.links {
		if l != nil {
			l.Close()
		}
	}
}

func (c *Client) dial(ctx context.Context, node int) (*link, error) {
	return c.setUp(ctx, node, nil, false)
}

// setUp makes a link, or finishes l. If it is hurried and the status is rate_limited, it returns the unfinished link with that error.
func (c *Client) setUp(ctx context.Context, node int, l *link, hurried bool) (_ *link, err error) {
	// Setting up takes up to five round trips.
	ctx, cancel := context.WithTimeout(ctx, 2*c.config.Patience)
	defer cancel()
	if l == nil {
		var conn *Conn
		if conn, err = DialWith(ctx, c.config.URLs[node], c.config); err != nil {
			return nil, err
		}
		l = &link{Conn: conn, node: node, askingEpochs: make(chan struct{}, 1)}
		err = l.identify(ctx, c.config.ChainID)
	}
	if err == nil && hurried {
		if err = l.firstStatus(ctx, c.clock); isRateLimited(err) {
			return l, err
		}
	} else if err == nil {
		err = l.waitOutRate(ctx, func() error { return l.firstStatus(ctx, c.clock) })
	}
	if err == nil {
		c.latest.CompareAndSwap(nil, l.network)
		err = c.reachEpoch(ctx, l, l.status.Epoch)
	}
	if err != nil {
		l.Close()
		return nil, fmt.Errorf("%s: %w", c.name(node), err)
	}
	return l, nil
}

// identify derives the chain id from the node's genesis, so the id vouches for the validators' keys.
func (l *link) identify(ctx context.Context, want chain.Hash) (err error) {
	var described api.Network
	if err := l.Call(ctx, api.MethodNetwork, nil, &described); err != nil {
		return err
	}
	if l.network, err = chain.NewNetwork(described.Genesis); err != nil {
		return err
	}
	if want != (chain.Hash{}) && l.network.ID != want {
		return fmt.Errorf("%w: it serves %s, not %s", ErrWrongChain, l.network.ID, want)
	}
	return nil
}

// firstStatus asks a node that serves the right chain for its status, and sets the clock by that.
func (l *link) firstStatus(ctx context.Context, clock *chainClock) error {
	asked, began := clock.read(), uptime()
	if err := l.Call(ctx, api.MethodStatus, nil, &l.status); err != nil {
		return err
	}
	l.roundTrip = uptime() - began
	l.noteStatus(&l.status)
	clock.set(&l.status, asked)
	return nil
}

func (l *link) noteStatus(status *api.Status) {
	l.lane.Store(uint32(status.Lane))
}

// An errand is work that several callers may wait for, and that goes on without them.
type errand struct {
	// began is an uptime.
	began time.Duration
	done  chan struct{}
	err   error
}

// share starts an errand, unless its place holds one that is under way. The caller holds the lock.
func (c *Client) share(place **errand, work func(context.Context) error) *errand {
	if *place == nil {
		e := &errand{began: uptime(), done: make(chan struct{})}
		*place = e
		go func() {
			defer close(e.done)
			e.err = work(c.open)
			c.mu.Lock()
			defer c.mu.Unlock()
			if *place = nil; c.isClosed() {
				e.err = ErrClosed
			}
		}()
	}
	return *place
}

func (e *errand) wait(ctx context.Context) error {
	select {
	case <-e.done:
		return e.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// link returns the shared connection to a node, and makes it if need be.
func (c *Client) link(ctx context.Context, node int) (*link, error) {
	c.mu.Lock()
	if l := c.links[node]; l != nil && l.Err() == nil {
		c.mu.Unlock()
		return l, nil
	}
	dial := c.share(&c.dials[node], func(ctx context.Context) error { return c.relink(ctx, node) })
	c.mu.Unlock()
	if err := dial.wait(ctx); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.links[node], nil
}

func (c *Client) relink(ctx context.Context, node int) error {
	fresh, err := c.dial(ctx, node)
	if err != nil {
		c.advisor.Suspect(node, uptime()) // here, because every caller may have given up before the dial did
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links[node] = fresh; c.isClosed() {
		fresh.Close()
	}
	return nil
}

// call makes one call, which the node may hold for so long. It drops a connection
// that stays silent for longer, even if the caller has given up: it may never work again.
func (c *Client) call(ctx context.Context, l *link, held time.Duration, method string, params, result any) error {
	return c.checked(ctx, l, result, func() error { return l.call(ctx, method, params, result, c.dropAfterSilence(l, held, method)) })
}

// checked has ask fill in the result, and holds that against all that the client knows, or can learn, of epochs and restarts.
func (c *Client) checked(ctx context.Context, l *link, result any, ask func() error) error {
	if err := ask(); err != nil {
		return err
	}
	if status, ok := result.(*api.Status); ok {
		l.noteStatus(status)
	}
	if err := c.reachEpoch(ctx, l, epochOf(result)); err != nil {
		return err
	}
	if err := c.markLeftBehind(ctx, l, result); err != nil {
		return err
	}
	if err := c.checkNotUndone(ctx, l, result); err != nil {
		return err
	}
	return c.checkKept(ctx, l, result)
}

// send is call for a payment. It runs queued once the connection has taken that.
func (c *Client) send(ctx context.Context, l *link, payment *chain.Payment, queued func()) (*api.Payment, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var answer *api.Payment
	answered, replied := c.dropAfterSilence(l, 0, api.MethodSend), make(chan error, 1)
	report := clienttrace.Send(ctx, l.node, payment)
	l.Send(payment.ID, payment.Append(nil), func(result *api.Payment, err error) {
		answered()
		report(result, err)
		answer = result
		replied <- err
	})
	queued()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-replied:
		return answer, err
	}
}

// dropAfterSilence ends the connection unless answered is called in time. The time does not run out while a large message is arriving.
func (c *Client) dropAfterSilence(l *link, held time.Duration, method string) (answered func()) {
	var done atomic.Bool
	var look func()
	look = func() {
		switch left := c.config.Patience - time.Since(l.socket.Arriving()); {
		case done.Load():
		case left > 0:
			time.AfterFunc(left, look)
		default:
			l.fail(fmt.Errorf("%w: the node did not answer %s in time", ErrClosed, method))
		}
	}
	first := time.AfterFunc(held+c.config.Patience, look)
	return func() {
		done.Store(true)
		first.Stop()
	}
}

// saw records that the client has reported a seq at a level, and returns the latest such.
func (c *Client) saw(level chain.Level, seq uint64) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetUndone()
	for lower := chain.Provisional; lower <= level; lower++ {
		c.seen[lower] = max(c.seen[lower], seq)
	}
	return c.seen[level]
}
