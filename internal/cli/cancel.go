package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

type cancelCommand struct {
	Request requestArgument `arg:"" help:"The request's URI. Put it in quotes."`
	Key     string          `required:"" env:"KESTREL_KEY_FILE" placeholder:"FILE" help:"A key of the request's payee that may capture."`
	Wait    level           `default:"final" placeholder:"LEVEL" help:"Return once the cancellation is locked, final or sealed (default: ${default})."`
	Timeout time.Duration   `default:"30s" help:"How long to keep trying."`
	JSON    bool            `help:"Print the outcome, with its proof, as JSON."`
	fromFlag
	clientFlags
}

func (*cancelCommand) Help() string {
	return `It is safe to run again. A payer calls off its own attempt with 'kestrel pay --cancel'.

Exit codes: 0 nobody has paid the request and nobody can, so you may make another for the order; 3 somebody has paid it; after any other, it may still be paid.`
}

func (c *cancelCommand) Validate() error {
	if c.Request.IsReusable() {
		return errors.New("a reusable code cannot be cancelled")
	}
	return nil
}

// cancelReport is the output of --json.
type cancelReport struct {
	// Outcome is cancelled, expired or paid. Receipt is the cancellation's, or the payment's.
	Outcome string          `json:"outcome"`
	Receipt *client.Receipt `json:"receipt,omitempty"`
}

func (c *cancelCommand) Run(ctx context.Context, out io.Writer) error {
	return c.withSigner(ctx, c.Key, &c.clientFlags, c.Timeout, func(ctx context.Context, kestrel *client.Client, key client.Signer) error {
		// The exit code speaks of the request, so a failure to print must not change it.
		receipt, err := kestrel.CancelRequest(ctx, key, c.Request.Request, chain.Level(c.Wait))
		switch paid, wasPaid := errors.AsType[*client.RequestPaidError](err); {
		case err == nil:
			_ = show(out, c.JSON, cancelReport{"cancelled", &receipt}, fmt.Sprintf("Cancelled in block %d (%v). Nobody has paid the request.\n", receipt.Block, receipt.Level))
		case errors.Is(err, client.ErrRequestExpired):
			_ = show(out, c.JSON, cancelReport{Outcome: "expired"}, "The request has already expired unpaid.\n")
		case wasPaid:
			_ = show(out, c.JSON, cancelReport{"paid", &paid.By}, "")
			return exitError{fmt.Errorf("%v has already paid the request, with the payment %v", paid.By.Payer, paid.By.ID), exitDeclined}
		case errors.Is(err, client.ErrNotPayee), errors.Is(err, client.ErrOldProtocol), errors.Is(err, client.ErrWrongChain):
			return exitError{c.suggestFrom(err), exitUsage}
		case explainDenial(err) != nil:
			return explainDenial(err)
		default:
			return exitError{fmt.Errorf("%w\nThe request may still be paid", err), exitUndecided}
		}
		return nil
	})
}

func (p *payCommand) cancel(ctx context.Context, c *client.Client, key client.Signer, view *payView) (receipt client.Receipt, err error) {
	if !p.Request.IsReusable() {
		receipt, err = c.CancelPayment(ctx, key, p.Request.Request, chain.Level(p.Wait))
	} else if view.purchase, err = p.loadPurchase(c, key.Account()); err == nil {
		view.report.ID = view.purchase.ID()
		receipt, err = c.CancelPurchase(ctx, key, view.purchase, chain.Level(p.Wait))
	}
	if err == nil {
		view.paidEarlier(&receipt)
	}
	return receipt, err
}
