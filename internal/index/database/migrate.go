package database

import (
	"context"
	"database/sql"
	"embed"
	"errors"
	"fmt"
	"io/fs"
)

// The migrations run in the order of their names. One that has been released is never edited.
//
//go:embed migrations/*.sql
var migrations embed.FS

// Migrate brings the schema up to date, in one transaction.
func (db *DB) Migrate(ctx context.Context) error {
	names, err := fs.Glob(migrations, "migrations/*.sql")
	if err != nil {
		return err
	}
	return db.migrate(ctx, names)
}

// Upgrade is Migrate for a database that may just have been restored from an older version's backup.
// It leaves an empty one alone, because the restore that is about to fill it would fail on our tables.
func (db *DB) Upgrade(ctx context.Context) error {
	err := db.reads.QueryRowContext(ctx, "SELECT number FROM migrations LIMIT 1").Scan(new(int))
	if errors.Is(err, sql.ErrNoRows) || err != nil && db.lacksTable(err) {
		return fmt.Errorf("it has lost its schema; restore it, or start the index again to fill it anew: %w", err)
	} else if err != nil {
		return err
	}
	return db.Migrate(ctx)
}

func (db *DB) migrate(ctx context.Context, names []string) error {
	begin := func(conn *sql.Conn) (*sql.Tx, error) { return conn.BeginTx(ctx, nil) } // The tables need not exist yet.
	return transact(ctx, db.writes, begin, func(tx transaction) error {
		if err := db.lockSchema(ctx, tx.Tx); err != nil {
			return err
		}
		if _, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS migrations (number BIGINT PRIMARY KEY)"); err != nil {
			return err
		}
		var applied int
		if err := tx.QueryRowContext(ctx, "SELECT COALESCE(MAX(number), 0) FROM migrations").Scan(&applied); err != nil {
			return err
		}
		if applied > len(names) {
			return fmt.Errorf("%w: its schema has version %d, and this program knows only %d", ErrIncompatible, applied, len(names))
		}
		for ; applied < len(names); applied++ {
			text, err := migrations.ReadFile(names[applied])
			if err != nil {
				return err
			}
			if _, err := tx.ExecContext(ctx, db.schema(string(text))); err != nil {
				return fmt.Errorf("%s: %w", names[applied], err)
			}
			if _, err := tx.ExecContext(ctx, "INSERT INTO migrations (number) VALUES ($1)", applied+1); err != nil {
				return err
			}
		}
		return nil
	})
}
