package database

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// Old payments go in two steps. DropBefore moves a horizon, behind which no list or total looks any more. Sweep then deletes the rows at leisure.

// earliestZone is where a month begins first. A horizon by its clock leaves the month whole in every time zone.
var earliestZone = time.FixedZone("", 14*60*60)

// ErrMonthAhead refuses to drop a month that has not ended.
var ErrMonthAhead = errors.New("the index has no final block of that month or a later one yet")

// DropBefore drops the payments before a month, unless that has been done. The month may be out of range, as in time.Date.
func (db *DB) DropBefore(ctx context.Context, year int, month time.Month) error {
	horizon := api.Timestamp(max(time.Date(year, month, 1, 0, 0, 0, 0, earliestZone).UnixMilli(), 0))
	p, err := db.Progress(ctx)
	if err != nil || horizon <= p.Dropped {
		return err
	} else if p.FinalTime.Time().Before(time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)) {
		return ErrMonthAhead
	}
	var hasOlder bool // If not, the index can go on saying that there was no payment.
	if err := db.reads.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM partials WHERE time_ms < $1)", int64(horizon)).Scan(&hasOlder); !hasOlder {
		return err
	}
	return db.update(ctx, func(tx transaction) error {
		if moved, err := execCount(ctx, tx, "UPDATE progress SET dropped_ms = $1, swept = 0 WHERE dropped_ms < $1 AND final_time_ms >= $1", int64(horizon)); moved == 0 {
			return err
		}
		kept, err := seqAt(ctx, tx, horizon)
		if err != nil {
			return err
		}
		all, err := loadSegments(ctx, tx)
		if err != nil {
			return err
		}
		first := all.of(kept).number
		return execAll(ctx, tx, []any{"UPDATE progress SET kept_seq = $1", kept},
			[]any{"DELETE FROM segments WHERE number < $1", first}, []any{"UPDATE segments SET first_seq = 0 WHERE number = $1", first})
	})
}

// KeepMonths drops all but the month of the latest final block, and so many before it.
func (db *DB) KeepMonths(ctx context.Context, months int) error {
	p, err := db.Progress(ctx)
	if err != nil {
		return err
	}
	year, month, _ := p.FinalTime.Time().UTC().Date()
	return db.DropBefore(ctx, year, month-time.Month(months))
}

// KnowsRequest reports whether the index would have a payment of the request, if one had been made.
func (p *Progress) KnowsRequest(request chain.Request) bool {
	return p.Began <= api.TimeOf(request.FirstSlot()) && p.Dropped <= api.TimeOf(request.Expiry.LastSlot())
}

// unneeded is the condition for the rows of payments from $1 up to $2 that no answer about the present depends on.
// Those that stay paid a request which outlived the horizon or is watched, are holds before their deadline, or have a refund, a capture or a release from $5 on.
const unneeded = `position >= $1 AND position < $2
	AND (request_key IS NULL OR NOT (request_key >= $3 AND request_key < $4 OR EXISTS (SELECT 1 FROM requests r WHERE r.request_key = payments.request_key)))
	AND (details IS NULL OR NOT EXISTS (SELECT 1 FROM holds h WHERE h.position = payments.position
		AND (h.deadline + 0, h.position) > (SELECT expired_deadline, expired_position FROM progress)))
	AND (details IS NULL OR (SELECT 1 FROM holds h WHERE h.hold = payments.id AND h.position + 0 >= $5 LIMIT 1) IS NULL)
	AND (SELECT 1 FROM payments r WHERE r.refunds = payments.id AND r.is_refund = 1 AND r.position + 0 >= $5 LIMIT 1) IS NULL`

// sweeps are the kinds of row, in the order in which they go. A hold's steps and a payment's refunds stay as long as
// it does, so whatever can still be found by its id has all of them, and nobody can capture or refund too much.
var sweeps = []string{
	"is_refund = 0 AND (details IS NULL OR " + holdOfRow + " IS NULL)",
	"is_refund = 0 AND " + isGone(holdOfRow),
	refundOfGone,
}

var refundOfGone = "is_refund + 0 = 1 AND " + isGone("payments.refunds")

const holdOfRow = "(SELECT hold FROM holds h WHERE h.position = payments.position)"

func isGone(id string) string {
	return "(SELECT 1 FROM payments o WHERE substr(o.id, 1, 12) = substr(" + id + ", 1, 12) AND o.id = " + id + " LIMIT 1) IS NULL"
}

// sweepRows returns about how many payments one transaction deletes. In SQLite the Writer waits for it.
func (db *DB) sweepRows() uint64 {
	if _, ok := db.dialect.(sqlite); ok {
		return db.segmentRows / 512
	}
	return db.segmentRows / 4
}

