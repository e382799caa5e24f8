package database

import (
	"context"
	"database/sql"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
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
	if err = db.migrate(ctx, names); isNoSQLiteFile(err) {
		return fmt.Errorf("%w: %w", ErrIncompatible, err)
	}
	return err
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

// CheckSchema fails unless the schema is just the one that Migrate makes. It is for a command that writes beside an index, which may be of another version.
func (db *DB) CheckSchema(ctx context.Context) error {
	names, _ := fs.Glob(migrations, "migrations/*.sql") // The pattern is sound.
	var applied int
	err := db.reads.QueryRowContext(ctx, "SELECT COALESCE(MAX(number), 0) FROM migrations").Scan(&applied)
	if err == nil && applied != len(names) {
		return fmt.Errorf("%w: its schema has version %d, and this program's has %d", ErrIncompatible, applied, len(names))
	}
	return err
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
			if err := db.checkOwnTables(ctx, tx, string(text)); err != nil {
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

var (
	tableDefinition  = regexp.MustCompile(`(?s)CREATE TABLE (?:IF NOT EXISTS )?(\w+) \((.*?)\n\)`)
	columnDefinition = regexp.MustCompile(`(?m)^    ([a-z_]+) `)
)

// checkOwnTables refuses a migration if a table that it makes is there already with other columns. That one is somebody else's.
// One that begins with the same columns is the index's own: restoring an older dump leaves later tables in place.
func (db *DB) checkOwnTables(ctx context.Context, tx transaction, migration string) error {
	for _, table := range tableDefinition.FindAllStringSubmatch(migration, -1) {
		found, err := collect(ctx, tx, func(name *string) []any { return []any{name} }, db.columnsQuery(), table[1])
		if err != nil {
			return err
		}
		own := columnDefinition.FindAllStringSubmatch(table[2], -1)
		if len(found) > 0 && !slices.EqualFunc(found[:min(len(found), len(own))], own, func(name string, column []string) bool { return name == column[1] }) {
			return fmt.Errorf("%w: it has a table %q that the index did not make, and the index needs that name. Rename the table, or use another database",
				ErrIncompatible, table[1])
		}
	}
	return nil
}
