package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/chores"
	"kestrel/internal/node/monitor"
	"kestrel/internal/node/rpc"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
	"kestrel/internal/transport/socket"
	"kestrel/internal/transport/stripe"
	"kestrel/internal/wait"
)

const (
	// streamQueue is short, so that a backlog waits in the inboxes as bytes and not here as decoded receipts.
	streamQueue = 2
	// newsQueue holds what all neighbours say during a long execution.
	newsQueue   = 256
	expirySweep = 250 * time.Millisecond
	// A step of the Follower's goroutine that lasts, as on a disk that hangs, leaves the links unread. After refuseAfter no payment
	// is passed up, since its answer would wait too. After leaveAfter the links are closed, so that others can have their places.
	refuseAfter = time.Second
	leaveAfter  = 10 * time.Second
	// commitEvery spares the disk's threads a waking for each message. Until then the store answers from memory.
	commitEvery = time.Second
)

// FollowerConfig is what a Follower needs. Advertise, Allowed, Trusted, TLS, Token, Net and Metrics are optional.
type FollowerConfig struct {
	Genesis *genesis.Genesis
	Store   *store.Store
	Replica *replica.Writer
	Seeds   []string
	// Advertise is the URL at which other read nodes can reach this one's Server.
	Advertise string
	// Allowed is as in ServerConfig.
	Allowed []netip.Prefix
	// Trusted bounds whom this node dials, and whose address it passes on.
	Trusted Networks
	// Token is shown to the seeds. Other nodes see it only if Trusted is given.
	Token socket.Token
	// TLS replaces the default settings for https URLs.
	TLS     *tls.Config
	Net     transport.Net
	Log     *slog.Logger
	Metrics *prometheus.Registry
	Trace   monitor.Tracer
}

// A Follower keeps a read node's replica current from the tree.
type Follower struct {
	config  FollowerConfig
	server  *Server
	dialler dialler
	// outOfOrder is stripe.OutOfOrder, except in tests.
	outOfOrder func(net.Conn) uint32
	// stream has partial blocks, certificates, chunks and the ends of links, each link's in order. All other events are news, which goes first.
	stream, news chan event
	decodings    decodings
	calls        chan func()
	chores       *chores.Worker
	choreDone    chan struct{}
	group        sync.WaitGroup
	learning     *semaphore.Weighted // is held by the link that is reading proofs of epochs
	moves        prometheus.Counter
	lies         prometheus.Counter
	stripings    prometheus.Counter
	// falseOutcomes are the proposers' lies, and not the neighbours'.
	falseOutcomes prometheus.Counter

	upstream atomic.Pointer[uplink]
	caughtUp atomic.Bool
	saving   atomic.Bool
	busy     monitor.StepTimer
	contacts *contacts
	jumbo    jumboPolicy
	stalling atomic.Bool
	// unstripedUntil is the time.Duration before which no link opens subflows.
	unstripedUntil atomic.Int64

	// The rest belongs to the goroutine of Run.
	node      *tree.Node
	chooser   *branch.Chooser
	uplinks   map[tree.Link]*uplink
	download  download
	snapshots snapshotTimer
	verified  chain.Header // the last one from a status, which several neighbours will send
	swept     time.Duration
	committed time.Duration
	complaint string
	refusals  rate.Sometimes // keeps a node that is sent what it cannot take from filling its log
	slowness  rate.Sometimes
}

// NewFollower returns a Follower that has yet to Run.
func NewFollower(config FollowerConfig) *Follower {
	f := &Follower{
		config: config,
		dialler: dialler{
			chain: config.Genesis.Network.ID, advertise: config.Advertise, net: transport.OrOS(config.Net),
			credentials: socket.Credentials{TLS: config.TLS, Token: config.Token}, seeds: config.Seeds, trusted: config.Trusted,
		},
		contacts:   newContacts(config.Seeds),
		outOfOrder: stripe.OutOfOrder,
		stream:     make(chan event, streamQueue),
		news:       make(chan event, newsQueue),
		calls:      make(chan func()),
		choreDone:  make(chan struct{}, 1),
		learning:   semaphore.NewWeighted(1),
		chooser:    branch.NewChooser(config.Replica),
		uplinks:    map[tree.Link]*uplink{},
		refusals:   rate.Sometimes{Interval: 10 * time.Second},
		slowness:   rate.Sometimes{Interval: time.Minute},
		moves:      prometheus.NewCounter(prometheus.CounterOpts{Name: "kestrel_relay_moves_total", Help: "Upstreams taken."}),
		lies:       prometheus.NewCounter(prometheus.CounterOpts{Name: "kestrel_relay_lies_total", Help: "Neighbours dropped for false data."}),
		stripings:  prometheus.NewCounter(prometheus.CounterOpts{Name: "kestrel_relay_stripings_total", Help: "Upstream links that lost so many packets that subflows were opened."}),
		falseOutcomes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "kestrel_relay_false_outcomes_total", Help: "Partial blocks ignored because their proposer had signed a false outcome.",
		}),
	}
	f.chores = chores.NewWorker(func() {
		select {
		case f.choreDone <- struct{}{}:
		default:
		}
	})
	f.chores.Hurry(true) // It hashes only for a client or a checkpoint.
	f.server = newServer(ServerConfig{
		Genesis: config.Genesis, Replica: config.Replica.Reader, Submit: f.passUp, Allowed: config.Allowed, Trusted: config.Trusted,
		Net: config.Net, Log: config.Log, Metrics: config.Metrics,
	}, tree.ReaderCapacity, readerCatchUp)
	f.server.askUpstream = f.askUpstream
	f.node = tree.NewNode(f.server.id, config.Seeds, f.progress())
	f.publish(f.server.now())
	if config.Metrics != nil {
		config.Metrics.MustRegister(f.moves, f.lies, f.stripings, f.falseOutcomes, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kestrel_relay_depth", Help: "Hops from the root of this node's tree.",
		}, func() float64 { return float64(len(f.server.outlook.Load().Path) - 1) }), contactMetrics{f})
	}
	return f
}

