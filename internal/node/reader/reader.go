// Package reader is the read node: a store, a replica, a relay follower and
// the public API, wired together. It owns their lifetimes.
package reader

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/backfill"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/relay"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/transport/socket"
	"kestrel/internal/version"
	"kestrel/internal/wait"
)

// retainedHashes is a week's worth. For a follower that was away longer, the proof of a snapshot comes from upstream.
const retainedHashes = 7 * replica.PartialsPerDay

// Config describes a read node. Nothing in its data folder is irreplaceable, unless it is the last archive.
type Config struct {
	daemon.Settings
	// Seeds are URLs of validators or read nodes. One that answers is enough to find the rest.
	Seeds []string
	// Archive makes the node fetch and keep all history, with the signed sub-blocks, from its seeds. Retain is then ignored.
	Archive bool
	// With a Bucket, an archive keeps LocalHistory bytes of history on its disk. It saves the rest of its folder there once in SaveEvery.
	LocalHistory int64
	SaveEvery    time.Duration
	// BucketURL gives the Bucket its name, if it has none yet. Validators count the archives that share it as one copy.
	BucketURL string
	// Advertise is this node's URL. Without it, no other read node is referred here.
	Advertise string
	// TLS, if not nil, replaces the default settings for upstreams with https URLs.
	TLS *tls.Config
	// Token is for upstreams that keep strangers out, as in relay.FollowerConfig.
	Token socket.Token
}

// Run runs a read node until the context ends or its disk fails.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	if err := config.check(); err != nil {
		return fmt.Errorf("%w: %w", daemon.ErrSettings, err)
	}
	credentials := socket.Credentials{TLS: config.TLS, Token: config.Token}
	isSpare := func() bool {
		return backfill.SeedsCanRefill(ctx, config.Net, config.Seeds, credentials, config.Archive && !store.CanTakeBack(config.Data))
	}
	if err := daemon.SetAsideBadSector(config.Settings, isSpare); err != nil {
		return err
	}
	// A random phase keeps the read nodes from all saving at the same moment.
	options := replica.Options{CheckpointPhase: uint64(rand.Uint32()), LazyRoots: true, RetainHashes: retainedHashes}
	if config.Archive {
		config.Retain, options.KeepBodies, options.WantBodies, options.KeepLedgers = 0, true, true, true
	}
	if config.Bucket != nil {
		config.Refill = func() error { return restore(ctx, &config.Settings, options) }
	}
	d, err := daemon.Open(config.Settings, options, nil)
	if err != nil {
		return err
	}
	follower := relay.NewFollower(relay.FollowerConfig{
		Genesis: config.Genesis, Store: d.Store, Replica: d.Replica, Seeds: config.Seeds, Advertise: config.Advertise,
		Allowed: config.RelayTo, Trusted: config.Trusted, Token: config.Token, TLS: config.TLS, Net: config.Net, Log: config.Log, Metrics: d.Metrics, Trace: config.Trace,
	})
	node := newNode(follower, d.Replica.Reader)
	config.Log.Info("read node started", "build", version.Current().String(), "listen", config.Listener.Addr().String(), "seq", d.Replica.Head().Header.Seq)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return follower.Run(ctx) })
	role := daemon.Role{Name: api.RoleReader, Node: node, Relay: follower.Server(), SubBlocks: node.subBlocks, Kept: node.kept, Explain: follower.Explain}
	role.Step, role.Lag = follower.Step, follower.Lag
	asWriter := func(call func()) { follower.AsWriter(ctx, call) }
	history := backfill.Config{
		Store: d.Store, Replica: d.Replica.Reader, Seeds: config.Seeds, OnlyRepairs: !config.Archive, Net: config.Net, Log: config.Log,
		Credentials: credentials, BucketURL: config.BucketURL,
		Host: &backfillHost{follower: follower, replica: d.Replica, asWriter: asWriter},
		Upstream: func() (string, *http.Client) {
			url := follower.Health().Upstream
			return url, follower.ClientFor(url)
		},
	}
	if config.Archive {
		history.TakeBodies = func(wholes []*chain.Whole) { asWriter(func() { d.Replica.TakeBodies(wholes) }) }
		group.Go(func() error { return syncLocks(ctx, d, asWriter) })
	} else {
		history.Trusts = config.Trusted.Contain
	}
	if config.Bucket != nil {
		offloading := newOffloading(d, &config)
		group.Go(func() error { offloading.run(ctx); return nil })
		group.Go(func() error {
			(&bucketSeed{Settings: &config.Settings, node: d, asWriter: asWriter}).run(ctx)
			return nil
		})
	} else if config.Archive {
		group.Go(func() error { return checkCheckpoints(ctx, d.Replica.Snapshots) })
	}
	syncs := new(daemon.SyncTimer)
	syncs.Register(d.Metrics)
	group.Go(func() error { return probeDisk(ctx, d, syncs) })
	role.Absent = newTransferLookup(node, config.Seeds).absent
	role.Backfill = backfill.New(history)
	group.Go(func() error { role.Backfill.Run(ctx); return nil })
	group.Go(func() error { return d.Serve(ctx, role) })
	return errors.Join(group.Wait(), d.Close())
}

