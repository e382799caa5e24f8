package verify

import (
	"context"
	"errors"
	"fmt"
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

// paymentsInOneAnswer is the most that are asked for together, in a version whose partial blocks can hold more. Earlier versions' nodes may know no other way.
const paymentsInOneAnswer = 1 << 16

type asker = func(context.Context, api.BlockParams) (api.Block, error)

// Remote returns a Source.Block that asks nodes whose chain is final up to a block. It takes only the sub-blocks that they hold themselves.
func Remote(ask asker, final uint64) asker {
	ask = withinRate(ask)
	room, caughtUp := semaphore.NewWeighted(paymentsAtOnce), time.Now().Add(replica.ArchiveLag)
	return func(ctx context.Context, params api.BlockParams) (api.Block, error) {
		outline, err := ask(ctx, api.BlockParams{Number: params.Number})
		if err != nil || !params.Receipts && !params.SubBlocks {
			return outline, err
		}
		var payments int64
		for _, partial := range outline.Partials {
			payments += int64(partial.Header.Count)
		}
		fetch := ask
		if payments > paymentsInOneAnswer && chain.Protocol(outline.Partials[0].Header.Version).Rules().PartialPayments > paymentsInOneAnswer {
			fetch = inPieces(ask, outline)
		}
		payments = min(payments, paymentsAtOnce)
		if err := room.Acquire(ctx, payments); err != nil {
			return api.Block{}, err
		}
		defer room.Release(payments)
		for params.Local = params.SubBlocks; ; {
			// An archive gets the latest sub-blocks a little after their block.
			block, err := fetch(ctx, params)
			if !isPruned(err) || params.Number+archiveLag < final || time.Now().After(caughtUp) || !wait.For(ctx, chain.SlotDuration) {
				return block, err
			}
		}
	}
}

// inPieces fills a block's outline with one call for each partial block's receipts, and one for its sub-blocks.
func inPieces(ask asker, outline api.Block) asker {
	return func(ctx context.Context, params api.BlockParams) (api.Block, error) {
		for i := range outline.Partials {
			ours := &outline.Partials[i]
			for _, piece := range []api.BlockParams{{Receipts: params.Receipts}, {SubBlocks: params.SubBlocks, Local: params.Local}} {
				if !piece.Receipts && !piece.SubBlocks {
					continue
				}
				piece.Number, piece.Part = outline.Number, ours.Header.Part
				answer, err := ask(ctx, piece)
				switch {
				case err != nil:
					return api.Block{}, err
				case i >= len(answer.Partials):
					return api.Block{}, fmt.Errorf("a node has given only %d of the block's partial blocks", len(answer.Partials))
				case piece.Receipts:
					ours.Receipts = answer.Partials[i].Receipts
				default:
					ours.Marks, ours.SubBlocks = answer.Partials[i].Marks, answer.Partials[i].SubBlocks
				}
			}
		}
		return outline, nil
	}
}

// withinRate makes a call wait its turn for as long as a node limits our rate. The calls for the blocks ahead use up any modest one.
func withinRate(ask asker) asker {
	return func(ctx context.Context, params api.BlockParams) (api.Block, error) {
		for {
			block, err := ask(ctx, params)
			if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeRateLimited || !wait.For(ctx, chain.SlotDuration) {
				return block, err
			}
		}
	}
}
