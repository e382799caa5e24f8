package database

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	engine "modernc.org/sqlite" // SQLite translated to Go, so that building needs no C compiler
	sqlite3 "modernc.org/sqlite/lib"
)

type sqlite struct{ path string }

const busyTimeout = "busy_timeout(10000)"

func (s sqlite) open(writable bool) (*sql.DB, error) {
	path, err := filepath.Abs(s.path)
	if err != nil {
		return nil, err
	}
	if strings.Contains(s.path, "://") {
		return nil, fmt.Errorf("a database is the path of an SQLite file, or a URL that starts with postgres://")
	}
	// The file holds the webhooks' secrets, and SQLite would create it for all to read. An existing
	// file must not be opened here: closing it would release this process's locks on it.
	if file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = file.Close()
	} else if !os.IsExist(err) {
		return nil, err
	}
	// Queries sort in memory, since there may be no folder for temporary files. The writer's sorts fit in its cache.
	options, connections := url.Values{"_pragma": {busyTimeout, "query_only(true)", "temp_store(MEMORY)"}}, QueryConnections
	if writable {
		// The cache, of 256 MiB, holds the current segment's part of every index. Checkpoint does nearly all the copying
		// from the log, but may never get to its end. The writer's own checkpoint then finishes that, so that the log can start again.
		options, connections = url.Values{"_txlock": {"immediate"}, "_pragma": {
			busyTimeout, "journal_mode(WAL)", "synchronous(FULL)", "cache_size(-262144)", "wal_autocheckpoint(65536)",
		}}, 1
	}
	pool, err := sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path, RawQuery: options.Encode()}).String())
	if err == nil {
		pool.SetMaxOpenConns(connections)
		pool.SetMaxIdleConns(connections)
	}
	return pool, err
}

func (sqlite) schema(migration string) string {
	return strings.NewReplacer("BYTES", "BLOB", "ROWKEY", "INTEGER PRIMARY KEY").Replace(migration)
}

const (
	// mostLogPages is a little more than the size at which the writer's own checkpoint lets the log start again, if no reader is in the way.
	mostLogPages = 72 << 10
	// allQueries is more than there can be.
	allQueries = 1 << 30
	// restartPause follows an attempt to start the log again that a reader has foiled, such as an operator's backup.
	restartPause = 2 * time.Second
	// briefQuery is how long a query may take if it begins while the log waits to start again.
	briefQuery = 250 * time.Millisecond
)

// walState is what Checkpoint knows of SQLite's write-ahead log.
type walState struct {
	limit   int
	retryAt time.Time
}

// Checkpoint copies what it can of SQLite's log into the database file, beside the Writer and without waiting for it.
// Otherwise every few seconds a commit would copy the whole log, and hold up the webhooks meanwhile.
// It is for one goroutine, and does nothing on PostgreSQL.
func (db *DB) Checkpoint(ctx context.Context) error {
	if _, ok := db.dialect.(sqlite); !ok {
		return nil
	}
	pages, _, err := checkpoint(ctx, db.reads, "PASSIVE")
	if err != nil || pages <= db.log.limit || time.Now().Before(db.log.retryAt) {
		return err
	}
	restarted, err := db.restartLog(ctx)
	if !restarted {
		db.log.retryAt = time.Now().Add(restartPause)
	}
	return err
}

// asQuery runs a caller's question. If the log is waiting for slow ones to end, a brief one need not wait with it.
// One that turns out to be slow is broken off, and run again afterwards.
func (db *DB) asQuery(ctx context.Context, run func(context.Context) error) error {
	if !db.querying.TryAcquire(1) {
		if tooSlow, err := db.tryBriefly(ctx, run); !tooSlow {
			return err
		}
		if err := db.querying.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	defer db.querying.Release(1)
	return run(ctx)
}

func (db *DB) tryBriefly(ctx context.Context, run func(context.Context) error) (tooSlow bool, err error) {
	if err := db.trying.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer db.trying.Release(1)
	ctx, cancel := context.WithTimeout(ctx, briefQuery)
	defer cancel()
	err = run(ctx)
	return err != nil && ctx.Err() != nil, err
}

// restartLog empties the log. That needs a moment without readers, which never comes by itself while queries overlap.
// So it holds new slow queries back, and at last the brief ones too. The Writer goes on until the running ones have ended, and waits only for the last step.
func (db *DB) restartLog(ctx context.Context) (restarted bool, err error) {
	if err := db.querying.Acquire(ctx, allQueries); err != nil {
		return false, err
	}
	defer db.querying.Release(allQueries)
	if err := db.trying.Acquire(ctx, allQueries); err != nil {
		return false, err
	}
	defer db.trying.Release(allQueries)
	if _, _, err := checkpoint(ctx, db.reads, "PASSIVE"); err != nil {
		return false, err
	}
	conn, err := db.writes.Conn(ctx)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	// The couriers' reads are short. A longer one is not worth the Writer's wait.
	if _, err := conn.ExecContext(ctx, "PRAGMA busy_timeout(200)"); err != nil {
		return false, err
	}
	_, busy, err := checkpoint(ctx, conn, "TRUNCATE")
	_, unset := conn.ExecContext(context.WithoutCancel(ctx), "PRAGMA "+busyTimeout)
	return err == nil && !busy, errors.Join(err, unset)
}

// checkpoint returns the log's size in pages, and whether someone was in the way.
func checkpoint(ctx context.Context, on querier, mode string) (pages int, busy bool, err error) {
	err = on.QueryRowContext(ctx, "PRAGMA wal_checkpoint("+mode+")").Scan(&busy, &pages, new(int))
	return pages, busy, err
}

// lockSchema has nothing to do, since each writing transaction locks the whole file.
func (sqlite) lockSchema(context.Context, *sql.Tx) error { return nil }

// lockTables has nothing to do either.
func (sqlite) lockTables(context.Context, *sql.Tx) error { return nil }

func (sqlite) columnsQuery() string { return "SELECT name FROM pragma_table_info($1) ORDER BY cid" }

// lacksTable has to read the text, since SQLite has one code for every mistake in a query.
func isNoSQLiteFile(err error) bool {
	failure, ok := errors.AsType[*engine.Error](err)
	return ok && failure.Code() == sqlite3.SQLITE_NOTADB
}

func (sqlite) lacksTable(err error) bool { return strings.Contains(err.Error(), "no such table") }

func (sqlite) oneOf(column, placeholder string, values any) (string, any) {
	list, _ := json.Marshal(values)
	return column + " IN (SELECT value FROM json_each(" + placeholder + "))", string(list)
}

func (s sqlite) insert(ctx context.Context, tx transaction, table string, columns []string, rows rowSource) error {
	all := make([][]any, rows.count)
	for i := range all {
		all[i] = rows.row(i)
	}
	return s.execEach(ctx, tx, fmt.Sprintf("INSERT INTO %s (%s) VALUES (?%s)", table, strings.Join(columns, ", "), strings.Repeat(", ?", len(columns)-1)), all)
}

func (sqlite) execEach(ctx context.Context, tx transaction, text string, rows [][]any) error {
	statement, err := tx.PrepareContext(ctx, text)
	if err != nil {
		return err
	}
	defer statement.Close()
	// The driver would start a goroutine for each row, to watch the context. The transaction still ends with it.
	ctx = context.WithoutCancel(ctx)
	for _, row := range rows {
		if _, err := statement.ExecContext(ctx, row...); err != nil {
			return err
		}
	}
	return nil
}
