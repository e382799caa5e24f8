package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/table"
)

type payoutCommand struct {
	File    string        `arg:"" help:"A CSV file with the columns address, amount and reference."`
	Key     string        `required:"" env:"KESTREL_KEY_FILE" placeholder:"FILE" help:"The payer's key file."`
	ID      string        `required:"" placeholder:"NAME" help:"Your name for this payout, with its date or month, such as salaries-2027-01. Under one name, each row is paid at most once."`
	DryRun  bool          `help:"Check the file, the balance and the key, and say what would be paid. Send nothing."`
	Results string        `placeholder:"FILE" help:"Where to write each row's result, as CSV (default: FILE.results.csv beside FILE.csv, and nowhere in a dry run)."`
	Rate    uint16        `default:"1400" placeholder:"ROWS" help:"The most rows to send in a second (default: ${default})."`
	Timeout time.Duration `default:"60s" help:"How long to keep trying while no row makes progress."`
	JSON    bool          `help:"Print the summary as JSON, with amounts in millionths."`
	fromFlag
	clientFlags
	payeeFlag
}

func (*payoutCommand) Help() string {
	return `The chain remembers which rows were paid. So after any failure, run the same command again: from any machine, with the rows in any order, until 35 days after the date in the id. After that the id is refused for good. Equal rows are separate payments. You may add rows and correct unpaid ones, but if a paid row is changed or missing, nothing is sent.

The file may be as a spreadsheet saves it, with commas, semicolons or tabs, decimal points or commas, and other columns.

Exit codes: 0 every row is paid; 3 some were declined; 5 it stopped early; 1, 2 and 9 (the key may not pay it all), this run paid nothing.`
}

var errPayoutStalled = errors.New("nothing has happened for as long as --timeout allows")

func (p *payoutCommand) Run(ctx context.Context, out io.Writer) error {
	outliveOutput()
	key, err := p.signer(p.Key)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(p.Timeout, func() { cancel(errPayoutStalled) })
	defer stall.Stop()
	c, err := p.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	rows, err := p.readRows(c.Network().Currency)
	if err != nil {
		return exitError{err, exitUsage}
	}
	resultsPath, err := p.resultsPath()
	if err != nil {
		return exitError{fmt.Errorf("the results cannot be written, so nothing was sent; choose another file with --results: %w", err), exitUsage}
	}

	stall.Stop()
	if err := p.confirmUnchecked(ctx, &p.clientFlags, table.Unchecked(rows)); err != nil {
		return err
	}
	stall.Reset(p.Timeout)

	payout := client.Payout{ID: p.ID, DryRun: p.DryRun, Rate: int(p.Rate)}
	for _, row := range rows {
		payout.Rows = append(payout.Rows, client.PayoutRow{Payee: row.Address, Amount: row.Amount, Reference: row.Reference})
	}
	done, shown := 0, time.Now()
	payout.OnResult = func(int, client.RowResult) {
		stall.Reset(p.Timeout)
		if done++; !p.JSON && time.Since(shown) >= time.Second {
			shown = time.Now()
			_, _ = fmt.Fprintf(out, "%d of %d rows done\n", done, len(rows))
		}
	}
	payout.OnCheck = func() { stall.Reset(p.Timeout) }
	results, err := c.PayOut(ctx, key, payout)
	if err != nil && errors.Is(context.Cause(ctx), errPayoutStalled) {
		err = errPayoutStalled
	}
	if results == nil {
		return p.explainRefusal(err, rows)
	}
	report := newPayoutReport(p, rows, results)
	var unwritten error
	if resultsPath != "" {
		if unwritten = writePayoutResults(resultsPath, rows, results); unwritten == nil {
			report.Results = resultsPath
		}
	}
	_ = show(out, p.JSON, report, report.describe(c.Network().Currency)) // The exit code speaks of the money, so a failure to print must not change it.
	return report.conclude(errors.Join(err, unwritten))
}

func (p *payoutCommand) readRows(currency string) ([]table.Row, error) {
	file, err := os.Open(p.File)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := table.Read(file, table.Layout{Amount: "amount", Reference: "reference", Currency: currency})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.File, err)
	}
	return rows, nil
}

