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

// holdFlags are what 'capture' and 'release' share.
type holdFlags struct {
	Hold    chain.ID      `arg:"" name:"id" help:"The hold's id, as 'kestrel pay --hold' prints it."`
	Key     string        `required:"" env:"KESTREL_KEY_FILE" placeholder:"FILE" help:"The key file of the hold's payee."`
	Wait    level         `default:"final" placeholder:"LEVEL" help:"Return once it is paid (provisional), locked, final or sealed (default: ${default})."`
	Timeout time.Duration `default:"60s" help:"How long to keep trying."`
	JSON    bool          `help:"Print the receipt as JSON."`
	fromFlag
	indexFlags
	clientFlags
}

const holdExitCodes = `Exit codes: 0 done, now or earlier; 2 refused; 3 declined, or the hold is closed; after any other, run the same command again. Once a hold is closed, only an index can tell that an earlier run did that, so without one that holds it the code is 5.`

// A holdCall captures or releases a hold.
type holdCall func(context.Context, *client.Client, client.Signer, *client.Index) (client.Receipt, error)

func (f *holdFlags) run(ctx context.Context, out io.Writer, call holdCall) error {
	index, err := f.openIndex(f.ChainID, &f.caFlags)
	if err != nil {
		return err
	}
	return f.withSigner(ctx, f.Key, &f.clientFlags, f.Timeout, func(ctx context.Context, c *client.Client, key client.Signer) error {
		// The exit code speaks of the money, so a failure to print must not change it.
		receipt, err := call(ctx, c, key, index)
		ofIndex, _ := errors.AsType[*api.IndexError](err)
		switch closed, _ := errors.AsType[*client.HoldClosedError](err); {
		case err == nil:
			_ = show(out, f.JSON, receipt, describeStep(&receipt, c.Network().Currency))
		case errors.Is(err, client.ErrCapturedBefore):
			_ = show(out, f.JSON, payReport{Outcome: "paid"}, "Nothing more was taken: "+err.Error()+"\n")
		case errors.Is(err, client.ErrCaptureRefused):
			return exitError{f.suggestFrom(err), exitUsage}
		case closed != nil && closed.Status == nil:
			return exitError{fmt.Errorf("%w\nAn earlier run may have done this: run it again with an --index that holds the account", err), exitUndecided}
		case ofIndex != nil && ofIndex.Reason == api.IndexForbidden:
			return exitError{fmt.Errorf("%w\nAn earlier run may have done this: run it again with an --index-token-file for the account", err), exitUndecided}
		case errors.Is(err, client.ErrHoldClosed):
			return exitError{err, exitDeclined}
		default:
			return explainRefund(err)
		}
		return nil
	})
}

func describeStep(r *client.Receipt, currency string) string {
	terms := r.Capture()
	if r.IsRelease() {
		return fmt.Sprintf("Released the hold to %v, in block %d (%v)\nRelease %v\n", terms.From, r.Block, r.Level, r.ID)
	}
	rest := "is released"
	if terms.KeepOpen {
		rest = "stays held"
	}
	return fmt.Sprintf("Captured %v from %v as %q, in block %d (%v). Any rest %s.\n%sCapture %v\n",
		money(r.Total(), currency), terms.From, r.Reference, r.Block, r.Level, rest, describeParts(terms.Parts), r.ID)
}

type captureCommand struct {
	Amount    *units `placeholder:"UNITS" help:"How much, such as 62.10 (default: all that is held)."`
	KeepOpen  bool   `help:"Leave the rest held for later captures, in place of releasing it. It needs --amount and --reference."`
	Reference string `placeholder:"TEXT" help:"Your name for this capture. A hold gets one capture under each name (default: the hold's reference)."`
	splitFlags
	holdFlags
	payeeFlag
}

func (*captureCommand) Help() string {
	return `The same command can be run again at any time, even from two machines at once, and takes nothing twice. Parts that the hold names are paid in proportion.

` + holdExitCodes
}

func (c *captureCommand) Validate() error {
	switch {
	case c.Amount != nil && *c.Amount == 0:
		return errors.New("--amount must be above zero; to take nothing, use 'kestrel release'")
	case c.KeepOpen && (c.Amount == nil || c.Reference == ""):
		return errors.New("--keep-open needs an --amount, and a --reference, which tells a retry from a second capture")
	}
	return chain.CheckReference(c.Reference)
}

func (c *captureCommand) Run(ctx context.Context, out io.Writer) error {
	if err := c.confirmPayees(ctx, &c.clientFlags, c.parts()); err != nil {
		return err
	}
	capture := client.Capture{Hold: c.Hold, All: c.Amount == nil, KeepOpen: c.KeepOpen, Reference: c.Reference, Parts: c.parts()}
	if c.Amount != nil {
		capture.Amount = chain.Amount(*c.Amount)
	}
	return c.run(ctx, out, func(ctx context.Context, kestrel *client.Client, key client.Signer, index *client.Index) (client.Receipt, error) {
		return kestrel.Capture(ctx, key, index, capture, chain.Level(c.Wait))
	})
}

type releaseCommand struct{ holdFlags }

func (*releaseCommand) Help() string {
	return `Only the payee can release a hold. One that nobody captures or releases ends by itself at its deadline.

` + holdExitCodes
}

func (r *releaseCommand) Run(ctx context.Context, out io.Writer) error {
	return r.run(ctx, out, func(ctx context.Context, kestrel *client.Client, key client.Signer, index *client.Index) (client.Receipt, error) {
		return kestrel.Release(ctx, key, index, r.Hold, chain.Level(r.Wait))
	})
}

type holdCommand struct {
	Hold chain.ID `arg:"" name:"id" help:"The hold's id, as 'kestrel pay --hold' prints it."`
	JSON bool     `help:"Print JSON, with amounts in millionths."`
	indexFlags
	chainFlags
	caFlags
}

func (h *holdCommand) Run(ctx context.Context, out io.Writer) error {
	index, err := h.openIndex(h.ChainID, &h.caFlags)
	if err != nil {
		return err
	}
	known, err := index.Hold(ctx, h.Hold, chain.Locked)
	if err != nil {
		return explainIndex(err)
	}
	page := api.PaymentPage{Payments: append([]api.IndexedPayment{known.Payment}, known.Steps...), AsOf: known.AsOf}
	payer := func(*api.IndexedPayment) chain.Address { return known.Payment.Payer }
	return show(out, h.JSON, known, fmt.Sprintf("The hold is %v.\n%s%s", known.Payment.Hold, describeParts(known.Payment.Hold.Parts), describePage(&page, payer, time.UTC)))
}
