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
	// Member is the account that it is about, if the endpoint is a group's.
	Member chain.Address
	// Priority is at least 1. Higher ones are sent first.
	Priority int
	// time is the payment's, and under its partial block, which has no hash if it was locked.
	time  api.Timestamp
	under chain.Position
}

// A Topic is what a message is about. An endpoint gets the messages of one topic in order.
type Topic struct {
	Payment chain.ID
	Member  chain.Address
}

// Topic returns the message's.
func (m *Message) Topic() Topic { return Topic{m.Payment, m.Member} }

// Sendable says which of an endpoint's pending messages may go now.
type Sendable struct {
	Endpoint string
	// Written is what the Writer has left. No node has vouched for other rows, such as those of a backup that it has yet to notice.
	Written *Progress
	// Level is the one that their payments must have reached.
	Level chain.Level
	// CaughtUp lets a recheck go. Until then the index would not find the payments that the shop asks about.
	CaughtUp bool
	// Above leaves out the messages of this priority and lower.
	Above int
	Now   time.Time
	Limit int
}

const messageFields = "id, sequence, type, payment, state, attempts, due_ms, problem"

func fieldsOfMessage(m *api.WebhookMessage) []any {
	return []any{&m.ID, &m.Sequence, &m.Type, bytesInto(m.Payment[:]), &m.State, &m.Attempts, &m.Due, &m.Problem}
}

// DueMessages returns the messages to send now: those of the highest priority first, and among equals those that were never
// tried. It also returns when the next of the endpoint's messages falls due, which is zero if none will.
// It fails with ErrOvertaken if it finds messages in a database that does not hold the written head.
func (db *DB) DueMessages(ctx context.Context, s Sendable) (due []Message, next time.Time, err error) {
	queues, err := db.queues(ctx, s.Endpoint, s.Now)
	if err != nil {
		return nil, next, err
	}
	for _, q := range queues {
		if at := time.UnixMilli(q.next.Int64); q.next.Valid && (next.IsZero() || at.Before(next)) {
			next = at
		}
		if q.priority > s.Above && len(due) < s.Limit {
			more, err := db.dueAt(ctx, s, q.priority, s.Limit-len(due))
			if err != nil {
				return nil, next, err
			}
			due = append(due, more...)
		}
	}
	return due, next, nil
}

// A queue is an endpoint's pending messages of one priority. next is when the first falls due that is not due yet.
type queue struct {
	priority int
	next     sql.NullInt64
}

// queues returns those that are not empty, the highest priority first. It jumps from one to the next in
// the index messages_due (a loose index scan), so that its cost does not grow with the number of messages.
func (db *DB) queues(ctx context.Context, endpoint string, now time.Time) ([]queue, error) {
	const pending = " FROM messages WHERE endpoint = $1 AND state = 'pending'"
	return collect(ctx, db.reads, func(q *queue) []any { return []any{&q.priority, &q.next} },
		`WITH RECURSIVE queues (rank) AS (
			SELECT (SELECT MAX(priority)`+pending+`)
			UNION ALL SELECT (SELECT MAX(priority)`+pending+` AND priority < rank) FROM queues WHERE rank IS NOT NULL)
		SELECT rank, (SELECT MIN(due_ms)`+pending+` AND priority = rank AND due_ms > $2) FROM queues WHERE rank IS NOT NULL`,
		endpoint, now.UnixMilli())
}

// dueAt holds a message back while an earlier one of the same topic is pending, so that a revocation and a new receipt cannot overtake each other.
func (db *DB) dueAt(ctx context.Context, s Sendable, priority, limit int) ([]Message, error) {
	reached := [...]string{chain.Provisional: "seq", chain.Locked: "locked_seq", chain.Final: "final_seq", chain.Sealed: "sealed_seq"}[s.Level]
	head, holdsHead := s.Written.Head, true
	due, err := collect(ctx, db.reads, func(m *Message) []any {
		return append(fieldsOfMessage(&m.WebhookMessage), &m.Body, bytesInto(m.Member[:]), &m.Priority, &m.time, &m.under.Seq, bytesInto(m.under.Hash[:]), &holdsHead)
	},
		`SELECT `+messageFields+`, body, member, priority, time_ms, seq, (SELECT hash FROM partials b WHERE b.seq = m.seq AND m.seq > $8),
			EXISTS (SELECT 1 FROM progress WHERE seq = $5 AND hash = $6 UNION ALL SELECT 1 FROM partials WHERE seq = $5 AND hash = $6)
		FROM messages m
		WHERE endpoint = $1 AND state = 'pending' AND priority = $2 AND due_ms <= $3
		AND (seq + 0 <= $7 AND seq <= (SELECT p.`+reached+` FROM progress p) OR type = '`+api.WebhookRevoked+`') AND ($9 OR type <> '`+api.WebhookRecheck+`')
		AND (SELECT COUNT(*) FROM messages e WHERE e.payment = m.payment AND e.state = 'pending'
			AND e.sequence < m.sequence AND e.endpoint || '' = m.endpoint AND (m.member IS NULL OR e.member = m.member)) = 0
		ORDER BY due_ms, sequence LIMIT $4`, s.Endpoint, priority, s.Now.UnixMilli(), limit, head.Seq, head.Hash[:], s.Written.Reached(s.Level), s.Written.Locked, s.CaughtUp)
	if !holdsHead {
		return nil, ErrOvertaken
	}
	return due, err
}

