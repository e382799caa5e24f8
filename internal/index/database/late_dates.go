package database

import (
	"context"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A date can reach the index after the payments that follow it. Those go into the backlogs of the group's endpoints.

const (
	// latestDate is how far back that goes. A backlog reads everybody's payments.
	latestDate api.Timestamp = 24 * 60 * 60 * 1000
	// mostLateLookUps is how many accounts are looked up in one transaction, to see whether they have any such payments.
	mostLateLookUps = 1000
)

// arrears are what a group's late dates make it owed: the payments in a span, and the holds that have expired since a time.
type arrears struct {
	Span
	since api.Timestamp
}

// arrearsOf takes the moments from which some accounts turn out to have been members.
func arrearsOf(ctx context.Context, view *View, backdated map[chain.Address]Moment) (arrears, error) {
	end := PositionOf(view.Head.Seq+1, 0)
	owed := arrears{Span{end, end}, view.Time}
	for account, from := range backdated {
		since := max(from.Time, view.Time-latestDate)
		if owed.since = min(owed.since, since); len(backdated) > mostLateLookUps {
			continue
		}
		start, err := firstPositionAfter(ctx, view, since)
		if err != nil {
			return owed, err
		}
		found, err := view.History(ctx, account, []Side{Payee, Payer}, Selection{Span: Span{start, owed.From}, Outcome: chain.Paid, OldestFirst: true, Limit: 1})
		if err != nil {
			return owed, err
		} else if len(found) > 0 {
			owed.From = PositionOf(found[0].Seq, found[0].Index)
		}
	}
	var err error
	if len(backdated) > mostLateLookUps {
		owed.From, err = firstPositionAfter(ctx, view, owed.since)
	}
	return owed, err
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
