package cli

import (
	"bufio"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/table"
)

// The entries of statementsAhead accounts are fetched at once, up to pagesAhead pages of each.
const statementsAhead, pagesAhead = 8, 64

// A statement is one account's, with its entries still arriving.
type statement struct {
	api.Statement
	api.Period
	currency string
	// interim says that the last day is not over. Period cannot tell, since only the first page asks for all of it.
	interim bool
	// entries is closed only once they have all come, and lead to the closing balance.
	entries chan []api.Entry
}

// A statementFormat writes one file. A write's error shows when the buffer is flushed.
type statementFormat interface {
	begin(*statement) error
	entry(*api.Entry) error
	end(*statement)
	finish()
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// withBalances writes whole statements, in the order of their accounts.
func (s *statementCommand) withBalances(ctx context.Context, index *client.Index, final uint64, out io.Writer) error {
	listed, fetching := make(chan *statement, api.MaxBalances), make(chan *statement, statementsAhead)
	work, ctx := errgroup.WithContext(ctx)
	work.Go(func() error { return s.list(ctx, index, final, listed) })
	work.Go(func() error {
		err := receiveAll(ctx, listed, func(next *statement) error {
			work.Go(func() error { return s.fetchEntries(ctx, index, next) })
			return send(ctx, fetching, next)
		})
		if err == nil {
			close(fetching)
		}
		return err
	})
	work.Go(func() error {
		if s.Out != "" {
			return receiveAll(ctx, fetching, func(next *statement) error { return s.save(ctx, next) })
		}
		return s.writeFile(out, func(format statementFormat) error {
			return receiveAll(ctx, fetching, func(next *statement) error { return next.write(ctx, format) })
		})
	})
	return work.Wait()
}

// receiveAll succeeds only if the channel is closed. A sender that fails leaves it open, so that a part never passes for the whole.
func receiveAll[T any](ctx context.Context, from <-chan T, use func(T) error) error {
	for {
		select {
		case value, open := <-from:
			if !open {
				return nil
			} else if err := use(value); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

var errShorterPeriod = &api.IndexError{Reason: api.IndexBehind, Message: "the index no longer has the whole period"}

// list ends every statement where the first page does.
func (s *statementCommand) list(ctx context.Context, index *client.Index, final uint64, to chan<- *statement) error {
	query := client.PeriodQuery{From: s.days.start, To: s.days.end, NotBefore: final}
	err := s.eachStatementPage(ctx, index, query, s.Timeout, func(page *api.StatementPage) error {
		interim := s.days.end.IsZero() || page.To.Time().Before(s.days.end)
		for _, each := range page.Statements {
			if err := send(ctx, to, &statement{each, page.Period, page.Currency, interim, make(chan []api.Entry, pagesAhead)}); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		close(to)
	}
	return err
}

func (s *statementCommand) fetchEntries(ctx context.Context, index *client.Index, of *statement) error {
	query, balance := client.PeriodQuery{From: of.From.Time(), To: of.To.Time()}, of.Opening
	for more := of.In.Count+of.Out.Count > 0; more; more = query.Page != "" {
		page, err := whileBehind(ctx, s.Timeout, func() (api.EntryPage, error) {
			page, err := index.Entries(ctx, of.Account, query)
			if err == nil && !page.Complete {
				err = errShorterPeriod
			}
			return page, err
		})
		if page.RefundsIncomplete {
			s.unchecked.Store(true)
		}
		if err == nil {
			err = send(ctx, of.entries, page.Entries)
		}
		if query.Page = page.Next; err != nil {
			return err
		}
		for i := range page.Entries {
			balance = balanceAfter(balance, &page.Entries[i])
		}
	}
	if balance != of.Closing {
		return fmt.Errorf("the entries of %v lead to %v, and not to its closing balance of %v", of.Account, balance, of.Closing)
	}
	close(of.entries)
	return nil
}

func balanceAfter(balance chain.Amount, e *api.Entry) chain.Amount {
	if e.Out {
		return balance - e.Amount
	}
	return balance + e.Amount
}

func (s *statement) write(ctx context.Context, format statementFormat) error {
	if err := format.begin(s); err != nil {
		return err
	}
	err := receiveAll(ctx, s.entries, func(entries []api.Entry) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			err = format.entry(&entries[i])
		}
		return err
	})
	if err == nil {
		format.end(s)
	}
	return err
}

func (s *statementCommand) writeFile(to io.Writer, fill func(statementFormat) error) error {
	buffer := bufio.NewWriterSize(to, 64<<10)
	var format statementFormat = &statementCSV{table: csv.NewWriter(buffer), zone: s.days.zone}
	if s.Format == camt053 {
		format = &statementCamt{out: buffer, zone: s.days.zone}
	}
	if err := fill(format); err != nil {
		return err
	}
	format.finish()
	return buffer.Flush()
}

// save gives a statement's file its name only once it is whole.
func (s *statementCommand) save(ctx context.Context, one *statement) error {
	path := filepath.Join(s.Out, fmt.Sprintf("%#x.%s", one.Account[:], map[string]string{"csv": "csv", camt053: "xml"}[s.Format]))
	file, err := os.Create(path + ".part")
	if err != nil {
		return err
	}
	err = s.writeFile(file, func(format statementFormat) error { return one.write(ctx, format) })
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

// makeEmptyFolder keeps one period's statements from replacing another's.
func makeEmptyFolder(path string) error {
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return exitError{fmt.Errorf("--out: %s is not empty", path), exitUsage}
	}
	return os.MkdirAll(path, 0o755)
}

// statementCSV has a row for each entry, between a row for each of the two balances.
type statementCSV struct {
	table             *csv.Writer
	zone              *time.Location
	account, currency string
	balance           chain.Amount
}

func (f *statementCSV) begin(s *statement) error {
	if f.account == "" {
		_ = f.table.Write(append(statementColumns[:], "account", "kind", "balance"))
	}
	f.account, f.currency, f.balance = s.Account.String(), s.currency, s.Opening
	return f.writeBalance("opening", s.From)
}

func (f *statementCSV) writeBalance(kind string, at api.Timestamp) error {
	return f.table.Write([]string{statementTime(at, f.zone), "", "", "", "", chain.Amount(0).String(), "", "", f.currency, f.account, kind, f.balance.String()})
}

func (f *statementCSV) entry(e *api.Entry) error {
	payer, payee, amount, refunds := e.Other.String(), f.account, e.Amount.String(), ""
	if f.balance = balanceAfter(f.balance, e); e.Out {
		payer, payee, amount = payee, payer, "-"+amount
	}
	if e.Kind == api.EntryRefund {
		refunds = e.Refunds.String()
	}
	return f.table.Write([]string{
		statementTime(e.Time, f.zone), strconv.FormatUint(e.Block, 10), e.ID.String(), payer, payee, amount, table.Defuse(e.Reference), refunds,
		f.currency, f.account, e.Kind, f.balance.String(),
	})
}

func (f *statementCSV) end(s *statement) { _ = f.writeBalance("closing", max(s.From, s.To-1)) }

func (f *statementCSV) finish() { f.table.Flush() }
