package database

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
)

// A message about a doubtful stay is made like any other, but waits in the table withheld. Once the file dates the edit, it is sent or deleted.

// releaseWithheld does that for the messages whose stays are no longer in doubt.
func (o *outbox) releaseWithheld(ctx context.Context, tx transaction) error {
	if _, err := tx.ExecContext(ctx, "DELETE FROM withheld WHERE endpoint NOT IN (SELECT id FROM endpoints)"); err != nil {
		return err
	}
	type row struct {
		recipient
		sequence int64
		kind     string
		seq      uint64
		time     api.Timestamp
	}
	rows, err := collect(ctx, tx, func(r *row) []any {
		return []any{&r.endpoint, bytesInto(r.member[:]), &r.sequence, &r.kind, &r.seq, &r.time}
	}, "SELECT endpoint, member, sequence, type, seq, time_ms FROM withheld")
	if err != nil {
		return err
	}
	var owed, settled [][]any
	for _, r := range rows {
		about := &api.Receipt{Seq: r.seq, Time: r.time}
		if r.kind == api.WebhookHoldExpired || r.kind == api.WebhookRequestExpired || r.kind == api.WebhookRequestPaid {
			about = endAt(r.time)
		}
		told := withID(o.audience.at(r.member, about), r.endpoint)
		if len(told) > 0 && told[0].doubtful {
			continue
		}
		if settled = append(settled, []any{r.endpoint, r.sequence}); len(told) > 0 {
			owed, o.notified[r.endpoint] = append(owed, []any{r.endpoint, r.sequence}), max(o.notified[r.endpoint], r.seq)
		}
	}
	const one = " FROM withheld WHERE endpoint = $1 AND sequence = $2"
	columns, db := strings.Join(messageColumns, ", "), o.audience.db
	return cmp.Or(db.execAny(ctx, tx, "INSERT INTO messages ("+columns+") SELECT "+columns+one, owed), db.execAny(ctx, tx, "DELETE"+one, settled))
}

// mostUndatedNamed keeps a status short. It names the rest once these are dated.
const mostUndatedNamed = 20

// CheckWithheld names the lines for whose dates some messages are waiting.
func (db *DB) CheckWithheld(ctx context.Context) error {
	type row struct {
		name    string
		account chain.Address
		column  string
		since   api.Timestamp
	}
	rows, err := query(ctx, db, func(r *row) []any { return []any{&r.name, bytesInto(r.account[:]), &r.column, &r.since} },
		`SELECT name, account, doubt, after_ms FROM departures WHERE doubt <> ''
		AND EXISTS (SELECT 1 FROM withheld WHERE member = account AND time_ms >= after_ms AND time_ms <= until_ms) ORDER BY name, account LIMIT $1`, mostUndatedNamed)
	if err != nil || len(rows) == 0 {
		return err
	}
	var cures []string
	for _, r := range rows {
		cures = append(cures, fmt.Sprintf("in %q, date the line of %v with a %s (the edit came after %s)", r.name, r.account, r.column, r.since.Time().UTC().Format("2006-01-02T15:04:05Z")))
	}
	return fmt.Errorf("some wait for the dates of edits that the index did not see: %s", strings.Join(slices.Compact(cures), "; "))
}
