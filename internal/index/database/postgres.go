package database

import (
	"context"
	"database/sql"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
)

type postgres struct{ url string }

// Every query here is written to walk one index in order. The tables grow faster than their statistics are
// refreshed, and a plan that was made for an empty table would scan or sort millions of rows.
var plannerSettings = map[string]string{
	"enable_seqscan": "off", "enable_bitmapscan": "off", "enable_sort": "off", "jit": "off",
	"max_parallel_workers_per_gather": "0", "plan_cache_mode": "force_custom_plan",
}

func (p postgres) open(bool) (*sql.DB, error) {
	config, err := pgx.ParseConfig(p.url)
	if err != nil {
		// The parser's error quotes the text, and does not hide every spelling of a password.
		return nil, errors.New("the connection string for PostgreSQL is malformed, or names a file that cannot be read")
	}
	for name, value := range plannerSettings {
		config.RuntimeParams[name] = value
	}
	// An index that vanishes in mid-transaction must not keep its successor waiting for the lock on progress.
	config.RuntimeParams["idle_in_transaction_session_timeout"] = "60s"
	pool := stdlib.OpenDB(*config)
	pool.SetMaxOpenConns(8)
	pool.SetMaxIdleConns(8)
	return pool, nil
}

func (postgres) schema(migration string) string {
	return strings.NewReplacer("-- PostgreSQL only: ", "", "BYTES", "BYTEA", "ROWKEY", "BIGINT PRIMARY KEY").Replace(migration)
}

func (postgres) lockSchema(ctx context.Context, tx *sql.Tx) error {
	_, err := tx.ExecContext(ctx, "SELECT pg_advisory_xact_lock(hashtext('kestrel index migrations'))")
	return err
}

func (postgres) oneOf(column, placeholder string, values any) (string, any) {
	return column + " = ANY(" + placeholder + ")", values
}

func (postgres) insert(ctx context.Context, tx transaction, table string, columns []string, rows [][]any) error {
	return tx.conn.Raw(func(conn any) error {
		_, err := conn.(*stdlib.Conn).Conn().CopyFrom(ctx, pgx.Identifier{table}, columns, pgx.CopyFromRows(rows))
		return err
	})
}
