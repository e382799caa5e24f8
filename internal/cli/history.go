package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/dial"
	"kestrel/internal/state/keyfile"
)

// indexPort is where an index listens by default, and a devnet's if it can.
const indexPort = 7600

// indexFlags say which index a command asks.
type indexFlags struct {
	Index          string `env:"KESTREL_INDEX" placeholder:"URL" help:"The index to ask (default: http://127.0.0.1:7600)."`
	IndexTokenFile string `env:"KESTREL_INDEX_TOKEN_FILE" placeholder:"FILE" help:"Show the token in this file to the index. Webhooks need one, and so does everything at an index that keeps strangers out."`
}

func (f *indexFlags) openIndex(chainID chain.Hash, trust *caFlags) (*client.Index, error) {
	config, err := trust.trust()
	var token string
	if err == nil && f.IndexTokenFile != "" {
		token, err = keyfile.LoadToken(f.IndexTokenFile)
	}
	transport := &http.Transport{
		DialContext: dial.Context, Proxy: http.ProxyFromEnvironment, TLSClientConfig: config, TLSHandshakeTimeout: handshakePatience,
		IdleConnTimeout: time.Minute, MaxIdleConnsPerHost: 2 * statementsAhead,
	}
	return &client.Index{URL: cmp.Or(f.Index, fmt.Sprint("http://127.0.0.1:", indexPort)), ChainID: chainID, Token: token, HTTP: &http.Client{Transport: patientTransport{transport}}}, err
}

// explainIndex adds advice, or an exit code, to the error of a question to an index.
func explainIndex(err error) error {
	failure, refused := errors.AsType[*api.IndexError](err)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w\nStart an index with 'kestrel devnet' or 'kestrel index', or name one with --index", err)
	case refused && failure.Reason == api.IndexUnauthorized:
		return fmt.Errorf("%w\nName your token's file with --index-token-file", err)
	case refused && failure.Reason == api.IndexInvalid:
		return exitError{err, exitUsage}
	case refused && failure.Reason == api.IndexBehind:
		return exitError{err, exitStale}
	case refused && failure.AsOf != nil && failure.AsOf.Stale: // Its "no" covers only what it has reached.
		return exitError{fmt.Errorf("%w\n%s", err, strings.TrimSpace(describeAsOf(*failure.AsOf))), exitStale}
	}
	return err
}

// periodFlags choose whole days.
type periodFlags struct {
	From  string `placeholder:"DATE" help:"The first day to cover: a date such as 2027-01-05, or today, or yesterday."`
	To    string `placeholder:"DATE" help:"The last day to cover."`
	Month string `placeholder:"MONTH" help:"In place of those: a whole month, such as 2027-01."`
	TZ    string `name:"tz" default:"UTC" placeholder:"ZONE" help:"The time zone of those days and of the rows, such as Europe/Berlin (default: ${default})."`
}

// A period runs from the start of one day to the end of another. A zero time leaves that side open.
type period struct {
	start, end time.Time
	zone       *time.Location
}

const monthLayout = "2006-01"

func (f *periodFlags) period() (p period, err error) {
	from, to := f.From, f.To
	if f.Month != "" {
		first, err := time.Parse(monthLayout, f.Month)
		if err != nil || from+to != "" {
			return p, exitError{errors.New("--month must be a month such as 2027-01, without --from and --to"), exitUsage}
		}
		from, to = first.Format(time.DateOnly), first.AddDate(0, 1, -1).Format(time.DateOnly)
	}
	if p.zone, err = time.LoadLocation(f.TZ); err != nil {
		return p, exitError{fmt.Errorf("--tz: %w", err), exitUsage}
	}
	if p.start, err = dayAfter(from, 0, p.zone); err != nil {
		return p, exitError{fmt.Errorf("--from: %w", err), exitUsage}
	}
	if p.end, err = dayAfter(to, 1, p.zone); err != nil {
		return p, exitError{fmt.Errorf("--to: %w", err), exitUsage}
	}
	if !p.end.IsZero() && !p.start.Before(p.end) {
		return p, exitError{errors.New("--to lies before --from"), exitUsage}
	}
	return p, nil
}

