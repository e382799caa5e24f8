package database

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"sync"

	"kestrel/api"
)

// One PostgreSQL connection is one core, and stores about 45,000 payments a second. So the Writer shares a large batch's rows of payments and
// parties among other connections, the copiers, which commit first. Until the Writer's own commit moves the head past those rows, no View shows them.
// If that commit never comes they are orphans, and the next transaction of any Writer deletes them. journal/index-intake.md has the measurements.
const (
	mostCopiers = 8
	// copierShare is the part of a segment's rows that is worth a copier: 512 rows in a segment of the default size.
	copierShare = 2048
	// copiersLock is the key of an advisory lock that copiers share.
	copiersLock = "hashtext('kestrel index copiers'), 'progress'::regclass::int"
)

// An entry is a receipt that waits to become rows.
type entry struct {
	*api.Receipt
	parties    []party
	trueRefund bool
	in         segment
	// sparse says that a key which would find nobody is left out.
	sparse bool
}

func (db *DB) insertEntries(ctx context.Context, tx transaction, entries []entry) error {
	var parties [][]any
	payments := rowSource{len(entries), func(i int) []any {
		parties = entries[i].appendPartyRows(parties)
		return entries[i].paymentRow()
	}}
	if err := db.insertRows(ctx, tx, "payments", paymentColumns, payments); err != nil {
		return err
	}
	return db.insertRows(ctx, tx, "parties", partyColumns, listed(parties))
}

// A rowSource makes each row once, in order, so that a server can store the first ones meanwhile.
type rowSource struct {
	count int
	row   func(i int) []any
}

func listed(rows [][]any) rowSource {
	return rowSource{len(rows), func(i int) []any { return rows[i] }}
}

func (db *DB) insertRows(ctx context.Context, tx transaction, table string, columns []string, rows rowSource) error {
	if rows.count == 0 {
		return nil
	}
	if err := db.insert(ctx, tx, table, columns, rows); err != nil {
		return fmt.Errorf("inserting %s: %w", table, err)
	}
	return nil
}

// deleteOrphans waits for an earlier transaction's copiers to end, and deletes what they have left beyond the head.
// The caller must have locked the row of progress, so that no more of them can begin.
func deleteOrphans(ctx context.Context, tx transaction, head uint64) (found bool, err error) {
	deleted, err := execCount(ctx, tx, fmt.Sprintf(`SAVEPOINT s; SELECT pg_advisory_xact_lock(%s); ROLLBACK TO s; RELEASE s;
		DELETE FROM parties WHERE position >= %[2]d; DELETE FROM payments WHERE position >= %[2]d`, copiersLock, PositionOf(head+1, 0)))
	return deleted > 0, err
}

// transactionName tells a transaction in pg_stat_activity from all others, on any server.
const transactionName = "concat_ws(' ', pid, extract(epoch FROM backend_start), backend_xid)"

func nameOf(ctx context.Context, tx transaction) (name string, err error) {
	err = tx.QueryRowContext(ctx, "SELECT "+transactionName+" FROM pg_stat_get_activity(pg_backend_pid())").Scan(&name)
	return name, err
}

// errNoCopier means that a copier has written nothing.
var errNoCopier = errors.New("no other connection can join the transaction")

// copyEntries inserts entries that lie beyond the committed head, on as many connections as they are worth.
// It calls meanwhile, which may use tx.
func (db *DB) copyEntries(ctx context.Context, tx transaction, entries []entry, meanwhile func() error) error {
	copiers := min(len(entries)/int(max(db.segmentRows/copierShare, 1)), mostCopiers)
	if copiers < 2 {
		return cmp.Or(meanwhile(), db.insertEntries(ctx, tx, entries))
	}
	leader, err := nameOf(ctx, tx)
	if err != nil {
		return err
	}
	shares := slices.Collect(slices.Chunk(entries, (len(entries)+copiers-1)/copiers))
	results := make([]error, len(shares))
	var running sync.WaitGroup
	for i, share := range shares {
		running.Go(func() { results[i] = db.copyShare(ctx, leader, share) })
	}
	err = meanwhile()
	running.Wait()
	for i := 0; i < len(shares) && err == nil; i++ {
		if err = results[i]; errors.Is(err, errNoCopier) {
			err = db.insertEntries(ctx, tx, shares[i])
		}
	}
	return err
}

func (db *DB) copyShare(ctx context.Context, leader string, share []entry) error {
	joined := false
	err := transact(ctx, db.copiers, func(conn *sql.Conn) (*sql.Tx, error) { return conn.BeginTx(ctx, nil) }, func(tx transaction) error {
		if joined = join(ctx, tx, leader); !joined {
			return errNoCopier
		}
		return db.insertEntries(ctx, tx, share)
	})
	if !joined {
		return errNoCopier
	}
	return err
}

// join makes a transaction a copier, if the Writer's is still open on the same server. The Writer's commit then follows it in
// one log, and so makes it durable, on standbys and subscribers too. It must not queue behind a restore, which waits for the Writer.
func join(ctx context.Context, tx transaction, leader string) bool {
	found, err := execCount(ctx, tx, fmt.Sprintf(`SET LOCAL synchronous_commit = off; LOCK payments, parties IN ROW EXCLUSIVE MODE NOWAIT;
		SELECT pg_advisory_xact_lock_shared(%s); SELECT FROM pg_stat_get_activity(NULL) WHERE %s = '%s'`, copiersLock, transactionName, leader))
	return err == nil && found == 1
}
