package database

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A Writer applies a subscription's events to the database. It is for one goroutine.
//
// After an error nobody knows whether the transaction was committed. Make a new
// Writer, and subscribe again from the cursor that it finds in the database.
type Writer struct {
	db       *DB
	scope    Scope
	progress Progress
	segments segments
	outbox   outbox
	// originals is for the events that are being applied.
	originals originals
	// These wait to be inserted together.
	entries                  []entry
	partials, holds, refunds [][]any
	// rechecked are the endpoints that the transaction asks to recheck.
	rechecked []string
	// alone says that the transaction can have no copiers. They would wait for it, if it has deleted rows at their positions.
	alone bool
}

// ErrOvertaken means that the database is not as a Writer left it. Either a second index
// is writing to it, or it was replaced, for example by a backup.
var ErrOvertaken = errors.New("the database was changed by another index, or restored from a backup")

// NewWriter marks an empty database as holding this scope of this chain. It refuses one that holds anything else.
func (db *DB) NewWriter(ctx context.Context, chainID chain.Hash, scope Scope) (*Writer, error) {
	w := &Writer{db: db, scope: scope, outbox: outbox{audience: audience{db: db, scope: scope}, groups: db.groups, known: &db.knownEndpoints}}
	err := db.update(ctx, func(tx transaction) (err error) {
		if _, err := tx.ExecContext(ctx, "UPDATE progress SET chain_id = $1, scope = $2 WHERE chain_id IS NULL", chainID[:], scope.String()); err != nil {
			return err
		}
		if w.progress, err = loadProgress(ctx, tx); err != nil {
			return err
		}
		if w.segments, err = loadSegments(ctx, tx); err != nil {
			return err
		}
		return w.progress.checkLoaded(ctx, tx)
	})
	if err != nil {
		return nil, err
	}
	db.announced.skipReviewed(w.progress.FinalTime)
	// A restored database has forgotten the sequence numbers that shops have seen. The clock has not: it runs faster than they do.
	w.progress.messages = max(w.progress.messages, uint64(max(time.Now().UnixMicro(), 0)))
	if w.progress.ChainID != chainID {
		return nil, fmt.Errorf("%w: it holds chain %v, and the nodes serve %v", ErrIncompatible, w.progress.ChainID, chainID)
	}
	if err := w.progress.checkScope(scope); err != nil {
		return nil, err
	}
	return w, nil
}

// CheckScope refuses a database that was filled for other accounts, since its answers about these would be incomplete.
func (db *DB) CheckScope(ctx context.Context, scope Scope) error {
	progress, err := loadProgress(ctx, db.reads)
	if err != nil {
		return err
	}
	return progress.checkScope(scope)
}

func (p *Progress) checkScope(scope Scope) error {
	if p.scope != "" && p.scope != scope.String() {
		return fmt.Errorf("%w: it holds %.200s. To hold other accounts, fill a new database", ErrIncompatible, p.scope)
	}
	return nil
}

// Progress returns what the database holds.
func (w *Writer) Progress() Progress { return w.progress }

// Apply writes events of the types partial, locked, final and revoked, all or none. Partial events must have their headers. It may change the events.
// It returns the endpoints that got webhook messages, each with the latest seq that its messages wait for.
func (w *Writer) Apply(ctx context.Context, events []api.Event) (notified map[string]uint64, err error) {
	err = w.change(ctx, func(tx transaction) error {
		finalBefore := w.progress.Final
		for rest := events; len(rest) > 0; {
			count := cmp.Or(1+slices.IndexFunc(rest, func(e api.Event) bool { return e.Type == api.EventRevoked }), len(rest))
			if err := w.applyRun(ctx, tx, rest[:count]); err != nil {
				return err
			}
			rest = rest[count:]
		}
		if err := w.flush(ctx, tx); err != nil {
			return err
		}
		return w.settle(ctx, tx, finalBefore)
	})
	return w.outbox.notified, err
}

// applyRun writes events of which only the last may be a revocation.
func (w *Writer) applyRun(ctx context.Context, tx transaction, events []api.Event) error {
	events, err := w.renumber(ctx, tx, events)
	if err == nil {
		err = w.loadOriginals(ctx, tx, events)
	}
	for i := 0; i < len(events) && err == nil; i++ {
		err = w.apply(ctx, tx, &events[i])
	}
	return err
}

