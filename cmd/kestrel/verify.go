package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"kestrel/internal/node/verify"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/store"
)

type verifyCommand struct {
	Genesis string `required:"" env:"KESTREL_GENESIS" placeholder:"DIR" help:"The network's genesis folder, which is all that is trusted."`
	Data    string `placeholder:"DIR" help:"Read a stopped validator's data folder, instead of asking nodes."`
	JSON    bool   `help:"Print JSON."`
	clientFlags
}

func (*verifyCommand) Help() string {
	return `It checks every signature, certificate, outcome and state root, up to the block that is final when it starts. Of several nodes, it takes each block from one that has it; name one node to learn whether that node has them all.

Exit codes: 0 the chain verifies; 7 it is false or damaged; 1 it could not be read to the end, as when older blocks were pruned.`
}

func (v *verifyCommand) Run(ctx context.Context, out io.Writer) error {
	g, err := genesis.Load(v.Genesis)
	if err != nil {
		return err
	}
	s, err := v.replay(ctx, g)
	if errors.Is(err, verify.ErrFalse) || errors.Is(err, store.ErrCorrupt) {
		return exitError{err, exitFalseChain}
	} else if err != nil {
		return err
	}
	return show(out, v.JSON, s, fmt.Sprintf(
		"verified %d blocks: %d payments in %d sub-blocks, %d certificates, %d state roots\nthe last block's hash is %v\n"+
			"the supply is %v %s: %v from the genesis, plus %v issued, minus %v redeemed\n",
		s.Last.Block, s.Payments, s.SubBlocks, s.Certificates, s.StateRoots, s.Last.Hash,
		s.Supply, g.Network.Currency, g.Network.Supply, s.Issued, s.Redeemed))
}

func (v *verifyCommand) replay(ctx context.Context, g *genesis.Genesis) (verify.Summary, error) {
	if v.Data != "" {
		return verify.Folder(ctx, g, v.Data)
	}
	c, err := v.connect(ctx)
	if err != nil {
		return verify.Summary{}, err
	}
	defer c.Close()
	if served := c.Network().ID; served != g.Network.ID {
		return verify.Summary{}, fmt.Errorf("the node serves chain %s, and the genesis is that of %s", served, g.Network.ID)
	}
	status, err := c.Status(ctx)
	if err != nil {
		return verify.Summary{}, err
	}
	if status.AsOf.Stale {
		return verify.Summary{}, fmt.Errorf("the node is not current: %s", status.Reason)
	}
	return verify.Run(ctx, g, c.Network(), c.Block, status.Final.Block)
}