// dayAfter returns the first instant of the day so many days after a date, or zero if the date is empty.
func dayAfter(date string, days int, zone *time.Location) (time.Time, error) {
	day, err := time.Parse(time.DateOnly, date)
	switch date {
	case "":
		return time.Time{}, nil
	case "today":
		day, err = time.Now().In(zone), nil
	case "yesterday":
		day, days, err = time.Now().In(zone), days-1, nil
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("%q is not a date such as 2027-01-05", date)
	}
	day = time.Date(day.Year(), day.Month(), day.Day()+days, 0, 0, 0, 0, time.UTC)
	start := time.Date(day.Year(), day.Month(), day.Day(), 0, 0, 0, 0, zone)
	if start.Day() != day.Day() {
		_, start = start.ZoneBounds() // The clocks skipped midnight.
	}
	return start, nil
}

type historyCommand struct {
	Account account `arg:"" help:"An address, or a key file."`
	periodFlags
	Reference *string `placeholder:"TEXT" help:"Show only the payments, in or out, that carry this reference."`
	Direction string  `enum:"in,out," default:"" placeholder:"in|out" help:"Show only what came in, or what went out."`
	Declined  bool    `help:"Also show declined payments."`
	Level     level   `default:"locked" placeholder:"LEVEL" help:"Show payments that are at least paid (provisional), locked, final or sealed (default: ${default})."`
	Limit     int     `default:"50" help:"How many payments make a page, at most 1,000 (default: ${default})."`
	Page      string  `placeholder:"TOKEN" help:"Carry on where an earlier page ended."`
	JSON      bool    `help:"Print JSON, with amounts in millionths."`
	indexFlags
	chainFlags
	caFlags
}

func (*historyCommand) Help() string {
	return `The newest come first, and money that left the account is negative. Any payer can write any reference, so this list cannot tell whether an order is paid: 'kestrel paid' does.

If --reference finds no payment, the exit code is 1, or 6 if the index is behind the chain.`
}

func (h *historyCommand) Validate() error {
	if h.Reference != nil && *h.Reference == "" {
		return errors.New("--reference is empty")
	}
	return nil
}

func (h *historyCommand) Run(ctx context.Context, out io.Writer) error {
	days, err := h.period()
	if err != nil {
		return err
	}
	index, err := h.openIndex(h.ChainID, &h.caFlags)
	if err != nil {
		return err
	}
	own := chain.Address(h.Account)
	page, err := index.History(ctx, own, client.HistoryQuery{
		Query: client.Query{Level: chain.Level(h.Level), WithDeclined: h.Declined, Limit: h.Limit, Page: h.Page},
		From:  days.start, To: days.end, Direction: h.Direction, Reference: h.Reference,
	})
	if err != nil {
		return explainIndex(err)
	}
	if err := show(out, h.JSON, page, describePage(&page, func(*api.IndexedPayment) chain.Address { return own }, days.zone)); err != nil || h.Reference == nil || len(page.Payments) > 0 {
		return err
	}
	return h.noneFound(page.AsOf)
}

// noneFound denies no more than was searched, since whoever reads it may pay again.
func (h *historyCommand) noneFound(asOf api.IndexAsOf) error {
	text := fmt.Sprintf("the index has no %v payment with the reference %q", chain.Level(h.Level), *h.Reference)
	if h.Direction+h.From+h.To+h.Month+h.Page != "" {
		text += " among those that the other flags select"
	}
	if asOf.Since != 0 {
		text += ", but holds nothing before " + asOf.Since.Time().Format(time.RFC3339)
	}
	if asOf.Stale {
		return exitError{errors.New(text + "; it is behind the chain"), exitStale}
	}
	if asOf.SealsBehind {
		return exitError{errors.New(text + "; later payments have no seal yet"), exitStale}
	}
	return errors.New(text)
}

// describePage shows each payment as it looks to one of its accounts.
func describePage(page *api.PaymentPage, viewer func(*api.IndexedPayment) chain.Address, zone *time.Location) string {
	rows := [][]any{{"TIME", "AMOUNT", "STATE", "REFERENCE", "OTHER ACCOUNT", "ID"}}
	for i := range page.Payments {
		p := &page.Payments[i]
		state, own := p.Level.String(), viewer(p)
		if p.Outcome != chain.Paid {
			state = p.Outcome.String()
		}
		if p.IsRefund {
			state += " refund"
		}
		if _, onCase := p.Case(); onCase {
			state += " " + p.Act.Kind()
		}
		if state += holdNote(p) + keyNote(p); p.Reason != 0 {
			state += fmt.Sprintf(" (%v)", p.Reason)
		}
		for leg := range p.LegsToShow() {
			other := leg.From
			if other == own {
				other = leg.To
			}
			if amount, concerned := change(&leg, own); concerned {
				rows = append(rows, []any{p.Time.Time().In(zone).Format(time.DateTime), amount, state, fmt.Sprintf("%q", p.Reference), other, p.ID})
			}
		}
	}
	text := tabulate(rows)
	if len(page.Payments) == 0 {
		text = "No payments.\n"
	}
	if page.Next != "" {
		text += fmt.Sprintf("There are more: add --page %s\n", page.Next)
	}
	return text + describeCurrency(page.Currency) + describeAsOf(page.AsOf)
}

