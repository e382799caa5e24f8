// Package rpctest serves the real API over real replicas, on loopback or in memory, with a
// make-believe chain behind them that a test can stall, fork and break.
// It panics if it cannot start.
package rpctest

import (
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/ports"
	"kestrel/internal/lab/realclock"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport"
)

// Lanes is the number of validators in a Cluster's genesis, and Accounts that of its funded accounts.
const (
	Lanes    = 4
	Accounts = 8
	// Children is how many sliced nodes a node feeds.
	Children = 32
)

// A Cluster is a chain and the nodes that serve it. The chain stands still, for
// the test to write, until Run.
type Cluster struct {
	*chaintest.Network
	Nodes []*Node
	// Proposer is the replica that Run writes to. Touch it only in BetweenSteps.
	Proposer *chaintest.Node
	// Ahead is how far Run keeps chain time ahead of the wall clock. Set it before Run.
	Ahead time.Duration
	// Access applies to the nodes that are added from now on.
	Access rpc.Access
	// SubBlocks, Kept, Shed, Checked and Forwards do too, as in rpc.Config.
	SubBlocks func(context.Context, api.BlockParams) (api.Block, error)
	Shed      func(*chain.Payment) *api.Error
	Kept      func(ctx context.Context, seq uint64, base *chain.Header) (*chain.Ancestor, *api.Error)
	Checked   func() bool
	Forwards  bool
	// WrapSlices does too, as in daemon.Settings.
	WrapSlices func(slicefeed.Source) slicefeed.Source

	net      transport.Net
	listen   func() (net.Listener, error)
	release  func()
	stopping context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup

	mu       sync.Mutex // guards the replicas' writers after Run, and what follows
	accepted []chain.Receipt
}

// A Node serves one replica. Node i gives lane i as its nearest.
type Node struct {
	*chaintest.Node
	URL string
	// Stop ends its server, and returns once it has ended.
	Stop func()
	// LeastLag is a time.Duration that it cannot rule out, like a read node. LagLooks counts the questions about its lag.
	LeastLag, LagLooks atomic.Int64

	cluster *Cluster

	mu        sync.Mutex
	health    rpc.Health
	intercept Interceptor

	trails      atomic.Bool
	trailsSince atomic.Pointer[time.Time]
}

// Trail keeps the node from following the chain for so long, although it calls itself current.
func (n *Node) Trail(lasts time.Duration) {
	n.trails.Store(true)
	n.trailsSince.Store(new(time.Now()))
	time.AfterFunc(lasts, func() { n.trails.Store(false) })
}

// lag is as in rpc.Config.
func (n *Node) lag() time.Duration {
	n.LagLooks.Add(1)
	least := time.Duration(n.LeastLag.Load())
	if since := n.trailsSince.Load(); since != nil {
		return max(time.Since(*since), least)
	}
	return least
}

// An Interceptor takes the place of a node's Submit.
type Interceptor func(payment *chain.Payment, reply func(api.Acceptance, *api.Error))

// Start starts so many nodes, at most Lanes, on loopback. No other process can take the port of one that is stopped.
func Start(nodes int, limits rpc.Limits) *Cluster { return StartIn(0, nil, nodes, limits) }

// StartOn is Start on a network in memory. Clients reach the nodes through DialContext.
func StartOn(on transport.Net, nodes int, limits rpc.Limits) *Cluster {
	return StartIn(0, on, nodes, limits)
}

// StartIn is StartOn, or Start if there is no network, for a chain that begins in a version of the protocol.
func StartIn(protocol chain.Protocol, on transport.Net, nodes int, limits rpc.Limits) *Cluster {
	c := &Cluster{net: on, listen: func() (net.Listener, error) { return on.Listen("127.0.0.1:0") }, release: func() {}}
	if on == nil {
		realclock.Need()
		claims := ports.From(0)
		c.net, c.listen, c.release = transport.OS{}, claims.Listen, claims.Release
	}
	return start(c, protocol, nodes, limits)
}

func start(c *Cluster, protocol chain.Protocol, nodes int, limits rpc.Limits) *Cluster {
	c.Network = chaintest.NewNetworkIn(protocol, Lanes, Accounts, chain.SlotAt(time.Now()))
	c.stopping, c.stop = context.WithCancel(context.Background())
	for range nodes {
		c.Serve(c.NewNode(replica.Options{}), limits)
	}
	return c
}

// Serve adds a node for a replica that the test has prepared.
func (c *Cluster) Serve(prepared *chaintest.Node, limits rpc.Limits) *Node {
	listener, err := c.listen()
	if err != nil {
		panic(err)
	}
	ctx, cancel := context.WithCancel(c.stopping)
	stopped := make(chan struct{})
	n := &Node{
		Node: prepared, URL: "http://" + listener.Addr().String(), cluster: c,
		Stop:   func() { cancel(); <-stopped },
		health: rpc.Health{CaughtUp: true, Lane: chain.Validator(len(c.Nodes) % Lanes)},
	}
	config := rpc.Config{Role: api.RoleReader, Genesis: c.Genesis, Replica: n.Reader, Node: n, Limits: limits, Access: c.Access, SubBlocks: c.SubBlocks, Kept: c.Kept, Shed: c.Shed, Checked: c.Checked, Forwards: c.Forwards, Now: time.Now}
	config.Slices, config.Lag = n.sliceFeed(), n.lag
	config.Voter = func() api.LogEnd {
		return api.LogEnd{Keys: []chain.PublicKey{n.Network().Key(n.Health().Lane)}}
	}
	config.Reports = func() []api.Report {
		return n.Seals().SignReports([]chain.PrivateKey{c.KeyOf(cmp.Or(n.Network().Key(n.Health().Lane), c.Genesis.Network.Key(n.Health().Lane)))})
	}
	c.running.Go(func() {
		defer close(stopped)
		if err := rpc.Serve(ctx, listener, config); err != nil {
			panic(err)
		}
	})
	c.Nodes = append(c.Nodes, n)
	return n
}

