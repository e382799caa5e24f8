package rpc

import (
	"context"
	"errors"

	"kestrel/api"
	"kestrel/internal/limit"
	"kestrel/internal/state/replica"
)

func (c *call) block(p *api.BlockParams) *api.Error {
	if p.Receipts || p.SubBlocks {
		c.charge(bodiesCost)
		defer c.stepAside()()
		turn := limit.Nested{Own: c.caller.source.blocks, All: c.server.blocks}
		if !turn.Acquire(c.present, longestHold) {
			return api.Errorf(api.CodeOverloaded, "too many blocks are being read").After(retryHint)
		}
		defer turn.Release()
		c.look()
	}
	block, err := c.server.Replica.Block(*p)
	if errors.Is(err, replica.ErrNoBodies) && c.server.SubBlocks != nil && !p.Local {
		return c.detach(defaultWait, func(ctx context.Context) *api.Error { return c.blockFromUpstream(ctx, *p) })
	} else if err != nil {
		return c.unreadable(err)
	}
	block.AsOf = c.asOf(block.AsOf.Position)
	return c.reply(block)
}

// blockFromUpstream gives the block as it was before the wait for its sub-blocks.
func (c *call) blockFromUpstream(ctx context.Context, p api.BlockParams) *api.Error {
	turn := c.bodies()
	if !turn.Acquire(ctx, bodiesTurnWait) { // first, so that only a few hold a block
		return errNoTurn()
	}
	block, err := c.server.SubBlocks(ctx, p)
	turn.Release()
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	} else if err != nil {
		return api.Errorf(api.CodeCutOff, "this node holds no sub-blocks, and could not fetch them: %v", err)
	}
	if n := len(block.Partials); n > 0 && c.server.revoked(block.Partials[n-1].Header.Position()) {
		return api.Errorf(api.CodeBehind, "part of block %d was revoked while this node fetched its sub-blocks", block.Number).After(retryHint)
	}
	block.AsOf = c.asOf(block.AsOf.Position)
	return c.reply(block)
}