// change returns what a leg, if it is paid, adds to an account's balance, and whether it names the account.
func change(leg *chain.Posting, own chain.Address) (amount string, concerned bool) {
	switch in, out := leg.Credits() && leg.To == own, leg.Debits() && leg.From == own; {
	case in == out:
		return chain.Amount(0).String(), in || !leg.Debits() && !leg.Credits() && (leg.From == own || leg.To == own)
	case out:
		return "-" + leg.Amount.String(), true
	}
	return leg.Amount.String(), true
}

func describeAsOf(asOf api.IndexAsOf) string {
	text := fmt.Sprintf("As of block %d, at %s UTC.", asOf.Block, asOf.Time.Time().Format(time.DateTime))
	if asOf.Stale {
		text += " The index is behind the chain, so later payments may be missing."
	}
	if asOf.SealsBehind {
		text += " The latest payments are left out, because the index has no seal for them: the problem in its status says why."
	}
	if asOf.Since != 0 {
		text += fmt.Sprintf(" The index holds nothing before %s UTC.", asOf.Since.Time().Format(time.DateTime))
	}
	return text + "\n"
}

// tabulate lines up rows in columns.
func tabulate(rows [][]any) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		_, _ = fmt.Fprintf(table, strings.Repeat("%v\t", len(row)-1)+"%v\n", row...) // A builder takes every write.
	}
	_ = table.Flush()
	return text.String()
}

type totalsCommand struct {
	accountOrGroup
	periodFlags
	JSON bool `help:"Print JSON, with amounts in millionths."`
	indexFlags
	chainFlags
	caFlags
}

func (*totalsCommand) Help() string {
	return `It counts final payments. --to is today unless given, and --from is the same day as --to. REFUNDED is the part of OUT that went to refunds.`
}

func (t *totalsCommand) Validate() error { return t.check() }

func (t *totalsCommand) Run(ctx context.Context, out io.Writer) error {
	if t.Month == "" {
		t.To = cmp.Or(t.To, "today")
		t.From = cmp.Or(t.From, t.To)
	}
	days, err := t.period()
	if err != nil {
		return err
	}
	index, err := t.openIndex(t.ChainID, &t.caFlags)
	if err != nil {
		return err
	}
	totals, err := t.ask(ctx, index, client.Days{
		From: days.start.Format(time.DateOnly), To: days.end.Add(-time.Second).Format(time.DateOnly), Zone: t.TZ,
	})
	if err != nil {
		return explainIndex(err)
	}
	rows := [][]any{{"DAY", "PAYMENTS IN", "IN", "PAYMENTS OUT", "OUT", "REFUNDED", "NET", "COMPLETE"}}
	var notes string
	for _, day := range totals.Days {
		if day.RefundsIncomplete {
			notes += day.Date + ": " + refundsIncomplete
		}
		net, complete := new(big.Int).Sub(&day.In.Amount.Int, &day.Out.Amount.Int), "no"
		if day.Complete {
			complete = "yes"
		}
		rows = append(rows, []any{
			day.Date, day.In.Count, formatSum(&day.In.Amount.Int), day.Out.Count, formatSum(&day.Out.Amount.Int),
			formatSum(&day.RefundsOut.Amount.Int), formatSum(net), complete,
		})
	}
	return show(out, t.JSON, totals, tabulate(rows)+notes+describeCurrency(totals.Currency)+describeAsOf(totals.AsOf))
}

const refundsIncomplete = "Refunds of payments from before this index's period may count as payments, and not as refunded fees.\n"

func (t *totalsCommand) ask(ctx context.Context, index *client.Index, days client.Days) (api.DailyTotals, error) {
	if t.Group == "" {
		return index.DailyTotals(ctx, t.address(), days)
	}
	return whileBehind(ctx, booksPatience, func() (api.DailyTotals, error) { return index.GroupTotals(ctx, t.Group, days) })
}

// formatSum writes any number of millionths as chain.Amount does, with two to six decimals.
func formatSum(millionths *big.Int) string {
	text := new(big.Rat).SetFrac(millionths, big.NewInt(int64(chain.Unit))).FloatString(6)
	optional := len(text) - 4
	return text[:optional] + strings.TrimRight(text[optional:], "0")
}
