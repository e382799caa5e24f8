package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type paidCommand struct {
	Request requestArgument `arg:"" help:"The request's URI, as 'kestrel request' prints it."`
	Level   level           `default:"locked" placeholder:"LEVEL" help:"Count a payment once it is provisional, locked, final or sealed (default: ${default})."`
	JSON    bool            `help:"Print JSON, with amounts in millionths."`
	indexFlags
	clientFlags
}

// proofPatience is how long the nodes get to prove an expiry.
const proofPatience = 15 * time.Second

func (*paidCommand) Help() string {
	return `It asks an index, and answers at once, however old the request is. If several payers have paid the request, it lists them all. Other payments to the shop cannot change the answer. To wait for the payment, and get its proof from a node, use 'kestrel receipt URI'.

Exit codes: 0 paid or held; 4 expired unpaid, as a node has proven, after which the order may get a new request; 5 not paid yet, or unpaid only by the index's word, as when a hold has ended without a capture; any other means that the index cannot know.`
}

func (p *paidCommand) Run(ctx context.Context, out io.Writer) error {
	outliveOutput()
	index, err := p.openIndex(p.ChainID, &p.caFlags)
	if err != nil {
		return err
	}
	status, err := index.RequestStatus(ctx, p.Request.Request, chain.Level(p.Level))
	if err != nil {
		return explainIndex(err)
	}
	text := ""
	switch status.State {
	case api.RequestPaid:
		text = describePaid(&status)
		if endedUncaptured(&status) {
			err = exitError{errors.New("the index says that the hold has ended and nothing was captured, but has no proof. Make another request for this order only if your own records agree"), exitUndecided}
		}
	case api.RequestExpired:
		err = p.proveExpiry(ctx)
	default:
		err = exitError{errors.New("the request is not paid yet, but still can be, so make no other for this order"), exitUndecided}
	}
	_ = show(out, p.JSON, status, text) // The exit code speaks of the money, so a failure to print must not change it.
	return err
}

func endedUncaptured(status *api.RequestStatus) bool {
	return status.State == api.RequestPaid && status.Payment.Hold != nil && status.Payment.Hold.Released == status.Payment.Hold.Amount
}

// proveExpiry has the nodes confirm what the index has said.
func (p *paidCommand) proveExpiry(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	p.hasIndex = true
	c, err := p.connectFor(ctx, p.Request.Request)
	if err == nil {
		defer c.Close()
		_, err = c.AwaitRequest(ctx, p.Request.Request, max(chain.Level(p.Level), chain.Locked))
	}
	switch {
	case err == nil:
		err = errors.New("they prove that it was paid, as 'kestrel receipt' shows")
	case errors.Is(err, client.ErrRequestExpired):
		return exitError{err, exitExpired}
	case errors.Is(err, client.ErrUnproven): // It has no proof, and the index is the second witness.
		return exitError{client.ErrRequestExpired, exitExpired}
	}
	return exitError{fmt.Errorf("the index says that nobody has paid the request, but the nodes do not confirm that: %w\nMake no other request for this order until a --node that holds that time has", err), exitUndecided}
}

func describePaid(status *api.RequestStatus) string {
	var text strings.Builder
	describe := func(verb string, p *api.IndexedPayment) {
		fmt.Fprintf(&text, "%s %v for %q by %v, in block %d (%v)\nPayment %v\n", verb, money(p.Total(), status.Currency), p.Reference, p.Payer, p.Block, p.Level, p.ID)
		if p.Refunded != nil {
			fmt.Fprintf(&text, "%s of it has been refunded.\n", formatSum(&p.Refunded.Int))
		}
		text.WriteString(refundsCaveat(p))
	}
	if status.Payment.IsHold() {
		describe("Held", status.Payment)
		fmt.Fprintf(&text, "The hold is %v.\n", status.Payment.Hold)
	} else {
		describe("Paid", status.Payment)
	}
	for i := range status.Extra {
		describe("\nPaid again:", &status.Extra[i])
	}
	if status.MoreExtra {
		text.WriteString("\nStill more have paid it. 'kestrel history --reference' lists them.\n")
	}
	return text.String()
}
