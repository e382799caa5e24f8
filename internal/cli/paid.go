package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type paidCommand struct {
	Request requestArgument `arg:"" help:"The request's URI, as 'kestrel request' prints it."`
	Level   level           `default:"locked" placeholder:"LEVEL" help:"Count a payment once it is provisional, locked or final (default: ${default})."`
	JSON    bool            `help:"Print JSON, with amounts in millionths."`
	indexFlags
	chainFlags
	caFlags
}

func (*paidCommand) Help() string {
	return `It asks an index, and answers at once, however old the request is. Other payments to the shop cannot change the answer. To wait for the payment, and get its proof from a node, use 'kestrel receipt URI'.

Exit codes: 0 paid; 4 expired unpaid, after which the order may get a new request; 5 not paid yet; any other means that the index cannot know.`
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
		payment := status.Payment
		text = fmt.Sprintf("Paid %v for %q by %v, in block %d (%v)\nPayment %v\n", payment.Amount, payment.Reference, payment.Payer, payment.Block, payment.Level, payment.ID)
		if status.Refunded != nil && status.Refunded.Sign() > 0 {
			text += fmt.Sprintf("%s of it has been refunded.\n", formatSum(&status.Refunded.Int))
		}
	case api.RequestExpired:
		err = exitError{client.ErrRequestExpired, exitExpired}
	default:
		err = exitError{errors.New("the request is not paid yet, but still can be, so make no other for this order"), exitUndecided}
	}
	_ = show(out, p.JSON, status, text) // The exit code speaks of the money, so a failure to print must not change it.
	return err
}
