package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
)

const (
	// A page of statements is worked out statementsAtOnce accounts at a time, and ends early after statementsPatience.
	statementsAtOnce, statementsPatience = 25, 2 * time.Second
)

// cover returns as much of a period as is final, and its payments. It refuses one of which the index lacks the start.
func (s *snapshot) cover(ctx context.Context, from, to api.Timestamp) (api.Period, database.Span, error) {
	end := s.FinalTime + 1
	switch {
	case s.Since != 0 && from < s.Since:
		return api.Period{}, database.Span{}, failure(api.IndexNotHeld,
			"this index cannot know the balances or the payments before %s, where it begins", s.Since.Time().Format(time.RFC3339Nano))
	case from > end:
		return api.Period{}, database.Span{}, failure(api.IndexBehind,
			"the period begins after the index's latest final block, of %s", s.FinalTime.Time().Format(time.RFC3339))
	}
	period := api.Period{From: from, To: min(to, end), Complete: to <= end}
	span, err := s.Between(ctx, from, period.To)
	return period, span.Within(s.AtLevel(chain.Final)), err
}

func (q *queries) statement(r *http.Request) (any, error) {
	var account chain.Address
	p := newParams(r)
	p.decode("account", &account)
	if err := cmp.Or(p.err, q.checkAccount(r.Context(), account)); err != nil {
		return nil, err
	}
	return q.statementsOf(p, []chain.Address{account}, 1)
}

func (q *queries) groupStatements(r *http.Request) (any, error) {
	var first chain.Address
	p := newParams(r)
	p.decode("page", &first)
	limit := p.number("limit", api.MaxBalances, 1, api.MaxBalances)
	group, err := q.findGroup(r.Context(), r.PathValue("group"))
	if err := cmp.Or(p.err, err); err != nil {
		return nil, err
	}
	at, _ := slices.BinarySearchFunc(group.Members, first, func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) })
	return q.statementsOf(p, group.Members[at:], int(limit))
}

// statementsOf answers for the first of some accounts. It asks a node before it takes a connection to the database.
func (q *queries) statementsOf(p *params, accounts []chain.Address, limit int) (any, error) {
	from, to := p.period()
	asked := accounts[:min(limit, len(accounts))]
	var balances api.Balances
	return q.run(p, func(ctx context.Context) (err error) {
		if len(asked) > 0 {
			balances, err = q.finalBalances(ctx, asked)
		}
		return err
	}, func(ctx context.Context, s *snapshot) (any, error) {
		period, span, err := s.cover(ctx, from, to)
		if err == nil && len(asked) > 0 {
			err = checkHolds(ctx, s.View, balances.AsOf.Position, s.health)
		}
		page := api.StatementPage{Period: period, Currency: s.health.Currency, AsOf: s.asOf}
		for began := time.Now(); err == nil && len(page.Statements) < len(balances.Owned) && time.Since(began) < statementsPatience; {
			var some []api.Statement
			start, end := len(page.Statements), min(len(page.Statements)+statementsAtOnce, len(balances.Owned))
			some, err = s.Statements(ctx, asked[start:end], balances.Owned[start:end], balances.AsOf.Seq, span)
			page.Statements = append(page.Statements, some...)
		}
		if errors.Is(err, database.ErrUnbalanced) {
			return nil, failure(api.IndexConflict, "%v. Fill a new database", err)
		} else if done := len(page.Statements); done < len(accounts) {
			page.Next = accounts[done].String()
		}
		return page, err
	})
}

// finalBalances also waits a little for the index to hold the block that they are of.
func (q *queries) finalBalances(ctx context.Context, accounts []chain.Address) (balances api.Balances, err error) {
	err = q.callNode(ctx, "balances", 1+len(accounts)/api.BalancesPerCall, func(ctx context.Context) (err error) {
		balances, err = q.Follower.Balances(ctx, accounts)
		return err
	})
	q.await(ctx, chain.Provisional, balances.AsOf.Seq)
	return balances, err
}

func (q *queries) entries(p *params) query {
	var account chain.Address
	p.decode("account", &account)
	from, to := p.period()
	first, limit := database.Position(p.page(0)), int(p.number("limit", mostLimit, 1, mostLimit))
	return func(ctx context.Context, s *snapshot) (any, error) {
		if err := q.checkAccount(ctx, account); err != nil {
			return nil, err
		}
		period, span, err := s.cover(ctx, from, to)
		if err == nil {
			err = s.markPeriod(ctx, &period, only(account))
		}
		if err != nil {
			return nil, err
		}
		span.From = max(span.From, first)
		entries, next, err := s.Entries(ctx, account, span, limit)
		page := api.EntryPage{Period: period, Entries: entries, AsOf: s.asOf}
		if next != 0 {
			page.Next = strconv.FormatInt(int64(next), 10)
		}
		return page, err
	}
}

func (q *queries) groups(*params) query {
	return func(ctx context.Context, s *snapshot) (any, error) {
		if grantOf(ctx).all && q.Groups.HasUnknown() {
			return nil, errUnknownGroup
		}
		answer := api.Groups{AsOf: s.asOf}
		for _, g := range q.Groups.All() {
			if grantOf(ctx).coversGroup(g.Name) {
				answer.Groups = append(answer.Groups, api.Group{Name: g.Name, Members: len(g.Members)})
			}
		}
		return answer, nil
	}
}

func (q *queries) groupTotals(p *params) query {
	name, _ := p.text("group")
	midnights := p.midnights()
	return func(ctx context.Context, s *snapshot) (any, error) {
		group, err := q.findGroup(ctx, name)
		if err := cmp.Or(err, s.checkKept(api.Timestamp(midnights[0].UnixMilli()))); err != nil {
			return nil, err
		}
		days, err := q.Books.DailyTotals(ctx, s.View, group, midnights)
		if err != nil {
			return nil, explainCounting(err)
		}
		return s.dailyTotals(ctx, days, midnights, group.Has)
	}
}

func explainCounting(err error) error {
	if errors.Is(err, database.ErrCounting) {
		return failure(api.IndexBehind, "%v", err)
	} else if errors.Is(err, database.ErrLongEdge) {
		return failure(api.IndexInvalid, "%v", err)
	}
	return err
}