// probeDisk syncs now and then, so that a hung disk shows in the metrics. It does not wait for the writer, which that may have stopped.
func probeDisk(ctx context.Context, d *daemon.Daemon, syncs *daemon.SyncTimer) error {
	const interval = 5 * time.Second
	for wait.For(ctx, interval) {
		if err := syncs.Time(d.Store.Sync); err != nil {
			return err
		}
	}
	return nil
}

// checkCheckpoints reads them back now and then, as an archive with a bucket does before each save. A start may need any of them.
func checkCheckpoints(ctx context.Context, snapshots *replica.Snapshots) error {
	const first, interval = 10 * time.Second, 10 * time.Minute
	for pause := first; wait.For(ctx, pause); pause = interval {
		if err := snapshots.ReadBack(func() bool { return ctx.Err() == nil }); err != nil {
			return err
		}
	}
	return nil
}

// syncLocks makes all that an archive locks durable at once, since its disk may be the only one to survive. Nothing waits for that.
func syncLocks(ctx context.Context, d *daemon.Daemon, asWriter func(func())) error {
	type state struct {
		locked   uint64
		bodiless bool
	}
	var synced state
	for {
		changed, locked := d.Replica.Changed(), d.Replica.Tips().Locked.Seq
		if now := (state{locked, d.Replica.Bodies.LacksBodies(locked) != nil}); now != synced {
			asWriter(d.Store.Commit)
			if err := d.Store.Sync(); err != nil {
				return err
			}
			synced = now
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// A backfillHost is the backfill.Host of a read node.
type backfillHost struct {
	follower   *relay.Follower
	replica    *replica.Writer
	asWriter   func(func())
	standstill backfill.Standstill
}

func (h *backfillHost) Idle() bool {
	return h.follower.KeepsUp() || h.standstill.Holds(h.replica.Chain)
}

func (h *backfillHost) Mend(mend *replica.Mend) (applied bool) {
	h.asWriter(func() { applied = h.replica.Mend(mend) })
	return applied
}

func (c *Config) check() error {
	if len(c.Seeds) == 0 {
		return errors.New("a read node needs at least one seed")
	}
	if c.Bucket != nil && (!c.Archive || c.SaveEvery <= 0) {
		return errors.New("--bucket needs --archive, and a --bucket-save-every above 0")
	}
	var problems []error
	for _, url := range c.Seeds {
		problems = append(problems, relay.CheckURL(url))
	}
	if c.Advertise != "" {
		problems = append(problems, relay.CheckURL(c.Advertise))
	}
	return errors.Join(problems...)
}
