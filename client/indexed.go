package client

import (
	"context"
	"fmt"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
)

// confirmIndexed returns the proven receipt of a payment that an index lists, or the index's word if the nodes in reach have pruned it.
func (c *Client) confirmIndexed(ctx context.Context, index *Index, listed Receipt, level chain.Level) (Receipt, error) {
	proven, err := c.confirm(ctx, &listed, level)
	if hasCode(err, api.CodePruned) && listed.Level < level { // An index calls a payment sealed only if it is asked at that level.
		if found, failure := index.Payment(ctx, listed.ID, level); failure == nil {
			listed.Level = found.Payment.Level
		}
	}
	switch {
	case hasCode(err, api.CodePruned) && listed.Level >= level:
		return listed, nil
	case neverExecutes(err), err == nil && proven.Purchase != listed.Purchase:
		return Receipt{}, fmt.Errorf("%w: the index lists the %s %s otherwise than the chain does", chain.ErrProof, listed.Kind().Name, listed.ID)
	}
	return proven, err
}

func (c *Client) confirm(ctx context.Context, listed *Receipt, level chain.Level) (Receipt, error) {
	if parent := c.parents.of(listed.ChainID); parent != nil {
		return c.nodes.raise(ctx, listed.ID, level)(parent.Receipt(ctx, listed.ID))
	}
	confirming := &pursuit{tour: c.nodes.tour(), id: listed.ID}
	confirming.OnPruned = retry.AskThoseInReach
	return confirming.reach(ctx, level)
}
