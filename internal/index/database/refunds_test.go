package database

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/pgtest"
)

// Each statement costs a round trip, and anybody can put a refund into every partial block.
func TestRefundsDoNotSplitABatch(t *testing.T) {
	db, err := Open(Config{Source: pgtest.Start(t).URL})
	check(t, err)
	defer db.Close()
	check(t, db.Migrate(t.Context()))
	_, err = db.writes.Exec(`CREATE SEQUENCE inserts;
		CREATE FUNCTION count_insert() RETURNS trigger AS 'BEGIN PERFORM nextval(''inserts''); RETURN NULL; END' LANGUAGE plpgsql;
		CREATE TRIGGER counted AFTER INSERT ON payments FOR EACH STATEMENT EXECUTE FUNCTION count_insert()`)
	check(t, err)
	w, err := db.NewWriter(t.Context(), chain.Hash{1}, Scope{})
	check(t, err)

	// Each payment but the first gives back the one before.
	var events []api.Event
	var previous api.Receipt
	for seq := uint64(1); seq <= 10; seq++ {
		r := api.Receipt{Seq: seq}
		r.ID, r.Outcome, r.Amount, r.Refunds = chain.ID{byte(seq)}, chain.Paid, 1, previous.ID
		r.Payer, r.Payee = chain.Address{byte(1 + seq%2)}, chain.Address{byte(2 - seq%2)}
		previous = r
		events = append(events, api.Event{Type: api.EventPartial, Position: chain.Position{Seq: seq}, Header: new(chain.Header), Receipts: []api.Receipt{r}})
	}
	for _, batch := range [][]api.Event{events[:5], events[5:]} {
		_, err = w.Apply(t.Context(), batch)
		check(t, err)
	}
	var inserts, refunds int
	check(t, db.reads.QueryRow("SELECT (SELECT last_value FROM inserts), SUM(is_refund) FROM payments").Scan(&inserts, &refunds))
	if inserts != 2 || refunds != 9 {
		t.Errorf("two batches took %d inserts, and have %d refunds", inserts, refunds)
	}
}

// The books tell the refund of a part from others by its original.
func TestASweepSparesAPaymentThatIsRefundedMeanwhile(t *testing.T) {
	c := startCopying(t)
	check(t, c.apply(salesWithFees(1, "old", 2)))
	c.exec("UPDATE progress SET dropped_ms = 1, kept_seq = 2, locked_seq = 1")
	writer := c.beginOn(c.writes)
	_, err := writer.ExecContext(t.Context(), `UPDATE progress SET seq = 2;
		CREATE TEMPORARY TABLE refund AS SELECT * FROM payments WHERE reference = 'old0';
		UPDATE refund SET position = 2 * 65536, id = 'another', refunds = id, is_refund = 1, reference = 'refund';
		INSERT INTO payments SELECT * FROM refund`)
	check(t, err)
	swept := make(chan error, 1)
	go func() {
		more, err := c.Sweep(t.Context())
		for more && err == nil {
			more, err = c.Sweep(t.Context())
		}
		swept <- err
	}()
	awaitWaiter(t, c.DB)
	check(t, writer.Commit())
	check(t, <-swept)
	c.expectNumber("SELECT COUNT(*) FROM payments WHERE reference = 'old0'", 1)
	c.expectNumber("SELECT COUNT(*) FROM payments WHERE reference = 'old1'", 0)
}
