package database

import (
	"context"
	"maps"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
)

// originalsPerQuery is how many ids one query looks up.
const originalsPerQuery = 200

// findRefunds returns the places, among a partial block's receipts, of the true refunds: those that give back an earlier, paid payment.
// Both are between the same two accounts, so an index that keeps a refund has its original, unless it skipped the past.
func (w *Writer) findRefunds(ctx context.Context, tx transaction, receipts []api.Receipt) (map[int]bool, error) {
	named := map[chain.ID]*chain.Receipt{}
	for i := range receipts {
		if r := &receipts[i]; r.IsRefund() && w.scope.keeps(r) {
			named[r.Refunds] = nil
		}
	}
	if len(named) == 0 {
		return nil, nil
	}
	if err := w.loadOriginals(ctx, tx, named); err != nil {
		return nil, err
	}
	refunds := map[int]bool{}
	for i := range receipts {
		r := &receipts[i].Receipt
		if original := named[r.Refunds]; original != nil && r.Reverses(original) {
			refunds[i] = true
		}
		if _, wanted := named[r.ID]; wanted && r.Outcome == chain.Paid && r.Act == nil {
			named[r.ID] = r
		}
	}
	return refunds, nil
}

// loadOriginals fills in the id, payer and payee of those of the payments that the database has as paid.
func (w *Writer) loadOriginals(ctx context.Context, tx transaction, named map[chain.ID]*chain.Receipt) error {
	if err := w.flush(ctx, tx); err != nil {
		return err
	}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(named)), originalsPerQuery) {
		s, prefixes := &statement{dialect: w.db.dialect}, make([]string, len(ids))
		for i := range ids {
			prefixes[i] = s.arg(ids[i][:12])
		}
		found, err := collect(ctx, tx, func(r *chain.Receipt) []any {
			return []any{bytesInto(r.ID[:]), bytesInto(r.Payer[:]), bytesInto(r.Payee[:])}
		}, "SELECT id, payer, payee FROM payments WHERE substr(id, 1, 12) IN ("+strings.Join(prefixes, ", ")+") AND outcome = 'paid' AND act IS NULL", s.args...)
		if err != nil {
			return err
		}
		for i := range found {
			named[found[i].ID] = &found[i]
		}
	}
	return nil
}
