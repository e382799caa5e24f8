package main

import (
	"context"
	"log/slog"
	"net"
	"os"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/genesis"
	"kestrel/internal/netem"
	"kestrel/internal/rpc"
)

// nodeFlags are those that validators and read nodes share.
type nodeFlags struct {
	Genesis     string `required:"" placeholder:"DIR" help:"The network's genesis folder."`
	Data        string `required:"" placeholder:"DIR" help:"Where to keep the chain."`
	Listen      string `default:"127.0.0.1:7400" placeholder:"HOST:PORT" help:"Where to serve the API and read nodes."`
	DebugListen string `placeholder:"HOST:PORT" help:"Serve Go's profiles on this private address."`
	Emulate     string `placeholder:"FILE" and:"emulate" help:"Join a devnet's emulated network."`
	EmulateAs   string `placeholder:"NAME" and:"emulate" help:"This node's name there, such as v3 or r17."`
}

// surroundings are what nodeFlags give a node.
type surroundings struct {
	genesis  *genesis.Genesis
	emulator *netem.Emulator
	listener net.Listener
	log      *slog.Logger
}

func (f *nodeFlags) run(ctx context.Context, node func(context.Context, surroundings) error) (err error) {
	s := surroundings{log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	if s.genesis, err = genesis.Load(f.Genesis); err != nil {
		return err
	}
	if s.emulator, err = netem.Open(f.Emulate, f.EmulateAs); err != nil {
		return err
	}
	if s.listener, err = new(net.ListenConfig).Listen(ctx, "tcp", f.Listen); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return rpc.ServeDebug(ctx, f.DebugListen) })
	group.Go(func() error { return node(ctx, s) })
	return group.Wait()
}
