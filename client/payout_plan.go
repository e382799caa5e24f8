package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// The reasons for which [Client.PayOut] refuses a whole payout.
var (
	// ErrPayoutClosed means that the id's date is over [chain.PayoutLifetime] ago, or for a payout from before version 5, its first row. It can never pay again.
	ErrPayoutClosed = errors.New("the payout is closed")
	// ErrPayoutChanged means that rows were paid under the id which the nodes do not find among these, so one of these may be the same payment again.
	// That has no proof: the nodes could be hiding them.
	ErrPayoutChanged = errors.New("the nodes do not find all the rows that were paid under this id among these")
	// ErrPayoutFunds means that the account is frozen, or cannot afford the rows and the reserve for their records.
	ErrPayoutFunds = errors.New("the payer has too little")
)

// A RowError says what is wrong with one row of a payout. Row counts from zero.
type RowError struct {
	Row int
	Err error
}

func (e *RowError) Error() string { return fmt.Sprintf("row %d: %v", e.Row+1, e.Err) }

func (e *RowError) Unwrap() error { return e.Err }

// plan finds the rows that are paid, and checks that the rest can be. Another run may be paying meanwhile, so the order
// of its reads matters: the means cover every row that is unpaid later, and every row that the state counts is found later.
func (r *payoutRun) plan(ctx context.Context) error {
	if err := r.check(); err != nil {
		return err
	} else if err := r.cleanID(ctx); err != nil {
		return err
	}
	r.names, r.results = r.nameRows(r.key.Account()), slices.Repeat([]RowResult{{State: RowUnpaid}}, len(r.Rows))
	r.proven = make([]bool, len(r.Rows))
	means, err := r.meansOf(ctx, r.key)
	if err != nil {
		return err
	}
	state, err := r.recallEarlierRuns(ctx)
	if err == nil && state.Rows == 0 {
		err = r.checkDate(ctx)
	}
	if err == nil {
		err = means.cover(r.Rows, r.results)
	}
	if err == nil && !r.DryRun {
		err = r.nameList(ctx)
	}
	if err != nil || !r.DryRun && state.List == r.planned.List {
		return err
	}
	// The count lets this list take over from another. One that is too high could get a changed row paid again.
	found, _ := r.paid()
	r.planned.Found = uint32(found)
	if r.DryRun {
		return r.proveEach(ctx, r.confirmByRecords)
	}
	return r.proveEach(ctx, r.askLedger)
}

func (p *Payout) check() error {
	switch {
	case chain.CleanPayoutName(p.ID) == "":
		return errors.New("a payout needs an id")
	case len(p.Rows) == 0:
		return errors.New("the payout has no rows")
	case p.Rate < 0:
		return errors.New("a payout's rate must be above zero")
	}
	var total chain.Amount
	for i, row := range p.Rows {
		if err := checkTerms(row.Payee, row.Amount, row.Reference); err != nil {
			return &RowError{i, err}
		}
		if total += row.Amount; total < row.Amount {
			return fmt.Errorf("%w: the rows add up to more than all the money there is", ErrPayoutFunds)
		}
	}
	return nil
}

func (p *Payout) nameRows(payer chain.Address) []chain.PayoutRow {
	id, names, seen := chain.PayoutNamed(p.ID), make([]chain.PayoutRow, len(p.Rows)), map[PayoutRow]uint32{}
	day := chain.PayoutDayOf(p.ID)
	for i, row := range p.Rows {
		names[i] = chain.PayoutRow{Payout: id, Day: day, Payer: payer, Payee: row.Payee, Amount: row.Amount, Reference: row.Reference, Rank: seen[row]}
		seen[row]++
	}
	return names
}

func (r *payoutRun) stateKey() chain.RecordKey { return r.names[0].Payout.RecordKey(r.names[0].Payer) }

// recallAtOneNode finds the paid rows, or refuses the payout, on one node's word.
func (r *payoutRun) recallAtOneNode(ctx context.Context) (state chain.PayoutState, _ error) {
	found, err := r.Records(ctx, chain.Locked, r.stateKey())
	record, begun := found.Find(r.stateKey())
	if err != nil {
		return state, err
	} else if !begun {
		return state, r.checkNewID(ctx)
	}
	state = chain.ReadPayoutState(&record)
	now, err := r.Time(ctx)
	if err != nil {
		return state, err
	} else if !now.Before(state.Closes.Time()) {
		return state, closedPayout(state)
	}
	return state, r.recallRows(ctx, state, r.lockedRecords)
}

var errMorePaid = errors.New("more rows are paid")

// confirmUnpaid returns errMorePaid if two nodes count more paid rows than the run has found.
// Their counts need not be equal, since another run may be paying.
func (r *payoutRun) confirmUnpaid(ctx context.Context) error {
	paid, _ := r.paid()
	if paid == len(r.Rows) {
		return nil
	}
	more, alone, err := r.agreedThat(ctx, r.stateKey(), func(record chain.Record) bool { return int(chain.ReadPayoutState(&record).Rows) > paid })
	if r.hasOneWitness = alone; err != nil {
		return fmt.Errorf("checking that rows are unpaid: %w", err)
	} else if more {
		return errMorePaid
	}
	return nil
}

