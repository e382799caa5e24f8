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
	Amount    units         `required:"" placeholder:"UNITS" help:"How much, such as 1.50."`
	Reference string        `placeholder:"TEXT" help:"The shop's name for the order, at most 64 bytes of UTF-8."`
	Lifetime  time.Duration `default:"50s" help:"How long the customer has to pay, under a minute (default: ${default})."`
	Timeout   time.Duration `default:"30s" help:"How long to wait for a current node, which tells the chain's time."`
	JSON      bool          `help:"Print the URI and its fields as JSON."`
	clientFlags
}

func (*requestCommand) Help() string {
	return `It prints a URI for one order, to show as a QR code or hand to 'kestrel pay'. A payer who pays it twice is charged once.

Each run makes a different request. Make another for the same order only once 'kestrel paid URI' has said that this one expired.`
}

func (r *requestCommand) Run(ctx context.Context, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	c, err := r.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	request, err := c.NewRequest(ctx, client.Sale{Payee: chain.Address(r.To), Amount: chain.Amount(r.Amount), Reference: r.Reference, Lifetime: r.Lifetime})
	if errors.Is(err, client.ErrNoTime) {
		return err
	} else if err != nil {
		return exitError{err, exitUsage}
	}
	report := struct {
		URI string `json:"uri"`
		chain.Request
	}{request.String(), request}
	return show(out, r.JSON, report, report.URI+"\n")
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
