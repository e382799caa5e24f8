package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// Balances returns what up to [api.MaxBalances] accounts own, with their held money, as of one final block. It is a current node's word.
func (c *Client) Balances(ctx context.Context, accounts []chain.Address) (balances api.Balances, err error) {
	err = c.readLedger(ctx, chain.Final, func(l *link, notBefore uint64) (api.AsOf, error) {
		balances = api.Balances{}
		err := c.nodes.call(ctx, l, briefly, api.MethodBalances, api.BalancesParams{Accounts: accounts, NotBefore: notBefore}, &balances)
		if err == nil && len(balances.Owned) != len(accounts) {
			err = fmt.Errorf("%w: %d balances for %d accounts", chain.ErrMalformed, len(balances.Owned), len(accounts))
		}
		return balances.AsOf, err
	})
	if err != nil {
		return api.Balances{}, err
	}
	return balances, nil
}

// A PeriodQuery chooses a period of an index's books, and one page. Books have only final payments.
//
// An index answers for as much of the period as is final. So that all pages cover the same, pass on the first answer's end as To.
type PeriodQuery struct {
	// From and To bound the time of the payments' blocks, unless they are zero. To itself is left out.
	From, To time.Time
	// The rest are as in [Query].
	NotBefore uint64
	Limit     int
	Page      string
}

func (q PeriodQuery) parameters() parameters {
	p := Query{Level: chain.Final, NotBefore: q.NotBefore, Limit: q.Limit, Page: q.Page}.parameters()
	p.addPeriod(q.From, q.To)
	return p
}

func groupPath(group string) string { return "/v1/groups/" + url.PathEscape(group) }

// Groups lists the groups of accounts that the token is for.
func (x *Index) Groups(ctx context.Context) (api.Groups, error) {
	return ask[api.Groups](ctx, x, http.MethodGet, "/v1/groups", nil)
}

// GroupTotals adds up [Index.DailyTotals] for a group's present members.
func (x *Index) GroupTotals(ctx context.Context, group string, days Days) (api.DailyTotals, error) {
	return ask[api.DailyTotals](ctx, x, http.MethodGet, groupPath(group)+"/totals"+days.parameters().String(), nil)
}

// Statement returns a page with an account's opening and closing balances. For its balance at one time, give that as both From and To.
func (x *Index) Statement(ctx context.Context, account chain.Address, query PeriodQuery) (api.StatementPage, error) {
	return ask[api.StatementPage](ctx, x, http.MethodGet, "/v1/accounts/"+account.String()+"/statement"+query.parameters().String(), nil)
}

// GroupStatements is [Index.Statement] for one page of a group's members.
func (x *Index) GroupStatements(ctx context.Context, group string, query PeriodQuery) (api.StatementPage, error) {
	return ask[api.StatementPage](ctx, x, http.MethodGet, groupPath(group)+"/statements"+query.parameters().String(), nil)
}

// Entries returns one page of the changes that lead from a statement's opening balance to its closing one.
func (x *Index) Entries(ctx context.Context, account chain.Address, query PeriodQuery) (api.EntryPage, error) {
	return ask[api.EntryPage](ctx, x, http.MethodGet, "/v1/accounts/"+account.String()+"/entries"+query.parameters().String(), nil)
}

// Settlement reports the fees and flows of a month such as "2027-01", for the token's groups. The zone is as in [Days].
func (x *Index) Settlement(ctx context.Context, month, zone string) (api.Settlement, error) {
	return ask[api.Settlement](ctx, x, http.MethodGet, "/v1/settlement"+parameters{"month": {month}, "tz": {cmp.Or(zone, "UTC")}}.String(), nil)
}

// SettlementBetween is [Index.Settlement] from one time up to, but not including, another.
// A busy index refuses a time that does not begin a quarter of an hour.
func (x *Index) SettlementBetween(ctx context.Context, from, to time.Time) (api.Settlement, error) {
	p := parameters{}
	p.addPeriod(from, to)
	return ask[api.Settlement](ctx, x, http.MethodGet, "/v1/settlement/period"+p.String(), nil)
}
