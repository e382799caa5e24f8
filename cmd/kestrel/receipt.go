package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"kestrel/chain"
)

type receiptCommand struct {
	ID      chain.ID      `arg:"" help:"The purchase's id, as 'kestrel pay' prints it."`
	Wait    level         `default:"final" placeholder:"LEVEL" help:"Return once the payment is paid (provisional), locked or final (default: ${default})."`
	Timeout time.Duration `default:"70s" help:"How long to wait. A purchase lives for at most a minute."`
	JSON    bool          `help:"Print the outcome, with its proof, as JSON."`
	clientFlags
}

func (*receiptCommand) Help() string {
	return `It sends nothing, and checks a receipt against the validators' keys.

Exit codes: 0 paid; 3 declined and 4 expired, after which it is safe to pay afresh; any other says nothing about the money.`
}

func (r *receiptCommand) Run(ctx context.Context, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	c, err := r.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	receipt, err := c.Await(ctx, r.ID, chain.Level(r.Wait))
	report, text := payReport{ID: r.ID}, ""
	if report.Outcome, err = conclude(err); err == nil {
		report.Receipt = &receipt
		text = fmt.Sprintf("%s: %v from %v to %v for %q, in block %d, part %d\n",
			levelWords[receipt.Level], receipt.Amount, receipt.Payer, receipt.Payee, receipt.Reference, receipt.Block, receipt.Part)
	}
	_ = show(out, r.JSON, report, text) // The exit code speaks of the money, so a failure to print must not change it.
	return err
}
