package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/client/simcard"
	"kestrel/internal/state/keyfile"
)

type tapCommand struct {
	Request   requestArgument `arg:"" optional:"" help:"The shop's payment request, in place of --to and --amount. Put it in quotes."`
	Card      string          `placeholder:"FILE" help:"The simulated card's key, from 'kestrel key new --p256'."`
	To        *account        `placeholder:"ADDRESS" help:"The shop: an address, or a key file."`
	Amount    *units          `placeholder:"UNITS" help:"The price, such as 1.50."`
	Reference string          `placeholder:"TEXT" help:"The shop's name for the order, at most 64 bytes of UTF-8."`
	Taps      string          `default:"taps" placeholder:"FOLDER" help:"Where the till saves each tap until it is settled (default: ${default})."`
	Timeout   time.Duration   `default:"60s" help:"How long to keep trying."`
	JSON      bool            `help:"Print each tap's outcome, with its proof, as JSON."`
	fromFlag
	clientFlags
}

func (*tapCommand) Help() string {
	return `It shows the bytes between the till and the card, and then how the till gets the tap paid without the card. It needs version 5 of the protocol.

It also finishes the taps that an earlier run has saved. Without --card it does only that. With --to and --amount, each run is a new payment.

The exit codes are those of 'kestrel pay'. They speak of the new tap, or without one of the first that was not paid.`
}

func (t *tapCommand) Validate() error {
	switch sale := t.To != nil || t.Amount != nil || t.Reference != ""; {
	case t.Card == "" && (sale || t.Request.given):
		return errors.New("a sale needs a --card")
	case t.Request.given && sale:
		return errors.New("a request fixes the whole purchase, so it takes no --to, --amount or --reference")
	case t.Card != "" && !t.Request.given && (t.To == nil || t.Amount == nil):
		return errors.New("give a payment request, or both --to and --amount")
	}
	return nil
}

func (t *tapCommand) Run(ctx context.Context, out io.Writer) error {
	outliveOutput()
	if err := t.confirmPayees(ctx, t.Request.Parts.List(), append(t.To.addresses(), t.Request.Payee)...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	c, err := t.connectFor(ctx, t.Request.Request)
	if err != nil {
		return err
	}
	defer c.Close()
	screen := &tillScreen{out: out, progress: out, json: t.JSON, currency: c.Network().Currency, open: map[chain.ID]*payView{}, ends: map[chain.ID]error{}}
	if t.JSON {
		screen.progress = io.Discard
	}
	events := make(chan client.TapEvent)
	till, err := c.OpenTill(screenedStore{client.TapFolder(t.Taps), screen}, func(event client.TapEvent) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	})
	if err != nil {
		return err
	}
	defer till.Close()
	defer cancel()
	var tapped chain.ID
	if t.Card != "" {
		if tapped, err = t.take(ctx, c, till, screen); err != nil {
			return err
		}
	} else if len(screen.open) == 0 {
		_, _ = fmt.Fprintf(screen.progress, "%s has no tap to finish\n", t.Taps)
	}
	return t.suggestFrom(screen.follow(ctx, events, tapped))
}

func (t *tapCommand) take(ctx context.Context, c *client.Client, till *client.CardTill, screen *tillScreen) (chain.ID, error) {
	key, err := keyfile.LoadP256(t.Card)
	if err != nil {
		return chain.ID{}, fmt.Errorf("a card needs a key from 'kestrel key new --p256': %w", err)
	}
	card, err := simcard.New(key, chain.Address(*cmp.Or(t.From, new(account))))
	if err != nil {
		return chain.ID{}, err
	}
	card.Approve = func(terms chain.CardTerms) bool {
		_, _ = fmt.Fprintf(screen.progress, "  the card reads: %s", describePurchase(&terms.Purchase, screen.currency))
		return true
	}
	request := t.Request.Request
	if !t.Request.given {
		if request, err = c.NewRequest(ctx, client.Sale{Payee: chain.Address(*t.To), Amount: chain.Amount(*t.Amount), Reference: t.Reference}); err != nil {
			return chain.ID{}, err
		}
	}
	tap, err := till.Take(ctx, shownCard{card, screen.progress}, request)
	return tap.Purchase.ID(), err
}