// Server returns the Server for those who follow this read node.
func (f *Follower) Server() *Server { return f.server }

// ClientFor returns the client for a neighbour's URL, which shows the token if it may. Every request needs it, since a name may resolve elsewhere the next time.
func (f *Follower) ClientFor(url string) *http.Client { return f.dialler.client(url) }

// Health is as in rpc.Node.
func (f *Follower) Health() rpc.Health {
	outlook, now := f.server.outlook.Load(), f.server.now()
	reason := outlook.Stale(now)
	return rpc.Health{
		CaughtUp: f.caughtUp.Load(), Stale: reason != "", Reason: reason, CurrentFor: outlook.CurrentFor(now),
		Lane: outlook.Lane, Upstream: outlook.Upstream, Slow: outlook.Slow,
	}
}

// Lag is as in rpc.Config. A validator that vouches for our head may itself have lagged, for as long as it counts as current.
func (f *Follower) Lag() time.Duration {
	return f.server.outlook.Load().Age(f.server.now()) + env.FreshFor
}

// KeepsUp reports whether the node is current, or would be but for its distance.
func (f *Follower) KeepsUp() bool { return f.server.outlook.Load().KeepsUp(f.server.now()) }

// Submit is as in rpc.Node. It passes the payment up the tree, unless the node could not give its verdict in time.
func (f *Follower) Submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	if f.server.outlook.Load().FarBehind(f.server.now()) {
		reply(api.Acceptance{}, api.Refusef(api.CodeBehind, "this read node is too far behind the chain to tell a payment's fate in time"))
		return
	}
	f.passUp(payment, reply)
}

// passUp also takes the followers' payments, whose verdicts may come by another parent.
func (f *Follower) passUp(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	switch upstream := f.upstream.Load(); {
	case upstream == nil:
		reply(api.Acceptance{}, errNoUpstream())
	case f.busy.Elapsed() > refuseAfter:
		reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "this read node is stuck, on its disk or for want of CPU"))
	default:
		upstream.submit(payment, reply)
	}
}

// AsWriter has Run make a call that may change the replica or commit the store, and waits for it, unless the context ends first.
func (f *Follower) AsWriter(ctx context.Context, call func()) {
	done := make(chan struct{})
	select {
	case f.calls <- func() { call(); close(done) }:
		<-done
	case <-ctx.Done():
	}
}

// askUpstream passes on a follower's question, and reports whether it did. If so, it calls reply once.
func (f *Follower) askUpstream(want wantAncestor, reply func(*chain.Ancestor)) bool {
	upstream := f.upstream.Load()
	if upstream == nil || !upstream.questions.add(want, reply) {
		return false
	}
	upstream.send(want.encode())
	return true
}

// Run follows the chain until the context ends or the store fails. It does not sync
// the store: whatever a crash loses is fetched again.
func (f *Follower) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer f.group.Wait()
	defer cancel()
	defer f.config.Store.Commit()
	f.group.Go(func() { f.watchForStalls(ctx) })
	f.group.Go(func() { f.chores.Run(ctx) })
	timer := time.NewTimer(0)
	defer timer.Stop()
	for f.config.Store.Err() == nil {
		first := func() {}
		select {
		case event := <-f.news:
			first = func() { f.handle(event) }
		case event := <-f.stream:
			first = func() { f.catchUpOnNews(); f.handle(event) }
		case first = <-f.calls:
		case <-f.choreDone:
		case <-timer.C:
		case <-ctx.Done():
			return nil
		}
		f.busy.Begin()
		first()
		f.catchUpOnNews()
		timer.Reset(f.step(ctx))
		f.maintain(ctx)
		f.busy.End()
	}
	return f.config.Store.Err()
}

