package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
)

const (
	// mostProofsOpen is how many rows' proofs may be asked for at once.
	mostProofsOpen = 16
	// mostRowsProven is how many rows of other runs are worth a proof each. An old one costs 50 calls of a node's rate.
	mostRowsProven = 256
	// rowsPerCheck is how many rows are confirmed between two reports of progress.
	rowsPerCheck = 16 * api.MaxRecordKeys
	// proofPatience ends the wait for the receipt of a row that is said to be paid. An invented one stays pending until its expiry.
	proofPatience = 20 * time.Second
)

// prove checks what the nodes have said of the rows. Those that still rest on one node's word become undecided.
func (r *payoutRun) prove(ctx context.Context) error {
	rows, total := r.paid()
	if rows == 0 {
		return nil
	}
	state, proven, err := r.finalState(ctx)
	if err == nil && (int(state.Rows) != rows || state.Total != total) {
		err = fmt.Errorf("the chain has %d paid rows for %v, but this run knows of %d for %v", state.Rows, state.Total, rows, total)
	}
	for i := range r.results {
		if int(state.Rows) > rows && r.results[i].State == RowUnpaid { // Another run may have paid it.
			r.results[i].State = RowUndecided
		}
	}
	// All paid rows belong to the state's list. If that is this run's, and its other rows are declined, their number tells which they are.
	inDoubt := func(result RowResult) bool { return !result.State.IsPaid() && result.State != RowDeclined }
	if err == nil && proven && state.List == r.planned.List && !slices.ContainsFunc(r.results, inDoubt) {
		r.proveIDs(ctx)
		return nil
	}
	if err = cmp.Or(err, r.proveEach(ctx)); err == nil {
		return nil
	}
	for _, i := range r.unproven() {
		r.results[i].State = RowUndecided
	}
	return fmt.Errorf("proving it: %w", err)
}

// proveIDs follows the proof of all rows at once, which does not say by which purchases other runs paid. It drops the ids that it cannot confirm.
func (r *payoutRun) proveIDs(ctx context.Context) {
	for _, i := range r.unproven() {
		r.proven[i] = r.results[i].State == RowPaid
	}
	if others := r.unproven(); len(others) > mostRowsProven {
		_ = r.confirmByRecords(ctx, others) // The rows are paid all the same.
	} else {
		_ = r.proveEach(ctx)
	}
	for _, i := range r.unproven() {
		r.results[i].ID = chain.ID{}
	}
}

func (r *payoutRun) finalState(ctx context.Context) (_ chain.PayoutState, proven bool, _ error) {
	r.expectFinal()
	found, err := r.ProvenRecord(ctx, r.stateKey())
	if IsForbidden(err) {
		found, err = r.Records(ctx, chain.Final, r.stateKey())
	}
	record, _ := found.Find(r.stateKey())
	return chain.ReadPayoutState(&record), found.Proof != nil, err
}

// unproven returns the rows that are paid only by one node's word.
func (r *payoutRun) unproven() (rows []int) {
	for i, result := range r.results {
		if result.State.IsPaid() && !r.proven[i] {
			rows = append(rows, i)
		}
	}
	return rows
}

// proveEach proves rows by their receipts. A row's id stands for all its terms.
// Once one is pruned, two nodes are needed anyway, so they confirm the rest of other runs' rows. Asking every node
// for each of those would wait as often for one that is silent.
func (r *payoutRun) proveEach(ctx context.Context) error {
	if others := slices.DeleteFunc(r.unproven(), func(i int) bool { return r.results[i].State != RowAlreadyPaid }); len(others) > mostRowsProven {
		_ = r.confirmByRecords(ctx, others) // What it fails to confirm is left to the proofs.
	}
	proofs, proving := errgroup.WithContext(ctx)
	proofs.SetLimit(mostProofsOpen)
	var pruned atomic.Bool
	for _, i := range r.unproven() {
		if proving.Err() != nil || pruned.Load() && r.results[i].State == RowAlreadyPaid {
			continue
		}
		proofs.Go(func() error {
			err := r.proveRow(proving, i)
			pruned.CompareAndSwap(false, err == nil && !r.proven[i])
			return err
		})
	}
	if err := cmp.Or(proofs.Wait(), ctx.Err()); err != nil {
		return err
	}
	return r.confirmByRecords(ctx, r.unproven())
}

// proveRow leaves another run's row unproven if its receipt is pruned.
func (r *payoutRun) proveRow(ctx context.Context, i int) error {
	patient, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	_, err := r.await(patient, r.results[i].ID, chain.Locked, retry.AskThoseInReach)
	if r.proven[i] = err == nil; err == nil || r.results[i].State == RowAlreadyPaid && hasCode(err, api.CodePruned) {
		r.noteCheck()
		return nil
	}
	return cmp.Or(ctx.Err(), r.known.stopped(), errors.New((&RowError{i, err}).Error()+", although a node calls it paid"))
}

func (r *payoutRun) noteCheck() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.OnCheck != nil {
		r.OnCheck()
	}
}

// confirmByRecords checks rows against the records on which two nodes agree.
func (r *payoutRun) confirmByRecords(ctx context.Context, rows []int) error {
	for some := range slices.Chunk(rows, rowsPerCheck) {
		ids, err := r.paymentsOf(ctx, some, r.agreedRecords)
		if err != nil {
			return err
		}
		for _, i := range some {
			if r.proven[i] = ids[i] == r.results[i].ID; !r.proven[i] {
				return fmt.Errorf("%w: only one node calls row %d paid", chain.ErrProof, i+1)
			}
		}
		r.noteCheck()
	}
	return nil
}
