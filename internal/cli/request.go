package cli

import (
	"context"
	"errors"
	"io"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

type requestCommand struct {
	To        account       `required:"" placeholder:"ADDRESS" help:"Who is to be paid: an address, or a key file."`
	Amount    units         `placeholder:"UNITS" help:"How much, such as 1.50. With --open it may be left out."`
	Reference string        `placeholder:"TEXT" help:"The shop's name for the order, at most 64 bytes of UTF-8."`
	Lifetime  longDuration  `placeholder:"DURATION" help:"How long the customer has to pay, such as 15m, 24h or 7d, and at most 90d (default: 50s)."`
	Open      bool          `help:"Let the payer add a tip, or choose the amount if there is none."`
	Reusable  bool          `help:"Make a code to print: it never expires, and each use is a new payment."`
	Timeout   time.Duration `default:"30s" help:"How long to wait for a current node, which tells the chain's time."`
	JSON      bool          `help:"Print the URI and its fields as JSON."`
	Webhook   bool          `help:"Have the index tell the payee's webhook endpoints when it is paid or has expired."`
	saleFlags
	clientFlags
	indexFlags
	payeeFlag
}

func (*requestCommand) Help() string {
	return `It prints a URI for one order, to show as a QR code or hand to 'kestrel pay'. It can be paid once, by anybody.

Each run makes a different request. Make another for the same order only once 'kestrel paid URI' has said that this one expired, or 'kestrel cancel URI' has closed it.`
}

func (r *requestCommand) Validate() error {
	if r.Amount == 0 && !r.Open {
		return errors.New("give an --amount above zero, or --open to leave it to the payer")
	}
	return nil
}

func (r *requestCommand) Run(ctx context.Context, out io.Writer) error {
	if err := r.confirmPayees(ctx, &r.clientFlags, r.parts(), chain.Address(r.To)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	c, err := r.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	request, err := c.NewRequest(ctx, client.Sale{
		Payee: chain.Address(r.To), Amount: chain.Amount(r.Amount), Reference: r.Reference, Lifetime: time.Duration(r.Lifetime),
		Open: r.Open, Reusable: r.Reusable, Parts: r.parts(), HoldFor: time.Duration(r.Hold),
	})
	if errors.Is(err, client.ErrNoTime) {
		return err
	} else if err != nil {
		return exitError{err, exitUsage}
	}
	if err := checkWholeUnits(ctx, c, request.Amount, r.parts()); err != nil {
		return err
	}
	if r.Webhook {
		if err := r.watch(ctx, request); err != nil {
			return err
		}
	}
	report := struct {
		URI string `json:"uri"`
		chain.Request
	}{request.String(), request}
	return show(out, r.JSON, report, report.URI+"\n")
}

func (r *requestCommand) watch(ctx context.Context, request chain.Request) error {
	index, err := r.openIndex(request.ChainID, &r.caFlags)
	if err != nil {
		return err
	}
	return explainIndex(index.WatchRequest(ctx, request))
}

// A requestArgument is a payment request given by its URI, if one was given.
type requestArgument struct {
	chain.Request
	given bool
}

func (r *requestArgument) UnmarshalText(text []byte) (err error) {
	r.Request, err = chain.ParseRequest(string(text))
	r.given = err == nil
	return err
}
