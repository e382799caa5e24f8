package database

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
)

// An Endpoint gets webhooks about the payments that come after the moment when it was added.
type Endpoint struct {
	api.WebhookEndpoint
	Added Moment
	// joined is set in an audience, which has a group's endpoint once for each moment at which members joined.
	joined Moment
	// doubtful says that its messages are to be withheld.
	doubtful bool
}

// A Moment is the chain's latest locked seq, as a running one, and its time. A forced restart can use that seq again, but only at a later time.
type Moment struct {
	Locked uint64
	Time   api.Timestamp
}

// MomentAt returns one that goes by its time alone.
func MomentAt(time api.Timestamp) Moment { return Moment{math.MaxInt64, time} }

func (m Moment) precedes(n *Numbering, r *api.Receipt) bool {
	return n.RunningSeq(r.Seq) > m.Locked || r.Time > m.Time
}

// NewEndpointID returns a random id that also holds the moment's time, since backups fix the table's columns.
func NewEndpointID(added Moment) string {
	return fmt.Sprintf("ep_%s_at%d", strings.ToLower(rand.Text()[:10]), int64(added.Time))
}

// recoverTimes gives a time to the endpoints that have come from a backup. If the id has none, the seq may be from an ancestor's lost tail,
// and in use again. That endpoint is then owed all that has followed the base.
func recoverTimes(ctx context.Context, tx transaction, n *Numbering) error {
	restored, err := loadEndpoints(ctx, tx, "WHERE owed_to IS NULL AND after_ms IS NULL")
	for i := 0; i < len(restored) && err == nil; i++ {
		var time int64
		for _, ancestor := range n.Lineage {
			if n.RunningSeq(ancestor.Seq) < restored[i].Added.Locked {
				time = int64(ancestor.Time)
			}
		}
		_, stamp, _ := strings.Cut(strings.TrimPrefix(restored[i].ID, "ep_"), "_at") // The random part may begin with "at".
		if _, _ = fmt.Sscanf(stamp, "%d", &time); time != 0 {
			_, err = tx.ExecContext(ctx, "UPDATE backlogs SET after_ms = $1 WHERE endpoint = $2", time, restored[i].ID)
		}
	}
	return err
}

// An endpoint that has no time goes by its seq alone.
const (
	endpointFields = "id, url, account, level, secret, after_seq, COALESCE(after_ms, 9000000000000000000)"
	endpointTables = "endpoints LEFT JOIN backlogs ON endpoint = id"
)

func fieldsOfEndpoint(e *Endpoint) []any {
	return []any{&e.ID, &e.URL, subjectInto{e}, textInto{&e.Level}, &e.Secret, &e.Added.Locked, &e.Added.Time}
}

// subjectColumn is the column account. That of a group's endpoint is the zero address and then the group's name, since backups fix the table's columns.
func subjectColumn(account chain.Address, group string) []byte { return append(account[:], group...) }

// subjectInto scans what subjectColumn wrote.
type subjectInto struct{ *Endpoint }

func (into subjectInto) Scan(value any) error {
	column, _ := value.([]byte)
	if len(column) < len(into.Account) {
		return errors.New("the column holds neither an account nor a group")
	}
	into.Account, into.Group = chain.Address(column), string(column[len(into.Account):])
	return nil
}

func loadEndpoints(ctx context.Context, from querier, where string, args ...any) ([]Endpoint, error) {
	return collect(ctx, from, fieldsOfEndpoint, "SELECT "+endpointFields+" FROM "+endpointTables+" "+where+" ORDER BY id", args...)
}

// Endpoints returns them all.
func (db *DB) Endpoints(ctx context.Context) ([]Endpoint, error) {
	return loadEndpoints(ctx, db.reads, "")
}

// Endpoint returns one, or ErrNotFound.
func (db *DB) Endpoint(ctx context.Context, id string) (Endpoint, error) {
	return first(loadEndpoints(ctx, db.reads, "WHERE id = $1", id))
}

// MostEndpoints is how many one account or group may have. Each multiplies the work of storing that account's payments, which all accounts wait for.
const MostEndpoints = 8

// ErrTooManyEndpoints means that an account has MostEndpoints already.
var ErrTooManyEndpoints = fmt.Errorf("an account or a group may have at most %d endpoints", MostEndpoints)

// AddEndpoint saves an endpoint. The Writer's next transaction makes messages for it.
// If it replaces another of its account or group, it takes over that one's messages and all that it is owed.
func (db *DB) AddEndpoint(ctx context.Context, e Endpoint, replaces func(Endpoint) bool) error {
	return db.changeEndpoints(ctx, func(tx transaction) error {
		others, err := loadEndpoints(ctx, tx, "WHERE account = $1", subjectColumn(e.Account, e.Group))
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(others, replaces); i >= 0 {
			if db.vouched.has(others[i].ID) {
				db.vouched.add(e.ID)
			}
			statements := [][]any{{"UPDATE endpoints SET id = $1, secret = $2 WHERE id = $3", e.ID, e.Secret, others[i].ID}}
			for _, table := range []string{"backlogs", "missed", "messages", "withheld"} {
				statements = append(statements, []any{"UPDATE " + table + " SET endpoint = $1 WHERE endpoint = $2", e.ID, others[i].ID})
			}
			return execAll(ctx, tx, statements...)
		}
		if len(others) >= MostEndpoints {
			return ErrTooManyEndpoints
		}
		db.vouched.add(e.ID)
		if err := db.beginMemberList(ctx, tx, e.Group, e.Added); err != nil {
			return err
		}
		if _, err := tx.ExecContext(ctx, "INSERT INTO backlogs (endpoint, after_ms, listed) VALUES ($1, $2, 1)", e.ID, int64(e.Added.Time)); err != nil {
			return err
		}
		_, err = tx.ExecContext(ctx, "INSERT INTO endpoints (id, url, account, level, secret, after_seq) VALUES ($1, $2, $3, $4, $5, $6)",
			e.ID, e.URL, subjectColumn(e.Account, e.Group), e.Level.String(), e.Secret, e.Added.Locked)
		return err
	})
}

// RemoveEndpoint forgets an endpoint. ForgetMessages deletes its messages in due course.
func (db *DB) RemoveEndpoint(ctx context.Context, id string) error {
	return db.changeEndpoints(ctx, func(tx transaction) error {
		removed, err := execCount(ctx, tx, "DELETE FROM endpoints WHERE id = $1", id)
		if err == nil && removed == 0 {
			return ErrNotFound
		}
		return err
	})
}

func (db *DB) changeEndpoints(ctx context.Context, change func(transaction) error) error {
	return db.update(ctx, func(tx transaction) error {
		if _, err := tx.ExecContext(ctx, "UPDATE progress SET endpoints_version = endpoints_version + 1"); err != nil {
			return err
		}
		return change(tx)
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
