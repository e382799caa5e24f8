package database

import (
	"cmp"
	"context"
	"database/sql"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
)

// A View reads one snapshot of the database, so its rows and its Progress agree.
type View struct {
	Progress
	tx       *sql.Tx
	dialect  dialect
	segments segments
}

var snapshot = &sql.TxOptions{Isolation: sql.LevelRepeatableRead, ReadOnly: true}

// View calls read with the latest snapshot. It may end that call's context and make another, so read must keep nothing from one to the next.
func (db *DB) View(ctx context.Context, read func(context.Context, *View) error) error {
	return db.asQuery(ctx, func(ctx context.Context) error { return db.view(ctx, read) })
}

func (db *DB) view(ctx context.Context, read func(context.Context, *View) error) error {
	tx, err := db.begin(ctx, db.queries, snapshot)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	v := &View{tx: tx, dialect: db.dialect}
	if v.Progress, err = loadProgress(ctx, tx); err != nil {
		return err
	}
	if v.segments, err = loadSegments(ctx, tx); err != nil {
		return err
	}
	return read(ctx, v)
}

// AtLevel returns the span of the payments that have reached a level, and are not dropped.
func (v *View) AtLevel(level chain.Level) Span {
	return Span{v.keptFrom(), PositionOf(v.Reached(level)+1, 0)}
}

// Between returns the span of the payments from one time up to, but not including, another.
func (v *View) Between(ctx context.Context, from, to api.Timestamp) (Span, error) {
	first, err := seqAt(ctx, v.tx, from)
	if err != nil {
		return Span{}, err
	}
	end, err := seqAt(ctx, v.tx, to)
	return Span{PositionOf(first, 0), PositionOf(end, 0)}, err
}

// seqAt returns the seq of the first partial block with this time or a later one, or else the seq after the last.
func seqAt(ctx context.Context, from querier, time api.Timestamp) (seq uint64, err error) {
	err = from.QueryRowContext(ctx, `SELECT COALESCE((SELECT seq FROM partials WHERE time_ms >= $1 ORDER BY time_ms, seq LIMIT 1), seq + 1)
		FROM progress`, int64(time)).Scan(&seq)
	return seq, err
}

// A Selection chooses one page from a list of payments.
type Selection struct {
	Span
	// Outcome is zero for both paid and declined.
	Outcome     chain.Outcome
	OldestFirst bool
	Limit       int
}

// A Side is an account's part in a payment. Its value is the name of a column.
type Side string

// The sides.
const (
	Payer Side = "payer"
	Payee Side = "payee"
)

// Payments lists the payments of all accounts.
func (v *View) Payments(ctx context.Context, page Selection) ([]api.IndexedPayment, error) {
	return v.payments(ctx, &statement{dialect: v.dialect}, "TRUE", "", page)
}

// History lists the payments in which an account is on one of the sides.
func (v *View) History(ctx context.Context, account chain.Address, sides []Side, page Selection) ([]api.IndexedPayment, error) {
	return mergeSides(sides, page, func(in source) ([]api.IndexedPayment, error) {
		s := &statement{dialect: v.dialect}
		return v.paymentsIn(ctx, s, in, v.ofAccount(s, in, in.key, hashOf(&account, ""), account, page.Span), in.key, page)
	})
}

// A source is one of the two places where the parties on one side are found. See [party].
type source struct {
	table, key, account string
	// only is a condition that leaves out the other side.
	only string
	// byReference says that reference_key serves this side.
	byReference bool
}

func (side Side) sources() [2]source {
	return [2]source{
		{"payments", string(side) + "_key", string(side), "TRUE", side == Payee},
		{"parties", "account_key", "account", "side = '" + string(side) + "'", true},
	}
}

// ofAccount returns the condition for an account's rows that have a hash in the column key.
func (v *View) ofAccount(s *statement, in source, key string, hash int64, account chain.Address, within Span) string {
	return in.only + " AND " + oneOf(s, key, v.segments.keys(hash, within)) + " AND " + in.account + " = " + s.arg(account[:])
}

// mergeSides makes one page of the pages that list returns for each source of each side.
func mergeSides(sides []Side, page Selection, list func(source) ([]api.IndexedPayment, error)) ([]api.IndexedPayment, error) {
	all := []api.IndexedPayment{}
	for _, side := range sides {
		for _, in := range side.sources() {
			found, err := list(in)
			if err != nil {
				return nil, err
			}
			all = append(all, found...)
		}
	}
	slices.SortFunc(all, func(a, b api.IndexedPayment) int {
		return cmp.Compare(PositionOf(a.Seq, a.Index), PositionOf(b.Seq, b.Index))
	})
	if !page.OldestFirst {
		slices.Reverse(all)
	}
	all = slices.CompactFunc(all, func(a, b api.IndexedPayment) bool { return a.ID == b.ID }) // An account can pay itself.
	return all[:min(len(all), page.Limit)], nil
}

