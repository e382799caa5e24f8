package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// extra returns what the flags add to the request's amount.
func (p *payCommand) extra() (extra chain.Amount, _ error) {
	switch asked := p.Request.Amount; {
	case !p.Request.Open && (p.Amount != nil || p.Tip != nil):
		return 0, errors.New("this request fixes the whole purchase, so it takes no --amount or --tip")
	case p.Amount != nil && p.Tip != nil:
		return 0, errors.New("give either --amount or --tip")
	case p.Tip != nil:
		extra = chain.Amount(*p.Tip)
	case p.Amount != nil && chain.Amount(*p.Amount) < asked:
		return 0, fmt.Errorf("the request asks for at least %v", asked)
	case p.Amount != nil:
		extra = chain.Amount(*p.Amount) - asked
	}
	if extra == 0 && p.Request.Amount == 0 {
		return 0, errors.New("this request leaves the amount to you: give an --amount above zero")
	}
	return extra, nil
}

func (p *payCommand) payRequest(ctx context.Context, c *client.Client, key client.Signer, view *payView) (client.Receipt, error) {
	extra, _ := p.extra() // Validate has checked it.
	earlier := lockedSoFar(ctx, c)
	receipt, err := c.PayRequest(ctx, key, p.Request.Request, client.PayOptions{
		Level: chain.Level(p.Wait), Extra: extra, OnAttempt: view.attempt,
		OnDeclined: func(decline client.Receipt) { view.report.Reason = decline.Reason }, // Even if that leaves the request undecided.
		OnProgress: func(step client.Progress) {
			if step.Revoked != nil || step.Seq > earlier {
				view.step(step)
			}
		},
	})
	if err == nil && view.shown == 0 {
		view.paidEarlier(&receipt)
	}
	return receipt, err
}

func (v *payView) paidEarlier(receipt *client.Receipt) {
	_, _ = fmt.Fprintf(v.out, "This account has already paid the request: %v, %s\nPayment %v\n", money(receipt.Total(), v.currency), describePlace(receipt), receipt.ID)
}

// lockedSoFar returns the seq of a partial block that is already locked, and so holds nothing that is sent from now on.
// Only a message depends on it, so it is 0 if no node answers soon.
func lockedSoFar(ctx context.Context, c *client.Client) uint64 {
	ctx, cancel := context.WithTimeout(ctx, 250*time.Millisecond)
	defer cancel()
	status, err := c.Status(ctx)
	if err != nil {
		return 0
	}
	return status.Locked.Seq
}

func describePlace(receipt *client.Receipt) string {
	if receipt.Record != nil {
		return "at " + receipt.Time.Time().Format(time.RFC3339)
	}
	return fmt.Sprintf("in block %d, part %d", receipt.Block, receipt.Part)
}

// recallAttempts asks an index whether any of a payer's attempts has paid a request.
func recallAttempts(ctx context.Context, index *client.Index, request chain.Request, payer chain.Address, level chain.Level) (*api.IndexedPayment, error) {
	if request.IsPlain() {
		first, err := recallOwn(ctx, index, client.Purchase{ChainID: request.ChainID, Purchase: request.Purchase(payer)}, level)
		if err != nil || first.Outcome == chain.Paid || !request.Salt.MarksRequest() {
			return first, err
		}
	}
	payment, err := recallRequest(ctx, index, request, max(level, chain.Locked))
	if err == nil && payment.Payer != payer {
		return nil, &client.RequestPaidError{By: unprovenReceipt(payment)}
	}
	return payment, err
}
