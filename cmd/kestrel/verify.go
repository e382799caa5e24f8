package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"kestrel/chain"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/store"
)

type verifyCommand struct {
	Genesis string `required:"" env:"KESTREL_GENESIS" placeholder:"DIR" help:"The network's genesis folder, which is all that is trusted."`
	Data    string `placeholder:"DIR" help:"Read a stopped validator's or archive's data folder, instead of asking nodes."`
	From    uint64 `placeholder:"BLOCK" help:"The first block to check (default: 1)."`
	To      uint64 `placeholder:"BLOCK" help:"The last block to check (default: the last that is final)."`
	JSON    bool   `help:"Print JSON."`
	clientFlags
}

func (*verifyCommand) Help() string {
	return `It checks every signature, certificate, outcome and state root, up to the block that is final when it starts. Of several nodes, it takes each block from one that has it; name one node to learn whether that node has them all.

Executing the payments takes the ledger from before the first block. With --data it therefore begins at the last ledger that the folder has kept before --from. Without such a ledger it checks all else, and says so.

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
	return show(out, v.JSON, s, describeVerified(&s, g.Network))
}

func describeVerified(s *verify.Summary, network *chain.Network) string {
	blocks, origin := fmt.Sprintf("%d blocks", s.Last.Block), "from the genesis"
	if s.First > 1 {
		blocks, origin = fmt.Sprintf("blocks %d to %d", s.First, s.Last.Block), fmt.Sprintf("before block %d", s.First)
	}
	text := fmt.Sprintf("verified %s: %d payments in %d sub-blocks, %d certificates, %d state roots\nthe last block's hash is %v\n",
		blocks, s.Payments, s.SubBlocks, s.Certificates, s.StateRoots, s.Last.Hash)
	if !s.Executed {
		return text + "the outcomes and state roots are certified, but were not computed again, for want of the ledger " + origin + "\n"
	}
	return text + fmt.Sprintf("the supply is %v %s: %v %s, plus %v issued, minus %v redeemed\n",
		s.Supply, network.Currency, s.Supply+s.Redeemed-s.Issued, origin, s.Issued, s.Redeemed)
}

func (v *verifyCommand) replay(ctx context.Context, g *genesis.Genesis) (verify.Summary, error) {
	blocks := verify.Range{First: v.From, Last: v.To}
	if v.Data != "" {
		return verify.Folder(ctx, g, v.Data, blocks)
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
	return verify.Run(ctx, g, c.Network(), c.Block, status.Final.Block, blocks)
}