func (f *Follower) watchForStalls(ctx context.Context) {
	var meter tree.StallMeter
	for began := time.Now(); wait.For(ctx, tree.Nap); began = time.Now() {
		f.stalling.Store(meter.Woke(time.Since(began)))
	}
}

// Step returns how long Run has been in its present step.
func (f *Follower) Step() time.Duration { return f.busy.Elapsed() }

// step lets the tree decide, and publishes the result.
func (f *Follower) step(ctx context.Context) (again time.Duration) {
	now := f.server.now()
	f.node.Stalling(f.stalling.Load())
	actions, again := f.node.Step(now)
	for _, action := range actions {
		f.perform(ctx, now, action)
	}
	upstream := f.uplinks[f.node.Upstream()]
	if f.upstream.Swap(upstream) != upstream {
		f.download = download{}
		if upstream != nil {
			f.moves.Inc()
		}
	}
	f.publish(now)
	if now-f.swept > expirySweep {
		f.swept = now
		if upstream == nil {
			// The first node to reach a seed is referred to nobody, but later ones are referred to it.
			f.node.Referred(now, f.server.guests())
		}
	}
	return again
}

func (f *Follower) perform(ctx context.Context, now time.Duration, action tree.Action) {
	to := f.uplinks[action.Link]
	switch action.Verb {
	case tree.Dial:
		ctx, cancel := context.WithCancel(ctx)
		to = newUplink(action.Link, action.URL, cancel)
		f.uplinks[to.id] = to
		f.group.Go(func() { to.run(ctx, f) })
	case tree.Ping:
		to.send(ping(now).encode())
		if news := to.end.news(f.config.Replica.Chain); news != nil && len(news) <= maxUpward {
			to.send(news)
		}
		to.sendFork(fork.Announce(f.config.Replica.Chain))
	case tree.Follow:
		f.config.Log.Info("asking to follow", "url", action.URL, "reason", action.Reason)
		f.follow(to, action.Need)
	case tree.Unfollow:
		to.followed.Store(false)
		to.send(unfollow{}.encode())
	case tree.Close:
		f.config.Log.Debug("closing a link", "url", action.URL, "reason", action.Reason)
		f.contacts.dropped(to, action.Reason)
		delete(f.uplinks, to.id)
		f.group.Go(func() { to.drain(ctx) })
	}
}

func (f *Follower) follow(to *uplink, need tree.Need) {
	order := &follow{need: need, locked: f.progress().Locked, snapshot: f.config.Replica.Download().Resume(), cursor: f.chooser.Cursor()}
	order.snapshotCost = f.snapshots.cost()
	to.followed.Store(true)
	to.askedToFollow.Store(true)
	to.send(order.encode())
}

func (f *Follower) publish(now time.Duration) {
	next := &outlook{View: f.node.View(), head: f.config.Replica.Head().Header, neighbours: f.node.Referrals(now)}
	if last := f.server.outlook.Load(); next.Slow && last != nil && !last.Slow {
		f.slowness.Do(func() {
			f.config.Log.Warn("this node is slow, so it sends its clients and followers elsewhere", "host_stalls", f.stalling.Load(), "own_delay", next.Work)
		})
	}
	f.server.publish(next)
	if f.snapshots.took != 0 && next.KeepsUp(now) {
		f.snapshots.took = 0
	}
	if !f.caughtUp.Load() && next.KeepsUp(now) {
		f.caughtUp.Store(true)
		f.config.Log.Info("caught up", "seq", next.head.Seq, "upstream", next.Upstream)
	}
}

func (f *Follower) current(now time.Duration) bool { return f.server.outlook.Load().Stale(now) == "" }

func (f *Follower) progress() tree.Progress {
	r := f.config.Replica
	return tree.ProgressOf(&r.Head().Header, &r.Locked().Header, &r.Final().Header)
}

// maintain hands out the replica's deferred work, and commits.
func (f *Follower) maintain(ctx context.Context) {
	f.config.Replica.LockBase()
	f.chores.Assign(f.config.Replica.Chore())
	// A backlog is committed as it comes, which bounds the batch.
	if now := f.server.now(); now-f.committed >= commitEvery || !f.current(now) {
		f.committed = now
		f.config.Store.Commit()
	}
	if increment := f.config.Replica.Increment(); increment != nil {
		f.config.Store.Commit()
		f.group.Go(func() {
			// A start can use it only if the rows have got as far.
			if err := cmp.Or(f.config.Store.Sync(), increment.SaveSlowly(wait.Breather(ctx))); err != nil {
				f.config.Log.Error("saving a checkpoint failed", "error", err)
			}
		})
	}
	if f.saving.Load() {
		return
	}
	if checkpoint := f.config.Replica.Checkpoint(); checkpoint != nil {
		f.config.Store.Commit()
		f.saving.Store(true)
		f.group.Go(func() {
			defer f.saving.Store(false)
			if err := checkpoint.SaveSlowly(wait.Breather(ctx)); err != nil {
				f.config.Log.Error("saving a checkpoint failed", "error", err)
			}
		})
	}
}
