package client

import (
	"context"
	"fmt"
	"math"

	"kestrel/chain"
)

// A payer's means are all on its side that could stop a payout halfway.
type means struct {
	balance, reserve, unit chain.Amount
	standing               chain.Standing
	keys                   Keys
	// key is the one that signs. It has no rights if the account lacks it.
	key chain.AccountKey
	now chain.Expiry
	// allRecords is the size of all accounts' records, or zero if the node does not tell.
	allRecords uint64
	limit      chain.RecordLimit
}

func (c *Client) meansOf(ctx context.Context, signer Signer) (m means, _ error) {
	account := signer.Account()
	balance, err := c.Balance(ctx, account, chain.Locked)
	if err != nil {
		return m, err
	}
	if m.standing, err = c.Standing(ctx, account, chain.Locked); err != nil {
		return m, err
	}
	if m.keys, err = c.Keys(ctx, account, chain.Locked); err != nil {
		return m, err
	}
	m.key = chain.RootKey(account) // Only the ledger can judge a signer that hides its key.
	if key, known := keyOf(signer); known {
		m.key, _ = m.keys.Find(key)
	}
	state, err := c.Governance(ctx)
	if err != nil {
		return m, err
	}
	now, err := c.Time(ctx)
	m.balance, m.reserve, m.now = balance.Balance, state.Governance.Reserve, chain.SlotAt(now).Second()
	m.unit, m.allRecords, m.limit = state.Governance.Unit, state.RecordsSize, state.Governance.RecordLimit
	return m, err
}

// cover returns why the unpaid rows cannot all be paid, or nil.
func (m means) cover(rows []PayoutRow, results []RowResult) error {
	count, due := 0, chain.Amount(0)
	for i, row := range rows {
		if results[i].State != RowUnpaid {
			continue
		}
		if row.Amount.Odd(m.unit) != 0 {
			return &RowError{i, fmt.Errorf("%v is not a multiple of the currency's smallest unit, %v", row.Amount, m.unit)}
		}
		if denial := m.key.Allows(chain.Part{Payee: row.Payee, Amount: row.Amount}); denial != 0 {
			return &RowError{i, &DeniedError{Reason: denial}}
		}
		count, due = count+1, due+row.Amount
	}
	switch {
	case count == 0:
		return nil
	case m.key.Rights == 0:
		return &DeniedError{Reason: chain.KeyUnknown}
	case m.key.HasExpired(m.now):
		return &DeniedError{Reason: chain.KeyExpired}
	case m.keys.Stopped:
		return &DeniedError{Reason: chain.AccountStopped}
	case m.key.Rights&chain.MayPayOut == 0:
		return &DeniedError{Reason: chain.KeyLacksRight}
	case m.key.Budget != 0 && due > m.key.Left():
		return fmt.Errorf("%w: the total to pay is %v, and %v is left", &DeniedError{Reason: chain.OverBudget}, due, m.key.Left())
	case m.standing.Flags&chain.FrozenPaying != 0:
		return fmt.Errorf("%w that it can spend: its account is frozen", ErrPayoutFunds)
	case due > m.balance:
		return fmt.Errorf("%w: the total to pay is %v, and the balance is %v", ErrPayoutFunds, due, m.balance)
	}
	return m.coverRecords(count, m.balance-due)
}

// coverRecords allows for the rows' own share in crowding the ledger.
func (m means) coverRecords(rows int, left chain.Amount) error {
	added := chain.PayoutStorage(rows)
	total := min(m.allRecords, m.limit.Bytes()) + added
	reserves := chain.ReservesFor(m.standing.Stored+added, total, m.limit)
	if m.allRecords == 0 && m.standing.Reserves > 0 { // Only those tell of a crowd.
		reserves = max(reserves, m.standing.Reserves+chain.ReservesFor(added, math.MaxUint64, m.limit))
	}
	switch {
	case total > m.limit.Bytes():
		return fmt.Errorf("%w room for %d more rows, since the network's records would pass their limit of %v", ErrPayoutFunds, rows, m.limit)
	case m.reserve == 0:
	case m.key.Budget != 0 && reserves > max(m.standing.Reserves, chain.MaxReservesByLimitedKey):
		return fmt.Errorf("%w free storage for %d more rows, and a key with a budget may use no other: sign with a key that has none", ErrPayoutFunds, rows)
	case left/m.reserve < chain.Amount(reserves):
		return fmt.Errorf("%w: the payout would leave %v, but the account must keep %v for as long as the chain remembers so many rows",
			ErrPayoutFunds, left, chain.Amount(reserves)*m.reserve)
	}
	return nil
}
