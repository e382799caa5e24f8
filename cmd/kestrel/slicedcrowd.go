package main

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/sliced"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
)

// crowdRetain is short, since a crowd's history is in memory. With less than a request's longest lifetime, a node would pass every till's wait to a parent.
const crowdRetain = chain.MaxLifetime + 10*time.Second

// slicedCrowdCommand runs many of a devnet's sliced nodes in one process. They share the genesis, and no work unless told to.
type slicedCrowdCommand struct {
	Genesis string `required:"" placeholder:"DIR" help:"The network's genesis folder."`
	Share   bool   `help:"Check the signatures of each header and certificate once for all of them."`
	Nodes   string `arg:"" help:"The file in which the devnet lists them."`
}

func (c *slicedCrowdCommand) Run(ctx context.Context) error {
	g, err := genesis.LoadTerms(c.Genesis)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(c.Nodes)
	if err != nil {
		return err
	}
	var nodes []devnet.SlicedNode
	if err := json.Unmarshal(text, &nodes); err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	var shared branch.SharedChecks
	if c.Share {
		shared = new(goodSignatures).check
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error {
			listener, err := transport.OS{}.Listen(node.Listen())
			if err != nil {
				return err
			}
			settings := daemon.Settings{Genesis: g, Listener: listener, Retain: crowdRetain, Log: log.With("node", node.Name)}
			if node.Emulation != nil {
				if settings.Net, err = node.Emulation.Net(transport.OS{}); err != nil {
					return err
				}
			}
			return sliced.Run(ctx, sliced.Config{Settings: settings, Slices: slicing.NewSet(slicing.Home(node.Keepers[0])), Parents: node.Parents, Disk: new(store.Memory), Shared: shared})
		})
	}
	return group.Wait()
}

// goodSignatures grows by twenty entries a second, for as long as a benchmark runs.
type goodSignatures struct{ seen sync.Map }

func (g *goodSignatures) check(signed []byte, verify func() error) error {
	if _, good := g.seen.Load(string(signed)); good {
		return nil
	}
	err := verify()
	if err == nil {
		g.seen.Store(string(signed), nil)
	}
	return err
}
