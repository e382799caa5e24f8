// Package validator is the validator program. It gives a consensus.Core what
// the core may not have itself: a clock, a disk, links to its peers, threads to
// check signatures on, and a public API.
package validator

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/anchor"
	"kestrel/internal/node/backfill"
	"kestrel/internal/node/chores"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/monitor"
	"kestrel/internal/node/parallel"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/rpc"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/suspend"
	"kestrel/internal/transport/peer"
	"kestrel/internal/transport/socket"
	"kestrel/internal/version"
)

// Config describes one validator.
type Config struct {
	daemon.Settings
	Key chain.PrivateKey
	// NextKey, if not nil, is asked several times a second for a key to use once the chain names it.
	NextKey func() (key chain.PrivateKey, ok bool)
	// Join says that the validator is about to be added, so that a key without a seat is no sign of a mistake.
	Join bool
	// MayBegin, if not nil, fails unless the order for a first start may be taken now.
	MayBegin func() error
	// PeerListen is where the other validators connect, and Peers is where each validator
	// of the genesis listens, in its order. An address on the chain takes precedence.
	PeerListen string
	Peers      []string
	// Archives are the URLs of archive nodes, which are asked for history that the other validators lack, and hold back pruning. They are optional.
	Archives           []string
	ArchiveCredentials socket.Credentials
	// PruneCopies is as in backfill.Config.Copies. With 0 and no Archives, the validator prunes by age alone.
	PruneCopies int
	// ClockDrift and MaxClockJump are optional, as in chaintime.Config.
	ClockDrift   chaintime.PPM
	MaxClockJump time.Duration
	// Anchor is the folder of the validator's anchor, or empty for none. It must share no file system with the data or with KeyFile.
	Anchor, KeyFile string
	// Exposed says that the validator listens beyond the loopback. A new one then needs an anchor, or AllowNoAnchor.
	Exposed, AllowNoAnchor bool
	// RuntimeDir is a folder in the host's memory: it outlives the process, but not a reboot,
	// and is in no backup. It is empty if the validator has none.
	RuntimeDir string
	// RecordPrefix begins the names of the files in which a validator without an anchor notes how far it has locked and pledged. It is outside the data folder, or empty for none.
	RecordPrefix string
	// Clock is the operating system's if it is nil.
	Clock HostClock
}

// A HostClock has the readings that package time does not offer. The wall clock is daemon.Settings.WallClock.
type HostClock interface {
	// Elapsed only counts, from any origin, and stands still while the host is suspended.
	Elapsed() time.Duration
	// Uptime is how long ago the host booted, including any time that it was suspended.
	Uptime() time.Duration
	// Suspended is how long the host has been suspended since the program began.
	Suspended() time.Duration
}

type osClock struct{}

func (osClock) Suspended() time.Duration { return suspend.Total() }

// checkpointEvery is the number of blocks between checkpoints.
const checkpointEvery = 60

// A node is a running validator.
type node struct {
	Config
	self chain.Validator
	keys keyring
	seat atomic.Pointer[seatReport]
	// running is set once the node has had a seat. Until then the API must not touch self, the core or the mesh.
	running atomic.Bool
	calls   callWindow
	// steady returns the time since the process began. coarse is the same, for those who ask for every payment.
	steady, coarse func() time.Duration

	daemon  *daemon.Daemon
	store   *store.Store
	replica *replica.Reader
	mesh    *peer.Mesh
	relays  *relay.Server

	// Only the loop's goroutine touches the core, which holds the replica's Writer. The others write to the mailbox, and read what is published.
	core *consensus.Core
	// trial is the latest, or nil. It is the loop's too.
	trial        *trial
	sealingPause *sealingPause
	mailbox
	published

	// stop ends when the validator is asked to, and so ends any wait for an anchor that hangs. anchor is nil if there is none.
	stop     context.Context
	anchor   *anchor.Anchor
	progress *progressFile
	recalled recollection
	marker   markerKeeper
	begun    bool

	answers     answers
	bodies      *bodies
	chores      *chores.Worker
	speculation *speculation
	door        *door
	forward     *forwarder
	sealing     *sealing
	backfill    *backfill.Backfill
	standstill  backfill.Standstill
	peers       peerWatch
	stalls      stallWatch
	syncs       daemon.SyncTimer
	busy        monitor.StepTimer
}

