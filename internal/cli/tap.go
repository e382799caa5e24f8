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
		if event.Resumed { // This run has shown no receipt of that tap.
			return
		}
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
	sale := &cardSale{client: c, till: till, screen: screen}
	if t.Card != "" {
		if err := t.begin(ctx, sale); err != nil {
			return err
		}
	} else if len(screen.open) == 0 {
		_, _ = fmt.Fprintf(screen.progress, "%s has no tap to finish\n", t.Taps)
	}
	return t.suggestFrom(screen.follow(ctx, events, sale))
}

func (t *tapCommand) begin(ctx context.Context, sale *cardSale) error {
	key, err := keyfile.LoadP256(t.Card)
	if err != nil {
		return fmt.Errorf("a card needs a key from 'kestrel key new --p256': %w", err)
	}
	if sale.card, err = simcard.New(key, chain.Address(*cmp.Or(t.From, new(account)))); err != nil {
		return err
	}
	sale.card.Approve = func(terms chain.CardTerms) bool {
		_, _ = fmt.Fprintf(sale.screen.progress, "  the card reads: %s", describePurchase(&terms.Purchase, sale.screen.currency))
		return true
	}
	if sale.request = t.Request.Request; !t.Request.given {
		if sale.request, err = sale.client.NewRequest(ctx, client.Sale{Payee: chain.Address(*t.To), Amount: chain.Amount(*t.Amount), Reference: t.Reference}); err != nil {
			return err
		}
	}
	return sale.tap(ctx)
}

// A cardSale is the request that a run takes a card for. An earlier run may have done so too.
type cardSale struct {
	client  *client.Client
	till    *client.CardTill
	screen  *tillScreen
	card    *simcard.Card
	request chain.Request
	// tapped is the latest tap, which began in this slot.
	tapped chain.ID
	began  chain.Slot
}

func (s *cardSale) tap(ctx context.Context) error {
	now, err := s.client.Time(ctx)
	if err != nil {
		return err
	}
	defer s.card.Leave()
	tap, err := s.till.Take(ctx, shownCard{s.card, s.screen.progress}, s.request)
	if err == nil {
		s.tapped, s.began = tap.Purchase.ID(), chain.SlotAt(now)
		s.screen.begin(s.tapped, "The card has left.")
	}
	return err
}

// review makes a decline of the latest tap speak for the request, as 'kestrel pay' does.
func (s *cardSale) review(ctx context.Context, event client.TapEvent) client.TapEvent {
	decline, declined := errors.AsType[*client.DeclinedError](event.Err)
	if !declined || decline.Receipt.ID != s.tapped {
		return event
	}
	if decline.Receipt.Reason == chain.AlreadyPaid {
		if receipt, err := s.client.AwaitRequest(ctx, s.request, chain.Final); err != nil {
			event.Err = &client.UndecidedError{ID: s.tapped, Cause: fmt.Errorf("an earlier tap may have paid the request: %w", err)}
		} else if receipt.Payer == event.Tap.Account() {
			event.Receipt, event.Err = receipt, nil
		}
	} else if decline.Receipt.Proof.Headers[0].Slot < s.began-1 && s.tap(ctx) == nil {
		delete(s.screen.open, decline.Receipt.ID) // It was an earlier run's, whose cause may have gone.
	}
	return event
}
