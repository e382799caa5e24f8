// Package daemon is what a validator and a read node have in common as programs:
// a data folder with a replica in it, metrics, and the public API.
//
// It opens and closes the folder, but never writes to the replica: each role brings its own writer.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/backfill"
	"kestrel/internal/node/monitor"
	"kestrel/internal/node/parallel"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/sendlog"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
)

// ErrSettings is wrapped by an error that only other settings can cure.
var ErrSettings = errors.New("wrong settings")

// Settings are those that every node has. Retain, RetainBodies, ConfirmRetain, RelayTo, Trusted, Access, Limits, Net and WallClock are optional.
type Settings struct {
	Genesis *genesis.Genesis
	// OldestProtocol is like [rpc.Config.OldestProtocol].
	OldestProtocol chain.Protocol
	// Data is the folder that the node keeps the chain in.
	Data string
	// Bucket, if not nil, holds the older part of that.
	Bucket bucket.Bucket
	// Refill, if not nil, is called before the folder is opened, and may fill one that is empty.
	Refill func() error
	// Loaded, if not nil, is called once, when the data folder has been.
	Loaded func()
	// Listener serves the API and the relay stream. The node closes it.
	Listener net.Listener
	// MetricsListener, if not nil, serves the metrics, and Listener then does not.
	MetricsListener net.Listener
	// Collectors are served with the node's own metrics.
	Collectors []prometheus.Collector
	// Retain is how much history to keep. Zero keeps all.
	Retain time.Duration
	// RetainBodies is how long signed sub-blocks are kept. Zero keeps them as long as the history.
	RetainBodies time.Duration
	// ConfirmRetain is the shortest retention that the operator has agreed to, for a folder that was meant to keep more.
	ConfirmRetain time.Duration
	// RelayTo holds the only addresses whose read nodes may follow this node. Empty allows all.
	RelayTo []netip.Prefix
	Trusted relay.Networks
	Access  rpc.Access
	Limits  rpc.Limits
	// Net carries all that the node dials, and a validator's links. It is the operating system's if it is nil.
	Net transport.Net
	// WallClock replaces the host's wall clock, so that a devnet can set it wrong. Read it through Now.
	WallClock func() time.Time
	// MarkerLifetime, if not 0, replaces the protocol's, so that a test need not wait that long.
	MarkerLifetime time.Duration
	// AnchorAnywhere lets a devnet's anchor share a file system with its data, and AnchorDelay is added to each of its syncs.
	AnchorAnywhere bool
	AnchorDelay    time.Duration
	Log            *slog.Logger
	// WrapSlices, if not nil, lets a devnet make the node lie to its sliced children. No flag or file sets it.
	WrapSlices func(slicefeed.Source) slicefeed.Source
	// Trace is nil outside benchmarks.
	Trace monitor.Tracer
}

// Now returns the time on the node's wall clock, and is the only way that a node reads it.
// The wall clock can jump, so intervals are measured with time.Now and time.Since instead.
func (s *Settings) Now() time.Time {
	if s.WallClock == nil {
		return time.Now().Round(0)
	}
	return s.WallClock()
}

// IncrementEvery is after how many payments a node saves an increment. A restart replays at most so many, and those of the last second or so: journal/increments.md.
const IncrementEvery = 10_000

// A Daemon is a full node with its data folder open.
type Daemon struct {
	Shell
	Replica *replica.Writer
}

// Open opens the data folder, and calls load, if there is one, for the role's own rows. Data
// that any of them finds damaged is set aside, and the node catches up as if it had none.
// The settings decide the options' Retain, RetainBodies, SideBySide, InOrder and IncrementEvery.
func Open(s Settings, options replica.Options, load func(*Daemon) error) (*Daemon, error) {
	if shortest := min(s.Retain, s.RetainBodies, s.ConfirmRetain); shortest < 0 {
		return nil, fmt.Errorf("%w: cannot retain %s of history", ErrSettings, shortest)
	}
	options.Retain, options.RetainBodies = blocksIn(s.Retain), blocksIn(s.RetainBodies)
	options.SideBySide, options.InOrder, options.IncrementEvery = parallel.For, parallel.InOrder, IncrementEvery
	d, err := open(s, options, load)
	if errors.Is(err, replica.ErrNoCheckpoint) && options.KeepLedgers && s.Bucket == nil { // A bucket has checkpoints of its own.
		s.Log.Warn("rebuilding the ledger from the history, which may take long; check the disk", "cause", err)
		rebuilding := options
		rebuilding.Rebuild = true
		d, err = open(s, rebuilding, load)
	}
	if errors.Is(err, store.ErrCorrupt) {
		if err := SetAside(s, err); err != nil {
			return nil, err
		}
		d, err = open(s, options, load)
	}
	if err != nil {
		store.NoteFailedRead(s.Data, err)
		return nil, err
	}
	if err := d.Store.LostEnd(); err != nil {
		s.Log.Error("the data folder has lost its latest writes, and counts as an older copy; check the disk, and do not resume a chain from it", "error", err)
	}
	if err := d.Replica.Snapshots.UnusableIncrements(); err != nil {
		s.Log.Warn("this start has executed more payments again than usual; check the disk", "cause", err)
	}
	if s.Loaded != nil {
		s.Loaded()
	}
	d.watch(d.Replica.Chain)
	return d, nil
}

// SetAside moves damaged data out of the way, so that the node can start as if it had none.
func SetAside(s Settings, damage error) error {
	aside, err := store.SetAside(s.Data)
	if err != nil {
		return fmt.Errorf("%w; setting it aside failed: %w", damage, err)
	}
	s.Log.Warn("starting again with an empty store", "cause", damage, "old_data", aside)
	return nil
}

