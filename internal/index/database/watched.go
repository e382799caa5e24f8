package database

import (
	"context"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
)

// The chain hears nothing of a request until somebody pays it. So a shop that wants
// a webhook either way names the request to the index, which keeps it until its end is final.

const (
	// mostWatched is how many open requests one account may have watched.
	mostWatched = 100_000
	// dueRequests is how many one transaction looks at.
	dueRequests = 500
)

// The reasons for which a request cannot be watched.
var (
	ErrNoEndpoint      = errors.New("its payee has no webhook endpoint; add one first")
	ErrTooManyRequests = fmt.Errorf("an account may have at most %d open requests watched", mostWatched)
	ErrNoChain         = errors.New("the index has not heard from a node yet, so it does not know its chain")
	ErrRequestNotHeld  = errors.New("it is for another chain, or may have been paid before this index begins")
)

// WatchRequest has the payee's endpoints told when a request is paid or has expired. That may have happened already.
func (db *DB) WatchRequest(ctx context.Context, request chain.Request) error {
	progress, err := loadProgress(ctx, db.reads)
	if err != nil {
		return err
	}
	var endpoints, watched int
	s := &statement{dialect: db.dialect}
	subjects := s.arg(request.Payee[:])
	db.groups.Latest() // The payee may only just have joined.
	for _, group := range db.groups.All() {
		if group.Has(request.Payee) {
			subjects += ", " + s.arg(subjectColumn(chain.Address{}, group.Name))
		}
	}
	err = db.reads.QueryRowContext(ctx, "SELECT (SELECT COUNT(*) FROM endpoints WHERE account IN ("+subjects+")), (SELECT COUNT(*) FROM requests WHERE payee = $1)",
		s.args...).Scan(&endpoints, &watched)
	_, ofAncestor := progress.SpanOf(request.ChainID)
	switch {
	case err != nil:
		return err
	case progress.ChainID == chain.Hash{}:
		return ErrNoChain
	case request.ChainID != progress.ChainID && !ofAncestor || !progress.KnowsRequest(request):
		return ErrRequestNotHeld
	case endpoints == 0:
		return ErrNoEndpoint
	case watched >= mostWatched:
		return ErrTooManyRequests
	}
	return db.update(ctx, func(tx transaction) error { return addWatched(ctx, tx, request) })
}

func addWatched(ctx context.Context, tx transaction, request chain.Request) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO requests (uri, payee, request_key, due_ms) VALUES ($1, $2, $3, 0) ON CONFLICT DO NOTHING",
		request.String(), request.Payee[:], requestKey(&request))
	return err
}

// announceRequests deals with the watched requests that are new, past their expiry, or paid or cancelled in the blocks that have just become final.
func (w *Writer) announceRequests(ctx context.Context, tx transaction, finalBefore uint64) error {
	var watching bool
	if err := tx.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM requests)").Scan(&watching); err != nil || !watching {
		return err
	}
	_, err := tx.ExecContext(ctx, "UPDATE requests SET due_ms = -1 WHERE request_key IN (SELECT request_key FROM payments WHERE position >= $1 AND position < $2)",
		int64(PositionOf(finalBefore+1, 0)), int64(PositionOf(w.progress.Final+1, 0)))
	if err != nil {
		return err
	}
	due, err := collect(ctx, tx, func(uri *string) []any { return []any{uri} },
		"SELECT uri FROM requests WHERE due_ms <= $1 ORDER BY due_ms LIMIT $2", int64(w.progress.FinalTime), dueRequests)
	for i := 0; i < len(due) && err == nil; i++ {
		err = w.announceRequest(ctx, tx, due[i])
	}
	return err
}

func (w *Writer) announceRequest(ctx context.Context, tx transaction, uri string) error {
	request, err := chain.ParseRequest(uri)
	if err != nil {
		return err
	}
	due, err := w.announceEnd(ctx, tx, request, w.outbox.audience.caughtUp, true)
	if err != nil {
		return err
	} else if due != 0 {
		_, err := tx.ExecContext(ctx, "UPDATE requests SET due_ms = $1 WHERE uri = $2", int64(due), uri)
		return err
	}
	if _, err := tx.ExecContext(ctx, "DELETE FROM requests WHERE uri = $1", uri); err != nil {
		return err
	}
	return w.missRequest(ctx, tx, request.Payee, uri)
}

// announceEnd tells how a request has ended. If it has not, it returns the time at which it will have.
// It says nothing if the index cannot know. spared says that no sweep can have deleted the request's payment.
func (w *Writer) announceEnd(ctx context.Context, tx transaction, request chain.Request, to listeners, spared bool) (due api.Timestamp, _ error) {
	view := w.view(tx)
	if spared {
		view.Dropped = 0
	}
	final := view.AtLevel(chain.Final).To
	paid, err := view.PaymentsOf(ctx, request, view.SpanOfRequest(request, final), 1)
	if err == nil {
		err = view.AddHoldStatus(ctx, paid, final)
	}
	var cancellation *api.IndexedPayment
	if err == nil && len(paid) == 0 {
		cancellation, err = view.CancellationOf(ctx, request, final)
	}
	end := &api.RequestEnd{ID: request.ID(), URI: request.String(), Request: request}
	message, moved := api.Webhook{Type: api.WebhookRequestExpired, Timestamp: request.Expiry.Time().UTC(), Request: end}, chain.Amount(0)
	switch {
	case err != nil:
		return 0, err
	case len(paid) > 0:
		view.Localize(&paid[0])
		end.Payment, message.Type, message.Timestamp, moved = &paid[0], api.WebhookRequestPaid, paid[0].Time.Time(), paid[0].Amount
	case cancellation != nil:
		end.Cancelled, message.Timestamp = true, cancellation.Time.Time()
	case !view.IsOver(request):
		return api.TimeOf(request.Expiry.LastSlot()), nil
	case !view.KnowsRequest(request):
		return 0, nil
	}
	for _, e := range to(request.Payee, endAt(api.Timestamp(message.Timestamp.UnixMilli()))) {
		if end.Payment != nil {
			end.Payment.Level = max(chain.Final, e.Level)
		}
		w.outbox.addFor(e, request.Payee, w.progress.Final, message, priorityOf(moved), &w.progress.messages)
	}
	return 0, nil
}

// watchAgain puts back the requests whose ends were announced after a seq. A successor that lacks those blocks may have another end, or the same.
func watchAgain(ctx context.Context, tx transaction, seq uint64) error {
	bodies, err := collect(ctx, tx, func(body *[]byte) []any { return []any{body} },
		"SELECT body FROM messages WHERE seq > $1 AND type IN ($2, $3) AND state <> 'cancelled' UNION ALL SELECT body FROM withheld WHERE seq > $1 AND type IN ($2, $3)",
		seq, api.WebhookRequestPaid, api.WebhookRequestExpired)
	for i := 0; i < len(bodies) && err == nil; i++ {
		var message api.Webhook
		if err = json.Unmarshal(bodies[i], &message); err == nil {
			err = addWatched(ctx, tx, message.Request.Request)
		}
	}
	return err
}
