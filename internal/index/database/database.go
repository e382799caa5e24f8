// Package database keeps the index's copy of the chain's payments in SQLite or PostgreSQL, and answers
// queries about it. It owns the schema, which README.md describes, and all the SQL.
//
// One [Writer] applies a node's events. One commit shows their rows, and saves the cursor and the
// webhook messages, which is why a crash at any moment loses nothing and repeats nothing. A [View] reads one snapshot.
package database

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"kestrel/internal/access"
)

// Config says which database to use.
type Config struct {
	// Source is a postgres:// or postgresql:// URL, PostgreSQL's settings such as "host=db dbname=kestrel", or else the path of an SQLite file.
	Source string
	// SegmentRows is how many payments make a segment. The default is about a million, and only tests change it.
	SegmentRows uint64
	// Groups, unless it is nil, has the members of the groups that endpoints name.
	Groups *access.Groups
	// AnnouncedFile, unless it is empty, has the provisional payments that endpoints have been told of.
	AnnouncedFile string
}

// QueryConnections is the size of the pool for queries.
const QueryConnections = 8

// A DB is safe for concurrent use.
type DB struct {
	dialect
	// Queries have connections of their own, so that a crowd of slow ones cannot hold up the chain or the webhooks.
	queries, reads, writes *sql.DB
	// copiers is nil for SQLite.
	copiers     *sql.DB
	segmentRows uint64
	groups      *access.Groups
	// Each query takes one of the places in querying, and Checkpoint sometimes takes them all. While it waits for those, a query takes one in trying.
	querying, trying *semaphore.Weighted
	// replaying is held for one batch of a replay, and goes to the waiters in order.
	replaying *semaphore.Weighted
	log       walState
	// knownEndpoints is how many the latest Writer has read.
	knownEndpoints atomic.Int64
	edits          editLog
	announced      announcementLog
	vouched        vouched
}

// A dialect holds what differs between SQLite and PostgreSQL.
type dialect interface {
	// open returns a pool of connections, without connecting.
	open(writable bool) (*sql.DB, error)
	// schema rewrites a migration for this database.
	schema(migration string) string
	// lockSchema makes other processes' migrations wait until the transaction ends.
	lockSchema(ctx context.Context, tx *sql.Tx) error
	// lockTables keeps a restore from taking any table until the transaction ends. It fails with errRestoring if one has begun.
	lockTables(ctx context.Context, tx *sql.Tx) error
	// columnsQuery lists the columns of the table named $1 in order, and nothing if there is no such table.
	columnsQuery() string
	// lacksTable reports whether a query failed because the database answered that it has no such table.
	lacksTable(err error) bool
	// oneOf returns a condition that the column is among the values, which are a slice, and the argument for its placeholder.
	oneOf(column, placeholder string, values any) (condition string, argument any)
	// insert adds many rows in the fastest way.
	insert(ctx context.Context, tx transaction, table string, columns []string, rows rowSource) error
	// execEach runs a statement once for each list of arguments, without a round trip for each.
	execEach(ctx context.Context, tx transaction, statement string, arguments [][]any) error
}

// A transaction also gives access to its connection, which PostgreSQL's COPY needs.
type transaction struct {
	*sql.Tx
	conn *sql.Conn
}

// ErrIncompatible is wrapped by the errors that trying again cannot cure: the database belongs to
// another chain, holds other accounts, or was written by a later version of this program.
var ErrIncompatible = errors.New("the database does not suit this index")

// ErrNotFound means that the database has no such payment, block or endpoint.
var ErrNotFound = errors.New("not found")

var errRestoring = errors.New("a restore holds some of the tables")

// forPostgres matches the start of PostgreSQL's two forms of connection string. Neither may become a file's name, since it may hold a password.
var forPostgres = regexp.MustCompile(`^(postgres(ql)?://|\s*\w+\s*=)`)

