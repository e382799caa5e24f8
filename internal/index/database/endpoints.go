package database

import (
	"context"

	"kestrel/api"
)

// An Endpoint gets webhooks about the payments in the partial blocks after AfterSeq.
type Endpoint struct {
	api.WebhookEndpoint
	AfterSeq uint64
}

func loadEndpoints(ctx context.Context, from querier, where string, args ...any) ([]Endpoint, error) {
	return collect(ctx, from, func(e *Endpoint) []any {
		return []any{&e.ID, &e.URL, bytesInto(e.Account[:]), textInto{&e.Level}, &e.Secret, &e.AfterSeq}
	}, "SELECT id, url, account, level, secret, after_seq FROM endpoints "+where+" ORDER BY id", args...)
}

// Endpoints returns them all.
func (db *DB) Endpoints(ctx context.Context) ([]Endpoint, error) {
	return loadEndpoints(ctx, db.reads, "")
}

// Endpoint returns one, or ErrNotFound.
func (db *DB) Endpoint(ctx context.Context, id string) (Endpoint, error) {
	return first(loadEndpoints(ctx, db.reads, "WHERE id = $1", id))
}

// AddEndpoint saves an endpoint. The Writer's next transaction makes messages for it.
func (db *DB) AddEndpoint(ctx context.Context, e Endpoint) error {
	return db.changeEndpoints(ctx, "INSERT INTO endpoints (id, url, account, level, secret, after_seq) VALUES ($1, $2, $3, $4, $5, $6)",
		e.ID, e.URL, e.Account[:], e.Level.String(), e.Secret, e.AfterSeq)
}

// RemoveEndpoint forgets an endpoint. ForgetMessages deletes its messages in due course.
func (db *DB) RemoveEndpoint(ctx context.Context, id string) error {
	return db.changeEndpoints(ctx, "DELETE FROM endpoints WHERE id = $1", id)
}

func (db *DB) changeEndpoints(ctx context.Context, statement string, args ...any) error {
	return db.update(ctx, func(tx transaction) error {
		if _, err := tx.ExecContext(ctx, "UPDATE progress SET endpoints_version = endpoints_version + 1"); err != nil {
			return err
		}
		changed, err := execCount(ctx, tx, statement, args...)
		if err == nil && changed == 0 {
			return ErrNotFound
		}
		return err
	})
}

// first returns the first row of a query's result, or ErrNotFound.
func first[T any](rows []T, err error) (row T, _ error) {
	switch {
	case err != nil:
		return row, err
	case len(rows) == 0:
		return row, ErrNotFound
	}
	return rows[0], nil
}
