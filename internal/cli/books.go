package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/wait"
)

// accountOrGroup says whose books a command is about.
type accountOrGroup struct {
	Account *account `arg:"" optional:"" help:"An address, or a key file."`
	Group   string   `placeholder:"NAME" help:"In place of an account: all the members of one of the index's groups."`
}

func (w *accountOrGroup) check() error {
	if (w.Account == nil) == (w.Group == "") {
		return errors.New("give either an account or --group")
	}
	return nil
}

func (w *accountOrGroup) address() chain.Address { return chain.Address(*w.Account) }

// eachStatementPage makes all pages end at the same time, even if the period is not over.
func (w *accountOrGroup) eachStatementPage(ctx context.Context, index *client.Index, query client.PeriodQuery, patience time.Duration, use func(*api.StatementPage) error) error {
	for more := true; more; more = query.Page != "" {
		page, err := whileBehind(ctx, patience, func() (api.StatementPage, error) {
			if w.Group == "" {
				return index.Statement(ctx, w.address(), query)
			}
			page, err := index.GroupStatements(ctx, w.Group, query)
			if err == nil && query.Page != "" && !page.Complete {
				err = errShorterPeriod
			}
			return page, err
		})
		if err != nil {
			return err
		} else if len(page.Statements) == 0 && query.Page == "" {
			return fmt.Errorf("the group %s has no members", w.Group)
		}
		if err := use(&page); err != nil {
			return err
		}
		query.To, query.Page = page.To.Time(), page.Next
	}
	return nil
}

// whileBehind asks again while an index is behind. Each answer may come from another one, or from a database that has been restored.
func whileBehind[T any](ctx context.Context, patience time.Duration, ask func() (T, error)) (T, error) {
	for deadline := time.Now().Add(patience); ; {
		answer, err := ask()
		failure, refused := errors.AsType[*api.IndexError](err)
		if !refused || failure.Reason != api.IndexBehind || time.Now().After(deadline) || !wait.For(ctx, 200*time.Millisecond) {
			return answer, err
		}
	}
}

// booksPatience is how long a command waits for an index that is behind, or is still adding up a changed group.
const booksPatience = 30 * time.Second

// atDate prints closing balances.
func (b *balanceCommand) atDate(ctx context.Context, out io.Writer) error {
	day, err := (&periodFlags{TZ: b.TZ}).period()
	if err != nil {
		return err
	}
	end, err := dayAfter(cmp.Or(b.At, "today"), 1, day.zone)
	if tomorrow, _ := dayAfter("today", 1, day.zone); err != nil || end.After(tomorrow) {
		return exitError{fmt.Errorf("--at: %w", cmp.Or(err, errors.New("that day has not begun"))), exitUsage}
	}
	index, err := b.openIndex(b.ChainID, &b.caFlags)
	if err != nil {
		return err
	}
	if end.After(time.Now()) {
		status, err := awaitCover(ctx, index, period{start: end}, booksPatience)
		if end = (status.AsOf.FinalTime + 1).Time(); err != nil {
			return err
		}
	}
	var all api.StatementPage
	err = b.eachStatementPage(ctx, index, client.PeriodQuery{From: end, To: end}, booksPatience, func(page *api.StatementPage) error {
		page.Statements = append(all.Statements, page.Statements...)
		all = *page
		return nil
	})
	if err != nil {
		return err
	}
	var text strings.Builder
	var sum big.Int
	for _, s := range all.Statements {
		if sum.Add(&sum, new(big.Int).SetUint64(uint64(s.Closing))); b.Group != "" {
			fmt.Fprintf(&text, "%v  %v\n", s.Account, s.Closing)
		}
	}
	fmt.Fprintf(&text, "%s (final, with any held money, at %s)\n", money(formatSum(&sum), all.Currency), statementTime(all.To-1, day.zone))
	return show(out, b.JSON, all, text.String())
}

type groupsCommand struct {
	JSON bool `help:"Print JSON."`
	indexFlags
	chainFlags
	caFlags
}

func (g *groupsCommand) Run(ctx context.Context, out io.Writer) error {
	index, err := g.openIndex(g.ChainID, &g.caFlags)
	if err != nil {
		return err
	}
	answer, err := index.Groups(ctx)
	if err != nil {
		return explainIndex(err)
	}
	rows := [][]any{{"GROUP", "MEMBERS"}}
	for _, group := range answer.Groups {
		rows = append(rows, []any{group.Name, group.Members})
	}
	return show(out, g.JSON, answer, tabulate(rows))
}

