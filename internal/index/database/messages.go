package database

import (
	"context"
	"database/sql"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// Some conditions in this file are written with an empty string or a zero added to the column. That keeps
// the planner from choosing an index on that column, where another index finds far fewer rows.

// A Message is one webhook for one endpoint.
type Message struct {
	api.WebhookMessage
	Body string
}

// Sendable says which of an endpoint's pending messages may go now.
type Sendable struct {
	Endpoint string
	// Level is the one that their payments must have reached.
	Level chain.Level
	Now   time.Time
	Limit int
}

const messageFields = "id, sequence, type, payment, state, attempts, due_ms, problem"

func fieldsOfMessage(m *api.WebhookMessage) []any {
	return []any{&m.ID, &m.Sequence, &m.Type, bytesInto(m.Payment[:]), &m.State, &m.Attempts, &m.Due, &m.Problem}
}

// DueMessages returns the messages to send now, those that were never tried first. It holds a message back while an
// earlier one about the same payment is pending, so that a revocation and a new receipt cannot overtake each other.
func (db *DB) DueMessages(ctx context.Context, s Sendable) ([]Message, error) {
	reached := [...]string{chain.Provisional: "seq", chain.Locked: "locked_seq", chain.Final: "final_seq"}[s.Level]
	return collect(ctx, db.reads, func(m *Message) []any { return append(fieldsOfMessage(&m.WebhookMessage), &m.Body) },
		`SELECT `+messageFields+`, body FROM messages m
		WHERE endpoint = $1 AND state = 'pending' AND due_ms <= $2 AND (seq <= (SELECT p.`+reached+` FROM progress p) OR type = '`+api.WebhookRevoked+`')
		AND (SELECT COUNT(*) FROM messages e WHERE e.payment = m.payment AND e.state = 'pending'
			AND e.sequence < m.sequence AND e.endpoint || '' = m.endpoint) = 0
		ORDER BY due_ms, sequence LIMIT $3`, s.Endpoint, s.Now.UnixMilli(), s.Limit)
}

// NextRetry returns when the first of an endpoint's messages falls due after now. It is zero if none will.
func (db *DB) NextRetry(ctx context.Context, endpoint string, now time.Time) (time.Time, error) {
	var due sql.NullInt64
	err := db.reads.QueryRowContext(ctx, "SELECT MIN(due_ms) FROM messages WHERE endpoint = $1 AND state = 'pending' AND due_ms > $2",
		endpoint, now.UnixMilli()).Scan(&due)
	if !due.Valid {
		return time.Time{}, err
	}
	return time.UnixMilli(due.Int64), err
}

// An Attempt is the result of sending a message once.
type Attempt struct {
	Sequence uint64
	Payment  chain.ID
	// WasDue is the message's Due when it was fetched.
	WasDue api.Timestamp
	// State is the message's new one. If that is pending, Due is when to try again.
	State   string
	Due     api.Timestamp
	Problem string
}

// RecordAttempts saves the results. It leaves alone a message that was cancelled or replayed meanwhile.
func (db *DB) RecordAttempts(ctx context.Context, endpoint string, attempts []Attempt) error {
	// Nearly always all were delivered, and one statement does for them all.
	alike := map[Attempt][]int64{}
	for _, a := range attempts {
		result := Attempt{WasDue: a.WasDue, State: a.State, Due: a.Due, Problem: a.Problem}
		alike[result] = append(alike[result], int64(a.Sequence))
	}
	return db.update(ctx, func(tx transaction) error {
		for result, sequences := range alike {
			s := statement{db.dialect, []any{result.State, int64(result.Due), result.Problem, endpoint, int64(result.WasDue)}}
			text := "UPDATE messages SET state = $1, due_ms = $2, problem = $3, attempts = attempts + 1 " +
				"WHERE endpoint = $4 AND state || '' = 'pending' AND due_ms + 0 = $5 AND " + s.oneOf("sequence", sequences)
			if _, err := tx.ExecContext(ctx, text, s.args...); err != nil {
				return err
			}
		}
		return nil
	})
}

// Messages lists an endpoint's messages before a sequence number, the newest first. The state may be empty, for any.
func (db *DB) Messages(ctx context.Context, endpoint, state string, before int64, limit int) ([]api.WebhookMessage, error) {
	return collect(ctx, db.queries, fieldsOfMessage, "SELECT "+messageFields+` FROM messages
		WHERE endpoint = $1 AND sequence < $2 AND ($3 = '' OR state = $3) ORDER BY sequence DESC LIMIT $4`, endpoint, before, state, limit)
}

// Replay makes the chosen messages pending again, with their ids unchanged, and returns their number. It leaves out cancelled ones.
func (db *DB) Replay(ctx context.Context, endpoint string, which api.WebhookReplay, now time.Time) (count uint64, err error) {
	s := statement{dialect: db.dialect}
	text := "UPDATE messages SET state = 'pending', attempts = 0, due_ms = " + s.arg(now.UnixMilli()) +
		" WHERE state <> 'cancelled' AND endpoint || '' = " + s.arg(endpoint)
	if which.OnlyFailed {
		text += " AND state = 'failed'"
	}
	if which.Message != "" {
		text += " AND id = " + s.arg(which.Message)
	} else {
		text += " AND time_ms >= " + s.arg(int64(*which.From))
	}
	err = db.update(ctx, func(tx transaction) error {
		count, err = execCount(ctx, tx, text, s.args...)
		return err
	})
	return count, err
}

// ForgetMessages deletes some of the messages about payments before a time, and reports whether there may be more.
// It keeps those that an endpoint is still owed.
func (db *DB) ForgetMessages(ctx context.Context, before api.Timestamp) (more bool, err error) {
	const most = 2000
	err = db.update(ctx, func(tx transaction) error {
		count, err := execCount(ctx, tx, `DELETE FROM messages WHERE id IN (SELECT id FROM messages
			WHERE time_ms < $1 AND (state <> 'pending' OR endpoint NOT IN (SELECT id FROM endpoints)) ORDER BY time_ms LIMIT $2)`, int64(before), most)
		more = count == most
		return err
	})
	return more, err
}
