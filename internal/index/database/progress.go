package database

import (
	"context"
	"errors"

	"kestrel/api"
	"kestrel/chain"
)

// Progress is the database's one row about itself: how far it has followed which chain. Its seqs are the stored ones of its [Numbering].
type Progress struct {
	ChainID chain.Hash
	Numbering
	Cursor api.Cursor
	// Head is the latest partial block that stands, and Time its time.
	Head          chain.Position
	Time          api.Timestamp
	Locked, Final uint64
	FinalTime     api.Timestamp
	Sealed        uint64
	SealedTime    api.Timestamp
	// Epoch is no earlier than that of any partial block that stands. It may be UnknownEpoch.
	Epoch chain.Epoch
	// Began is the time of the first block, unless the index started at the genesis. It has dropped the payments before Dropped. Since is the later of the two.
	Began, Dropped, Since api.Timestamp
	// ActsAfter is the time up to which an earlier release has left out the acts that name no account.
	ActsAfter api.Timestamp
	// Payments counts the rows, those that were swept too, and Revocations the events that took some partial blocks back.
	Payments, Revocations uint64

	scope string
	// onlySealed is set by [View.OnlySealed].
	onlySealed bool
	// version counts the Writer's transactions, and messages is the sequence number of the latest webhook message.
	version, messages uint64
	// keptSeq is the first that is not dropped. Sweep has got as far as swept, and has deleted sweptPayments.
	keptSeq, sweptPayments uint64
	swept                  Position
}

// Stored returns how many payments have a row.
func (p *Progress) Stored() uint64 { return p.Payments - p.sweptPayments }

func (p *Progress) keptFrom() Position { return PositionOf(p.keptSeq, 0) }

func (p *Progress) beginAt(time api.Timestamp) { p.Began, p.Since = time, max(time, p.Dropped) }

// Reached returns the seq up to which the index has reached a level.
func (p *Progress) Reached(level chain.Level) uint64 {
	return [...]uint64{chain.Provisional: p.Head.Seq, chain.Locked: p.Locked, chain.Final: p.Final, chain.Sealed: max(p.Sealed, p.Origin().Seq)}[level]
}

// WrittenBetween reports whether a Writer can have left this between two that it has reported. It reports each only after the commit.
func (p *Progress) WrittenBetween(first, last *Progress) bool {
	if p.version == first.version {
		return p.Cursor == first.Cursor && p.Head == first.Head
	}
	return p.version > first.version && p.version <= last.version+1 && p.Locked >= first.Locked
}

// UnknownEpoch stands for one that an older build did not save. No restart has a later one.
const UnknownEpoch chain.Epoch = 4095

// RestartAhead returns the first committee that a forced restart has begun in a later epoch than the index is known to have reached, or nil.
func (p *Progress) RestartAhead(network *chain.Network) *chain.Committee {
	for _, c := range network.Committees() {
		if c.Forced() && (c.Epoch > p.Epoch || p.Epoch == UnknownEpoch) {
			return c
		}
	}
	return nil
}

func (p *Progress) levelOf(seq uint64) chain.Level {
	switch {
	case p.onlySealed && seq <= p.Sealed:
		return chain.Sealed
	case seq <= p.Final:
		return chain.Final
	case seq <= p.Locked:
		return chain.Locked
	}
	return chain.Provisional
}

func loadProgress(ctx context.Context, from querier) (p Progress, err error) {
	err = from.QueryRowContext(ctx, `SELECT chain_id, scope, version, node_cursor, seq, block, part, hash, time_ms,
		locked_seq, final_seq, final_time_ms, since_ms, payments, revocations, messages, epoch, lineage,
		dropped_ms, kept_seq, swept, swept_payments, sealed_seq, sealed_time_ms, acts_after_ms FROM progress`).Scan(
		bytesInto(p.ChainID[:]), &p.scope, &p.version, &p.Cursor, &p.Head.Seq, &p.Head.Block, &p.Head.Part, bytesInto(p.Head.Hash[:]), &p.Time,
		&p.Locked, &p.Final, &p.FinalTime, &p.Began, &p.Payments, &p.Revocations, &p.messages, &p.Epoch, &p.Numbering,
		&p.Dropped, &p.keptSeq, &p.swept, &p.sweptPayments, &p.Sealed, &p.SealedTime, &p.ActsAfter)
	p.beginAt(p.Began)
	return p, err
}

