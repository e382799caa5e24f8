package database

import (
	"context"
	"slices"

	"kestrel/chain"
)

// A topic is what a message tells, and to whom.
type topic struct {
	recipient
	kind    string
	payment chain.ID
	time    int64
}

// withoutRepeats keeps those of the messages that announce makes for an endpoint which it has not had yet.
// A backlog may cover a time in which the endpoint was told of some of its members.
func (o *outbox) withoutRepeats(ctx context.Context, view *View, endpoint string, announce func() error) error {
	first := len(o.rows)
	if err := announce(); err != nil || len(o.rows) == first {
		return err
	}
	var times []int64
	for _, t := range o.topics[first:] {
		times = append(times, t.time)
	}
	// The concatenation keeps the database from walking all the endpoint's messages.
	s := &statement{dialect: view.dialect}
	text := "SELECT endpoint, member, type, payment, time_ms FROM messages WHERE " + oneOf(s, "time_ms", slices.Compact(times)) +
		" AND endpoint || '' = " + s.arg(endpoint) + " AND state <> 'cancelled'"
	made, err := collect(ctx, view.tx, func(t *topic) []any {
		return []any{&t.endpoint, bytesInto(t.member[:]), &t.kind, bytesInto(t.payment[:]), &t.time}
	}, text, s.args...)
	told := make(map[topic]bool, len(made))
	for _, t := range made {
		told[t] = true
	}
	kept := first
	for i := first; i < len(o.rows); i++ {
		if !told[o.topics[i]] {
			o.rows[kept], o.topics[kept] = o.rows[i], o.topics[i]
			kept++
		}
	}
	o.rows, o.topics = o.rows[:kept], o.topics[:kept]
	return err
}
