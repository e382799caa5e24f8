package main

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/sliced"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
)

// crowdRetain is short, since a crowd's history is in memory.
const crowdRetain = 20 * time.Second

// slicedCrowdCommand runs many of a devnet's sliced nodes in one process. They share nothing but the genesis.
type slicedCrowdCommand struct {
	Genesis string `required:"" placeholder:"DIR" help:"The network's genesis folder."`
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
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error {
			listener, err := transport.OS{}.Listen(node.Listen)
			if err != nil {
				return err
			}
			settings := daemon.Settings{Genesis: g, Listener: listener, Retain: crowdRetain, Log: log.With("node", node.Name)}
			return sliced.Run(ctx, sliced.Config{Settings: settings, Slices: slicing.NewSet(slicing.Home(node.Keeper)), Parents: node.Parents, Disk: new(store.Memory)})
		})
	}
	return group.Wait()
}
