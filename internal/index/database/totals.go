package database

import (
	"context"
	"database/sql"
	"errors"
	"math/big"
	"slices"
	"sort"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// Keeping a running total for each account would double the writes of every payment. Instead, once a segment is final,
// its busy accounts' totals are saved. A query adds those up, and reads the few rows that other accounts have in a segment.
// Totals are kept by the quarter of an hour, because every time zone's days begin on one.
const (
	quarterMS = 15 * 60 * 1000
	// busyShare is the part of a segment's rows that makes an account busy: 128 rows in a segment of the default size.
	busyShare = 8192
)

// A tally counts and adds up payments. The amounts' upper and lower 32 bits are added separately, so that no sum overflows.
type tally struct{ count, high, low int64 }

const tallyColumns = `COUNT(*), CAST(COALESCE(SUM((amount >> 32) & 4294967295), 0) AS BIGINT), CAST(COALESCE(SUM(amount & 4294967295), 0) AS BIGINT)`

func (t tally) addTo(total *api.Total) {
	amount := new(big.Int).Lsh(big.NewInt(t.high), 32)
	total.Amount.Add(&total.Amount.Int, amount.Add(amount, big.NewInt(t.low)))
	total.Count += uint64(t.count)
}

// A subtotal is a row of the table totals, without its side.
type subtotal struct {
	key             int64
	account         chain.Address
	quarter, refund int64
	tally
}

func fieldsOfSubtotal(s *subtotal) []any {
	return []any{&s.key, bytesInto(s.account[:]), &s.quarter, &s.refund, &s.count, &s.high, &s.low}
}

// addUp computes the subtotals of the paid payments that have one of the keys on a side, and lie in the span.
func addUp(ctx context.Context, from querier, s *statement, side Side, keys []int64, within Span) ([]subtotal, error) {
	var rows []string
	for _, in := range side.sources() {
		refund, amount := "is_refund", "amount"
		if in.table != "payments" {
			refund = "0" // A refund has no details.
		} else if side == Payer {
			amount = "COALESCE(spent, amount)"
		}
		rows = append(rows, "SELECT "+in.key+" AS account_key, "+in.account+" AS account, time_ms, "+refund+" AS refund, "+amount+" AS amount FROM "+in.table+
			" WHERE "+in.only+" AND outcome = 'paid' AND amount IS NOT NULL AND "+oneOf(s, in.key, keys)+
			" AND position >= "+s.arg(int64(within.From))+" AND position < "+s.arg(int64(within.To)))
	}
	text := "SELECT account_key, account, time_ms / 900000, refund, " + tallyColumns + " FROM (" + strings.Join(rows, " UNION ALL ") + ") moved GROUP BY 1, 2, 3, 4"
	return collect(ctx, from, fieldsOfSubtotal, text, s.args...)
}

// DailyTotals adds up an account's final payments. Each day runs from one of the midnights to the next.
func (v *View) DailyTotals(ctx context.Context, account chain.Address, midnights []time.Time) ([]api.DayTotals, error) {
	days := make([]api.DayTotals, len(midnights)-1)
	at := func(i int) api.Timestamp { return api.Timestamp(midnights[i].UnixMilli()) }
	for i := range days {
		days[i].Date, days[i].Complete = midnights[i].Format(time.DateOnly), v.Since <= at(i) && at(i+1) <= v.FinalTime
	}
	span, err := v.Between(ctx, at(0), at(len(days)))
	if err != nil {
		return nil, err
	}
	for _, side := range []Side{Payee, Payer} {
		subtotals, err := v.subtotals(ctx, account, side, span.Within(v.AtLevel(chain.Final)))
		if err != nil {
			return nil, err
		}
		for _, s := range subtotals {
			i := sort.Search(len(midnights), func(i int) bool { return int64(at(i)) > s.quarter*quarterMS }) - 1
			if s.account != account || i < 0 || i == len(days) {
				continue
			}
			all, refunds := &days[i].In, &days[i].RefundsIn
			if side == Payer {
				all, refunds = &days[i].Out, &days[i].RefundsOut
			}
			if s.addTo(all); s.refund == 1 {
				s.addTo(refunds)
			}
		}
	}
	return days, nil
}

// subtotals covers at least the span. It may also return some of other times, and of accounts whose key is the same.
func (v *View) subtotals(ctx context.Context, account chain.Address, side Side, span Span) ([]subtotal, error) {
	keys, s := v.segments.keys(hashOf(&account, ""), span), &statement{dialect: v.dialect}
	text := "SELECT account_key, account, quarter, refund, payments, amount_high, amount_low FROM totals WHERE " +
		oneOf(s, "account_key", keys) + " AND side = " + s.arg(string(side))
	saved, err := collect(ctx, v.tx, fieldsOfSubtotal, text, s.args...)
	if err != nil {
		return nil, err
	}
	covered := map[int64]bool{}
	for _, s := range saved {
		covered[s.key] = true
	}
	keys = slices.DeleteFunc(keys, func(key int64) bool { return covered[key] })
	rest, err := addUp(ctx, v.tx, &statement{dialect: v.dialect}, side, keys, span)
	return append(saved, rest...), err
}

// SaveTotals saves the busy accounts' totals for one final segment that lacks them, and reports whether there was one.
// It only makes DailyTotals faster: the answers are the same without it.
func (db *DB) SaveTotals(ctx context.Context) (saved bool, err error) {
	progress, err := loadProgress(ctx, db.reads)
	if err != nil {
		return false, err
	}
	all, err := loadSegments(ctx, db.reads)
	if err != nil {
		return false, err
	}
	i := slices.IndexFunc(all, func(s segment) bool { return !s.totalled })
	if i < 0 || i+1 == len(all) || all[i+1].firstSeq > progress.Final+1 {
		return false, nil
	}
	var rows [][]any
	for _, side := range []Side{Payee, Payer} {
		if rows, err = db.appendBusyTotals(ctx, rows, side, all[i], all[i+1]); err != nil {
			return false, err
		}
	}
	return true, db.update(ctx, func(tx transaction) error {
		if err := checkFinal(ctx, tx, all[i], all[i+1]); err != nil {
			return err
		}
		if changed, err := execCount(ctx, tx, "UPDATE segments SET totalled = 1 WHERE number = $1 AND totalled = 0", all[i].number); changed == 0 {
			return err
		}
		return db.insert(ctx, tx, "totals", []string{"account_key", "side", "account", "quarter", "refund", "payments", "amount_high", "amount_low"}, rows)
	})
}

// checkFinal makes sure that a segment is still whole and final, and has the same bounds. A restore may have come between two transactions.
func checkFinal(ctx context.Context, from querier, in, next segment) error {
	err := from.QueryRowContext(ctx, `SELECT 1 FROM segments a, segments b, progress
		WHERE a.number = $1 AND a.first_seq = $2 AND b.number = $3 AND b.first_seq = $4 AND b.first_seq <= final_seq + 1`,
		in.number, in.firstSeq, next.number, next.firstSeq).Scan(new(int))
	if errors.Is(err, sql.ErrNoRows) {
		return ErrOvertaken
	}
	return err
}

// appendBusyTotals reads one side's totals from one snapshot.
func (db *DB) appendBusyTotals(ctx context.Context, rows [][]any, side Side, in, next segment) ([][]any, error) {
	tx, err := db.begin(ctx, db.reads, snapshot)
	if err != nil {
		return nil, err
	}
	defer func() { _ = tx.Rollback() }()
	if err := checkFinal(ctx, tx, in, next); err != nil {
		return nil, err
	}
	var busy []int64
	for _, from := range side.sources() {
		keys, err := collect(ctx, tx, func(key *int64) []any { return []any{key} },
			"SELECT "+from.key+" FROM "+from.table+" WHERE "+from.only+" AND "+from.key+" >= $1 AND "+from.key+" < $2 GROUP BY 1 HAVING COUNT(*) >= $3",
			in.key(0), next.key(0), max(db.segmentRows/busyShare, 2))
		if err != nil {
			return nil, err
		}
		busy = append(busy, keys...)
	}
	subtotals, err := addUp(ctx, tx, &statement{dialect: db.dialect}, side, busy, Span{PositionOf(in.firstSeq, 0), PositionOf(next.firstSeq, 0)})
	for _, s := range subtotals {
		rows = append(rows, []any{s.key, string(side), s.account[:], s.quarter, s.refund, s.count, s.high, s.low})
	}
	return rows, err
}
