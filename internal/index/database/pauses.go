package database

import (
	"context"

	"kestrel/api"
)

// A Pause is what holds back an endpoint's messages, or may.
type Pause struct {
	Endpoint string
	// Gone says that it has answered 410 since its last replay. It has asked for nothing to be sent before Until.
	Gone  bool
	Until api.Timestamp
	// Claimant stands in for the owner of an endpoint whose id names none.
	Claimant string
}

// Pauses returns what SavePauses has saved.
func (db *DB) Pauses(ctx context.Context) ([]Pause, error) {
	return collect(ctx, db.reads, func(p *Pause) []any { return []any{&p.Endpoint, &p.Gone, &p.Until, &p.Claimant} }, "SELECT endpoint, gone, until_ms, claimant FROM pauses")
}

// SavePauses replaces those of some endpoints.
func (db *DB) SavePauses(ctx context.Context, pauses []Pause) error {
	rows := make([][]any, len(pauses))
	for i, p := range pauses {
		rows[i] = []any{p.Endpoint, p.Gone, int64(p.Until), p.Claimant}
	}
	return db.update(ctx, func(tx transaction) error {
		return db.execEach(ctx, tx, `INSERT INTO pauses (endpoint, gone, until_ms, claimant) VALUES ($1, $2, $3, $4)
			ON CONFLICT (endpoint) DO UPDATE SET gone = excluded.gone, until_ms = excluded.until_ms, claimant = excluded.claimant`, rows)
	})
}