// resultsPath makes sure, before any money moves, that the results can be written and would not replace an input.
func (p *payoutCommand) resultsPath() (string, error) {
	if p.DryRun && p.Results == "" {
		return "", nil
	}
	path := cmp.Or(p.Results, strings.TrimSuffix(p.File, filepath.Ext(p.File))+".results.csv")
	earlier, missing := os.Stat(path)
	for _, input := range []string{p.File, p.Key} {
		if info, err := os.Stat(input); err == nil && missing == nil && os.SameFile(earlier, info) {
			return "", fmt.Errorf("they would replace %s", input)
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	if missing != nil {
		defer os.Remove(path)
	}
	return path, file.Close()
}

func (p *payoutCommand) explainRefusal(err error, rows []table.Row) error {
	if wrong, ok := errors.AsType[*client.RowError](err); ok {
		err = fmt.Errorf("%s: line %d: %w", p.File, rows[wrong.Row].Line, wrong.Err)
	}
	advice := ""
	switch {
	case errors.Is(err, client.ErrPayoutChanged):
		advice = " Put the paid rows back as they were, or give a new --id to a file of new payments only. If the file has not changed, name other nodes."
	case errors.Is(err, client.ErrPayoutDate) && !p.DryRun:
		advice = " Put the date into --id, and keep that id for every run of this payout."
	case errors.Is(err, client.ErrPayoutClosed):
		advice = " 'kestrel statement' lists what was paid. Give a new --id to a file of the rows that are still owed."
	}
	err = fmt.Errorf("%w\nThis run has paid nothing.%s", err, advice)
	return cmp.Or(explainDenial(err), err)
}

func writePayoutResults(path string, rows []table.Row, results []client.RowResult) error {
	records := [][]string{{"line", "address", "amount", "reference", "result", "id", "reason"}}
	for i, row := range rows {
		result, id, reason := results[i], "", ""
		if result.ID != (chain.ID{}) {
			id = result.ID.String()
		}
		if result.Reason != 0 {
			reason = result.Reason.String()
		} else if result.Unproven {
			reason = "unproven"
		}
		records = append(records, []string{strconv.Itoa(row.Line), row.Address.String(), row.Amount.String(), table.Defuse(row.Reference), string(result.State), id, reason})
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(csv.NewWriter(file).WriteAll(records), file.Close())
}

// payoutReport is the output of --json.
type payoutReport struct {
	ID     string `json:"id"`
	DryRun bool   `json:"dry_run,omitzero"`
	rowSum
	ByResult map[client.RowState]rowSum `json:"by_result"`
	// Declines counts the declined rows by their reasons.
	Declines map[chain.Reason]int `json:"declines,omitempty"`
	// Unproven counts the rows of a dry run whose result is the nodes' word.
	Unproven int `json:"unproven,omitzero"`
	// UnprovenIDs counts the paid rows whose purchase's id is the nodes' word.
	UnprovenIDs int `json:"unproven_ids,omitzero"`
	// Repeats counts the rows that equal an earlier one.
	Repeats int    `json:"repeats,omitzero"`
	Results string `json:"results,omitempty"`
}

type rowSum struct {
	Rows  int          `json:"rows"`
	Total chain.Amount `json:"total"`
}

func (s rowSum) with(row *table.Row) rowSum { return rowSum{s.Rows + 1, s.Total + row.Amount} }

func newPayoutReport(p *payoutCommand, rows []table.Row, results []client.RowResult) *payoutReport {
	r, distinct := &payoutReport{ID: p.ID, DryRun: p.DryRun, ByResult: map[client.RowState]rowSum{}, Declines: map[chain.Reason]int{}}, map[table.Row]bool{}
	for i, row := range rows {
		state := results[i].State
		r.rowSum, r.ByResult[state], row.Line = r.with(&row), r.ByResult[state].with(&row), 0
		distinct[row] = true
		if state == client.RowDeclined {
			r.Declines[results[i].Reason]++
		} else if results[i].Unproven {
			r.Unproven++
		} else if results[i].IDUnproven {
			r.UnprovenIDs++
		}
	}
	r.Repeats = len(rows) - len(distinct)
	return r
}

func (r *payoutReport) describe(currency string) string {
	text := fmt.Sprintf("Payout %q has %d rows, for a total of %v\n", r.ID, r.Rows, money(r.Total, currency))
	for _, state := range []client.RowState{client.RowPaid, client.RowAlreadyPaid, client.RowDeclined, client.RowUndecided, client.RowUnpaid} {
		if sum := r.ByResult[state]; sum.Rows > 0 {
			text += fmt.Sprintf("  %-12s %7d rows %16v\n", r.label(state), sum.Rows, sum.Total)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(r.Declines)) {
		text += fmt.Sprintf("%d declined, because %s\n", r.Declines[reason], reason.Explain())
	}
	if r.Repeats > 0 {
		text += fmt.Sprintf("Rows that repeat an earlier one, and count as separate payments: %d\n", r.Repeats)
	}
	if r.DryRun {
		text += "This was a dry run: nothing was sent. By the nodes' word, the balance covers the rows to send.\n"
	}
	if r.Unproven > 0 {
		text += fmt.Sprintf("Rows whose result has no proof, such as all that are to be sent: %d. Pay them only under this --id, which pays no row twice.\n", r.Unproven)
	}
	if r.UnprovenIDs > 0 {
		text += fmt.Sprintf("Rows that are proven to be paid, but whose payment's id is the nodes' word: %d\n", r.UnprovenIDs)
	}
	if r.Results != "" {
		text += "Each row's result is in " + r.Results + "\n"
	}
	return text
}

// label never has a dry run tell a person that a row is unpaid. It only knows that a real run would send it.
func (r *payoutReport) label(state client.RowState) string {
	if r.DryRun && !state.IsPaid() {
		return "to send"
	}
	return strings.ReplaceAll(string(state), "_", " ")
}

func (r *payoutReport) conclude(err error) error {
	if err == nil {
		return nil
	}
	code := exitUndecided
	if r.ByResult[client.RowDeclined].Rows > 0 && r.ByResult[client.RowUnpaid].Rows+r.ByResult[client.RowUndecided].Rows == 0 {
		code = exitDeclined
	}
	return exitError{fmt.Errorf("%w\nRun this again with the same --id: it pays only what is missing", err), code}
}