func blocksIn(d time.Duration) uint64 {
	return uint64((d + chain.SlotDuration - 1) / chain.SlotDuration)
}

func open(s Settings, options replica.Options, load func(*Daemon) error) (d *Daemon, err error) {
	d = &Daemon{Shell: Shell{SendLog: sendlog.New(sendlog.Full, s.Now), settings: s}}
	if s.Refill != nil {
		if err := s.Refill(); err != nil {
			return nil, err
		}
	}
	check := func(found *store.Store) error {
		if s.Bucket == nil && found.NeedsBucket() {
			return fmt.Errorf("%w: %w", ErrSettings, store.ErrNeedsBucket)
		}
		err := replica.CheckPurpose(found, options, blocksIn(s.ConfirmRetain))
		if err == nil && found.WasOlder() {
			err = replica.CheckOlder(s.Genesis, found, options)
		}
		return found.ExplainAge(err)
	}
	if d.Store, err = store.Open(s.Data, s.Genesis.Network.ID, check); err != nil {
		return nil, err
	}
	if s.Bucket != nil {
		d.Store.UseBucket(s.Bucket, s.Genesis.Network.ID)
	}
	if d.Replica, err = replica.Open(s.Genesis, d.Store, options); err == nil && load != nil {
		err = load(d)
	}
	if err == nil {
		d.Store.Commit()
		err = errors.Join(d.Store.Sync(), d.Store.Tolerate(func(err error) {
			s.Log.Error("some stored data cannot be read, and counts as missing; check the disk", "error", err)
		}))
	}
	if err != nil {
		_ = d.Store.Close() // it can only repeat the error
		return nil, d.Store.ExplainAge(err)
	}
	return d, nil
}

// A Role is the part of the API that differs between validators and read nodes.
type Role struct {
	Name  api.Role
	Node  rpc.Node
	Relay *relay.Server
	// Backfill serves history to those that may follow the node.
	Backfill *backfill.Backfill
	// Step and Lag are as in rpc.Config.
	Step, Lag func() time.Duration
	// Absent is optional, as in rpc.Config.
	Absent func(ctx context.Context, transfer chain.Hash, before uint64) bool
	// Explain returns attributes for a line in the log that says that the node is not current.
	Explain func() []any
	// SubBlocks, Kept, Shed, NextNonce and Voter are optional, as in rpc.Config.
	SubBlocks func(context.Context, api.BlockParams) (api.Block, error)
	Kept      func(ctx context.Context, seq uint64, base *chain.Header) (*chain.Ancestor, *api.Error)
	Shed      func(*chain.Payment) *api.Error
	NextNonce func(context.Context, chain.Address) uint64
	Voter     func() api.LogEnd
	Reports   func() []api.Report
}

// Serve serves the API until the context ends.
func (d *Daemon) Serve(ctx context.Context, role Role) error {
	if d.settings.Trace != nil {
		go d.traceShown(ctx)
	}
	timed := newStopwatch(role.Node, d.Replica.Blocks, d.Replica.Payments, d.Metrics)
	mount := map[string]http.Handler{relay.Path: role.Relay, backfill.Path: role.Relay.OnlyFollowers(role.Backfill)}
	var checked func() bool
	if !role.Backfill.OnlyRepairs {
		checked = role.Backfill.Checked
		blocks := d.reads.gauge(func() uint64 { return missing(d.Replica.Reader, role.Node.Health(), role.Backfill.Checked()) }, func(last uint64) uint64 { return max(last, 1) })
		d.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kestrel_missing_blocks", Help: "At most so many old blocks are still to be fetched. It is at least 1 while the node cannot know, because it is not current or has yet to check its history.",
		}, func() float64 { return float64(blocks()) }))
		d.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kestrel_history_checked", Help: "1 once the node has read all its history back since it started, and since it last found or mended damage.",
		}, func() float64 {
			if role.Backfill.Checked() {
				return 1
			}
			return 0
		}))
		lost := d.reads.gauge(d.Replica.History.LostBlocks, func(last uint64) uint64 { return last })
		d.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kestrel_lost_blocks", Help: "At most so many blocks lack signed payments that no validator has. They do not count as missing.",
		}, func() float64 { return float64(lost()) }))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { timed.run(ctx); return nil })
	group.Go(func() error {
		return d.ServeAPI(ctx, role.Explain, rpc.Config{
			Role: role.Name, Replica: d.Replica.Reader, Node: timed, Absent: role.Absent, Shed: role.Shed, Step: role.Step, Lag: role.Lag,
			SubBlocks: role.SubBlocks, Kept: role.Kept, NextNonce: role.NextNonce, Voter: role.Voter, Reports: role.Reports, Checked: checked, Mount: mount, Trace: d.settings.Trace,
			Slices: d.SliceFeed(role.Name, d.Replica.Feed, slicefeed.NewFull(d.Replica.Reader, role.Relay.SliceStatus)),
		})
	})
	return group.Wait()
}

// missing never says that nothing is, unless the node knows where the chain ends, has checked what it holds, and awaits no handovers.
func missing(r *replica.Reader, health rpc.Health, checked bool) uint64 {
	if kept, _ := r.Kept(); kept == nil && (!health.CaughtUp || health.Stale) || !checked || r.Seals().Handovers.Awaited() {
		return max(r.History.Missing(), 1)
	}
	return r.History.Missing()
}
