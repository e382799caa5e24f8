package database

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/pgtest"
)

// salesWithFees returns a partial block whose references are a name and a number.
func salesWithFees(seq uint64, name string, count int) api.Event {
	event := api.Event{Type: api.EventPartial, Position: chain.Position{Seq: seq}, Header: new(chain.Header)}
	for i := range count {
		p := chain.Purchase{Payer: chain.Address{1}, Payee: chain.Address{2}, Amount: 100, Reference: fmt.Sprint(name, i)}
		p, _ = p.WithSale(chain.Sale{Parts: []chain.Part{{Payee: chain.Address{3}, Amount: 1}}})
		event.Receipts = append(event.Receipts, api.Receipt{Receipt: chain.Receipt{ID: p.ID(chain.Hash{1}), Purchase: p, Outcome: chain.Paid}, Seq: seq, Index: uint32(i)})
	}
	return event
}

// A copying is a PostgreSQL database in which a single row is worth a copier.
type copying struct {
	*DB
	t *testing.T
}

func startCopying(t *testing.T) copying {
	t.Parallel()
	db, err := Open(Config{Source: pgtest.Start(t).URL, SegmentRows: copierShare})
	check(t, err)
	t.Cleanup(func() { db.Close() })
	check(t, db.Migrate(t.Context()))
	return copying{db, t}
}

func (c copying) apply(events ...api.Event) error {
	w, err := c.NewWriter(c.t.Context(), chain.Hash{1}, Scope{})
	if err == nil {
		_, err = w.Apply(c.t.Context(), events)
	}
	return err
}

func (c copying) exec(statement string) {
	c.t.Helper()
	_, err := c.writes.ExecContext(c.t.Context(), statement)
	check(c.t, err)
}

func (c copying) expectNumber(query string, want int) {
	c.t.Helper()
	var got int
	if check(c.t, c.reads.QueryRowContext(c.t.Context(), query).Scan(&got)); got != want {
		c.t.Errorf("%s gives %d, not %d", query, got, want)
	}
}

// expectShown checks the histories of the shop and of the fee's account.
func (c copying) expectShown(want ...string) {
	c.t.Helper()
	for _, account := range []chain.Address{{2}, {3}} {
		check(c.t, c.View(c.t.Context(), func(ctx context.Context, v *View) error {
			found, err := v.History(ctx, account, []Side{Payee}, Selection{Span: v.AtLevel(chain.Provisional), OldestFirst: true, Limit: 100})
			if !slices.EqualFunc(found, want, func(p api.IndexedPayment, reference string) bool { return p.Reference == reference }) {
				c.t.Errorf("%v is shown %d payments, which are not %q", account, len(found), want)
			}
			return err
		}))
	}
}

func TestWhatCopiersLeaveWithoutTheWritersCommitIsNeverShown(t *testing.T) {
	c := startCopying(t)
	check(t, c.apply(salesWithFees(1, "kept", 2)))
	c.exec("ALTER TABLE progress ADD CONSTRAINT crash CHECK (seq < 2)")
	if c.apply(salesWithFees(2, "orphan", 16)) == nil {
		t.Fatal("the transaction did not fail")
	}
	c.expectNumber("SELECT COUNT(DISTINCT xmin::text) FROM payments WHERE reference LIKE 'orphan%'", mostCopiers)
	c.expectShown("kept0", "kept1")
	err := c.View(t.Context(), func(ctx context.Context, v *View) error {
		_, err := v.Payment(ctx, salesWithFees(2, "orphan", 1).Receipts[0].ID, v.AtLevel(chain.Provisional))
		return err
	})
	if !errors.Is(err, ErrNotFound) {
		t.Errorf("a look-up gives %v", err)
	}

	c.exec("ALTER TABLE progress DROP CONSTRAINT crash")
	check(t, c.apply(salesWithFees(2, "other", 2)))
	c.expectShown("kept0", "kept1", "other0", "other1")
}

func TestARevocationAndItsReplacementFitOneBatch(t *testing.T) {
	c := startCopying(t)
	check(t, c.apply(salesWithFees(1, "revoked", 16), api.Event{Type: api.EventRevoked}, salesWithFees(1, "other", 2)))
	c.expectShown("other0", "other1")
	c.expectNumber("SELECT payments FROM progress", 2)
}

// beginOn begins a transaction that ends with the test at the latest.
func (c copying) beginOn(pool *sql.DB) transaction {
	conn, err := pool.Conn(c.t.Context())
	check(c.t, err)
	tx, err := conn.BeginTx(c.t.Context(), nil)
	check(c.t, err)
	c.t.Cleanup(func() { _ = tx.Rollback(); conn.Close() })
	return transaction{tx, conn}
}

func TestACopierThatOutlivesItsWriterAddsNothingToTheNextOnesBlock(t *testing.T) {
	c := startCopying(t)
	leader, slow, late := c.beginOn(c.writes), c.beginOn(c.copiers), c.beginOn(c.copiers)
	_, err := leader.ExecContext(t.Context(), "UPDATE progress SET version = version")
	check(t, err)
	name, err := nameOf(t.Context(), leader)
	if check(t, err); !join(t.Context(), slow, name) {
		t.Fatal("a copier cannot join an open transaction")
	}
	if check(t, leader.Rollback()); join(t.Context(), late, name) {
		t.Error("a copier has joined a transaction that has ended")
	}
	check(t, late.Rollback())

	applied := make(chan error)
	go func() { applied <- c.apply(salesWithFees(1, "other", 1)) }()
	awaitWaiter(t, c.DB)
	r := &salesWithFees(1, "orphan", 2).Receipts[1]
	check(t, c.insertEntries(t.Context(), slow, []entry{{Receipt: r, parties: partiesOf(r)}}))
	check(t, slow.Commit())
	check(t, <-applied)
	c.expectShown("other0")
}

func TestTheWriterGoesOnAloneWhileARestoreWaitsForIt(t *testing.T) {
	c := startCopying(t)
	w, err := c.NewWriter(t.Context(), chain.Hash{1}, Scope{})
	check(t, err)
	restored := make(chan error, 1)
	check(t, w.change(t.Context(), func(tx transaction) error {
		go func() {
			_, err := c.reads.ExecContext(t.Context(), "BEGIN; LOCK payments; COMMIT")
			restored <- err
		}()
		awaitWaiter(t, c.DB)
		return w.apply(t.Context(), tx, new(salesWithFees(1, "sale", 2)))
	}))
	check(t, <-restored)
	c.expectShown("sale0", "sale1")
}