// change runs one of the Writer's transactions.
func (w *Writer) change(ctx context.Context, write func(transaction) error) error {
	w.outbox.notified = map[string]uint64{}
	err := w.db.update(ctx, func(tx transaction) error {
		if err := w.begin(ctx, tx); err != nil {
			return err
		}
		if err := write(tx); err != nil {
			return err
		}
		if err := w.flush(ctx, tx); err != nil {
			return err
		}
		return w.progress.save(ctx, tx)
	})
	if err == nil {
		w.db.vouched.add(w.rechecked...)
	}
	if a := &w.outbox.audience; err == nil && a.edits != nil {
		w.db.edits.forget(a.edits)
		a.edits = nil
	}
	return err
}

// begin locks the row of progress, and makes sure that the events follow on from it. It then attends to new endpoints.
func (w *Writer) begin(ctx context.Context, tx transaction) error {
	var endpointsVersion uint64
	p := &w.progress
	err := tx.QueryRowContext(ctx, `UPDATE progress SET version = version + 1 WHERE version = $1 AND node_cursor = $2
		RETURNING endpoints_version, swept_payments, swept, dropped_ms, kept_seq`,
		p.version, string(p.Cursor)).Scan(&endpointsVersion, &p.sweptPayments, &p.swept, &p.Dropped, &p.keptSeq)
	if errors.Is(err, sql.ErrNoRows) {
		w.db.vouched.ids.Clear() // A recheck may be among what is gone.
		return ErrOvertaken
	} else if err != nil {
		return err
	}
	p.version++
	p.beginAt(p.Began)
	if w.alone = w.db.copiers == nil; !w.alone {
		if w.alone, err = deleteOrphans(ctx, tx, w.progress.Head.Seq); err != nil {
			return err
		}
	}
	w.outbox.numbering = &w.progress.Numbering
	changed, err := w.outbox.refresh(ctx, tx, endpointsVersion, w)
	if w.rechecked = nil; changed && err == nil {
		w.rechecked, err = w.askForRechecks(ctx, tx)
	}
	if err != nil {
		return err
	}
	if err = w.missPastHolds(ctx, tx); err == nil && w.outbox.owing {
		w.outbox.owing, err = w.announceBacklogs(ctx, tx)
	}
	return err
}

// Rows returns about how many rows an event would add: its payments, and their messages.
func (w *Writer) Rows(event *api.Event) int {
	rows := 0
	for i := range event.Receipts {
		for leg := range event.Receipts[i].Legs() {
			rows += 1 + len(w.outbox.audience.of[leg.To]) + len(w.outbox.audience.of[leg.From])
		}
	}
	return rows
}

func (w *Writer) apply(ctx context.Context, tx transaction, event *api.Event) error {
	if event.Type == EventSealed {
		return w.seal(ctx, tx, event.Position.Seq)
	}
	p := &w.progress
	p.Cursor = event.Cursor
	switch event.Type {
	case api.EventPartial:
		return w.extend(ctx, tx, event)
	case api.EventRevoked:
		return w.revoke(ctx, tx, event.Position)
	case api.EventLocked:
		p.Locked = max(p.Locked, event.Position.Seq)
	case api.EventFinal:
		p.Locked, p.Final = max(p.Locked, event.Position.Seq), max(p.Final, event.Position.Seq)
	default:
		return fmt.Errorf("an event of type %q cannot be applied", event.Type)
	}
	return nil
}

var (
	partialColumns = []string{"seq", "block", "time_ms", "payments", "part", "proposer", "hash"}
	paymentColumns = []string{
		"position", "time_ms", "amount", "payer_key", "payee_key", "reference_key",
		"lane", "is_refund", "outcome", "reason", "id", "payer", "payee", "salt", "reference", "refunds", "act", "transfer", "details", "spent", "signer", "request_key",
	}
)

