package database

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
)

// PartRefund is the kind of a flow that gives back parts. The other kinds are those of entries.
const PartRefund = "part_refund"

// A FlowKey says which postings a Flow adds up.
type FlowKey struct {
	quarter        int64
	Source, Target Label
	Kind           string
}

// A Flow is a row of the table flows: the postings of one kind, from the accounts with one label to those with another, in a quarter of an hour.
type Flow struct {
	FlowKey
	tally
}

// AddTo counts each posting.
func (f *Flow) AddTo(total *api.Total) { f.addTo(total) }

// A movement is as much of a paid payment as its flows need.
type movement struct {
	chain.Receipt
	position Position
	time     int64
	isRefund bool
	// firstPayee is that of the payment which a refund gives back. If that has been dropped, dropped is set instead.
	firstPayee chain.Address
	dropped    remnant
}

// eachMovement visits the paid payments that pass a condition, and returns how many there were. The visitor must not keep them.
func eachMovement(ctx context.Context, from querier, visit func(*movement), where string, args ...any) (count int, _ error) {
	rows, err := from.QueryContext(ctx, `SELECT position, time_ms, amount, payer, payee, details, act, is_refund,
		CASE is_refund WHEN 1 THEN (SELECT payee FROM payments o WHERE substr(o.id, 1, 12) = substr(p.refunds, 1, 12) AND o.id = p.refunds LIMIT 1) END,
		CASE is_refund WHEN 1 THEN (SELECT digests FROM dropped_payments WHERE id_start = substr(p.refunds, 1, 20)) END, refunds
		FROM payments p WHERE outcome = 'paid' AND `+where, args...)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	var m movement
	fields := []any{
		(*int64)(&m.position), &m.time, amountInto{&m.Amount}, bytesInto(m.Payer[:]), bytesInto(m.Payee[:]),
		detailsInto{&m.Details}, actInto{&m.Act}, &m.isRefund, bytesInto(m.firstPayee[:]), (*[]byte)(&m.dropped), bytesInto(m.Refunds[:]),
	}
	for ; rows.Next(); count++ {
		m = movement{Receipt: chain.Receipt{Outcome: chain.Paid}}
		if err := rows.Scan(fields...); err != nil {
			return 0, err
		}
		visit(&m)
	}
	return count, rows.Err()
}

// flowSums are changes to the table flows.
type flowSums map[FlowKey]tally

// add counts a payment's postings once, or takes them back if the sign is -1.
func (sums flowSums) add(m *movement, labelOf func(chain.Address) Label, sign int64) {
	number := 0
	for posting := range m.Postings() {
		key := FlowKey{m.time / quarterMS, labelOf(posting.From), labelOf(posting.To), api.EntryKind(&m.Receipt, m.isRefund, number, posting)}
		switch number++; {
		case key.Kind == api.EntryIssue:
			key.Source = issuerLabel(m.Act.Change.(*chain.Issue).Issuer)
		case key.Kind == api.EntryRedemption:
			key.Target = issuerLabel(posting.From)
		case m.firstPayee != chain.Address{} && m.firstPayee != m.Payer, m.dropped.hasPartReversedBy(&m.Purchase):
			key.Kind = PartRefund
		}
		if posting.Type != chain.Held && (key.Source != "" || key.Target != "") {
			t := sums[key]
			sums[key] = tally{t.count + sign, t.high + sign*int64(posting.Amount>>32), t.low + sign*int64(uint32(posting.Amount))}
		}
	}
}

func (db *DB) saveFlows(ctx context.Context, tx transaction, sums flowSums) error {
	var rows [][]any
	for key, t := range sums {
		if t != (tally{}) {
			rows = append(rows, []any{key.quarter, string(key.Source.stored()), string(key.Target.stored()), key.Kind, t.count, t.high, t.low})
		}
	}
	return db.execEach(ctx, tx, `INSERT INTO flows (quarter, source, target, kind, postings, amount_high, amount_low) VALUES ($1, $2, $3, $4, $5, $6, $7)
		ON CONFLICT (quarter, source, target, kind) DO UPDATE SET postings = flows.postings + excluded.postings,
		amount_high = flows.amount_high + excluded.amount_high, amount_low = flows.amount_low + excluded.amount_low`, rows)
}

func loadFlows(ctx context.Context, from querier, start, end api.Timestamp) ([]Flow, error) {
	return collect(ctx, from, func(f *Flow) []any {
		return []any{&f.quarter, &f.Source, &f.Target, &f.Kind, &f.count, &f.high, &f.low}
	}, "SELECT quarter, source, target, kind, postings, amount_high, amount_low FROM flows WHERE quarter >= $1 AND quarter < $2 "+
		"AND (postings <> 0 OR amount_high <> 0 OR amount_low <> 0)", int64(start)/quarterMS, int64(end)/quarterMS)
}