// checkLoaded fails if a restore has broken off before its largest tables. Each table is loaded whole or not at all.
func (p *Progress) checkLoaded(ctx context.Context, tx transaction) error {
	var loaded bool
	err := tx.QueryRowContext(ctx, "SELECT (SELECT MAX(position) FROM payments) IS NOT NULL AND (SELECT MAX(seq) FROM partials) IS NOT NULL").Scan(&loaded)
	if err == nil && !loaded && p.Payments > p.sweptPayments {
		return errors.New("the table payments or partials has lost its rows, as it has after half a restore")
	}
	return err
}

func (p *Progress) save(ctx context.Context, tx transaction) error {
	_, err := tx.ExecContext(ctx, `UPDATE progress SET node_cursor = $1, seq = $2, block = $3, part = $4, hash = $5, time_ms = $6,
		locked_seq = $7, final_seq = $8, final_time_ms = $9, since_ms = $10, payments = $11, revocations = $12, messages = $13, epoch = $14,
		sealed_seq = $15, sealed_time_ms = $16`,
		string(p.Cursor), p.Head.Seq, p.Head.Block, int64(p.Head.Part), p.Head.Hash[:], int64(p.Time),
		p.Locked, p.Final, int64(p.FinalTime), int64(p.Began), p.Payments, p.Revocations, p.messages, int64(p.Epoch), p.Sealed, int64(p.SealedTime))
	return err
}

// Progress returns what the database holds.
func (db *DB) Progress(ctx context.Context) (Progress, error) { return loadProgress(ctx, db.reads) }

// A Conflict says whether the nodes' chain was found to contradict the rows, or to have ended.
type Conflict struct {
	Found bool
	// Restart is the epoch of the last restart that the index then knew of, 0 or UnknownEpoch. The rows' own side may run on without it.
	Restart chain.Epoch
	// End is empty, or a [chain.EndProof] in hexadecimal.
	End string
}

// Conflict returns what SetConflict last saved.
func (db *DB) Conflict(ctx context.Context) (c Conflict, err error) {
	err = db.reads.QueryRowContext(ctx, "SELECT conflict, conflict_epoch, end_proof FROM progress").Scan(&c.Found, &c.Restart, &c.End)
	return c, err
}

// SetConflict saves one, so that the index still knows it after a start with no node of the other side in reach.
func (db *DB) SetConflict(ctx context.Context, c Conflict) error {
	found := 0
	if c.Found {
		found = 1
	}
	return db.update(ctx, func(tx transaction) error {
		_, err := tx.ExecContext(ctx, "UPDATE progress SET conflict = $1, conflict_epoch = $2, end_proof = $3", found, int64(c.Restart), c.End)
		return err
	})
}

// MarkRunning notes that an index is at work, and reports whether the last one left without MarkStopped. That one may have known of a conflict.
func (db *DB) MarkRunning(ctx context.Context) (unclean bool, err error) {
	err = db.update(ctx, func(tx transaction) error {
		marked, err := execCount(ctx, tx, "UPDATE progress SET running = 1 WHERE running = 0")
		unclean = marked == 0
		return err
	})
	return unclean, err
}

// MarkStopped notes that the database has all that the index knew.
func (db *DB) MarkStopped(ctx context.Context) error {
	return db.update(ctx, func(tx transaction) error {
		_, err := tx.ExecContext(ctx, "UPDATE progress SET running = 0")
		return err
	})
}
