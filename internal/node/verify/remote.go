package verify

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// paymentsAtOnce bounds the payments that are asked of nodes at once, except that any one block may be.
// They share a connection, on which the last answer must come before the client gives it up.
const paymentsAtOnce = 10_000

// Remote returns a Source.Block that asks nodes whose chain is final up to a block. It takes only the sub-blocks that they hold themselves.
func Remote(ask func(context.Context, api.BlockParams) (api.Block, error), final uint64) func(context.Context, api.BlockParams) (api.Block, error) {
	ask = withinRate(ask)
	room, caughtUp := semaphore.NewWeighted(paymentsAtOnce), time.Now().Add(replica.ArchiveLag)
	return func(ctx context.Context, params api.BlockParams) (api.Block, error) {
		outline, err := ask(ctx, api.BlockParams{Number: params.Number})
		if err != nil || !params.Receipts && !params.SubBlocks {
			return outline, err
		}
		var payments int64
		for _, partial := range outline.Partials {
			payments = min(payments+int64(partial.Header.Count), paymentsAtOnce)
		}
		if err := room.Acquire(ctx, payments); err != nil {
			return api.Block{}, err
		}
		defer room.Release(payments)
		for params.Local = params.SubBlocks; ; {
			// An archive gets the latest sub-blocks a little after their block.
			block, err := ask(ctx, params)
			if !isPruned(err) || params.Number+archiveLag < final || time.Now().After(caughtUp) || !wait.For(ctx, chain.SlotDuration) {
				return block, err
			}
		}
	}
}

// withinRate makes a call wait its turn for as long as a node limits our rate. The calls for the blocks ahead use up any modest one.
func withinRate(ask func(context.Context, api.BlockParams) (api.Block, error)) func(context.Context, api.BlockParams) (api.Block, error) {
	return func(ctx context.Context, params api.BlockParams) (api.Block, error) {
		for {
			block, err := ask(ctx, params)
			if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeRateLimited || !wait.For(ctx, chain.SlotDuration) {
				return block, err
			}
		}
	}
}