// Run runs a validator until the context ends, when it hands over its turn and
// returns nil, or until its disk fails.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	network := config.Genesis.Network
	if len(config.Peers) != network.Size() {
		return fmt.Errorf("%w: the genesis has %d validators, but %d peer addresses are given", daemon.ErrSettings, network.Size(), len(config.Peers))
	}
	for _, url := range config.Archives {
		if err := relay.CheckURL(url); err != nil {
			return fmt.Errorf("%w: %w", daemon.ErrSettings, err)
		}
	}
	if err := config.checkBirth(); err != nil {
		return err
	}
	anchored, err := config.openAnchor(ctx)
	if err != nil {
		return err
	} else if anchored != nil {
		defer anchored.Close()
	}
	if err := daemon.SetAsideBadSector(config.Settings, func() bool { return config.isSpare(ctx) }); err != nil {
		return err
	}
	n := newNode(config)
	n.stop, n.anchor = ctx, anchored
	defer n.marker.close()
	// The phase has the validators save their checkpoints one at a time.
	options := replica.Options{KeepBodies: true, KeepLedgers: true, CheckpointEvery: checkpointEvery, CheckpointPhase: checkpointPhase(network, config.Key.Public())}
	options.AwaitArchives, options.NoArchives = config.awaitsArchives(), len(config.Archives) == 0
	if options.AwaitArchives && options.NoArchives {
		config.Log.Warn("not pruning, since without archives this may be the last copy of the history; name some, or set prune-copies = 0")
	}
	if _, err := daemon.Open(config.Settings, options, n.load); err != nil {
		return err
	}
	if config.ClockDrift > chaintime.DefaultDrift {
		n.Log.Warn("clock-drift is raised, which lets wrong clocks move chain time faster; remove the setting once chain time is right")
	}
	return errors.Join(n.serve(ctx), n.daemon.Close())
}

func newNode(config Config) *node {
	config.Clock = cmp.Or[HostClock](config.Clock, osClock{})
	start := config.Clock.Elapsed() + config.Clock.Suspended()
	n := &node{Config: config, mailbox: mailbox{events: make(chan func(), maxEvents)}}
	n.steady = newSteadyClock(config.Clock.Elapsed, config.Clock.Suspended, start)
	n.coarse = newSteadyClock(suspend.Coarse(config.Clock.Elapsed), config.Clock.Suspended, start)
	n.marker = markerKeeper{dir: config.RuntimeDir, clock: config.Clock, log: config.Log, boot: rand.Uint64(), startedAt: config.Clock.Uptime()}
	n.sealing, n.progress = newSealing(n), openProgress(config.RecordPrefix, config.Genesis.Network.ID, config.Log)
	n.sealing.notes.path = recordPath(config.RecordPrefix, config.Genesis.Network.ID, "pledged")
	n.keys = keyring{keys: []chain.PrivateKey{config.Key}, load: config.NextKey, anchor: n.anchorKey}
	return n
}

// checkpointPhase spaces the keys of the genesis evenly, and later ones at random.
func checkpointPhase(genesis *chain.Network, key chain.PublicKey) uint64 {
	if seat, ok := genesis.SeatOf(key); ok {
		return uint64(int(seat) * checkpointEvery / genesis.Size())
	}
	return binary.BigEndian.Uint64(key[:])
}

func (n *node) load(d *daemon.Daemon) error {
	n.daemon, n.store, n.replica = d, d.Store, d.Replica.Reader
	if err := n.recollect(); err != nil {
		return err
	}
	n.calls.open(n.steady()) // nobody could call while the disk loaded
	if !n.findSeat() {
		return nil
	}
	return n.makeCore()
}

// makeCore also syncs the store.
func (n *node) makeCore() (err error) {
	n.core, err = consensus.New(consensus.Config{
		Self: n.self, Key: n.Key, SpareKeys: n.keys.keys[1:], Waited: n.steady(), Boot: n.marker.boot,
		Predecessor: n.marker.open(n.Data, n.Genesis.Network.ID, n.self),
		Signed:      n.signed(), MarkerLifetime: n.MarkerLifetime,
		ClockDrift: n.ClockDrift, MaxClockJump: n.MaxClockJump, Store: n.store, Replica: n.daemon.Replica, Host: n, Log: n.Log,
		Beside: new(parallel.Queue).Go,
	}, n.now())
	if err != nil {
		return err
	}
	n.seat.Store(n.keys.report(n.core.Network, ""))
	n.update(n.core)
	if err := n.noteSync(n.stop, 0); err != nil {
		return err
	}
	return n.clearOrders()
}

