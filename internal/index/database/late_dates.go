package database

import (
	"context"
	"math"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A date can reach the index after the payments that follow it. Those go into the backlogs of the group's endpoints.

const (
	// latestDate is how far back that goes. A backlog reads everybody's payments.
	latestDate api.Timestamp = 24 * 60 * 60 * 1000
	// mostLateLookUps is how many late stays are looked up in one transaction, to see whether they have any such payments.
	mostLateLookUps = 1000
)

// arrears are what a group's late dates make it owed: the payments in a span, and the holds that have expired since a time.
type arrears struct {
	Span
	since api.Timestamp
}

// A lateStay is a part of one that the index has learnt of only afterwards.
type lateStay struct {
	account      chain.Address
	after, until api.Timestamp
}

func arrearsOf(ctx context.Context, view *View, late []lateStay) (arrears, error) {
	oldest := view.Time - latestDate
	late = slices.DeleteFunc(slices.Clone(late), func(s lateStay) bool { return s.until <= oldest })
	owed, whole := arrears{Span{From: math.MaxInt64}, view.Time}, lateStay{after: view.Time}
	for _, s := range late {
		whole.after, whole.until = min(whole.after, max(s.after, oldest)), max(whole.until, s.until)
	}
	owed.since = whole.after
	isMany := len(late) > mostLateLookUps
	if isMany {
		late = []lateStay{whole}
	}
	for _, s := range late {
		from, err := firstPositionAfter(ctx, view, max(s.after, oldest))
		if err != nil {
			return owed, err
		}
		to, err := firstPositionAfter(ctx, view, s.until)
		if err != nil {
			return owed, err
		}
		var found []api.IndexedPayment
		if !isMany {
			found, err = view.History(ctx, s.account, []Side{Payee, Payer}, Selection{Span: Span{from, to}, Outcome: chain.Paid, OldestFirst: true, Limit: 1})
		}
		if err != nil {
			return owed, err
		} else if isMany || len(found) > 0 {
			owed.Span = Span{min(owed.From, from), max(owed.To, to)}
		}
	}
	return owed, nil
}

func firstPositionAfter(ctx context.Context, view *View, time api.Timestamp) (Position, error) {
	var seq uint64
	err := view.tx.QueryRowContext(ctx, "SELECT COALESCE((SELECT seq FROM partials WHERE time_ms > $1 ORDER BY time_ms, seq LIMIT 1), $2)", int64(time), int64(view.Head.Seq+1)).Scan(&seq)
	return PositionOf(seq, 0), err
}

// addArrears widens an endpoint's backlog. One that the index has only now met is owed everything already.
func (a *audience) addArrears(ctx context.Context, tx transaction, b *backlog, owed arrears) error {
	if slices.ContainsFunc(a.met, func(met newBacklog) bool { return met.endpoint == b.ID }) {
		return nil
	}
	a.met = append(a.met, newBacklog{b.ID, max(owed.since, b.Added.Time)})
	if owed.From >= owed.To {
		return nil
	} else if b.From < b.To {
		owed.Span = Span{min(b.From, owed.From), max(b.To, owed.To)}
	}
	b.Span = owed.Span
	_, err := tx.ExecContext(ctx, "UPDATE backlogs SET owed_from = $1, owed_to = $2 WHERE endpoint = $3", int64(b.From), int64(b.To), b.ID)
	return err
}
