package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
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
	payeeFlag
}

func (*tapCommand) Help() string {
	return `It shows the bytes between the till and the card, and then how the till gets the tap paid without the card. It needs version 5 of the protocol.

It also finishes the taps that an earlier run has saved. Without --card it does only that. With --to and --amount, each run is a new payment.

The exit codes are those of 'kestrel pay'. They speak of the new tap's request, or without a card of the first tap that was not paid.`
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
	if err := t.confirmPayees(ctx, &t.clientFlags, t.Request.Parts.List(), append(t.To.addresses(), t.Request.Payee)...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	c, err := t.connectFor(ctx, t.Request.Request)
	if err != nil {
		return err
	}
	defer c.Close()
	screen := newTillScreen(out, t.JSON, c.Network().Currency)
	sale := &cardSale{client: c, screen: screen}
	if err := t.open(ctx, sale); err != nil {
		return err
	}
	screen.await(ctx)
	sale.till.Close()
	screen.giveUp(ctx.Err())
	return t.suggestFrom(sale.end())
}

// open keeps the saved taps' events off the screen until the card has left. They are finished even if it signs nothing.
func (t *tapCommand) open(ctx context.Context, sale *cardSale) (err error) {
	sale.screen.mu.Lock()
	defer sale.screen.mu.Unlock()
	// The till forgets a tap once its last event has returned, so each is shown before that.
	sale.till, err = sale.client.OpenTill(screenedStore{client.TapFolder(t.Taps), sale.screen}, func(event client.TapEvent) { sale.hear(ctx, event) })
	if err == nil && t.Card != "" {
		sale.notTaken = t.begin(ctx, sale)
	} else if err == nil && len(sale.screen.open) == 0 {
		_, _ = fmt.Fprintf(sale.screen.progress, "%s has no tap to finish\n", t.Taps)
	}
	return err
}

func (t *tapCommand) begin(ctx context.Context, sale *cardSale) error {
	sale.request = t.Request.Request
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
	if !t.Request.given {
		if sale.request, err = sale.client.NewRequest(ctx, client.Sale{Payee: chain.Address(*t.To), Amount: chain.Amount(*t.Amount), Reference: t.Reference}); err != nil {
			return err
		}
	}
	return sale.tap(ctx)
}

// A cardSale is the request that a run takes a card for. An earlier run may have done so too. The screen's lock guards it.
type cardSale struct {
	client  *client.Client
	till    *client.CardTill
	screen  *tillScreen
	card    *simcard.Card
	request chain.Request
	// tapped is the latest of so many taps.
	tapped chain.ID
	taps   int
	// notTaken is why this run has no tap, though it has a card.
	notTaken error
}

func (s *cardSale) tap(ctx context.Context) error {
	defer s.card.Leave()
	tap, err := s.till.Take(ctx, shownCard{s.card, s.screen.progress}, s.request)
	if err == nil {
		s.tapped, s.taps = tap.Purchase.ID(), s.taps+1
		s.screen.begin(s.tapped, tap.Purchase, "The card has left.")
	}
	return err
}

// hear shows an event, and makes a tap's failure speak for its request, as 'kestrel pay' does.
func (s *cardSale) hear(ctx context.Context, event client.TapEvent) {
	id, failure := event.Tap.Purchase.ID(), event.Err
	if undecided, ok := errors.AsType[*client.UndecidedError](failure); ok {
		id = undecided.ID
	}
	if failure != nil {
		event.Receipt, event.Err = s.client.ResolveAttempt(ctx, event.Tap.Purchase, chain.Final, failure)
	}
	s.screen.mu.Lock()
	defer s.screen.mu.Unlock()
	if s.needsAnotherTap(failure, event.Err) && s.tap(ctx) == nil {
		delete(s.screen.open, id)
		return
	}
	s.screen.show(id, event)
}

// mostTaps allows for a first tap that every run makes, one that is overtaken, and one that the till sends twice.
const mostTaps = 4

// needsAnotherTap reports whether the latest tap's decline leaves its request undecided. It may be an earlier run's, whose cause has gone.
func (s *cardSale) needsAnotherTap(ofTap, ofRequest error) bool {
	decline, declined := errors.AsType[*client.DeclinedError](ofTap)
	_, undecided := errors.AsType[*client.UndecidedError](ofRequest)
	return declined && undecided && decline.Receipt.ID == s.tapped && s.taps < mostTaps
}

// end returns what the exit code speaks of. If the card has not signed, a saved tap at the same request takes the new one's place.
func (s *cardSale) end() error {
	ends := s.screen.ends
	for _, end := range slices.Backward(ends) {
		if end.id == s.tapped || s.notTaken != nil && s.request.AttemptedBy(&chain.Receipt{ID: end.id, Purchase: end.purchase}) {
			return end.err
		}
	}
	if first := slices.IndexFunc(ends, func(end tapEnd) bool { return end.err != nil }); first >= 0 && s.notTaken == nil {
		return ends[first].err
	}
	return s.notTaken
}