func (w *Writer) extend(ctx context.Context, tx transaction, event *api.Event) error {
	p, at := &w.progress, event.Position
	if event.Header == nil {
		return fmt.Errorf("partial block %d came without its header", at.Seq)
	}
	time := api.TimeOf(event.Header.Slot)
	if p.Head.Seq == p.Origin().Seq && at.Seq > p.Head.Seq+1 { // The subscription began after a final block, not at the genesis.
		p.beginAt(time)
		p.Locked, p.Final = at.Seq-1, at.Seq-1
	} else if at.Seq != p.Head.Seq+1 {
		return fmt.Errorf("partial block %d does not follow %d", at.Seq, p.Head.Seq)
	}
	in, err := w.segmentFor(ctx, tx, at.Seq)
	if err != nil {
		return err
	}
	refunds := w.originals.findRefunds(event.Receipts, p.Since)
	w.entries = slices.Grow(w.entries, len(event.Receipts))
	_, sparse := w.db.dialect.(postgres) // SQLite cannot make a column nullable.
	sparse = sparse && w.scope.isLean()
	var kept int64
	for i := range event.Receipts {
		r := &event.Receipts[i]
		if e := (entry{r, w.scope.partiesOf(r), refunds[i], in, sparse}); w.scope.keeps(r, e.parties) {
			kept++
			w.entries, w.holds = append(w.entries, e), appendHoldRow(w.holds, r)
			w.outbox.announce(&e, &p.messages)
		}
		if r.Details.OfRefund() && (w.scope.Holds(r.Payer) || w.scope.Spreads(r.Payer)) {
			w.refunds = appendRefundRow(w.refunds, r)
		}
	}
	w.partials = append(w.partials, []any{int64(at.Seq), int64(at.Block), int64(time), kept, int64(at.Part), int64(event.Header.Proposer()), at.Hash[:]})
	p.Head, p.Time, p.Epoch, p.Payments = at, time, event.Header.Term.Epoch(), p.Payments+uint64(kept)
	return nil
}

func (e *entry) paymentRow() []any {
	r := e.Receipt
	var reason, refunds, request any
	var isRefund int64
	if r.Reason != 0 {
		reason = r.Reason.String()
	}
	if r.IsRefund() {
		refunds = r.Refunds[:]
	}
	if e.trueRefund {
		isRefund = 1
	}
	if paid, _, isAttempt := r.Request(); isAttempt && r.Outcome == chain.Paid {
		request = requestKey(&paid)
	} else if cancelled, cancels := r.Cancels(); cancels && r.Outcome == chain.Paid {
		request = requestKey(&cancelled)
	}
	payer, payee, reference := e.rowKeys()
	if e.sparse && !slices.ContainsFunc(e.parties, func(p party) bool { return p.account == r.Payee }) {
		request = nil
	}
	return []any{
		int64(PositionOf(r.Seq, r.Index)), int64(r.Time), int64(r.Amount),
		payer, payee, reference,
		int64(r.Lane), isRefund, r.Outcome.String(), reason, r.ID[:], r.Payer[:], r.Payee[:], r.Salt[:], r.Reference, refunds,
		actColumn(r.Act), transferColumn(r.Transfer), detailsColumn(r.Details), spentColumn(r), signerColumn(&r.Receipt), request,
	}
}

// segmentFor returns the segment of the next partial block, and starts a new one if the last is full.
func (w *Writer) segmentFor(ctx context.Context, tx transaction, seq uint64) (segment, error) {
	last := w.segments[len(w.segments)-1]
	if seq <= last.firstSeq || w.progress.Payments < last.paymentsBefore+w.db.segmentRows {
		return w.segments.of(seq), nil
	}
	next := segment{number: last.number + 1, firstSeq: seq, paymentsBefore: w.progress.Payments}
	w.segments = append(w.segments, next)
	_, err := tx.ExecContext(ctx, "INSERT INTO segments (number, first_seq, payments_before) VALUES ($1, $2, $3)", next.number, seq, next.paymentsBefore)
	return next, err
}

