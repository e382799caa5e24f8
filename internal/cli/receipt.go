package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type receiptCommand struct {
	Subject subject       `arg:"" name:"id-or-request" help:"A purchase's id, as 'kestrel pay' prints it, or a request's URI."`
	Wait    level         `default:"final" placeholder:"LEVEL" help:"Return once the payment is paid (provisional), locked, final or sealed (default: ${default})."`
	Timeout time.Duration `default:"70s" help:"How long to wait. A purchase lives for at most a minute."`
	JSON    bool          `help:"Print the outcome, with its proof, as JSON."`
	clientFlags
	indexFlags
}

// A subject is what 'kestrel receipt' asks about: one purchase, or a request.
type subject struct {
	id      chain.ID
	request requestArgument
}

func (s *subject) UnmarshalText(text []byte) error {
	if !bytes.HasPrefix(text, []byte("0x")) {
		err := s.request.UnmarshalText(text)
		if err == nil && s.request.IsReusable() {
			return errors.New("a reusable code is never paid or expired: 'kestrel history --reference' lists its payments")
		}
		return err
	}
	return (*paymentID)(&s.id).UnmarshalText(text)
}

// A paymentID is one that a user has typed.
type paymentID chain.ID

func (p *paymentID) UnmarshalText(text []byte) error {
	id := (*chain.ID)(p)
	err := id.UnmarshalText(text)
	if err == nil && !id.WellFormed() {
		return errors.New("that is not a payment's id; for an Ethereum transaction's hash, use eth_getTransactionReceipt or the explorer")
	}
	return err
}

func (s *subject) await(ctx context.Context, c *client.Client, level chain.Level) (client.Receipt, error) {
	if s.request.given {
		return c.AwaitRequest(ctx, s.request.Request, level)
	}
	receipt, err := c.Await(ctx, s.id, level)
	if decline, ok := errors.AsType[*client.DeclinedError](err); ok && !client.SafeToPayAfresh(err) {
		attempt := client.Purchase{ChainID: c.Network().ID, Purchase: decline.Receipt.Purchase}
		for _, parent := range c.Parents() {
			if attempt.ID() != s.id {
				attempt.ChainID = parent.ChainID
			}
		}
		if _, end := c.ResolveAttempt(ctx, attempt, level, err); client.SafeToPayAfresh(end) {
			return receipt, end
		}
	}
	return receipt, err
}

func (s *subject) recall(ctx context.Context, index *client.Index, level chain.Level) (*api.IndexedPayment, error) {
	if s.request.given {
		return recallRequest(ctx, index, s.request.Request, level)
	}
	return recallPurchase(ctx, index, s.id, level)
}

func (*receiptCommand) Help() string {
	return `It sends nothing, and checks a receipt against the validators' keys. For a request it shows the first payment by anybody ('kestrel paid' shows them all). Ask about a request by its URI, since an attempt's id does not speak for it. An expiry is proven too. If the nodes have pruned that time, an index is asked whether it was paid. Only an archive can then prove that it was not.

Exit codes: 0 paid; 3 declined and 4 expired, after which it is safe to pay afresh; any other says nothing about the money.`
}

func (r *receiptCommand) Run(ctx context.Context, out io.Writer) error {
	outliveOutput()
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	r.hasIndex = r.Index != ""
	c, err := r.connectFor(ctx, r.Subject.request.Request)
	if err != nil {
		return err
	}
	defer c.Close()
	receipt, err := r.Subject.await(ctx, c, chain.Level(r.Wait))
	report, text := payReport{ID: cmp.Or(receipt.ID, r.Subject.id)}, ""
	if err == nil {
		report.Receipt = &receipt
	} else if r.mayKnow(err) {
		err = report.recall(err, &r.indexFlags, &r.caFlags, c.Network().ID, func(index *client.Index) (*api.IndexedPayment, error) {
			return r.Subject.recall(ctx, index, chain.Level(r.Wait))
		})
	}
	if err = report.conclude(err); err == nil {
		receipt := report.Receipt
		for leg := range receipt.Legs() {
			text += fmt.Sprintf("%s: %v%s from %v to %v for %q, %s\n",
				levelWord(receipt.Level, &receipt.Purchase), money(leg.Amount, c.Network().Currency), legWords[leg.Type], leg.From, leg.To, receipt.Reference, describePlace(receipt))
		}
		text += describeWaivers(receipt)
		if report.FromIndex {
			text += indexWord
		}
	}
	_ = show(out, r.JSON, report, text) // The exit code speaks of the money, so a failure to print must not change it.
	return err
}