// An Attempt is the result of sending a message once.
type Attempt struct {
	// Message is the id of what was sent. Its place in the table would not do: a restored database gives that to another message.
	Message string
	Topic   Topic
	// WasDue is the message's Due when it was fetched.
	WasDue api.Timestamp
	// State is the message's new one. If that is pending, Due is when to try again.
	State   string
	Due     api.Timestamp
	Problem string
	// Postponed says that the attempt does not count as one of the message's.
	Postponed bool
}

// RecordAttempts saves the results. It leaves alone a message that was cancelled or replayed meanwhile.
func (db *DB) RecordAttempts(ctx context.Context, attempts []Attempt) error {
	// Nearly always all were delivered, and one statement does for them all. Failures differ in when they are due.
	alike := map[Attempt][]string{}
	for _, a := range attempts {
		result := Attempt{WasDue: a.WasDue, State: a.State, Due: a.Due, Problem: a.Problem, Postponed: a.Postponed}
		alike[result] = append(alike[result], a.Message)
	}
	var text string
	var arguments [][]any
	for result, ids := range alike {
		s := statement{db.dialect, []any{result.State, int64(result.Due), result.Problem, int64(result.WasDue), result.Postponed}}
		text = "UPDATE messages SET state = $1, due_ms = $2, problem = $3, attempts = attempts + CASE WHEN $5 THEN 0 ELSE 1 END " +
			"WHERE state || '' = 'pending' AND due_ms + 0 = $4 AND " + oneOf(&s, "id", ids)
		arguments = append(arguments, s.args)
	}
	return db.update(ctx, func(tx transaction) error { return db.execEach(ctx, tx, text, arguments) })
}

// Messages lists an endpoint's messages before a sequence number, the newest first. The state may be empty, for any.
func (db *DB) Messages(ctx context.Context, endpoint, state string, before int64, limit int) ([]api.WebhookMessage, error) {
	return query(ctx, db, fieldsOfMessage, "SELECT "+messageFields+` FROM messages
		WHERE endpoint = $1 AND sequence < $2 AND ($3 = '' OR state = $3) ORDER BY sequence DESC LIMIT $4`, endpoint, before, state, limit)
}

// mostChanged is how many messages one transaction may replay or forget. The Writer waits for it.
const mostChanged = 2000

// Replay makes the chosen messages pending again, with their ids unchanged, and returns their number. It leaves out cancelled ones.
// After an error, some of them may be pending.
func (db *DB) Replay(ctx context.Context, endpoint string, which api.WebhookReplay, now time.Time) (count uint64, err error) {
	chosen := "state <> 'cancelled'"
	if which.OnlyFailed {
		chosen = "state = 'failed'"
	}
	for after := (place{sequence: -1}); ; {
		places, err := db.toReplay(ctx, endpoint, which, chosen, after)
		if err != nil || len(places) == 0 {
			return count, err
		}
		sequences := make([]int64, len(places))
		for i := range places {
			sequences[i] = places[i].sequence
		}
		s := &statement{db.dialect, []any{now.UnixMilli(), endpoint}}
		text := "UPDATE messages SET state = 'pending', attempts = 0, due_ms = $1 WHERE endpoint = $2 AND " + oneOf(s, "sequence", sequences) + " AND " + chosen
		// SQLite's one connection goes to any of its waiters, so a crowd of replays must not wait there beside the Writer.
		if err := db.replaying.Acquire(ctx, 1); err != nil {
			return count, err
		}
		err = db.update(ctx, func(tx transaction) error {
			changed, err := execCount(ctx, tx, text, s.args...)
			count += changed
			return err
		})
		db.replaying.Release(1)
		if err != nil || len(places) < mostChanged {
			return count, err
		}
		after = places[len(places)-1]
	}
}

// A place is where a message stands in the index messages_by_endpoint.
type place struct{ time, sequence int64 }

// toReplay finds the next messages of a replay. It reads only the endpoint's own, and on a connection for queries.
func (db *DB) toReplay(ctx context.Context, endpoint string, which api.WebhookReplay, chosen string, after place) ([]place, error) {
	fields, from := func(p *place) []any { return []any{&p.time, &p.sequence} }, "SELECT time_ms, sequence FROM messages WHERE "+chosen
	if which.Message != "" {
		return query(ctx, db, fields, from+" AND endpoint || '' = $1 AND id = $2", endpoint, which.Message)
	}
	return query(ctx, db, fields, from+" AND endpoint = $1 AND (time_ms, sequence) > ($2, $3) ORDER BY time_ms, sequence LIMIT $4",
		endpoint, max(after.time, int64(*which.From)), after.sequence, mostChanged)
}

// ForgetMessages deletes some of the messages about payments before a time, and reports whether there may be more.
// It keeps those that an endpoint is still owed.
func (db *DB) ForgetMessages(ctx context.Context, before api.Timestamp) (more bool, err error) {
	err = db.update(ctx, func(tx transaction) error {
		count, err := execCount(ctx, tx, `DELETE FROM messages WHERE id IN (SELECT id FROM messages
			WHERE time_ms < $1 AND (state <> 'pending' OR endpoint NOT IN (SELECT id FROM endpoints)) ORDER BY time_ms LIMIT $2)`, int64(before), mostChanged)
		more = count == mostChanged
		return err
	})
	return more, err
}
