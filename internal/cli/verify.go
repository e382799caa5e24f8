package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/node/backfill"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/transport/socket"
)

type verifyCommand struct {
	Genesis       string `required:"" env:"KESTREL_GENESIS" placeholder:"DIR" help:"The network's genesis folder, which is all that is trusted."`
	Data          string `placeholder:"DIR" help:"Read a backup, or a stopped node's data folder, instead of asking nodes."`
	From          uint64 `placeholder:"BLOCK" help:"The first block to check (default: 1)."`
	To            uint64 `placeholder:"BLOCK" help:"The last block to check (default: the last that is final)."`
	SkipBodies    bool   `help:"Leave out the signed payments, as for history of which only the receipts are kept."`
	SkipExecution bool   `help:"Do not compute the outcomes and state roots again, which takes the ledger from before --from."`
	JSON          bool   `help:"Print JSON."`
	clientFlags
	bucketFlags
}

func (*verifyCommand) Help() string {
	return `It checks every signature, certificate, outcome and state root, up to the block that is final when it starts. Of several nodes, it takes each block from one that has it; name one node to learn whether that node has them all.

Executing the payments takes the ledger from before the first block. Validators and archives keep one every so often, and give it to those who may follow them. From the last of these before --from, or else from the genesis, it executes the receipts up to the range. Where those have been pruned it checks all else, and says so.

Exit codes: 0 the chain verifies; 7 it is false or damaged; 1 it could not be read to the end, as when older blocks were pruned, or it has no block.`
}

func (v *verifyCommand) Run(ctx context.Context, out io.Writer) error {
	g, err := genesis.Load(v.Genesis)
	if err != nil {
		return err
	}
	s, err := v.replay(ctx, g)
	if errors.Is(err, verify.ErrFalse) || errors.Is(err, store.ErrCorrupt) {
		return exitError{err, exitFalseChain}
	} else if errors.Is(err, verify.ErrOnlyReceipts) {
		return fmt.Errorf("%w\nAsk an archive, or check all but the payers' signatures with --skip-bodies", err)
	} else if err != nil {
		return err
	}
	if s.Last.Block == 0 {
		return errors.New("there is no final block to verify")
	}
	return show(out, v.JSON, s, describeVerified(&s, g.Network))
}

func describeVerified(s *verify.Summary, network *chain.Network) string {
	blocks, origin := fmt.Sprintf("%d blocks", s.Last.Block), "from the genesis"
	if s.First > 1 {
		blocks, origin = fmt.Sprintf("blocks %d to %d", s.First, s.Last.Block), fmt.Sprintf("before block %d", s.First)
	}
	payments := fmt.Sprintf("%d payments in %d sub-blocks", s.Payments, s.SubBlocks)
	if !s.Bodies {
		payments = fmt.Sprintf("%d receipts", s.Payments)
	}
	text := fmt.Sprintf("verified %s: %s, %d certificates, %d state roots\nthe last block's hash is %v\n", blocks, payments, s.Certificates, s.StateRoots, s.Last.Hash)
	if s.LeftOut > 0 {
		text += fmt.Sprintf("the %d final blocks after it were not checked: the node stopped before it had their signed payments\n", s.LeftOut)
	}
	if s.Abandoned {
		text += "this is an abandoned branch: a later epoch leaves out its last blocks\n"
	}
	if !s.Bodies {
		text += "the payers' signatures are certified, but were not checked again\n"
	}
	if s.ExecutedFrom == 0 {
		return text + "the outcomes and state roots are certified, but were not computed again, for want of the ledger " + origin + "\n"
	}
	return text + fmt.Sprintf("the supply is %v %s: %v %s, plus %v issued, minus %v redeemed\n",
		s.Supply, network.Currency, s.Supply+s.Redeemed-s.Issued, origin, s.Issued, s.Redeemed)
}

func (v *verifyCommand) replay(ctx context.Context, g *genesis.Genesis) (verify.Summary, error) {
	blocks := verify.Range{First: v.From, Last: v.To, SkipBodies: v.SkipBodies, SkipExecution: v.SkipExecution}
	switch bucket, err := v.openBucket(); {
	case err != nil:
		return verify.Summary{}, err
	case v.Data != "":
		return verify.FolderWithBucket(ctx, g, v.Data, bucket, blocks)
	case bucket != nil:
		return verify.Summary{}, errors.New("--bucket goes with --data; a running archive reads its bucket itself")
	}
	if g.Network.Parent != nil { // To name a successor's genesis is to adopt it.
		v.ChainID = cmp.Or(v.ChainID, g.Network.ID)
	}
	c, err := v.connect(ctx)
	if err != nil {
		return verify.Summary{}, err
	}
	defer c.Close()
	if served := c.Network().ID; served != g.Network.ID {
		return verify.Summary{}, fmt.Errorf("the node serves chain %s, and the genesis is that of %s", served, g.Network.ID)
	}
	status, err := whenCurrent(ctx, func() (api.Status, error) {
		status, err := c.Status(ctx)
		if err == nil && status.AsOf.Stale && !status.Ended {
			err = client.ErrStale
		}
		return status, err
	})
	if errors.Is(err, client.ErrStale) {
		return verify.Summary{}, fmt.Errorf("the node is not current: %s", status.Reason)
	} else if err != nil {
		return verify.Summary{}, err
	}
	if status.Ended {
		_, err := c.Time(ctx)
		if end, ok := errors.AsType[*client.EndedError](err); ok && end.Successor != (chain.Hash{}) { // Later blocks are lost.
			if err := blocks.CheckBase(status.Locked, end.Base); err != nil {
				return verify.Summary{}, err
			}
			status.Final.Block = min(status.Final.Block, end.Base.Block)
		}
	}
	return verify.Run(ctx, g, verify.Source{
		Network: c.Network(), Final: status.Final.Block, Block: verify.Remote(c.Block, status.Final.Block),
		Ledger: func(ctx context.Context, before uint64) (*replica.Past, error) {
			return v.fetchLedger(ctx, g, c.Network(), before)
		},
	}, blocks)
}

// fetchLedger asks each node in turn, and returns nil if none gives a ledger.
func (v *verifyCommand) fetchLedger(ctx context.Context, g *genesis.Genesis, network *chain.Network, before uint64) (_ *replica.Past, err error) {
	var credentials socket.Credentials
	if credentials.TLS, err = v.trust(); err != nil {
		return nil, err
	}
	token, err := v.token()
	if credentials.Token = socket.Fixed(token); err != nil {
		return nil, err
	}
	for _, url := range v.Node {
		past, err := backfill.FetchLedger(ctx, url, credentials, g, network, before)
		if err == nil || errors.Is(err, replica.ErrFalseSnapshot) || ctx.Err() != nil {
			return past, err
		}
		fmt.Fprintf(os.Stderr, "%s gives no ledger from before block %d: %v\n", nodeURL(url), before, err)
	}
	return nil, nil
}