// Locate says which database a source means in this folder and environment. It leaves out passwords, and is empty if Open would fail to tell.
func Locate(source string) string {
	if !forPostgres.MatchString(source) {
		path, _ := filepath.Abs(source)
		return path
	}
	c, err := postgres{url: source}.config()
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%q %d %q %q %q %q", c.Host, c.Port, c.Database, c.User, c.RuntimeParams["search_path"], c.RuntimeParams["options"])
}

// Open does not connect, so it succeeds while the database is down. Call Migrate before anything else.
func Open(config Config) (*DB, error) {
	db := &DB{dialect: sqlite{config.Source}, groups: config.Groups, segmentRows: cmp.Or(config.SegmentRows, defaultSegmentRows), querying: semaphore.NewWeighted(allQueries)}
	db.log.limit, db.trying, db.replaying = mostLogPages, semaphore.NewWeighted(allQueries), semaphore.NewWeighted(1)
	db.announced.path = config.AnnouncedFile
	if err := db.announced.load(); err != nil {
		return nil, err
	}
	pools := []**sql.DB{&db.queries, &db.reads, &db.writes}
	if forPostgres.MatchString(config.Source) {
		db.dialect, pools = postgres{config.Source, new(primary)}, append(pools, &db.copiers)
	} else if strings.Contains(config.Source, "://") {
		return nil, errors.New("a database's URL must start with postgres:// or postgresql://")
	}
	for _, pool := range pools {
		var err error
		if *pool, err = db.open(pool == &db.writes); err != nil {
			return nil, errors.Join(err, db.Close())
		}
	}
	if db.copiers != nil {
		db.copiers.SetMaxOpenConns(mostCopiers)
		db.copiers.SetMaxIdleConns(mostCopiers)
	}
	return db, nil
}

// Close ends the connections.
func (db *DB) Close() (err error) {
	for _, pool := range []*sql.DB{db.queries, db.reads, db.writes, db.copiers} {
		if pool != nil {
			err = errors.Join(err, pool.Close())
		}
	}
	return err
}

// A beginner is a pool or one of its connections.
type beginner interface {
	BeginTx(ctx context.Context, options *sql.TxOptions) (*sql.Tx, error)
}

// begin returns a transaction that holds all the tables. It waits for a restore without holding any, so that the two cannot deadlock.
func (db *DB) begin(ctx context.Context, on beginner, options *sql.TxOptions) (*sql.Tx, error) {
	for {
		tx, err := on.BeginTx(ctx, options)
		if err != nil {
			return nil, err
		}
		if err = db.lockTables(ctx, tx); err == nil {
			return tx, nil
		}
		if _ = tx.Rollback(); !errors.Is(err, errRestoring) {
			return nil, err
		}
	}
}

// update runs the function in a transaction, which it commits unless there is an error.
func (db *DB) update(ctx context.Context, change func(transaction) error) error {
	return transact(ctx, db.writes, func(conn *sql.Conn) (*sql.Tx, error) { return db.begin(ctx, conn, nil) }, change)
}

// transact is update with any pool, and any way to begin.
func transact(ctx context.Context, pool *sql.DB, begin func(*sql.Conn) (*sql.Tx, error), change func(transaction) error) error {
	conn, err := pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	tx, err := begin(conn)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	if err := change(transaction{tx, conn}); err != nil {
		return err
	}
	return tx.Commit()
}

// A querier is a pool or a transaction.
type querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
}

// collect runs a query and returns its rows. fields says where in a T each column goes.
func collect[T any](ctx context.Context, from querier, fields func(*T) []any, query string, args ...any) ([]T, error) {
	rows, err := from.QueryContext(ctx, query, args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	all := []T{}
	for rows.Next() {
		var one T
		if err := rows.Scan(fields(&one)...); err != nil {
			return nil, err
		}
		all = append(all, one)
	}
	return all, rows.Err()
}

// query is collect for a caller's question, which may be slow.
func query[T any](ctx context.Context, db *DB, fields func(*T) []any, text string, args ...any) (all []T, err error) {
	err = db.asQuery(ctx, func(ctx context.Context) (err error) {
		all, err = collect(ctx, db.queries, fields, text, args...)
		return err
	})
	return all, err
}
