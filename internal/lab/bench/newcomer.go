package bench

import (
	"context"
	"errors"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/scenario"
)

// A ProvenReceipt is the latest payment of a run, as a client proved it that knew only the chain id.
type ProvenReceipt struct {
	ID    chain.ID    `json:"id"`
	Block uint64      `json:"block"`
	Epoch chain.Epoch `json:"epoch"`
	// GenesisKeys is how many validators of the genesis still had a seat in that epoch.
	GenesisKeys int `json:"genesis_keys"`
}

func (r *run) changesValidators() bool {
	return slices.ContainsFunc(r.Scenario.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Rekey || f.Do == scenario.Replace })
}

// proveAsNewcomer has a new client follow every change of validators from the genesis, and verify a receipt with the result.
func (r *run) proveAsNewcomer(ctx context.Context) (*ProvenReceipt, error) {
	ctx, cancel := context.WithTimeout(ctx, drainPatience)
	defer cancel()
	genesis := r.network.Genesis.Network
	nodes := slices.Concat(r.network.Readers, r.network.Validators)
	c, err := client.Connect(ctx, client.Config{URLs: devnet.URLs(nodes), TLS: nodes[0].TLS, Token: nodes[0].Token, ChainID: genesis.ID})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	id, err := latestPaid(ctx, c)
	if err != nil {
		return nil, err
	}
	receipt, err := c.Await(ctx, id, chain.Final)
	if err != nil {
		return nil, err
	}
	committee := c.Network().CommitteeOf(receipt.Proof.Headers[0].Term.Epoch())
	proven := &ProvenReceipt{ID: id, Block: receipt.Block, Epoch: committee.Epoch}
	for _, key := range genesis.Validators {
		if _, ok := committee.SeatOf(key); ok {
			proven.GenesisKeys++
		}
	}
	return proven, nil
}

// latestPaid returns a purchase from the latest final block that paid one.
func latestPaid(ctx context.Context, c *client.Client) (chain.ID, error) {
	for ask := (api.BlockParams{Receipts: true}); ; {
		block, err := c.Block(ctx, ask)
		if err != nil {
			return chain.ID{}, err
		}
		for _, partial := range slices.Backward(block.Partials) {
			for _, receipt := range partial.Receipts {
				if receipt.Outcome == chain.Paid && receipt.Act == nil && receipt.Transfer == nil {
					return receipt.ID, nil
				}
			}
		}
		if ask.Number = block.Number - 1; block.Number <= 1 {
			return chain.ID{}, errors.New("no purchase was paid")
		}
	}
}
