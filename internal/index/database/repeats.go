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
	first := len(o.made)
	if err := announce(); err != nil || len(o.made) == first {
		return err
	}
	var times []int64
	for i := range o.made[first:] {
		times = append(times, o.made[first+i].time)
	}
	// The concatenation keeps the database from walking all the endpoint's messages.
	s := &statement{dialect: view.dialect}
	where := oneOf(s, "time_ms", slices.Compact(times)) + " AND endpoint || '' = " + s.arg(endpoint)
	const columns = "SELECT endpoint, member, type, payment, time_ms FROM "
	text := columns + "messages WHERE " + where + " AND state <> 'cancelled' UNION ALL " + columns + "withheld WHERE " + where
	made, err := collect(ctx, view.tx, func(t *topic) []any {
		return []any{&t.endpoint, bytesInto(t.member[:]), &t.kind, bytesInto(t.payment[:]), &t.time}
	}, text, s.args...)
	told := make(map[topic]bool, len(made))
	for _, t := range made {
		told[t] = true
	}
	o.made = o.made[:first+len(slices.DeleteFunc(o.made[first:], func(m newMessage) bool { return told[m.topic] }))]
	return err
}
