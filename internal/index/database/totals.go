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
			refund = "0" // A paid refund has only its own row.
		} else if side == Payer {
			amount = "CASE WHEN act IS NULL THEN COALESCE(spent, amount) ELSE NULLIF(amount, 0) END" // A freeze is no payment.
		}
		rows = append(rows, "SELECT "+in.key+" AS account_key, "+in.account+" AS account, time_ms, "+refund+" AS refund, "+amount+" AS amount FROM "+in.table+
			" WHERE "+in.only+" AND outcome = 'paid' AND "+amount+" IS NOT NULL AND "+oneOf(s, in.key, keys)+
			" AND position >= "+s.arg(int64(within.From))+" AND position < "+s.arg(int64(within.To)))
	}
	text := "SELECT account_key, account, time_ms / 900000, refund, " + tallyColumns + " FROM (" + strings.Join(rows, " UNION ALL ") + ") moved GROUP BY 1, 2, 3, 4"
	return collect(ctx, from, fieldsOfSubtotal, text, s.args...)
}

// A calendar adds up quarters of an hour for days, each of which runs from one of the midnights to the next.
type calendar struct {
	midnights []time.Time
	totals    []api.DayTotals
}

func (v *View) newCalendar(midnights []time.Time) calendar {
	c := calendar{midnights, make([]api.DayTotals, len(midnights)-1)}
	for i := range c.totals {
		c.totals[i].Date, c.totals[i].Complete = midnights[i].Format(time.DateOnly), v.Since <= c.at(i) && c.at(i+1) <= v.FinalTime
	}
	return c
}

func (c calendar) at(i int) api.Timestamp { return api.Timestamp(c.midnights[i].UnixMilli()) }

func (c calendar) add(quarter int64, side Side, isRefund bool, t tally) {
	i := sort.Search(len(c.midnights), func(i int) bool { return int64(c.at(i)) > quarter*quarterMS }) - 1
	if i < 0 || i == len(c.totals) {
		return
	}
	all, refunds := &c.totals[i].In, &c.totals[i].RefundsIn
	if side == Payer {
		all, refunds = &c.totals[i].Out, &c.totals[i].RefundsOut
	}
	if t.addTo(all); isRefund {
		t.addTo(refunds)
	}
}

// DailyTotals adds up an account's final payments. Each day runs from one of the midnights to the next.
func (v *View) DailyTotals(ctx context.Context, account chain.Address, midnights []time.Time) ([]api.DayTotals, error) {
	days := v.newCalendar(midnights)
	span, err := v.Between(ctx, days.at(0), days.at(len(days.totals)))
	if err != nil {
		return nil, err
	}
	span = span.Within(v.AtLevel(chain.Final))
	keys := v.segments.keys(hashOf(&account, ""), span)
	for _, side := range []Side{Payee, Payer} {
		subtotals, err := v.subtotals(ctx, side, keys, keys, span)
		if err != nil {
			return nil, err
		}
		for _, s := range subtotals {
			if s.account == account {
				days.add(s.quarter, side, s.refund == 1, s.tally)
			}
		}
	}
	return days.totals, nil
}

// subtotals covers some keys in a span. For those among mayBeSaved it may cover their whole segments. Other accounts may have the same keys.
func (v *View) subtotals(ctx context.Context, side Side, keys, mayBeSaved []int64, span Span) ([]subtotal, error) {
	unfinished := v.segments.of(v.Final + 1).key(0) // A view of only what is sealed can end within a saved segment.
	mayBeSaved = slices.DeleteFunc(slices.Clone(mayBeSaved), func(key int64) bool { return key >= unfinished })
	s := &statement{dialect: v.dialect}
	text := "SELECT account_key, account, quarter, refund, payments, amount_high, amount_low FROM totals WHERE " +
		oneOf(s, "account_key", mayBeSaved) + " AND side = " + s.arg(string(side))
	saved, err := collect(ctx, v.tx, fieldsOfSubtotal, text, s.args...)
	if err != nil {
		return nil, err
	}
	covered := map[int64]bool{}
	for _, s := range saved {
		covered[s.key] = true
	}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key int64) bool { return covered[key] })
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
		return db.insert(ctx, tx, "totals", []string{"account_key", "side", "account", "quarter", "refund", "payments", "amount_high", "amount_low"}, listed(rows))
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
