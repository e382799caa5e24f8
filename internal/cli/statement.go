package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/table"
	"kestrel/internal/wait"
)

type statementCommand struct {
	accountOrGroup
	periodFlags
	Format   string `default:"csv" enum:"csv,camt053" help:"csv, or camt053 for ISO 20022's camt.053.001.08."`
	Balances bool   `help:"Add rows for the opening and closing balances, and the balance after each row. --group, --out and camt053 imply it."`
	Out      string `placeholder:"DIR" help:"Write one file for each account into this folder, which must be empty or new."`
	indexFlags
	FromBlock *uint64       `placeholder:"N" help:"Read a node's blocks in place of an index, from this one on."`
	ToBlock   uint64        `placeholder:"N" help:"The last of those blocks (default: the latest final one)."`
	Timeout   time.Duration `default:"30s" help:"How long to wait for an index that is behind the chain, or for a node that has fallen silent."`
	clientFlags

	days     period
	currency string
	// unchecked says that a row may be a refund which the index cannot recognize.
	unchecked atomic.Bool
}

func (*statementCommand) Help() string {
	return `Each row is a posting of a final, paid purchase, or a freeze, the oldest first, with its time in the zone of --tz. Money that left the account is negative, so the amounts add up to the change in its balance. The command fails rather than leave anything out. A period that is not over yet is covered up to the index's latest final block.

With a period, --balances or --index, the rows come from an index. Otherwise, and with --from-block or --to-block, a node reads every block in the range, which is slow on a busy chain, and a refund is marked as one only if its original is in the range too. In a successor, only an index covers the ended chain as well.`
}

func (s *statementCommand) byBlocks() bool { return s.FromBlock != nil || s.ToBlock != 0 }

func (s *statementCommand) Validate() error {
	switch s.Balances = s.Balances || s.Format == camt053 || s.Group+s.Out != ""; {
	case s.byBlocks() && s.From+s.To+s.Month != "":
		return errors.New("give dates or blocks, not both")
	case s.byBlocks() && s.Balances:
		return errors.New("balances come from an index, so give dates and not blocks")
	}
	return s.check()
}

var statementColumns = [...]string{"time", "block", "id", "payer", "payee", "amount", "reference", "refunds", "currency"}

func statementTime(t api.Timestamp, zone *time.Location) string {
	return t.Time().In(zone).Format("2006-01-02T15:04:05.000Z07:00")
}

func (s *statementCommand) Run(ctx context.Context, out io.Writer) (err error) {
	if s.days, err = s.period(); err != nil {
		return err
	}
	if s.byBlocks() || s.From+s.To+s.Month+s.Index == "" && !s.Balances {
		return s.fromNode(ctx, csv.NewWriter(out))
	}
	return explainIndex(s.fromIndex(ctx, out))
}

func (s *statementCommand) fromIndex(ctx context.Context, out io.Writer) error {
	days := s.days
	index, err := s.openIndex(s.ChainID, &s.caFlags)
	if err != nil {
		return err
	}
	status, err := awaitCover(ctx, index, days, s.Timeout)
	if err == nil && s.Out != "" {
		err = makeEmptyFolder(s.Out)
	}
	switch s.currency = status.Currency; {
	case err != nil:
		return err
	case !s.Balances:
		err = s.withoutBalances(ctx, index, status.AsOf.Final, csv.NewWriter(out))
	case days.start.After(time.Now()) && days.start.After(status.AsOf.FinalTime.Time()):
		return exitError{errors.New("the period has not begun, so it has no balances yet"), exitUsage}
	default:
		err = s.withBalances(ctx, index, status.AsOf.Final, out)
	}
	if err != nil {
		return fmt.Errorf("the statement is incomplete: %w", err)
	}
	if s.unchecked.Load() {
		fmt.Fprint(os.Stderr, refundsIncomplete)
	}
	return nil
}

func (s *statementCommand) withoutBalances(ctx context.Context, index *client.Index, final uint64, table *csv.Writer) error {
	days := s.days
	_ = table.Write(statementColumns[:]) // Error reports it.
	query := client.HistoryQuery{Query: client.Query{Level: chain.Final, NotBefore: final, Limit: 1000}, From: days.start, To: days.end, OldestFirst: true}
	for more := true; more; {
		page, err := whileBehind(ctx, s.Timeout, func() (api.PaymentPage, error) { return index.History(ctx, s.address(), query) })
		if err := cmp.Or(err, days.checkHeld(page.AsOf)); err != nil {
			return err
		}
		for i := range page.Payments {
			p := &page.Payments[i]
			if p.Receipt.IsRefund() && !p.IsRefund && page.AsOf.Since != 0 {
				s.unchecked.Store(true)
			}
			for _, row := range s.rowsOf(&p.Receipt, p.IsRefund) {
				_ = table.Write(row)
			}
		}
		query.Page, more = page.Next, page.Next != "" && table.Error() == nil
	}
	table.Flush()
	return table.Error()
}

// checkHeld refuses an index that began after the period did.
func (p period) checkHeld(asOf api.IndexAsOf) error {
	if asOf.Since != 0 && p.start.Before(asOf.Since.Time()) {
		return fmt.Errorf("the statement would be incomplete: the index holds nothing before %s", asOf.Since.Time().Format(time.RFC3339))
	}
	return nil
}

