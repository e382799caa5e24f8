package database

import (
	"context"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
)

// Entries lists what up to so many of an account's payments, from the start of a span, did to its balance. Next is zero if there are no more.
//
// A group's statements ask this for every member. So it finds the positions in the indexes alone, with one query, and reads only the columns
// that entries need. A declined payment, or one of another account with the same key, is read too, and makes no entry.
func (v *View) Entries(ctx context.Context, account chain.Address, span Span, limit int) (entries []api.Entry, next Position, _ error) {
	s, keys := &statement{dialect: v.dialect}, v.segments.keys(hashOf(&account, ""), span)
	var lookups []string
	for _, side := range []Side{Payee, Payer} {
		for _, in := range side.sources() {
			where := Selection{Span: span, OldestFirst: true, Limit: limit + 1}.narrow(s, in.only+" AND "+oneOf(s, in.key, keys), in.key)
			lookups = append(lookups, "SELECT position FROM (SELECT position FROM "+in.table+" WHERE "+where+") found")
		}
	}
	positions, err := collect(ctx, v.tx, func(position *int64) []any { return []any{position} }, strings.Join(lookups, " UNION ALL "), s.args...)
	if err != nil {
		return nil, 0, err
	}
	slices.Sort(positions)
	if positions = slices.Compact(positions); len(positions) > limit {
		positions, next = positions[:limit], Position(positions[limit-1]+1)
	}

	s = &statement{dialect: v.dialect}
	where := oneOf(s, "position", positions)
	rows, err := v.tx.QueryContext(ctx, `SELECT position / 65536, (SELECT block FROM partials WHERE seq = position / 65536),
		time_ms, amount, id, payer, payee, reference, refunds, act, details, is_refund FROM payments WHERE outcome = 'paid' AND `+where+" ORDER BY position", s.args...)
	if err != nil {
		return nil, 0, err
	}
	defer rows.Close()
	var p api.IndexedPayment
	fields := []any{
		&p.Seq, &p.Block, &p.Time, amountInto{&p.Amount}, bytesInto(p.ID[:]), bytesInto(p.Payer[:]), bytesInto(p.Payee[:]),
		&p.Reference, bytesInto(p.Refunds[:]), actInto{&p.Act}, detailsInto{&p.Details}, &p.IsRefund,
	}
	for entries = make([]api.Entry, 0, len(positions)); rows.Next(); p = (api.IndexedPayment{}) {
		if err := rows.Scan(fields...); err != nil {
			return nil, 0, err
		}
		p.Outcome = chain.Paid
		v.Localize(&p)
		entries = p.AppendEntries(entries, account)
	}
	return entries, next, rows.Err()
}
