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
	if err = cmp.Or(err, r.proveEach(ctx, r.askLedger)); err == nil {
		return nil
	}
	return r.doubtUnproven(err)
}

func (r *payoutRun) doubtUnproven(err error) error {
	for _, i := range r.unproven() {
		r.results[i].State = RowUndecided
	}
	if SafeToPayAfresh(err) { // That holds of one row, and not of the whole.
		err = errors.New("a row " + err.Error())
	}
	return fmt.Errorf("proving it: %w", err)
}

// proveIDs follows the proof of all rows at once, which does not say by which purchases they were paid: a node may have called
// this run's decline paid. It drops the ids that it cannot confirm. The rows are paid all the same.
func (r *payoutRun) proveIDs(ctx context.Context) {
	if rows := r.unproven(); len(rows) > mostRowsProven {
		_ = r.confirmByRecords(ctx, rows)
		for _, i := range r.unproven() {
			if r.results[i].State == RowAlreadyPaid { // Old receipts are not worth a proof each.
				r.proven[i], r.results[i].ID = true, chain.ID{}
			}
		}
	}
	_ = r.proveEach(ctx, r.confirmByRecords)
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

// proveEach proves rows by their receipts, since a row's id stands for all its terms. Once one is pruned, it proves other runs'
// rows by their records: asking every node for each receipt would wait as often for one that is silent.
// It leaves them to another way if they are many, or if the nodes withhold those proofs.
func (r *payoutRun) proveEach(ctx context.Context, otherwise func(context.Context, []int) error) error {
	if others := slices.DeleteFunc(r.unproven(), func(i int) bool { return r.results[i].State != RowAlreadyPaid }); len(others) > mostRowsProven {
		_ = otherwise(ctx, others) // What it fails to confirm is left to the proofs.
	}
	proofs, proving := errgroup.WithContext(ctx)
	proofs.SetLimit(mostProofsOpen)
	var pruned, withheld atomic.Bool
	for _, i := range r.unproven() {
		proofs.Go(func() (err error) {
			if proving.Err() == nil && (!pruned.Load() || r.results[i].State != RowAlreadyPaid) {
				err = r.proveRow(proving, i)
			}
			if err == nil && !r.proven[i] && proving.Err() == nil && !withheld.Load() {
				pruned.Store(true)
				ids, failure := r.paymentsOf(proving, []int{i}, r.provenRecord)
				withheld.CompareAndSwap(false, failure != nil)
				r.proven[i] = failure == nil && ids[i] == r.results[i].ID
			}
			return err
		})
	}
	if err := cmp.Or(proofs.Wait(), ctx.Err()); err != nil {
		return err
	}
	return otherwise(ctx, r.unproven())
}

func (r *payoutRun) provenRecord(ctx context.Context, _ chain.Address, keys []chain.RecordKey) (api.Records, error) {
	r.expectFinal()
	return r.ProvenRecord(ctx, keys[0])
}

// askLedger sends rows again that a node calls paid, for a proven decline. Their plan counts no paid rows,
// so if the node has lied, they are paid only where they cannot repeat a row of another list.
func (r *payoutRun) askLedger(ctx context.Context, rows []int) error {
	r.askedLedger = r.askedLedger || len(rows) > 0
	due := func(i int) bool { _, listed := slices.BinarySearch(rows, i); return listed }
	return r.sendAll(ctx, due, func(ctx context.Context, i int) error {
		p, err := r.pursueRow(ctx, i, chain.PayoutPlan{List: r.planned.List})
		if err == nil {
			_, err = p.reach(ctx, chain.Final)
		}
		if decline, ok := errors.AsType[*DeclinedError](err); ok && decline.Receipt.Reason == chain.AlreadyPaid {
			r.proven[i], r.results[i] = true, RowResult{State: RowAlreadyPaid}
		} else if err != nil {
			return &RowError{i, fmt.Errorf("%w, although a node calls it paid", err)}
		} else {
			r.proven[i] = true
			r.note(i, RowResult{State: RowPaid, ID: p.id})
		}
		return nil
	})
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

// confirmByRecords checks rows against the records on which two nodes agree. That is only good for a dry run, and for the ids of rows that are proven to be paid.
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
			r.results[i].Unproven, r.results[i].IDUnproven = r.DryRun, !r.DryRun
		}
		r.noteCheck()
	}
	return nil
}