// DialContext connects on the nodes' network.
func (c *Cluster) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return c.net.Dialer(nil)(ctx, network, address)
}

// URLs returns the nodes' URLs.
func (c *Cluster) URLs() (urls []string) {
	for _, n := range c.Nodes {
		urls = append(urls, n.URL)
	}
	return urls
}

// Close stops everything.
func (c *Cluster) Close() {
	c.stop()
	c.running.Wait()
	c.release()
}

// Run grows the chain by the clock from the accepted sends. Every node that is not stale follows it.
func (c *Cluster) Run() { c.RunFrom(nil) }

// RunFrom is Run for a chain that a test has begun by hand at a node, if that is not nil.
func (c *Cluster) RunFrom(begun *Node) {
	proposer := c.NewNode(replica.Options{})
	if c.Proposer = proposer; begun != nil {
		proposer.Follow(begun.Node)
	}
	c.Slot = chain.SlotAt(time.Now().Add(c.Ahead))
	c.step(proposer)
	c.running.Go(func() {
		for tick := time.Tick(chain.PartialInterval); ; {
			select {
			case <-c.stopping.Done():
				return
			case <-tick:
				c.step(proposer)
			}
		}
	})
}

// BetweenSteps lets a test touch the chain and its nodes after Run.
func (c *Cluster) BetweenSteps(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

// step locks the latest partial block and streams the next.
func (c *Cluster) step(proposer *chaintest.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if head := proposer.Head().Header.Seq; head > 0 {
		proposer.LockAt(head)
	}
	c.Slot = chain.SlotAt(time.Now().Add(c.Ahead))
	proposer.ProposeReceipts(c.accepted)
	c.accepted = nil
	for _, n := range c.Nodes {
		if !n.Health().Stale && !n.trails.Load() {
			n.Follow(proposer)
			n.trailsSince.Store(nil)
		}
	}
}

// Accept is an Interceptor that does as an honest lane does.
func (c *Cluster) Accept(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	if !payment.Verify() {
		reply(api.Acceptance{}, api.Refusef(api.CodeBadSignature, "bad signature"))
		return
	}
	reply(c.enqueue(payment))
}

func (c *Cluster) enqueue(payment *chain.Payment) (api.Acceptance, *api.Error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot := c.Slot
	if c.Proposer != nil { // Blocks that a test closes early put the chain ahead of the clock.
		slot = max(slot, c.Proposer.Head().Header.Slot)
	}
	if slot > payment.Expiry.LastSlot() {
		return api.Acceptance{}, api.Refusef(api.CodeExpired, "expired")
	}
	receipt := chain.Receipt{ID: c.ID(payment.Purchase), Purchase: payment.Purchase, Signer: payment.Signer}
	if payment.Act != nil && c.Proposer != nil {
		if state, _ := c.Proposer.Governance(chain.Provisional); state.Version(payment.Act.Change.Subject()) > payment.Act.Version {
			return api.Acceptance{}, api.Refusef(api.CodeActVersionUsed, "the version is used")
		}
		receipt = payment.Unexecuted()
	}
	c.accepted = append(c.accepted, receipt)
	return api.Acceptance{Lane: payment.Lane, LastSlot: slot + 1}, nil
}

// Lose is an Interceptor for a lane that accepts a payment and then dies.
func Lose(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	reply(api.Acceptance{Lane: payment.Lane, LastSlot: chain.SlotAt(time.Now()) + 1}, nil)
}

// Intercept replaces what the node does with payments, which is at first Cluster.Accept.
func (n *Node) Intercept(with Interceptor) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.intercept = with
}

// SetHealth changes what the node thinks of itself.
func (n *Node) SetHealth(caughtUp, stale bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.health.CaughtUp, n.health.Stale = caughtUp, stale
}

// SetLane changes the lane that the node gives as its nearest.
func (n *Node) SetLane(lane chain.Validator) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.health.Lane = lane
}

// SetSlow has the node call itself so.
func (n *Node) SetSlow(slow bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.health.Slow = slow
}

// SetAwaitsNote has the node say that it waits to be vouched for.
func (n *Node) SetAwaitsNote(awaits bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.health.AwaitsNote = awaits
}

// SetKeys makes the node report that it votes with one key, and has loaded another unless that is nil.
func (n *Node) SetKeys(key chain.PublicKey, next *chain.PublicKey) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.health.Voting, n.health.Key, n.health.NextKey = true, &key, next
}

// Health implements rpc.Node.
func (n *Node) Health() rpc.Health {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.health
}

// Submit implements rpc.Node.
func (n *Node) Submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	n.mu.Lock()
	submit := n.intercept
	n.mu.Unlock()
	if submit == nil {
		submit = n.cluster.Accept
	}
	submit(payment, reply)
}

// Evidence implements rpc.Node.
func (n *Node) Evidence() []api.Evidence { return nil }