// awaitCover returns its status once the index has all the payments of the period or, if that is not over, is current.
// Even a current index is a second or two behind, which matters to a job that asks for yesterday at midnight.
func awaitCover(ctx context.Context, index *client.Index, days period, patience time.Duration) (api.IndexStatus, error) {
	open := days.end.IsZero() || time.Now().Before(days.end)
	for deadline := time.Now().Add(patience); ; {
		status, err := index.Status(ctx)
		switch asOf := status.AsOf; {
		case err != nil || days.checkHeld(asOf) != nil:
			return status, cmp.Or(err, days.checkHeld(asOf))
		case open && !asOf.Stale, !days.end.IsZero() && !asOf.FinalTime.Time().Before(days.end):
			return status, nil
		case time.Now().After(deadline) || !wait.For(ctx, 200*time.Millisecond):
			err := fmt.Errorf("the statement would be incomplete: the index is behind the chain, at %s", asOf.FinalTime.Time().Format(time.RFC3339))
			return status, exitError{err, exitStale}
		}
	}
}

func (s *statementCommand) fromNode(ctx context.Context, table *csv.Writer) error {
	c, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	if len(c.Parents()) > 0 && !s.byBlocks() {
		return errors.New("the statement would be incomplete: this chain goes on from one that has ended. Name an --index, or add --from-block 1 for this chain alone")
	}
	first, last, err := s.span(ctx, c)
	if err != nil {
		return err
	}
	s.currency = c.Network().Currency
	_ = table.Write(statementColumns[:]) // Error reports it.
	params := api.SubscribeParams{FromSeq: first, Accounts: []chain.Address{s.address()}}
	var unfinished [][]string // rows of the block being read
	earlier := map[chain.ID]*chain.Receipt{}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := exitError{errors.New("the statement is incomplete: no current node is in reach"), exitStale}
	patience := time.AfterFunc(s.Timeout, func() { cancel(stalled) })
	defer patience.Stop()
	for event, err := range c.Follow(ctx, params) {
		if event.Type == api.EventHeartbeat {
			continue
		}
		switch patience.Stop(); {
		case err != nil:
			return cmp.Or(context.Cause(ctx), err)
		case event.Type == api.EventRevoked:
			return stalled
		case event.Type == api.EventPartial && event.Position.Block <= last:
			unfinished = append(unfinished, s.rows(&event, earlier)...)
		case event.Type == api.EventFinal:
			if err := table.WriteAll(unfinished); err != nil || event.Position.Block >= last {
				return err
			}
			unfinished = nil
		}
		patience.Reset(s.Timeout)
	}
	return table.Error()
}

// span returns the seq of the first partial block to cover, and the number of the last block.
func (s *statementCommand) span(ctx context.Context, c *client.Client) (first, last uint64, err error) {
	status, err := c.Status(ctx)
	if err != nil {
		return 0, 0, err
	}
	if last = s.ToBlock; last == 0 {
		if last = status.Final.Block; status.AsOf.Stale {
			return 0, 0, exitError{fmt.Errorf("the node is not current: %s", status.Reason), exitStale}
		}
	}
	from := *cmp.Or(s.FromBlock, new(uint64(1)))
	if from == 0 || from > last || last > status.Final.Block {
		return 0, 0, exitError{fmt.Errorf("the final blocks are 1 to %d", status.Final.Block), exitUsage}
	}
	block, err := c.Block(ctx, api.BlockParams{Number: from})
	if err == nil && len(block.Partials) == 0 {
		err = errors.New("the node gave an empty block")
	}
	if err != nil {
		return 0, 0, fmt.Errorf("block %d: %w", from, err)
	}
	return block.Partials[0].Header.Seq, last, nil
}

// rows also adds the event's payments to the earlier ones, by which it tells true refunds from false.
func (s *statementCommand) rows(event *api.Event, earlier map[chain.ID]*chain.Receipt) (rows [][]string) {
	for i := range event.Receipts {
		if r := &event.Receipts[i]; r.Outcome == chain.Paid {
			original := earlier[r.Refunds]
			rows = append(rows, s.rowsOf(r, original != nil && r.Reverses(original))...)
			earlier[r.ID] = new(r.Receipt)
		}
	}
	return rows
}

// rowsOf returns a row for each posting that concerns the account. Held money is still its payer's, so a hold has none.
func (s *statementCommand) rowsOf(r *api.Receipt, isRefund bool) (rows [][]string) {
	refunds := ""
	if isRefund {
		refunds = r.Refunds.String()
	}
	postings, reference := r.Postings(), r.Reference
	if _, onCase := r.Case(); onCase { // A freeze moves nothing, but belongs in the books.
		postings, reference = r.Legs(), r.Act.Kind()+": "+reference
	}
	for p := range postings {
		if amount, concerned := change(&p, s.address()); concerned && p.Type != chain.Held {
			rows = append(rows, []string{
				statementTime(r.Time, s.days.zone), strconv.FormatUint(r.Block, 10), r.ID.String(),
				p.From.String(), p.To.String(), amount, table.Defuse(reference), refunds, s.currency,
			})
		}
	}
	return rows
}