// Sweep deletes some of the dropped payments, and reports whether there may be more.
func (db *DB) Sweep(ctx context.Context) (more bool, err error) {
	p, err := db.Progress(ctx)
	if err != nil || p.swept >= p.keptFrom() {
		return false, err
	}
	if err := checkNothingOwed(ctx, db.reads, p.keptFrom()); err != nil {
		return false, err
	}
	err = db.update(ctx, func(tx transaction) error {
		var last Position
		err := tx.QueryRowContext(ctx, "SELECT COALESCE((SELECT position FROM payments WHERE position >= $1 ORDER BY position LIMIT 1 OFFSET $2), $3)",
			int64(p.swept), db.sweepRows(), int64(p.keptFrom())).Scan(&last)
		if err != nil {
			return err
		}
		span := Span{p.swept, min(PositionOf(last.seq()+1, 0), p.keptFrom())}
		deleted, refundable, err := p.deleteRows(ctx, tx, span)
		if err == nil {
			err = db.saveRemnants(ctx, tx, refundable)
		}
		if err != nil {
			return err
		}
		// The Writer waits from here on.
		moved, err := execCount(ctx, tx, "UPDATE progress SET swept = $1, swept_payments = swept_payments + $2 WHERE swept = $3 AND kept_seq = $4 AND dropped_ms = $5",
			int64(span.To), deleted, int64(span.From), p.keptSeq, int64(p.Dropped))
		if moved == 0 {
			return cmp.Or(err, ErrOvertaken)
		}
		return cmp.Or(checkNothingOwed(ctx, tx, p.keptFrom()), checkOriginals(ctx, tx, PositionOf(p.Locked+1, 0), refundable))
	})
	if errors.Is(err, errRefundedMeanwhile) {
		return true, nil
	}
	return true, err
}

// checkNothingOwed fails while an endpoint may yet have to be told of a payment before a position.
func checkNothingOwed(ctx context.Context, from querier, before Position) error {
	owed, err := collect(ctx, from, func(id *string) []any { return []any{id} }, "SELECT id FROM "+endpointTables+
		" WHERE owed_to IS NULL OR owed_from < owed_to AND owed_from < $1 OR (SELECT 1 FROM missed m WHERE m.endpoint = id LIMIT 1) IS NOT NULL LIMIT 1", int64(before))
	if len(owed) > 0 {
		return fmt.Errorf("the endpoint %s is still owed webhooks. If its group's file is missing or has a mistake, mend that, or remove the endpoint", owed[0])
	}
	return err
}

// errRefundedMeanwhile undoes a step of the sweep. The next one sees the refund, and keeps its payment.
var errRefundedMeanwhile = errors.New("a payment was refunded while it was being deleted")

// checkOriginals makes sure that no refund from a position on is of a payment that is being deleted.
func checkOriginals(ctx context.Context, tx transaction, from Position, deleted []chain.Receipt) error {
	ids, err := collect(ctx, tx, func(id *chain.ID) []any { return []any{bytesInto(id[:])} }, "SELECT refunds FROM payments WHERE position >= $1 AND "+refundOfGone, int64(from))
	gone := map[chain.ID]bool{}
	for _, id := range ids {
		gone[id] = true
	}
	if slices.ContainsFunc(deleted, func(r chain.Receipt) bool { return gone[r.ID] }) {
		return errRefundedMeanwhile
	}
	return err
}

func (p *Progress) deleteRows(ctx context.Context, tx transaction, span Span) (payments uint64, refundable []chain.Receipt, _ error) {
	type row struct {
		chain.Receipt
		refundable bool
	}
	expiringAfter := func(t time.Time) []byte { return binary.BigEndian.AppendUint32(nil, uint32(t.Unix())+1) }
	from, to, horizon := int64(span.From), int64(span.To), p.Dropped.Time()
	for _, kind := range sweeps {
		deleted, err := collect(ctx, tx, func(r *row) []any { return append(fieldsOfRefundable(&r.Receipt), &r.refundable) },
			"DELETE FROM payments WHERE "+kind+" AND "+unneeded+" RETURNING "+refundableColumns+", "+isRefundable,
			from, to, expiringAfter(horizon), expiringAfter(horizon.Add(chain.MaxRequestLifetime+chain.MaxLifetime)), int64(p.keptFrom()))
		if payments += uint64(len(deleted)); err != nil {
			return 0, nil, err
		}
		for i := range deleted {
			if deleted[i].refundable {
				refundable = append(refundable, deleted[i].Receipt)
			}
		}
	}
	return payments, refundable, execAll(ctx, tx,
		[]any{"DELETE FROM parties WHERE position >= $1 AND position < $2", from, to},
		[]any{"DELETE FROM holds WHERE position >= $1 AND position < $2 AND (SELECT 1 FROM payments p WHERE p.position = holds.position) IS NULL", from, to},
		[]any{`DELETE FROM partials WHERE seq >= $1 AND seq < $2
			AND (SELECT 1 FROM payments WHERE position >= seq * 65536 AND position < (seq + 1) * 65536 LIMIT 1) IS NULL`, span.From.seq(), span.To.seq()})
}

// SweepTotals deletes the saved totals of one dropped segment, and reports whether there was one.
func (db *DB) SweepTotals(ctx context.Context) (more bool, err error) {
	var key, first int64
	err = db.reads.QueryRowContext(ctx, "SELECT COALESCE((SELECT MIN(account_key) FROM totals), -1), (SELECT MIN(number) FROM segments)").Scan(&key, &first)
	if err != nil || key < 0 || key>>hashBits >= first {
		return false, err
	}
	return true, db.update(ctx, func(tx transaction) error {
		return execAll(ctx, tx, []any{"DELETE FROM totals WHERE account_key < $1", segment{number: key>>hashBits + 1}.key(0)})
	})
}
