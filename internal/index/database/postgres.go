package database

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

type postgres struct {
	url     string
	primary *primary
}

// Every query here is written to walk one index in order. The tables grow faster than their statistics are
// refreshed, and a plan that was made for an empty table would scan or sort millions of rows.
var plannerSettings = map[string]string{
	"enable_seqscan": "off", "enable_bitmapscan": "off", "enable_sort": "off", "jit": "off",
	"max_parallel_workers_per_gather": "0", "plan_cache_mode": "force_custom_plan",
}

// deadAfter is how long the server's host may be silent. A host that is merely busy still acknowledges what it is sent.
const deadAfter = 10 * time.Second

var postgresDialer = &net.Dialer{
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: deadAfter / 2, Interval: deadAfter / 10, Count: 5},
	Control:         limitUnacknowledged,
}

func (p postgres) open(bool) (*sql.DB, error) {
	config, err := p.config()
	if err != nil {
		return nil, err
	}
	pool := p.primary.openPool(*config, p.renewingPassword())
	pool.SetMaxOpenConns(QueryConnections)
	pool.SetMaxIdleConns(QueryConnections)
	return pool, nil
}

// renewingPassword reads the password's file again for each connection. While that has none, the last one serves.
func (p postgres) renewingPassword() stdlib.OptionOpenDB {
	return stdlib.OptionBeforeConnect(func(_ context.Context, config *pgx.ConnConfig) error {
		if fresh, err := pgx.ParseConfig(p.url); err == nil && fresh.Password != "" {
			p.primary.password.Store(&fresh.Password)
		}
		config.Password = *cmp.Or(p.primary.password.Load(), &config.Password)
		return nil
	})
}

func (p postgres) config() (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(p.url)
	if err != nil {
		// The parser's error quotes the text, and does not hide every spelling of a password.
		return nil, errors.New("the connection string for PostgreSQL is malformed, or names a file that cannot be read")
	}
	for name, value := range plannerSettings {
		config.RuntimeParams[name] = value
	}
	// The Writer reads what its copiers have committed since it began.
	config.RuntimeParams["default_transaction_isolation"] = "read committed"
	// An index that vanishes in mid-transaction must not keep its successor waiting for the lock on progress.
	config.RuntimeParams["idle_in_transaction_session_timeout"] = "60s"
	// Nor may a connection that has gone silent, as after a failover, keep either end waiting.
	config.DialFunc, config.ValidateConnect = postgresDialer.DialContext, identifying(config.ValidateConnect)
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, deadAfter)
	config.RuntimeParams["tcp_keepalives_idle"], config.RuntimeParams["tcp_keepalives_interval"], config.RuntimeParams["tcp_keepalives_count"] = "5", "1", "5"
	return config, nil
}

func (postgres) schema(migration string) string {
	return strings.NewReplacer("-- PostgreSQL only: ", "", "BYTES", "BYTEA", "ROWKEY", "BIGINT PRIMARY KEY", " WITHOUT ROWID", "").Replace(migration)
}

func (postgres) lockSchema(ctx context.Context, tx *sql.Tx) error {
	_, err := tx.ExecContext(ctx, "SELECT pg_advisory_xact_lock(hashtext('kestrel index migrations'))")
	return err
}

// tables lists all but that of the migrations.
const tables = "progress, partials, segments, payments, parties, totals, endpoints, messages, backlogs, lost, holds, requests, books, members, flows, missed, joined, departures, pauses, dropped_payments, refund_log, withheld"

// checkRestored fails while a restore that is not one transaction has tables left to fill: it gives each its key only after its rows.
// The rows of endpoints may come at any time, and progress has no key, but is of no use while it is empty.
// With --data-only the keys stay, so it also looks for pg_restore itself. A plain dump needs no such care: it loads segments after all that an answer needs.
const checkRestored = `DO $$ BEGIN
	IF (SELECT COUNT(*) FROM pg_index WHERE indisprimary AND indrelid = ANY('{partials, segments, payments, parties, totals, messages, backlogs, lost, holds, requests, books, members, flows, missed, joined, departures, pauses, dropped_payments, refund_log, withheld}'::regclass[])) < 20 THEN
		RAISE 'a table lacks its primary key, as it does until a restore has ended';
	END IF;
	IF has_function_privilege('pg_stat_get_activity(integer)', 'EXECUTE') THEN
		IF EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE application_name = 'pg_restore' AND datid = (SELECT oid FROM pg_database WHERE datname = current_database())) THEN
			RAISE 'pg_restore is at work in this database';
		END IF;
		PERFORM pg_stat_clear_snapshot(); -- Otherwise the transaction would go on seeing this list, which lacks its own id.
	END IF;
END $$`

// lockTables gives up long before the second after which PostgreSQL looks for a deadlock, and might end the restore.
func (postgres) lockTables(ctx context.Context, tx *sql.Tx) error {
	_, err := tx.ExecContext(ctx, "SET LOCAL lock_timeout = '100ms'; LOCK "+tables+" IN ACCESS SHARE MODE; SET LOCAL lock_timeout TO DEFAULT; "+checkRestored)
	if hasCode(err, lockNotAvailable) {
		return errRestoring
	}
	return err
}

func (postgres) columnsQuery() string {
	return "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
}

func (postgres) lacksTable(err error) bool { return hasCode(err, undefinedTable) }

const lockNotAvailable, undefinedTable, readOnlyTransaction = "55P03", "42P01", "25006"

func hasCode(err error, code string) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && refusal.Code == code
}

func (postgres) oneOf(column, placeholder string, values any) (string, any) {
	return column + " = ANY(" + placeholder + ")", values
}

func (postgres) insert(ctx context.Context, tx transaction, table string, columns []string, rows rowSource) error {
	return tx.conn.Raw(func(conn any) error {
		_, err := conn.(*stdlib.Conn).Conn().CopyFrom(ctx, pgx.Identifier{table}, columns, pgx.CopyFromSlice(rows.count, func(i int) ([]any, error) { return rows.row(i), nil }))
		return err
	})
}

func (postgres) execEach(ctx context.Context, tx transaction, statement string, arguments [][]any) error {
	var batch pgx.Batch
	for _, args := range arguments {
		batch.Queue(statement, args...)
	}
	return tx.conn.Raw(func(conn any) error { return conn.(*stdlib.Conn).Conn().SendBatch(ctx, &batch).Close() })
}
