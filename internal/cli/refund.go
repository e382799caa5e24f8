package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type refundCommand struct {
	Payment   chain.ID      `arg:"" help:"The id of the payment to give back, or its Ethereum transaction's hash."`
	Key       string        `required:"" env:"KESTREL_KEY_FILE" placeholder:"FILE" help:"The key file of the payment's payee."`
	Amount    *units        `placeholder:"UNITS" help:"How much, such as 1.50."`
	All       bool          `help:"In place of --amount: give back all that has not been refunded yet."`
	Reference string        `placeholder:"TEXT" help:"Your name for this refund. A payment gets one refund under each name. --amount needs it."`
	Wait      level         `default:"final" placeholder:"LEVEL" help:"Return once the refund is paid (provisional), locked, final or sealed (default: ${default})."`
	Timeout   time.Duration `default:"60s" help:"How long to keep trying."`
	JSON      bool          `help:"Print the refund's receipt as JSON."`
	fromFlag
	indexFlags
	clientFlags
}

func (*refundCommand) Help() string {
	return `The same command can be run again at any time, even from two machines at once, and refunds once. The ledger lets no refund give back more than was paid. A key that may only refund must prove the payment, so for an old one name an archive among the nodes.

Exit codes: 0 refunded, now or earlier; 2 refused; 3 declined, as for too little money or a freeze; after any other, run the same command again.`
}

func (r *refundCommand) Validate() error {
	switch {
	case r.All == (r.Amount != nil):
		return errors.New("give either --amount, or --all to give back all that is left")
	case r.Amount != nil && *r.Amount == 0:
		return errors.New("--amount must be above zero")
	case r.Amount != nil && r.Reference == "":
		return errors.New("--amount needs a --reference, which tells a retry from a second refund")
	}
	return chain.CheckReference(r.Reference)
}

func (r *refundCommand) Run(ctx context.Context, out io.Writer) error {
	index, err := r.openIndex(r.ChainID, &r.caFlags)
	if err != nil {
		return err
	}
	return r.withSigner(ctx, r.Key, &r.clientFlags, r.Timeout, func(ctx context.Context, c *client.Client, key client.Signer) error {
		refund := client.Refund{Payment: r.Payment, All: r.All, Reference: r.Reference}
		if r.Amount != nil {
			refund.Amount = chain.Amount(*r.Amount)
		}
		receipt, err := c.Refund(ctx, key, index, refund, chain.Level(r.Wait))
		if err != nil {
			return explainRefund(r.suggestFrom(err))
		}
		// The exit code speaks of the money, so a failure to print must not change it.
		_ = show(out, r.JSON, receipt, fmt.Sprintf("Refunded %v to %v as %q, in block %d (%v)\nRefund %v\n",
			money(receipt.Amount, c.Network().Currency), receipt.Payee, receipt.Reference, receipt.Block, receipt.Level, receipt.ID))
		return nil
	})
}

func explainRefund(err error) error {
	if denied := explainDenial(err); denied != nil {
		return denied
	}
	_, undecided := errors.AsType[*client.UndecidedError](err)
	switch {
	case undecided, errors.Is(err, client.ErrNotSealed):
		return exitError{fmt.Errorf("%w\nThe money may have moved: run the same command again to find out", err), exitUndecided}
	case errors.Is(err, client.ErrDeclined):
		return exitError{err, exitDeclined}
	case errors.Is(err, client.ErrNotRefundable), errors.Is(err, client.ErrExceedsPayment), errors.Is(err, client.ErrReferenceUsed), errors.Is(err, client.ErrDoubtfulName), errors.Is(err, chain.ErrEvidence) && !errors.Is(err, chain.ErrProof):
		return exitError{err, exitUsage}
	}
	return explainIndex(err)
}

type refundsCommand struct {
	Payment chain.ID `arg:"" help:"A payment's id."`
	Page    string   `placeholder:"TOKEN" help:"Carry on where an earlier page ended."`
	JSON    bool     `help:"Print JSON, with amounts in millionths."`
	indexFlags
	chainFlags
	caFlags
}

func (r *refundsCommand) Run(ctx context.Context, out io.Writer) error {
	index, err := r.openIndex(r.ChainID, &r.caFlags)
	if err != nil {
		return err
	}
	page, err := index.Refunds(ctx, r.Payment, client.Query{Page: r.Page})
	if err != nil {
		return explainIndex(err)
	}
	text := fmt.Sprintf("%s of %v has been refunded.\n", formatSum(&page.Refunded.Int), page.Payment.Total()) + refundsCaveat(&page.Payment)
	return show(out, r.JSON, page, text+describePage(&page.PaymentPage, func(p *api.IndexedPayment) chain.Address { return p.Payer }, time.UTC))
}

func refundsCaveat(p *api.IndexedPayment) string {
	if !p.RefundsIncomplete {
		return ""
	}
	return "This index does not hold all of its payees, and cannot tell what the others have refunded.\n"
}