// revoke deletes all that follows a position. It goes by the database's own rows,
// because a node that never held the revoked partial blocks cannot list their receipts.
func (w *Writer) revoke(ctx context.Context, tx transaction, to chain.Position) (err error) {
	p := &w.progress
	if to.Seq < p.Locked {
		return fmt.Errorf("the node revoked partial block %d, which is locked", to.Seq+1)
	}
	if err := w.flush(ctx, tx); err != nil {
		return err
	}
	w.alone = true
	deleted, err := execCount(ctx, tx, "DELETE FROM payments WHERE position >= $1", int64(PositionOf(to.Seq+1, 0)))
	if err != nil {
		return err
	}
	for _, table := range []string{"parties", "refund_log"} {
		if _, err := tx.ExecContext(ctx, "DELETE FROM "+table+" WHERE position >= $1", int64(PositionOf(to.Seq+1, 0))); err != nil {
			return err
		}
	}
	if _, err := tx.ExecContext(ctx, "DELETE FROM partials WHERE seq > $1", to.Seq); err != nil {
		return err
	}
	p.Head, p.Payments, p.Revocations = to, p.Payments-deleted, p.Revocations+1
	if p.Time, err = w.timeOf(ctx, tx, to.Seq); err != nil {
		return err
	}
	if err := revokeHolds(ctx, tx, to.Seq, p.Time); err != nil {
		return err
	}
	if err := cutBacklogs(ctx, tx, to.Seq); err != nil {
		return err
	}
	return w.outbox.revoke(ctx, tx, to.Seq, &p.messages)
}

// recentPartials is how many final partial blocks every index keeps, so that it can tell whether a node's answer is about its chain.
const recentPartials = 100

// settle notes the time of a new final block. An index of some accounts then forgets the
// older blocks that had nothing for it, so that a small shop's database grows only with its sales.
func (w *Writer) settle(ctx context.Context, tx transaction, finalBefore uint64) (err error) {
	p := &w.progress
	if p.Final == finalBefore {
		return nil
	}
	if p.FinalTime, err = w.timeOf(ctx, tx, p.Final); err != nil {
		return err
	}
	if err := w.reviewAnnouncements(ctx, tx); err != nil {
		return err
	}
	if err := w.announceMissed(ctx, tx); err != nil {
		return err
	}
	if err := w.announceRequests(ctx, tx, finalBefore); err != nil {
		return err
	}
	if err := w.announceExpiries(ctx, tx); err != nil || w.scope.All() {
		return err
	}
	older := func(seq uint64) uint64 { return p.Stretched(max(p.RunningSeq(seq), recentPartials) - recentPartials) }
	_, err = tx.ExecContext(ctx, "DELETE FROM partials WHERE seq > $1 AND seq <= $2 AND "+inEmptyBlock, older(finalBefore), older(p.Final))
	return err
}

// view reads what a transaction has written so far.
func (w *Writer) view(tx transaction) *View {
	return &View{Progress: w.progress, tx: tx.Tx, dialect: w.db.dialect, segments: w.segments}
}

// timeOf returns the time of a partial block that is no older than the last one that was settled.
func (w *Writer) timeOf(ctx context.Context, tx transaction, seq uint64) (time api.Timestamp, err error) {
	err = tx.QueryRowContext(ctx, "SELECT time_ms FROM partials WHERE seq = $1", seq).Scan(&time)
	if errors.Is(err, sql.ErrNoRows) {
		return w.progress.FinalTime, nil
	}
	return time, err
}

func (w *Writer) flush(ctx context.Context, tx transaction) error {
	entries := w.entries
	w.entries = nil
	if w.alone {
		return cmp.Or(w.flushRows(ctx, tx), w.db.insertEntries(ctx, tx, entries))
	}
	return w.db.copyEntries(ctx, tx, entries, func() error { return w.flushRows(ctx, tx) })
}

// flushRows inserts what only the Writer's own transaction may.
func (w *Writer) flushRows(ctx context.Context, tx transaction) error {
	messages, withheld := w.outbox.take()
	for _, table := range []struct {
		name    string
		columns []string
		rows    *[][]any
	}{
		{"partials", partialColumns, &w.partials}, {"holds", holdColumns, &w.holds},
		{"refund_log", refundLogColumns, &w.refunds}, {"messages", messageColumns, &messages}, {"withheld", messageColumns, &withheld},
	} {
		if err := w.db.insertRows(ctx, tx, table.name, table.columns, listed(*table.rows)); err != nil {
			return err
		}
		*table.rows = nil
	}
	return nil
}

// execCount runs a statement, and returns how many rows it changed.
func execCount(ctx context.Context, tx transaction, statement string, args ...any) (uint64, error) {
	result, err := tx.ExecContext(ctx, statement, args...)
	if err != nil {
		return 0, err
	}
	count, err := result.RowsAffected()
	return uint64(count), err
}
