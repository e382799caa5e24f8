package database

import (
	"context"
	"maps"
	"math"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// An endpoint is owed every payment after it was added, whenever its row arrives: by the API, or from a backup.
// When the Writer first meets one, it notes the span of those that it has stored already. That is the
// endpoint's backlog, whose messages it then makes a few at a time. Later payments are announced as they come.

// One transaction takes at most so many payments from the backlogs of so many endpoints.
const backlogPayments, backlogEndpoints = 1000, 50

// NoticeEndpoints makes the Writer read the endpoints again, if someone has added rows behind its back.
func (db *DB) NoticeEndpoints(ctx context.Context) error {
	var all, met int64
	err := db.reads.QueryRowContext(ctx, "SELECT COUNT(*), COUNT(owed_to) FROM "+endpointTables).Scan(&all, &met)
	if err != nil || all == met && all == db.knownEndpoints.Load() {
		return err
	}
	return db.changeEndpoints(ctx, func(transaction) error { return nil })
}

// meetEndpoints gives each endpoint a backlog, which begins where Moment.precedes says and ends with a seq.
// It returns the new backlogs.
func meetEndpoints(ctx context.Context, tx transaction, head uint64, n *Numbering) ([]newBacklog, error) {
	for _, match := range []string{
		"DELETE FROM missed WHERE endpoint IN (SELECT endpoint FROM backlogs WHERE endpoint NOT IN (SELECT id FROM endpoints))",
		"DELETE FROM backlogs WHERE endpoint NOT IN (SELECT id FROM endpoints)",
		"DELETE FROM pauses WHERE endpoint NOT IN (SELECT id FROM endpoints)",
		"INSERT INTO backlogs (endpoint) SELECT id FROM endpoints WHERE id NOT IN (SELECT endpoint FROM backlogs)",
	} {
		if _, err := tx.ExecContext(ctx, match); err != nil {
			return nil, err
		}
	}
	if err := recoverTimes(ctx, tx, n); err != nil {
		return nil, err
	}
	after := n.stretchedSQL("after_seq")
	return collect(ctx, tx, func(b *newBacklog) []any { return []any{&b.endpoint, &b.since} }, `UPDATE backlogs SET owed_to = $1, owed_from = $2 * (
			SELECT COALESCE(
				(SELECT seq FROM (SELECT seq FROM partials WHERE time_ms > after_ms ORDER BY time_ms, seq LIMIT 1) later WHERE seq <= `+after+`),
				`+after+` + 1)
			FROM endpoints WHERE id = endpoint)
		WHERE owed_to IS NULL
		RETURNING endpoint, COALESCE((SELECT time_ms FROM partials WHERE seq < owed_from / $2 ORDER BY seq DESC LIMIT 1), 0)`,
		int64(PositionOf(head+1, 0)), positionsPerPartial)
}

type backlog struct {
	Endpoint
	Span
}

func loadBacklogs(ctx context.Context, tx transaction, where string, args ...any) ([]backlog, error) {
	return collect(ctx, tx, func(b *backlog) []any { return append(fieldsOfEndpoint(&b.Endpoint), &b.From, &b.To) },
		"SELECT "+endpointFields+", owed_from, owed_to FROM backlogs JOIN endpoints ON id = endpoint WHERE "+where, args...)
}

type newBacklog struct {
	endpoint string
	// since is the time of the last partial block before it.
	since api.Timestamp
}

// openEnd is the end of the backlog of an endpoint whose members the index may not all know, as when their file is missing or has a mistake.
const openEnd int64 = math.MaxInt64

// openBacklog adds all that follows a seq to an endpoint's backlog.
func openBacklog(ctx context.Context, tx transaction, endpoint string, head uint64) error {
	_, err := tx.ExecContext(ctx, "UPDATE backlogs SET owed_from = CASE WHEN owed_from < owed_to THEN owed_from ELSE $1 END, owed_to = $2 WHERE endpoint = $3",
		int64(PositionOf(head+1, 0)), openEnd, endpoint)
	return err
}

// closeBacklog replaces an open one by what is owed of it.
func closeBacklog(ctx context.Context, tx transaction, endpoint string, owed Span) error {
	_, err := tx.ExecContext(ctx, "UPDATE backlogs SET owed_from = $1, owed_to = $2 WHERE owed_to = $3 AND endpoint = $4", int64(owed.From), int64(owed.To), openEnd, endpoint)
	return err
}

// cutBacklogs ends them all at a seq, after a revocation. What comes in place of the revoked payments is announced as it comes.
func cutBacklogs(ctx context.Context, tx transaction, seq uint64) error {
	end := int64(PositionOf(seq+1, 0))
	return execAll(ctx, tx, []any{"UPDATE backlogs SET owed_to = $1 WHERE owed_to > $1 AND owed_to < $2", end, openEnd},
		[]any{"UPDATE backlogs SET owed_from = $1 WHERE owed_from > $1 AND owed_to = $2", end, openEnd})
}

// announceBacklogs makes some of the messages that are owed, and reports whether there may be more.
func (w *Writer) announceBacklogs(ctx context.Context, tx transaction) (more bool, err error) {
	a := &w.outbox.audience
	owed, err := loadBacklogs(ctx, tx, "owed_from < owed_to AND owed_to < $1 LIMIT $2", openEnd, backlogEndpoints)
	if err != nil {
		return false, err
	}
	owed = slices.AppendSeq(owed, maps.Values(a.rereading))
	if owed = owed[:min(len(owed), backlogEndpoints)]; len(owed) == 0 {
		return false, a.endBacklogs(ctx, tx)
	}
	view, room := w.view(tx), backlogPayments
	for i := 0; i < len(owed) && room > 0; i++ {
		endpoint := owed[i].Endpoint
		var found []api.IndexedPayment
		err := w.outbox.withoutRepeats(ctx, view, endpoint.ID, func() (err error) {
			found, err = w.announceOwed(ctx, view, &endpoint, Selection{Span: owed[i].Span, Outcome: chain.Paid, OldestFirst: true, Limit: room})
			return err
		})
		if err != nil {
			return false, err
		}
		left := owed[i]
		left.From = left.To
		if room -= len(found); room == 0 {
			left.From = PositionOf(found[len(found)-1].Seq, found[len(found)-1].Index) + 1
		}
		if err := a.owe(ctx, tx, left); err != nil {
			return false, err
		}
	}
	return true, nil
}

// owe notes what is left of a backlog.
func (a *audience) owe(ctx context.Context, tx transaction, left backlog) error {
	a.behind[left.ID] = left.From < left.To
	if _, paused := a.rereading[left.ID]; !paused {
		_, err := tx.ExecContext(ctx, "UPDATE backlogs SET owed_from = $1 WHERE endpoint = $2", int64(left.From), left.ID)
		return err
	}
	if a.rereading[left.ID] = left; !a.behind[left.ID] {
		delete(a.rereading, left.ID)
	}
	return nil
}

// announceOwed makes an endpoint's messages for one page of payments, which it returns. That is a page of everybody's for a group, and behind a drop's horizon, where keys find nothing.
func (w *Writer) announceOwed(ctx context.Context, view *View, e *Endpoint, page Selection) (found []api.IndexedPayment, err error) {
	if e.Group == "" && page.From >= view.keptFrom() {
		found, err = view.History(ctx, e.Account, []Side{Payee, Payer}, page)
	} else {
		found, err = view.Payments(ctx, page)
	}
	for i := range found {
		for account := range accountsOf(partiesOf(&found[i].Receipt)) {
			for _, told := range w.outbox.audience.at(account, &found[i].Receipt) {
				if told.ID == e.ID {
					w.outbox.tell(told, account, &found[i].Receipt, found[i].IsRefund, &w.progress.messages)
				}
			}
		}
	}
	return found, err
}