type settlementCommand struct {
	periodFlags
	JSON bool `help:"Print JSON, with amounts in millionths."`
	indexFlags
	chainFlags
	caFlags
}

func (*settlementCommand) Help() string {
	return `It counts final payments, for the groups that the token is for. Fees are the parts of splits and captures that a group's members received. A group's NET amounts add up to the change in its members' balances. New money comes from its issuer. A POSITION above zero is what the other banks owe. Only an index of all accounts knows it.

Give --month, or both --from and --to. Those may also be times, such as 2027-01-05T17:00:00+01:00.`
}

// span is period, but also takes times.
func (s *settlementCommand) span() (period, error) {
	days, times := s.periodFlags, [2]time.Time{}
	for i, text := range []*string{&days.From, &days.To} {
		if instant, err := time.Parse(time.RFC3339, *text); err == nil && s.Month == "" {
			*text, times[i] = "", instant
		}
	}
	p, err := days.period()
	if p.start, p.end = cmp.Or(times[0], p.start), cmp.Or(times[1], p.end); err == nil && !p.end.IsZero() && p.end.Before(p.start) {
		err = exitError{errors.New("--to lies before --from"), exitUsage}
	}
	return p, err
}

func (s *settlementCommand) Run(ctx context.Context, out io.Writer) error {
	p, err := s.span()
	switch {
	case err != nil:
		return err
	case p.start.IsZero() || p.end.IsZero():
		return exitError{errors.New("give --month, or both --from and --to"), exitUsage}
	case time.Until(p.start) > time.Minute:
		return exitError{errors.New("that period has not begun"), exitUsage}
	}
	index, err := s.openIndex(s.ChainID, &s.caFlags)
	if err != nil {
		return err
	}
	report, err := whileBehind(ctx, booksPatience, func() (api.Settlement, error) {
		if s.Month != "" {
			return index.Settlement(ctx, s.Month, s.TZ)
		}
		return index.SettlementBetween(ctx, p.start, p.end)
	})
	if err != nil {
		return explainIndex(err)
	}
	span := cmp.Or(s.Month, p.start.In(p.zone).Format(time.DateTime)+" up to "+p.end.In(p.zone).Format(time.DateTime))
	text := fmt.Sprintf("Settlement of %s (%s)\n", span, s.TZ)
	if !report.Complete {
		text += "The " + map[bool]string{true: "period", false: "month"}[s.Month == ""] + " is not complete.\n"
	}
	if report.RefundsIncomplete {
		text += refundsIncomplete
	}
	return show(out, s.JSON, report, text+describeParties(report.Parties)+"\n"+describeCurrency(report.Currency)+describeAsOf(report.AsOf))
}

func describeParties(parties []api.Party) (text string) {
	fees, issues := [][]any{{"PARTY", "FEES", "REFUNDED", "EARNED"}}, [][]any{{"PARTY", "ISSUED", "REDEEMED", "NET"}}
	flows := [][]any{{"PARTY", "WITH", "IN", "OUT", "NET"}}
	positions := [][]any{{"PARTY", "POSITION"}}
	row := func(plus, minus api.Total, names ...any) []any {
		return append(names, formatSum(&plus.Amount.Int), formatSum(&minus.Amount.Int), formatSum(new(big.Int).Sub(&plus.Amount.Int, &minus.Amount.Int)))
	}
	for _, p := range parties {
		isIssuer := strings.HasPrefix(p.Name, api.IssuerPrefix)
		if isIssuer {
			issues = append(issues, row(p.Issued, p.Redeemed, p.Name))
		}
		if !isIssuer || p.Fees.Count+p.FeesRefunded.Count > 0 {
			fees = append(fees, row(p.Fees, p.FeesRefunded, p.Name))
		}
		if p.Position != nil && (len(p.Flows) > 0 || p.Position.Sign() != 0) {
			positions = append(positions, []any{p.Name, formatSum(&p.Position.Int)})
		}
		for _, f := range p.Flows {
			flows = append(flows, row(f.In, f.Out, p.Name, cmp.Or(strings.Join(f.With, ","), "(others)")))
		}
	}
	for _, table := range [][][]any{fees, flows, issues, positions} {
		if len(table) > 1 {
			text += "\n" + tabulate(table)
		}
	}
	return text
}
