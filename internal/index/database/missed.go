package database

import (
	"context"
	"math"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A backlog covers payments. The end of a hold or of a watched request has no position, and is announced only once, as it comes.
// While the index lacks an endpoint's group, nobody can say which of those concern it. So the table missed notes them all, until the group is back.
// It also notes the holds that had expired before an endpoint came from a backup, and what ends while an endpoint is still owed payments.

// missedAtOnce is how many one transaction takes from there.
const missedAtOnce = 2000

// missHolds notes the holds after one place, up to another.
func (w *Writer) missHolds(ctx context.Context, tx transaction, after, last deadline) error {
	const rows = "SELECT CAST($1 AS TEXT), position, '' FROM holds WHERE (deadline, position) > ($2, $3) AND (deadline, position) <= ($4, $5) AND deadline <= $4"
	for _, endpoint := range w.outbox.audience.paused {
		if err := addMissed(ctx, tx, rows, endpoint, after.second, after.position, last.second, last.position); err != nil {
			return err
		}
	}
	return nil
}

// missPastHolds notes the expiries that were announced before the index met their endpoints. One pass serves all of those.
func (w *Writer) missPastHolds(ctx context.Context, tx transaction) error {
	a := &w.outbox.audience
	if len(a.met) == 0 {
		return nil
	}
	since, after := map[string]int64{}, deadline{math.MaxInt64, math.MaxInt64}
	for _, b := range a.met {
		since[b.endpoint] = b.since.Time().Unix()
		after.second = min(after.second, since[b.endpoint])
	}
	a.met = nil
	last, err := lastExpired(ctx, tx)
	if err != nil {
		return err
	}
	for {
		holds, err := holdsBetween(ctx, tx, after, last)
		if err != nil || len(holds) == 0 {
			return err
		}
		if err := w.addMissedHolds(ctx, tx, a.holdsOwed(holds, since)); err != nil {
			return err
		}
		after = holds[len(holds)-1].deadline
	}
}

// addMissedHolds notes the positions of some holds for each of some endpoints.
func (w *Writer) addMissedHolds(ctx context.Context, tx transaction, owed map[string][]int64) error {
	for endpoint, positions := range owed {
		s := &statement{dialect: w.db.dialect}
		rows := "SELECT CAST(" + s.arg(endpoint) + " AS TEXT), position, '' FROM holds WHERE " + oneOf(s, "position", positions)
		if err := addMissed(ctx, tx, rows, s.args...); err != nil {
			return err
		}
	}
	return nil
}

// holdsOwed returns the positions of the holds that may concern each of some endpoints, and expired after its second.
func (a *audience) holdsOwed(holds []dueHold, since map[string]int64) map[string][]int64 {
	owed := map[string][]int64{}
	for _, hold := range holds {
		for _, endpoint := range slices.Concat(a.paused, a.everOf(hold.payer), a.everOf(hold.payee)) {
			if second, found := since[endpoint]; found && hold.second > second {
				owed[endpoint] = append(owed[endpoint], hold.position)
			}
		}
	}
	return owed
}

func (w *Writer) missRequest(ctx context.Context, tx transaction, payee chain.Address, uri string) error {
	a := &w.outbox.audience
	for _, endpoint := range slices.Concat(a.paused, a.behindOn(payee)) {
		if err := addMissed(ctx, tx, "VALUES ($1, 0, $2)", endpoint, uri); err != nil {
			return err
		}
	}
	return nil
}

func addMissed(ctx context.Context, tx transaction, rows string, args ...any) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO missed (endpoint, hold, uri) "+rows+" ON CONFLICT DO NOTHING", args...)
	return err
}

// announceMissed tells one endpoint of some of the ends that it has missed. The payments of its backlog go first.
func (w *Writer) announceMissed(ctx context.Context, tx transaction) error {
	a := &w.outbox.audience
	if len(a.resumed) == 0 || w.outbox.owing {
		return nil
	}
	endpoint := a.resumed[0]
	rows, err := a.takeMissed(ctx, tx)
	if err != nil {
		return err
	}
	to := func(account chain.Address, end *api.Receipt) []*Endpoint { return withID(a.at(account, end), endpoint) }
	return w.outbox.withoutRepeats(ctx, w.view(tx), endpoint, func() error {
		var holds []int64
		for _, r := range rows {
			if r.uri == "" {
				holds = append(holds, r.hold)
			} else if request, err := chain.ParseRequest(r.uri); err != nil {
				return err
			} else if _, err := w.announceEnd(ctx, tx, request, to, w.progress.swept == 0); err != nil {
				return err
			}
		}
		return w.announceExpired(ctx, tx, holds, to)
	})
}

// A missedEnd is a hold's position, or else a request.
type missedEnd struct {
	hold int64
	uri  string
}

// takeMissed returns the next ends that the first resumed endpoint has missed. A paused one keeps them, for the members that it may yet gain.
func (a *audience) takeMissed(ctx context.Context, tx transaction) ([]missedEnd, error) {
	endpoint := a.resumed[0]
	ends, err := collect(ctx, tx, func(e *missedEnd) []any { return []any{&e.hold, &e.uri} },
		"SELECT hold, uri FROM missed WHERE endpoint = $1 AND (hold, uri) > ($2, $3) ORDER BY hold, uri LIMIT $4", endpoint, a.taken.hold, a.taken.uri, missedAtOnce)
	if len(ends) < missedAtOnce {
		a.resumed, a.taken = a.resumed[1:], missedEnd{}
	} else {
		a.taken = ends[len(ends)-1]
	}
	if err == nil && len(ends) > 0 && !slices.Contains(a.paused, endpoint) {
		last := ends[len(ends)-1]
		_, err = tx.ExecContext(ctx, "DELETE FROM missed WHERE endpoint = $1 AND (hold, uri) <= ($2, $3)", endpoint, last.hold, last.uri)
	}
	return ends, err
}

// loadResumed lists the endpoints that have missed something, and are no longer behind.
func (a *audience) loadResumed(ctx context.Context, tx transaction) error {
	ids, err := collect(ctx, tx, func(id *string) []any { return []any{id} },
		"SELECT endpoint FROM backlogs b WHERE (SELECT 1 FROM missed m WHERE m.endpoint = b.endpoint LIMIT 1) IS NOT NULL ORDER BY owed_to")
	a.resumed, a.taken = slices.DeleteFunc(ids, func(id string) bool { return a.behind[id] }), missedEnd{}
	return err
}
