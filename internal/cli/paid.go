package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type paidCommand struct {
	Request requestArgument `arg:"" help:"The request's URI, as 'kestrel request' prints it."`
	Level   level           `default:"locked" placeholder:"LEVEL" help:"Count a payment once it is provisional, locked, final or sealed (default: ${default})."`
	JSON    bool            `help:"Print JSON, with amounts in millionths."`
	indexFlags
	chainFlags
	caFlags
}

func (*paidCommand) Help() string {
	return `It asks an index, and answers at once, however old the request is. If several payers have paid the request, it lists them all. Other payments to the shop cannot change the answer. To wait for the payment, and get its proof from a node, use 'kestrel receipt URI'.

Exit codes: 0 paid or held; 4 expired unpaid, or its hold ended without a capture, after which the order may get a new request; 5 not paid yet; any other means that the index cannot know.`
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
			err = p.confirmEnd(ctx, index)
		}
	case api.RequestExpired:
		if err = (exitError{client.ErrRequestExpired, exitExpired}); status.Cancelled {
			err = exitError{client.ErrRequestCancelled, exitExpired}
		}
	default:
		err = exitError{errors.New("the request is not paid yet, but still can be, so make no other for this order"), exitUndecided}
	}
	_ = show(out, p.JSON, status, text) // The exit code speaks of the money, so a failure to print must not change it.
	return err
}

func endedUncaptured(status *api.RequestStatus) bool {
	return status.State == api.RequestPaid && status.Payment.Hold != nil && status.Payment.Hold.Released == status.Payment.Hold.Amount
}

// confirmEnd allows a new request only once the hold's end can no longer be revoked.
func (p *paidCommand) confirmEnd(ctx context.Context, index *client.Index) error {
	if chain.Level(p.Level) < chain.Locked {
		locked, err := index.RequestStatus(ctx, p.Request.Request, chain.Locked)
		if err != nil {
			return explainIndex(err)
		} else if !endedUncaptured(&locked) {
			return exitError{errors.New("the hold's release is not locked yet, so make no other request for this order"), exitUndecided}
		}
	}
	return exitError{errors.New("the request's hold has ended, and nothing was captured"), exitExpired}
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
