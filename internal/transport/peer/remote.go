package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/transport"
	"kestrel/internal/transport/datagram"
	"kestrel/internal/transport/link"
	"kestrel/internal/wait"
)

const (
	// reviewInterval is how often a peer without datagrams is looked at.
	reviewInterval = 250 * time.Millisecond
	// blockedAfter is how many reviews in a row must find TCP up and UDP not, before that is logged.
	// It is longer than the silence that ends a link, so that a partition is not blamed on a firewall.
	blockedAfter = 12
)

// A remote is this validator's ways to reach one other: two TCP connections, and a path for datagrams.
type remote struct {
	config *Config
	index  chain.Validator

	live, bulk     channel
	porch          porch
	path           *datagram.Path
	sent, received atomic.Uint64 // bytes, over TCP
	unreached      atomic.Pointer[error]
	// losesLarge says that the path has been faulty since it last worked.
	losesLarge atomic.Bool

	// Only review touches these.
	blockedReviews int
	loggedBlocked  bool
}

// A channel is the place of one connection, which comes and goes.
type channel struct {
	current atomic.Pointer[link.Link]
	// turns counts the connections so far, so that one can tell that it has been replaced.
	turns   atomic.Uint64
	serving sync.Mutex
}

// replace puts a link in place of the last, which the other end has given up, and returns its turn.
func (c *channel) replace(next *link.Link) (turn uint64) {
	turn = c.turns.Add(1)
	if last := c.current.Swap(next); last != nil {
		last.Close()
	}
	return turn
}

func (r *remote) send(class Class, message []byte) {
	current := r.live.current.Load()
	route := class.Route(len(message), current != nil, r.path.Status().State)
	if route.UDP {
		r.path.Send(class.Datagram(message))
	}
	if route.Live {
		current.Send(message)
	}
	if route.Bulk {
		r.porch.pass(message, &r.bulk.current)
	}
}

func (r *remote) stats() Stats {
	path := r.path.Status()
	stats := Stats{Loss: path.Loss, QueuedBytes: r.path.Waiting(), Datagrams: path.State >= datagram.Quiet}
	if current := r.live.current.Load(); current != nil {
		stats.QueuedBytes += current.Queued()
	}
	return stats
}

// dialContext asks for small segments on a faulty path. If that has stalled the last connection, it would stall the next one's handshake too.
func (r *remote) dialContext(ctx context.Context, triesSmall bool) context.Context {
	if triesSmall || r.losesLarge.Load() {
		return transport.WithSmallSegments(ctx)
	}
	return ctx
}

// review tells the operator if datagrams keep failing while TCP works.
func (r *remote) review() {
	state := r.path.Status().State
	current, working := r.live.current.Load(), state >= datagram.Quiet
	if state >= datagram.Faulty {
		r.losesLarge.Store(!working)
	}
	if working && r.loggedBlocked {
		r.loggedBlocked = false
		r.config.Log.Info("datagrams to a validator get through again", "peer", r.index)
	}
	if working || current == nil {
		r.blockedReviews = 0
		return
	}
	if r.blockedReviews++; r.blockedReviews >= blockedAfter && !r.loggedBlocked {
		r.loggedBlocked = true
		r.config.Log.Warn("datagrams to a validator do not get through: using TCP alone", "peer", r.index, "only_some", state == datagram.Faulty)
	}
}

// serve runs a connection until its link ends. What has to outlast that runs in the group.
func (r *remote) serve(ctx context.Context, conn connection, group *sync.WaitGroup) {
	current := link.New(counted{conn.stream, r}, limits)
	if conn.purpose == live {
		r.serveLive(ctx, conn, current, group)
		return
	}
	defer conn.socket.Close()
	turn := r.bulk.replace(current)
	r.porch.pass(nil, &r.bulk.current)
	r.bulk.serving.Lock()
	defer r.bulk.serving.Unlock()
	r.reportUp(bulk)
	_ = r.run(ctx, &r.bulk, current) // the live link says when a validator is lost
	if r.config.BulkLost != nil && r.bulk.turns.Load() == turn && ctx.Err() == nil {
		r.config.BulkLost(r.index)
	}
}

func (r *remote) serveLive(ctx context.Context, conn connection, current *link.Link, group *sync.WaitGroup) {
	turn := r.live.replace(current)
	r.unreached.Store(nil)
	r.live.serving.Lock()
	defer r.live.serving.Unlock()
	var address netip.AddrPort
	if r.index > r.config.Self { // we dialled, so this is where it listens
		address = addressOf(conn.socket.RemoteAddr())
	}
	r.path.ExpectOldPeer(conn.revision < smallPackets)
	if err := r.path.Open(&conn.secret, address, current.Close); err != nil {
		r.config.Log.Error("cannot use datagrams", "peer", r.index, "error", err)
	}
	r.reportUp(live)
	err := r.run(ctx, &r.live, current)
	r.config.Log.Debug("lost the link to a validator", "peer", r.index, "error", err)

	// A link that fell silent, or that the peer has given up or replaced, says nothing about its datagrams.
	stalled := errors.Is(err, link.ErrSilent) || errors.Is(err, net.ErrClosed)
	if stalled && (r.path.Status().State != datagram.Unproven || r.live.turns.Load() != turn) {
		r.path.Unlink()
		group.Go(func() { r.carryOnUnlinked(ctx, conn, turn) })
		return
	}
	_ = conn.socket.Close()
	r.path.End()
	if ctx.Err() == nil {
		r.config.Down(r.index)
	}
}

func (r *remote) reportUp(p purpose) {
	if r.config.Up != nil {
		r.config.Up(r.index, p == live)
	}
}

func (r *remote) run(ctx context.Context, c *channel, current *link.Link) error {
	defer c.current.CompareAndSwap(current, nil)
	return current.Run(ctx, func(message []byte) error {
		r.config.Receive(r.index, message)
		return nil
	})
}

// carryOnUnlinked lasts from the stall of a live connection until another replaces it, and reports Down whenever
// the datagrams stop too. It keeps the socket open, because the peer would take its closing for our death.
func (r *remote) carryOnUnlinked(ctx context.Context, conn connection, turn uint64) {
	defer conn.socket.Close()
	for wasSilent := false; ctx.Err() == nil && r.live.turns.Load() == turn; wait.For(ctx, reviewInterval) {
		silent := r.path.Status().State == datagram.Silent
		if silent && !wasSilent {
			r.config.Down(r.index)
		}
		wasSilent = silent
	}
	if r.live.turns.Load() == turn { // the lease has ended
		r.path.End()
	}
	wait.For(ctx, limits.Silence) // The peer may not have finished the next one's handshake yet.
}

// counted adds a stream's bytes to a remote's totals.
type counted struct {
	io.ReadWriteCloser
	remote *remote
}

func (c counted) Read(data []byte) (int, error) {
	n, err := c.ReadWriteCloser.Read(data)
	c.remote.received.Add(uint64(n))
	return n, err
}

func (c counted) Write(data []byte) (int, error) {
	n, err := c.ReadWriteCloser.Write(data)
	c.remote.sent.Add(uint64(n))
	return n, err
}
