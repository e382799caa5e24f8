package client

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
)

// mostProofsOpen is how many rows' proofs may be asked for at once.
const mostProofsOpen = 16

// prove checks what the nodes have said of the rows. If it fails, those that rest on a node's word become undecided.
func (r *payoutRun) prove(ctx context.Context) error {
	if rows, _ := r.paid(); rows == 0 {
		return nil
	}
	var unproven []int
	for i, result := range r.results {
		if result.State == RowAlreadyPaid || result.State == RowPaid && !r.provesRows {
			unproven = append(unproven, i)
		}
	}
	r.known.saw(chain.Final, r.known.saw(chain.Locked, 0)) // The answer must wait until the rows are final.
	proven, err := r.ProvenRecord(ctx, r.stateKey())
	if IsForbidden(err) {
		err = r.proveEach(ctx, unproven)
	} else if err == nil {
		err = r.checkState(&proven)
	}
	if err == nil {
		return nil
	}
	for _, i := range unproven {
		r.results[i].State = RowUndecided
	}
	return fmt.Errorf("proving it: %w", err)
}

// checkState compares the payout's record with the run's results.
func (r *payoutRun) checkState(found *api.Records) error {
	rows, total := r.paid()
	record, _ := found.Find(r.stateKey())
	if state := chain.ReadPayoutState(&record); int(state.Rows) != rows || state.Total != total {
		return fmt.Errorf("the chain has %d paid rows for %v, but this run knows of %d for %v", state.Rows, state.Total, rows, total)
	}
	return nil
}

// proveEach is for nodes that withhold proofs of records. A row's id stands for all its terms.
func (r *payoutRun) proveEach(ctx context.Context, rows []int) error {
	var pruned atomic.Bool
	proofs, proving := errgroup.WithContext(ctx)
	proofs.SetLimit(mostProofsOpen)
	for _, i := range rows {
		proofs.Go(func() error {
			_, err := r.await(proving, r.results[i].ID, chain.Locked, retry.AskThoseInReach)
			if r.results[i].State == RowAlreadyPaid && hasCode(err, api.CodePruned) {
				pruned.Store(true)
				return nil
			}
			return err
		})
	}
	if err := proofs.Wait(); err != nil {
		return err
	}
	if pruned.Load() {
		return r.confirmState(ctx, min(2, len(r.nodes.links)))
	}
	return r.confirmState(ctx, 1)
}

// confirmState fails unless so many nodes have a final record of the payout that fits the run's results.
func (r *payoutRun) confirmState(ctx context.Context, nodes int) (failure error) {
	const laps = 3
	agreed, first := map[int]bool{}, r.nodes.tour().Node
	for turn := range laps * len(r.nodes.links) {
		node := (first + turn) % len(r.nodes.links)
		if err := r.checkStateAt(ctx, node); err != nil {
			failure = err
		} else if agreed[node] = true; len(agreed) == nodes {
			return nil
		}
	}
	return fmt.Errorf("it takes the word of %d of the nodes, and has that of %d: %w", nodes, len(agreed), failure)
}

func (r *payoutRun) checkStateAt(ctx context.Context, node int) error {
	l, err := r.nodes.link(ctx, node)
	if err != nil {
		return err
	}
	params := api.RecordsParams{Keys: []chain.RecordKey{r.stateKey()}, Level: chain.Final, NotBefore: r.known.saw(chain.Final, 0)}
	if params, err = r.nodes.recordsQuestion(ctx, l, params); err != nil {
		return err
	}
	var found api.Records
	if err := r.nodes.followUp(ctx, l, 2*briefly, api.MethodRecords, params, &found); err != nil {
		return err
	} else if found.AsOf.Stale {
		return ErrStale
	}
	return r.checkState(&found)
}
