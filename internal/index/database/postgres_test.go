package database

import (
	"context"
	"database/sql"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/pgtest"
)

// A restore takes the tables one by one, in an order of its own.
func TestATransactionNeverDeadlocksWithARestore(t *testing.T) {
	db, err := Open(Config{Source: pgtest.Start(t).URL})
	check(t, err)
	defer db.Close()
	check(t, db.Migrate(t.Context()))
	all, err := collect(t.Context(), db.reads, func(name *string) []any { return []any{name} },
		"SELECT tablename FROM pg_tables WHERE schemaname = current_schema() AND tablename <> 'migrations'")
	check(t, err)
	for _, table := range all {
		var restored chan error
		work := func(tx *sql.Tx) error {
			if _, err := loadProgress(t.Context(), tx); err != nil {
				return err
			}
			restored = make(chan error, 1)
			go func() {
				_, err := db.reads.ExecContext(t.Context(), "BEGIN; LOCK "+table+", progress; COMMIT")
				restored <- err
			}()
			awaitWaiter(t, db)
			_, err := tx.ExecContext(t.Context(), "SELECT 1 FROM "+table)
			return err
		}
		check(t, db.View(t.Context(), func(_ context.Context, v *View) error { return work(v.tx) }))
		check(t, <-restored)
		check(t, db.update(t.Context(), func(tx transaction) error { return work(tx.Tx) }))
		check(t, <-restored)
	}
}

// Without --single-transaction, a restore makes all tables, fills them in any order, and gives each its key once that is full.
func TestNothingReadsOrWritesWhileATableIsStillToBeRestored(t *testing.T) {
	db, err := Open(Config{Source: pgtest.Start(t).URL})
	check(t, err)
	defer db.Close()
	check(t, db.Migrate(t.Context()))
	for table, key := range map[string]string{
		"partials": "seq", "segments": "number", "payments": "position", "totals": "account_key, side, account, quarter, refund",
		"messages": "endpoint, sequence", "backlogs": "endpoint", "parties": "position, side, account", "lost": "id", "holds": "position", "requests": "uri",
	} {
		for _, change := range []string{"DROP CONSTRAINT " + table + "_pkey", "ADD PRIMARY KEY (" + key + ")"} {
			_, err := db.writes.ExecContext(t.Context(), "ALTER TABLE "+table+" "+change)
			check(t, err)
			read, written := db.View(t.Context(), func(context.Context, *View) error { return nil }), db.update(t.Context(), func(transaction) error { return nil })
			if whole := change[0] == 'A'; (read == nil) != whole || (written == nil) != whole {
				t.Errorf("after %s on %s, a query gives %v, and a change %v", change, table, read, written)
			}
		}
	}
}

func TestASegmentThatARestoreCutsShortIsNotTotalled(t *testing.T) {
	db, err := Open(Config{Source: pgtest.Start(t).URL})
	check(t, err)
	defer db.Close()
	check(t, db.Migrate(t.Context()))
	_, err = db.writes.ExecContext(t.Context(), "INSERT INTO segments VALUES (1, 10, 0, 0); UPDATE progress SET final_seq = 20")
	check(t, err)
	restore, err := db.writes.BeginTx(t.Context(), nil)
	check(t, err)
	_, err = restore.ExecContext(t.Context(), "LOCK payments; DELETE FROM segments WHERE number = 1; UPDATE progress SET final_seq = 5")
	check(t, err)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = db.SaveTotals(t.Context())
	}()
	awaitWaiter(t, db)
	check(t, restore.Commit())
	<-ended
	if all, err := loadSegments(t.Context(), db.reads); err != nil || all[0].totalled {
		t.Errorf("the segments are %+v, %v", all, err)
	}
}

func awaitWaiter(t *testing.T, db *DB) {
	for waiting := 0; waiting == 0; time.Sleep(time.Millisecond) {
		check(t, db.reads.QueryRowContext(t.Context(), "SELECT COUNT(*) FROM pg_locks WHERE NOT granted").Scan(&waiting))
	}
}

// PostgreSQL refuses to change the rows of a published table that has no replica identity.
func TestEveryTableCanBePublishedForLogicalReplication(t *testing.T) {
	db, err := Open(Config{Source: pgtest.Start(t).URL})
	check(t, err)
	defer db.Close()
	check(t, db.Migrate(t.Context()))
	_, err = db.writes.ExecContext(t.Context(), "CREATE PUBLICATION warehouse FOR ALL TABLES")
	check(t, err)
	for table := range strings.SplitSeq(tables+", migrations", ", ") {
		if _, err := db.writes.ExecContext(t.Context(), "DELETE FROM "+table); err != nil {
			t.Error(err)
		}
	}
}

// The old server keeps its connections open, as it does in a move by logical replication.
func TestAllConnectionsLeaveAServerThatBecomesReadOnly(t *testing.T) {
	old, next := pgtest.Start(t), pgtest.Start(t)
	_, nextHost, _ := strings.Cut(next.URL, "host=")
	db, err := Open(Config{Source: old.URL + "," + nextHost})
	check(t, err)
	defer db.Close()
	moved := func() (pools int) {
		for _, pool := range []*sql.DB{db.queries, db.reads, db.writes} {
			var host string
			if check(t, pool.QueryRowContext(t.Context(), "SHOW unix_socket_directories").Scan(&host)); host == nextHost {
				pools++
			}
		}
		return pools
	}
	if check(t, db.Migrate(t.Context())); moved() != 0 {
		t.Fatal("the first server is not in use")
	}
	for _, statement := range []string{"ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()"} {
		_, err = db.writes.ExecContext(t.Context(), statement)
		check(t, err)
	}
	for db.Migrate(t.Context()) == nil {
		time.Sleep(time.Millisecond)
	}
	if err := db.Migrate(t.Context()); err != nil || moved() != 3 {
		t.Errorf("%d of 3 pools have moved, and a change gives %v", moved(), err)
	}
}