// ByReference is History for the payments that carry a reference. Only incoming ones have an index by reference, so the outgoing ones are scanned.
func (v *View) ByReference(ctx context.Context, account chain.Address, sides []Side, reference string, page Selection) ([]api.IndexedPayment, error) {
	return mergeSides(sides, page, func(in source) ([]api.IndexedPayment, error) {
		s, key, hash := &statement{dialect: v.dialect}, in.key, hashOf(&account, "")
		if in.byReference {
			key, hash = "reference_key", hashOf(&account, reference)
		}
		where := v.ofAccount(s, in, key, hash, account, page.Span)
		return v.paymentsIn(ctx, s, in, where+" AND reference = "+s.arg(reference), key, page)
	})
}

// Payment returns the payment with an id if it comes before the span's end, and otherwise ErrNotFound. It may be one that Sweep has left.
func (v *View) Payment(ctx context.Context, id chain.ID, within Span) (api.IndexedPayment, error) {
	// A row beyond that may be a copier's, whose partial block is not there yet.
	return first(v.scanPayments(ctx, "substr(id, 1, 12) = $1 AND id = $2 AND position + 0 < $3", id[:12], id[:], int64(within.To)))
}

// Refunds lists a payment's true refunds, which are all that the index payments_by_refunds holds.
func (v *View) Refunds(ctx context.Context, original *api.IndexedPayment, page Selection) ([]api.IndexedPayment, error) {
	s := &statement{dialect: v.dialect}
	return v.payments(ctx, s, "refunds = "+s.arg(original.ID[:])+" AND is_refund = 1", "refunds", page)
}

// AddRefunded sets Refunded in each payment that has paid refunds before a position.
func (v *View) AddRefunded(ctx context.Context, payments []api.IndexedPayment, before Position) error {
	type refunded struct {
		id chain.ID
		tally
	}
	for some := range slices.Chunk(payments, originalsPerQuery) {
		s, ids := &statement{dialect: v.dialect}, make([]string, len(some))
		for i := range some {
			ids[i] = s.arg(some[i].ID[:])
		}
		text := "SELECT refunds, " + tallyColumns + " FROM payments WHERE refunds IN (" + strings.Join(ids, ", ") + ") AND is_refund = 1" +
			" AND outcome = 'paid' AND position + 0 < " + s.arg(int64(before)) + " GROUP BY refunds"
		sums, err := collect(ctx, v.tx, func(r *refunded) []any { return []any{bytesInto(r.id[:]), &r.count, &r.high, &r.low} }, text, s.args...)
		if err != nil {
			return err
		}
		for _, sum := range sums {
			var total api.Total
			sum.addTo(&total)
			some[slices.IndexFunc(some, func(p api.IndexedPayment) bool { return p.ID == sum.id })].Refunded = &total.Amount
		}
	}
	return nil
}

// payments lists a page in the order of the index that starts with the column key. Keys rise with the segment, so that is the chain's order.
func (v *View) payments(ctx context.Context, s *statement, where, key string, page Selection) ([]api.IndexedPayment, error) {
	text := page.narrow(s, where, key)
	return v.scanPayments(ctx, text, s.args...)
}

// paymentsIn is like payments for the rows of a source, but may return the page in any order.
func (v *View) paymentsIn(ctx context.Context, s *statement, in source, where, key string, page Selection) ([]api.IndexedPayment, error) {
	text := page.narrow(s, where, key)
	if in.table != "payments" {
		text = "position IN (SELECT position FROM " + in.table + " WHERE " + text + ")"
	}
	return v.scanPayments(ctx, text, s.args...)
}

// narrow adds the page's own conditions, its order and its limit.
func (page Selection) narrow(s *statement, where, key string) string {
	where += " AND position >= " + s.arg(int64(page.From)) + " AND position < " + s.arg(int64(page.To))
	if page.Outcome != 0 {
		where += " AND outcome = " + s.arg(page.Outcome.String())
	}
	direction := " DESC"
	if page.OldestFirst {
		direction = " ASC"
	}
	order := "position" + direction
	if key != "" {
		order = key + direction + ", " + order
	}
	return where + " ORDER BY " + order + " LIMIT " + s.arg(page.Limit)
}

func (v *View) scanPayments(ctx context.Context, where string, args ...any) ([]api.IndexedPayment, error) {
	found, err := collect(ctx, v.tx, func(p *api.IndexedPayment) []any {
		return []any{
			&p.Seq, &p.Index, &p.Block, &p.Part, &p.Time, amountInto{&p.Amount}, &p.Lane, textInto{&p.Outcome}, textInto{&p.Reason}, bytesInto(p.ID[:]),
			bytesInto(p.Payer[:]), bytesInto(p.Payee[:]), bytesInto(p.Salt[:]), &p.Reference, bytesInto(p.Refunds[:]), actInto{&p.Act},
			transferInto{&p.Transfer}, detailsInto{&p.Details}, bytesInto(p.Signer[:]), &p.IsRefund,
		}
	}, `SELECT position / 65536, position % 65536,
		(SELECT block FROM partials WHERE seq = position / 65536), (SELECT part FROM partials WHERE seq = position / 65536),
		time_ms, amount, lane, outcome, reason, id, payer, payee, salt, reference, refunds, act, transfer, details, signer, is_refund FROM payments WHERE `+where, args...)
	for i := range found {
		found[i].Expiry, found[i].Level = found[i].ID.Expiry(), v.levelOf(found[i].Seq)
		spellOut(&found[i])
	}
	return found, err
}
