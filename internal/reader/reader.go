// Package reader is the read node: a store, a replica, a relay follower and
// the public API, wired together. It owns their lifetimes.
package reader

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/genesis"
	"kestrel/internal/netem"
	"kestrel/internal/relay"
	"kestrel/internal/replica"
	"kestrel/internal/rpc"
	"kestrel/internal/store"
)

// Config describes a read node. Advertise, Retain, Emulator and Limits are optional.
type Config struct {
	Genesis *genesis.Genesis
	// Data is the folder that the node keeps. Nothing in it is irreplaceable.
	Data string
	// Listener serves the API and the relay. Run closes it.
	Listener net.Listener
	// Seeds are URLs of validators or read nodes. One that answers is enough to find the rest.
	Seeds []string
	// Advertise is this node's URL. Without it, no other read node is referred here.
	Advertise string
	// Retain is how much history to keep. Zero keeps all.
	Retain   time.Duration
	Emulator *netem.Emulator
	Limits   rpc.Limits
	Log      *slog.Logger
}

// Run runs a read node until the context ends or its disk fails.
func Run(ctx context.Context, config Config) (err error) {
	defer config.Listener.Close()
	if err := config.check(); err != nil {
		return err
	}
	disk, copied, err := open(&config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()

	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	follower := relay.NewFollower(relay.FollowerConfig{
		Genesis: config.Genesis, Store: disk, Replica: copied, Seeds: config.Seeds, Advertise: config.Advertise,
		Emulator: config.Emulator, Log: config.Log, Metrics: metrics,
	})
	node := newNode(follower, copied)
	config.Log.Info("read node started", "listen", config.Listener.Addr(), "seq", copied.Head().Header.Seq)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return follower.Run(ctx) })
	group.Go(func() error {
		return rpc.Serve(ctx, config.Listener, rpc.Config{
			Role: api.RoleReader, Genesis: config.Genesis, Replica: copied, Node: node, Log: config.Log,
			Metrics: metrics, Limits: config.Limits, SubBlocks: node.subBlocks,
			Mount: map[string]http.Handler{relay.Path: follower.Server()},
		})
	})
	return group.Wait()
}

func (c *Config) check() error {
	if len(c.Seeds) == 0 {
		return errors.New("a read node needs at least one seed")
	}
	if c.Retain < 0 {
		return fmt.Errorf("cannot retain %s of history", c.Retain)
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

// open starts afresh if the disk makes no sense, since all of it can be fetched again.
func open(config *Config) (*store.Store, *replica.Replica, error) {
	chainID := config.Genesis.Network.ID
	options := replica.Options{
		// A random phase keeps the read nodes from all saving at the same moment.
		CheckpointPhase: uint64(rand.Uint32()),
		Retain:          uint64((config.Retain + chain.SlotDuration - 1) / chain.SlotDuration),
		LazyRoots:       true,
	}
	disk, err := store.OpenOrRenew(config.Data, chainID, config.Log)
	if err != nil {
		return nil, nil, err
	}
	copied, err := replica.Open(config.Genesis, disk, options)
	if errors.Is(err, store.ErrCorrupt) {
		_ = disk.Close() // it can only repeat the damage
		if disk, err = store.Renew(config.Data, chainID, err, config.Log); err != nil {
			return nil, nil, err
		}
		copied, err = replica.Open(config.Genesis, disk, options)
	}
	if err != nil {
		return nil, nil, errors.Join(err, disk.Close())
	}
	return disk, copied, nil
}
