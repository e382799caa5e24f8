package database

import (
	"database/sql"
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
		check(t, db.View(t.Context(), func(v *View) error { return work(v.tx) }))
		check(t, <-restored)
		check(t, db.update(t.Context(), func(tx transaction) error { return work(tx.Tx) }))
		check(t, <-restored)
	}
}

func awaitWaiter(t *testing.T, db *DB) {
	for waiting := 0; waiting == 0; time.Sleep(time.Millisecond) {
		check(t, db.reads.QueryRowContext(t.Context(), "SELECT COUNT(*) FROM pg_locks WHERE NOT granted").Scan(&waiting))
	}
}