// serve answers the API from the start, and runs the validator as soon as it has a seat. Its goroutines outlive stop, so that the turn can be handed over.
func (n *node) serve(stop context.Context) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	n.done, n.backfill = ctx.Done(), n.newBackfill()
	n.relays = relay.NewServer(relay.ServerConfig{
		Genesis: n.Genesis, Replica: n.replica, Health: n.Health, Submit: forwardedTo{n}.Submit, Allowed: n.RelayTo, Trusted: n.Trusted,
		Net: n.Net, Log: n.Log, Metrics: n.daemon.Metrics,
	})
	group.Go(func() error {
		return n.daemon.Serve(ctx, daemon.Role{
			Name: api.RoleValidator, Node: n, Relay: n.relays, Backfill: n.backfill, Shed: n.shed, NextNonce: n.nextNonce, Voter: n.voter, Reports: n.sealing.signedReports,
			Step: n.busy.Elapsed, Lag: n.lag,
			Explain: func() []any { return []any{"round", n.currentView().Term.Round()} },
		})
	})
	group.Go(func() error { return n.sealing.run(ctx) })
	group.Go(func() error {
		defer cancel()
		if n.core == nil {
			if seated, err := n.awaitSeat(stop); !seated {
				return err
			}
			if err := n.makeCore(); err != nil {
				return err
			}
		}
		return n.run(ctx, stop, group)
	})
	err := group.Wait()
	if n.mesh != nil {
		n.mesh.Close()
		n.answers.wait()
	}
	return err
}

// run starts the goroutines of a validator that has a seat, and is its loop.
func (n *node) run(ctx, stop context.Context, group *errgroup.Group) (err error) {
	n.Log.Info("validator started", "build", version.Current().String(), "index", n.self, "chain", n.Genesis.Network.ID, "block", n.replica.Tips().Final.Block)
	n.bodies, n.door, n.forward, n.chores = newBodies(n), newDoor(n), newForwarder(forwardedTo{n}), chores.NewWorker(func() { n.post(func() {}) })
	n.speculation = newSpeculation(&n.core.Replica.Speculator)
	linked, network := make(chan struct{}), n.core.Network
	_, key, _ := n.keys.seatIn(network.Committee)
	n.mesh, err = peer.Start(peer.Config{
		Network: network, Self: n.self, Key: key, Listen: n.PeerListen, Addresses: n.Peers, Desk: n.newDesk(),
		Net: n.Net, Log: n.Log,
		Receive: func(from chain.Validator, message []byte) { <-linked; n.receive(from, message) },
		Up: func(to chain.Validator, live bool) {
			if <-linked; live {
				n.forward.reconnected(to)
			}
			n.post(func() { n.core.Reconnected(to, !live) })
		},
		BulkLost: func(to chain.Validator) { n.post(func() { n.core.Unlinked(to) }) },
		Down:     func(from chain.Validator) { n.post(func() { n.core.Disconnected(from) }) },
	})
	if err != nil {
		return err
	}
	close(linked)
	n.register(n.daemon.Metrics)
	n.running.Store(true)

	group.Go(func() error { n.bodies.run(ctx); return nil })
	group.Go(func() error { n.chores.Run(ctx); return nil })
	group.Go(func() error { n.speculation.run(ctx, n.steady); return nil })
	group.Go(func() error { n.door.run(ctx); return nil })
	group.Go(func() error { n.pulse(ctx); return nil })
	group.Go(func() error { n.stalls.run(ctx, n.steady); return nil })
	group.Go(func() error { n.forward.run(ctx); return nil })
	group.Go(func() error { n.backfill.Run(ctx); return nil })
	group.Go(func() error { n.serveOperator(ctx); return nil })
	group.Go(func() error { n.progress.keep(ctx); return nil })
	group.Go(func() error { n.watch(ctx); return nil })
	group.Go(func() error { return n.followSeat(ctx, network) })
	disk := newDisk(n)
	group.Go(func() error { return disk.syncLoop(ctx) })
	group.Go(func() error { return saveLoop(ctx, disk.checkpoints) })
	group.Go(func() error { return saveLoop(ctx, disk.increments) })
	return n.loop(stop.Done(), disk)
}

func (n *node) now() chaintime.Time {
	// Sub stops at the limits of a Duration, where UnixNano would wrap round.
	return chaintime.Time{Steady: n.steady(), Wall: n.Now().Sub(time.Unix(0, 0))}
}