// recallEarlierRuns neither refuses a payout nor lets a dry run call rows unpaid on one node's word, since both invite paying in another way.
// In a real run, the ledger declines a paid row that was hidden.
func (r *payoutRun) recallEarlierRuns(ctx context.Context) (chain.PayoutState, error) {
	state, doubt := r.recallAtOneNode(ctx)
	if doubt == nil && r.DryRun {
		doubt = r.confirmUnpaid(ctx)
	}
	if !errors.Is(doubt, ErrPayoutClosed) && !errors.Is(doubt, ErrPayoutChanged) && !errors.Is(doubt, errMorePaid) {
		return state, doubt
	}
	found, err := r.confirmedRecord(ctx, r.stateKey())
	record, begun := found.Find(r.stateKey())
	if !begun {
		return state, fmt.Errorf("one node says that %s: %w", doubt.Error(), cmp.Or(err, ErrNoRecord))
	}
	state = chain.ReadPayoutState(&record)
	closed := found.Proof != nil && !found.Proof.Headers[0].Slot.Start().Before(state.Closes.Time())
	if !closed {
		now, err := r.time.provenNow(ctx)
		if err != nil {
			return state, fmt.Errorf("checking the chain's time: %w", err)
		}
		closed = !now.Before(state.Closes.Time())
	}
	if closed {
		return state, closedPayout(state)
	}
	return state, r.recallRows(ctx, state, r.agreedRecords)
}

func closedPayout(state chain.PayoutState) error {
	return fmt.Errorf("%w: it ended on %s and paid %d rows for %v, but the chain no longer knows which", ErrPayoutClosed,
		state.Closes.Time().Format(time.DateOnly), state.Rows, state.Total)
}

// recallRows fails unless all the rows that the state counts are among this run's.
func (r *payoutRun) recallRows(ctx context.Context, state chain.PayoutState, read rowReader) error {
	if err := r.recall(ctx, 0, len(r.Rows), read); err != nil {
		return err
	}
	if rows, total := r.paid(); rows < int(state.Rows) {
		return fmt.Errorf("%w: %d paid rows, for %v, are missing or have another address, amount or reference, or the nodes hide them", ErrPayoutChanged, int(state.Rows)-rows, state.Total-total)
	}
	return nil
}

func (r *payoutRun) checkNewID(ctx context.Context) error {
	keyOf := func(id string) chain.RecordKey { return chain.PayoutNamed(id).RecordKey(r.key.Account()) }
	var keys []chain.RecordKey
	for _, form := range formsOf(r.ID)[1:] { // Another run may begin under the id itself meanwhile.
		keys = append(keys, keyOf(form))
	}
	found, err := r.Records(ctx, chain.Locked, keys...)
	if err != nil {
		return err
	}
	return checkNewName(r.ID, func(id string) bool { _, used := found.Find(keyOf(id)); return used })
}

// A rowReader returns the records of some of an account's rows.
type rowReader func(ctx context.Context, owner chain.Address, keys []chain.RecordKey) (api.Records, error)

func (r *payoutRun) lockedRecords(ctx context.Context, owner chain.Address, keys []chain.RecordKey) (api.Records, error) {
	return r.recordsOf(ctx, owner, chain.Locked, keys)
}

// recall notes which of a range of rows other runs have paid.
func (r *payoutRun) recall(ctx context.Context, from, to int, read rowReader) error {
	var open []int
	for i := from; i < to; i++ {
		if r.results[i].isOpen() {
			open = append(open, i)
		}
	}
	ids, err := r.paymentsOf(ctx, open, read)
	for _, i := range open {
		if id, paid := ids[i]; paid {
			r.note(i, RowResult{State: RowAlreadyPaid, ID: id})
		}
	}
	return err
}

// paymentsOf returns the ids of the purchases that have paid any of some rows.
func (r *payoutRun) paymentsOf(ctx context.Context, rows []int, read rowReader) (map[int]chain.ID, error) {
	keys, rowOf, ids := make([]chain.RecordKey, 0, len(rows)), map[chain.RecordKey]int{}, map[int]chain.ID{}
	for _, i := range rows {
		key := r.names[i].RecordKey()
		keys, rowOf[key] = append(keys, key), i
	}
	found, err := read(ctx, r.key.Account(), keys)
	if err != nil {
		return nil, err
	}
	for _, record := range found.Records {
		i, asked := rowOf[record.Key]
		if !asked {
			return nil, fmt.Errorf("%w: the node gave a record that was not asked for", chain.ErrProof)
		}
		purchase, err := r.names[i].PurchaseIn(&record)
		if err != nil {
			return nil, &RowError{i, err}
		}
		ids[i] = purchase.ID(r.chainOfRow(purchase.Expiry))
	}
	return ids, nil
}

// chainOfRow tells by a paid row's expiry which chain it was signed for: this one, or one that it goes on from.
func (r *payoutRun) chainOfRow(expiry chain.Expiry) chain.Hash {
	id := r.Network().ID
	for _, parent := range r.Parents() {
		if expiry <= chain.ExpiryAt(parent.Base.Slot.Start().Add(time.Second+chain.DefaultLifetime)) {
			id = parent.ChainID
		}
	}
	return id
}
