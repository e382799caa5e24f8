package database

import (
	"context"
	"errors"
	"testing"

	"kestrel/chain"
)

func TestALookUpReadsNobodyElsesRows(t *testing.T) {
	c := startCopying(t)
	check(t, c.apply(salesWithFees(1, "sale", 2000)))
	c.exec("INSERT INTO holds (position, hold) SELECT position, id FROM payments; ANALYZE")
	check(t, c.View(t.Context(), func(ctx context.Context, v *View) error {
		idle, sides, page := chain.Address{9}, []Side{Payee, Payer}, Selection{Span: v.AtLevel(chain.Provisional), Limit: 50}
		_, history := v.History(ctx, idle, sides, page)
		_, reference := v.ByReference(ctx, chain.Address{3}, sides, "sale7", page)
		_, steps := v.HoldSteps(ctx, []chain.ID{{1}, {2}}, page.To)
		var read int
		err := v.tx.QueryRowContext(ctx, "SELECT SUM(seq_tup_read + COALESCE(idx_tup_fetch, 0)) FROM pg_stat_xact_user_tables").Scan(&read)
		if read > 100 {
			t.Errorf("three look-ups have read %d rows", read)
		}
		return errors.Join(history, reference, steps, err)
	}))
}
