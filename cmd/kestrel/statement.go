package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type statementCommand struct {
	Account   account `arg:"" help:"An address, or a key file."`
	FromBlock uint64  `default:"1" placeholder:"N" help:"The first block to cover (default: ${default})."`
	ToBlock   uint64  `placeholder:"N" help:"The last block to cover (default: the latest final one)."`
	clientFlags
}

func (*statementCommand) Help() string {
	return `Each row is a final, paid purchase. Money that left the account is negative, so the amounts add up to the change in its balance. The command fails rather than leave anything out.`
}

func (s *statementCommand) Run(ctx context.Context, out io.Writer) error {
	c, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	first, last, err := s.span(ctx, c)
	if err != nil {
		return err
	}
	table := csv.NewWriter(out)
	_ = table.Write([]string{"time", "block", "id", "payer", "payee", "amount", "reference"}) // Error reports it.
	params := api.SubscribeParams{FromSeq: first, Accounts: []chain.Address{chain.Address(s.Account)}, Signed: true}
	var unfinished [][]string // rows of the block being read
	for event, err := range c.Follow(ctx, params) {
		switch {
		case err != nil:
			return err
		case event.Type == api.EventRevoked || event.Type == api.EventHeartbeat && event.Stale:
			return exitError{errors.New("the statement is incomplete: no current node is in reach"), exitStale}
		case event.Header != nil && event.Position.Block <= last:
			unfinished = append(unfinished, s.rows(&event)...)
		case event.Type == api.EventFinal:
			if err := table.WriteAll(unfinished); err != nil || event.Position.Block >= last {
				return err
			}
			unfinished = nil
		}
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
	if s.FromBlock == 0 || s.FromBlock > last || last > status.Final.Block {
		return 0, 0, exitError{fmt.Errorf("the final blocks are 1 to %d", status.Final.Block), exitUsage}
	}
	block, err := c.Block(ctx, api.BlockParams{Number: s.FromBlock})
	if err == nil && len(block.Partials) == 0 {
		err = errors.New("the node gave an empty block")
	}
	if err != nil {
		return 0, 0, fmt.Errorf("block %d: %w", s.FromBlock, err)
	}
	return block.Partials[0].Header.Seq, last, nil
}

func (s *statementCommand) rows(event *api.Event) (rows [][]string) {
	for _, r := range event.Receipts {
		if r.Outcome != chain.Paid {
			continue
		}
		amount := r.Amount.String()
		if r.Payer == r.Payee {
			amount = chain.Amount(0).String()
		} else if r.Payer == chain.Address(s.Account) {
			amount = "-" + amount
		}
		rows = append(rows, []string{
			event.Header.Slot.Start().UTC().Format("2006-01-02T15:04:05.000Z"), strconv.FormatUint(r.Block, 10),
			r.ID.String(), r.Payer.String(), r.Payee.String(), amount, defuse(r.Reference),
		})
	}
	return rows
}

// defuse keeps a spreadsheet from running a reference, which any payer can choose, as a formula.
// A spreadsheet may skip what is invisible, and may take the full-width signs for the plain ones.
func defuse(reference string) string {
	visible := strings.TrimLeftFunc(reference, func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) })
	if strings.IndexAny(visible, "=+-@'＝＋－＠") == 0 {
		return "'" + reference
	}
	return reference
}
