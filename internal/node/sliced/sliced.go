// Package sliced is the read node that follows only some homes. It holds no ledger: it takes its slices from all its
// parents at once, verifies them, and serves the public API from them. What they do not answer it asks a parent, and checks.
//
// It feeds sliced nodes of its own, so with a region's homes it is that region's hub.
package sliced

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
	"kestrel/internal/transport/socket"
	"kestrel/internal/version"
)

// mostParents keeps a list of seeds from being taken for one of parents, each of which sends the whole stream.
const mostParents = 4

// Config describes a sliced node. Its genesis needs no accounts, and nothing in its data folder is irreplaceable.
type Config struct {
	daemon.Settings
	Slices slicing.Set
	// Parents are the URLs of read nodes or hubs.
	Parents []string
	// TLS and Token are for the parents, and optional.
	TLS   *tls.Config
	Token socket.Token
	// Disk, if set, takes the place of the data folder.
	Disk store.Engine
	// Shared is only for a benchmark that has more nodes than its machine could otherwise run.
	Shared branch.SharedChecks
}

// Run runs a sliced node until the context ends or its disk fails.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	if err := config.check(); err != nil {
		return fmt.Errorf("%w: %w", daemon.ErrSettings, err)
	}
	if err := daemon.SetAsideBadSector(config.Settings, func() bool { return true }); err != nil {
		return err
	}
	disk, held, err := config.open()
	if errors.Is(err, store.ErrCorrupt) && config.Disk == nil {
		if err = daemon.SetAside(config.Settings, err); err == nil {
			disk, held, err = config.open()
		}
	}
	if err != nil {
		return err
	}
	if config.Loaded != nil {
		config.Loaded()
	}
	shell := daemon.NewShell(config.Settings, disk, held.Chain)
	group, ctx := errgroup.WithContext(ctx)
	n := newNode(ctx, &config, disk, held, shell.Metrics)
	config.Log.Info("sliced node started", "build", version.Current().String(), "listen", config.Listener.Addr().String(), "slices", len(config.Slices), "seq", held.Head().Header.Seq)

	for _, p := range n.parents {
		group.Go(func() error { n.follow(ctx, p); return nil })
	}
	group.Go(func() error { return n.maintain(ctx) })
	group.Go(func() error {
		feed := shell.SliceFeed(api.RoleSliced, n.chain.Feed, hub{n})
		return shell.ServeAPI(ctx, n.explain, rpc.Config{Role: api.RoleSliced, Sliced: n.chain, Parents: n, Node: n, Kept: n.kept, Step: n.busy.Elapsed, Slices: feed})
	})
	err = group.Wait()
	disk.Commit()
	return errors.Join(err, shell.Close())
}

func (c *Config) check() error {
	switch {
	case len(c.Slices) == 0 || len(c.Slices) > slicefeed.MaxSlices:
		return fmt.Errorf("a sliced node follows from 1 to %d slices", slicefeed.MaxSlices)
	case len(c.Parents) == 0 || len(c.Parents) > mostParents || len(slices.Compact(slices.Sorted(slices.Values(c.Parents)))) < len(c.Parents):
		return fmt.Errorf("a sliced node has from 1 to %d different parents, and should have two", mostParents)
	case c.Retain < 0 || c.Retain > 0 && c.Retain < 2*chain.SlotDuration:
		return fmt.Errorf("cannot retain %s of history", c.Retain)
	}
	var problems []error
	for _, url := range c.Parents {
		problems = append(problems, relay.CheckURL(url))
	}
	return errors.Join(problems...)
}

func (c *Config) open() (disk *store.Store, _ *replica.SlicedWriter, err error) {
	open := store.Open
	if len(c.Slices) <= replica.FewSlices {
		open = store.OpenSmall
	}
	if c.Disk != nil {
		disk = store.New(c.Disk)
	} else if disk, err = open(c.Data, c.Genesis.Network.ID, func(found *store.Store) error { return replica.CheckSliced(c.Genesis, found, c.Slices) }); err != nil {
		return nil, nil, err
	}
	held, err := replica.OpenSliced(c.Genesis, disk, c.Slices, replica.Options{Retain: uint64(c.Retain / chain.SlotDuration)})
	if err != nil {
		_ = disk.Close() // It can only repeat the error.
	}
	return disk, held, err
}