// newSteadyClock returns a clock that runs on while the host is suspended, so that to the core a suspension is a pause like any other.
func newSteadyClock(elapsed, suspended func() time.Duration, start time.Duration) func() time.Duration {
	return func() time.Duration { return elapsed() + suspended() - start }
}

var peerClasses = [...]peer.Class{
	wire.Heartbeat: peer.Heartbeat, wire.Urgent: peer.Urgent, wire.Push: peer.Push, wire.Repair: peer.Repair,
	wire.HeartbeatAlone: peer.HeartbeatAlone, wire.Reliable: peer.Reliable, wire.Bulk: peer.Bulk,
}

// Send implements consensus.Host.
func (n *node) Send(to chain.Validator, class wire.Class, message []byte) {
	n.mesh.Send(to, peerClasses[class], message)
}

// Verifying implements consensus.Host.
func (n *node) Verifying(lane chain.Validator, mark chain.Mark) bool {
	return n.bodies.holds(lane, mark)
}

// receive runs on a peer's own goroutine, so decoding is spread over the processors.
func (n *node) receive(from chain.Validator, data []byte) {
	if n.currentView().Banned[from] {
		return
	}
	if len(data) > 0 && data[0] >= wire.FirstFreeKind {
		take := n.forward.receive
		if backfill.Owns(data) {
			take = n.backfill.Receive
		} else if seal.Owns(data) {
			take = n.sealing.receive
		}
		if err := take(from, data); err != nil {
			n.post(func() { n.core.Reject(from, err) })
		}
		return
	}
	arrived := n.steady()
	if len(data) > 0 && data[0] == wire.KindHistory {
		n.answers.add(from, func() func() { return n.decode(from, data, arrived) }, n.post)
	} else if call := n.decode(from, data, arrived); call != nil {
		n.post(call)
	}
}

// decode checks a message for the core, and returns the call that hands it over. It queues a sub-block for its check instead, and returns nil.
func (n *node) decode(from chain.Validator, data []byte, arrived time.Duration) (call func()) {
	message, sub, err := consensus.DecodeAndRelay(n.replica.Network(), n.self, from, data, n)
	if err == nil {
		consensus.Prepare(n.replica, message)
	}
	switch {
	case err != nil:
		return func() { n.core.Reject(from, err) }
	case sub != nil:
		n.bodies.add(body{sub, from, message, arrived})
		return nil
	default:
		return func() { n.core.Receive(from, message, arrived) }
	}
}

// Health implements rpc.Node.
func (n *node) Health() rpc.Health {
	seat := n.seat.Load()
	if !n.running.Load() {
		return rpc.Health{Stale: true, Reason: cmp.Or(seat.whyNone, "starting"), NextKey: seat.next}
	}
	view, network := n.currentView(), n.replica.Network()
	health := rpc.Health{CaughtUp: view.Voting, Voting: view.Voting && !view.DiskStuck, Lane: n.self, Key: seat.key, NextKey: seat.next, AwaitsNote: n.awaitsNote()}
	health.Stale, health.Slow = n.coarse() >= view.FreshUntil || view.DiskStuck, view.Slow
	switch {
	case !health.Stale:
	case seat.whyNone != "":
		health.Reason = seat.whyNone
	case view.DiskStuck:
		health.Reason = "this validator's disk is stuck, so it cannot vote"
	case view.BacksOff:
		health.Reason = "this validator's link is too thin for the chain's load, so it has backed off until there is room"
	case view.Wait.Waiting():
		health.Reason = view.Wait.Describe(network)
		for _, v := range view.Wait.Absent {
			health.WaitingFor = append(health.WaitingFor, int(v))
		}
	case view.Peers+1 < network.Quorum():
		health.Reason = fmt.Sprintf("in touch with only %d of %d validators, and the chain needs %d%s", view.Peers+1, network.Members(), network.Quorum(), n.peers.latest().faults)
	case !view.Voting:
		health.Reason = "catching up"
	default:
		health.Reason = n.peers.latest().overdue
	}
	return health
}

// Submit implements rpc.Node.
func (n *node) Submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	switch {
	case !n.running.Load():
		reply(api.Acceptance{}, admission.CutOff())
	case payment.Lane == n.self:
		if refusal := rpc.CheckVersion(n.replica.Network().Protocol, n.OldestProtocol, payment); refusal != nil {
			reply(api.Acceptance{}, refusal)
		} else {
			n.door.enter(payment, reply)
		}
	default:
		n.forward.send(payment, reply)
	}
}
