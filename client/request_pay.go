package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"kestrel/chain"
)

// PayOptions are a payer's choices about a request.
type PayOptions struct {
	// Level is the one to wait for: final unless given.
	Level chain.Level
	// Extra is added to the amount of an open request: a tip, or all that is paid if the request names no amount.
	Extra chain.Amount
	// OnAttempt, if not nil, is given each purchase before it is sent.
	OnAttempt func(Purchase)
	// OnProgress, if not nil, is given each step that [Client.Track] would yield.
	OnProgress func(Progress)
}

// A RequestPaidError means that another account has paid the request, so this one was not charged. It wraps [ErrDeclined].
type RequestPaidError struct {
	// By is that payment's receipt, which is locked or final.
	By Receipt
}

func (e *RequestPaidError) Error() string {
	return fmt.Sprintf("%v: the request was already paid, by %v", ErrDeclined, e.By.Payer)
}

func (e *RequestPaidError) Unwrap() error { return ErrDeclined }

// PayRequest pays a shop's request. It is safe to call again after any error, at any time and from any device: if
// the account has paid the request, it returns that receipt, and after a decline it tries again. Its errors are those of
// [Client.Pay], and a *[RequestPaidError]. A request that the ledger does not guard stays declined: see [chain.Request].
//
// A reusable request is different: each call is a new payment. After an [UndecidedError], [Client.Await] its id.
func (c *Client) PayRequest(ctx context.Context, key Signer, request chain.Request, options PayOptions) (Receipt, error) {
	options.Level = cmp.Or(options.Level, chain.Final)
	if err := checkLevel(options.Level); err != nil {
		return Receipt{}, err
	}
	r := &requestPayment{Client: c, PayOptions: options, key: key, request: request}
	if c.parents.of(request.ChainID) != nil {
		return r.inEndedChain(ctx)
	}
	purchase, err := c.attempt(ctx, request, chain.Attempt{Payer: key.Account(), Extra: options.Extra})
	if err != nil {
		return Receipt{}, err
	}
	if r.id = purchase.ID(); r.isClosed(ctx) {
		return r.verdict(ctx)
	}
	return r.pay(ctx, purchase)
}

// A requestPayment is one call of PayRequest.
type requestPayment struct {
	*Client
	PayOptions
	key     Signer
	request chain.Request
	// id is that of the latest attempt.
	id      chain.ID
	retried bool
}

// isClosed spares the payer of a lasting request a signature and a decline. The ledger does not depend on it.
func (r *requestPayment) isClosed(ctx context.Context) bool {
	if !r.request.IsLasting() {
		return false
	}
	now, _ := r.nodes.clock.now()
	return !now.Before(r.request.Expiry.Time()) || r.isPaid(ctx)
}

func (r *requestPayment) isPaid(ctx context.Context) bool {
	found, _ := r.Records(ctx, chain.Locked, r.request.RecordKey())
	return len(found.Records) > 0
}

func (r *requestPayment) pay(ctx context.Context, purchase Purchase) (Receipt, error) {
	if r.OnAttempt != nil {
		r.OnAttempt(purchase)
	}
	p := r.paying(r.key, purchase)
	r.id = p.id
	receipt, err := r.follow(ctx, p)
	switch decline, declined := errors.AsType[*DeclinedError](err); {
	case r.request.IsReusable() || !r.guards(r.request):
	case declined && decline.Receipt.Reason == chain.AlreadyPaid:
		return r.verdict(ctx)
	case isDenied(err) && r.isPaid(ctx): // That payment may be what has used up the key's budget.
		return r.verdict(ctx)
	case declined && p.sent == nil && !r.retried: // No lane took it, so the decline is that of an earlier call.
		r.retried = true
		if purchase, err = r.attempt(ctx, r.request, chain.Attempt{Payer: purchase.Payer, Extra: r.Extra, Retry: newRetry()}); err == nil {
			return r.pay(ctx, purchase)
		}
	case errors.Is(err, ErrExpired) && purchase.Expiry == r.request.Expiry && (r.retried || !r.request.IsPlain()):
		return r.verdict(ctx) // The account may have paid by another attempt.
	}
	return receipt, err
}

func (r *requestPayment) follow(ctx context.Context, p *pursuit) (receipt Receipt, err error) {
	if r.OnProgress == nil {
		return p.reach(ctx, r.Level)
	}
	p.track(ctx, r.Level, func(step Progress, failure error) bool {
		if receipt, err = step.Receipt, failure; err == nil {
			r.OnProgress(step)
		}
		return receipt.Level < r.Level
	})
	return receipt, err
}

// verdict finds out who paid a request that can no longer be paid.
func (r *requestPayment) verdict(ctx context.Context) (Receipt, error) {
	switch receipt, err := r.AwaitRequest(ctx, r.request, max(r.Level, chain.Locked)); {
	case errors.Is(err, ErrLost):
		return Receipt{}, ErrLost
	case errors.Is(err, ErrRequestExpired):
		return Receipt{}, ErrExpired
	case err != nil:
		return Receipt{}, &UndecidedError{ID: r.id, Cause: fmt.Errorf("an earlier attempt may have paid the request: %w", err)}
	case receipt.Payer != r.key.Account():
		return Receipt{}, &RequestPaidError{By: receipt}
	default:
		return receipt, nil
	}
}

// inEndedChain sends nothing, and tells what the successor has kept.
func (r *requestPayment) inEndedChain(ctx context.Context) (Receipt, error) {
	if r.request.IsReusable() {
		return Receipt{}, r.checkRequest(r.request)
	}
	if r.request.IsPlain() {
		first := Purchase{ChainID: r.request.ChainID, Purchase: r.request.Purchase(r.key.Account())}
		if receipt, err := r.Pay(ctx, r.key, first, r.Level); !errors.Is(err, ErrDeclined) || !r.request.Salt.MarksRequest() {
			return receipt, err
		}
	}
	return r.verdict(ctx)
}

// PurchaseFor returns a purchase by which a payer pays a request, for a wallet that signs now and sends later. Others use
// [Client.PayRequest], which also knows what became of the attempts of other processes.
//
// For a request that lasts under a minute, the same payer gets the same purchase until this client has seen that declined. For a longer one
// each call makes a new attempt, and once one is paid the others are declined. For a reusable one, each call makes a new payment.
func (c *Client) PurchaseFor(ctx context.Context, request chain.Request, payer chain.Address) (Purchase, error) {
	if c.parents.of(request.ChainID) != nil && !request.IsLasting() && !request.IsReusable() {
		terms, err := request.Attempt(chain.Attempt{Payer: payer})
		return Purchase{ChainID: request.ChainID, Purchase: terms}, err
	}
	for a := (chain.Attempt{Payer: payer}); ; a.Retry++ {
		if purchase, err := c.attempt(ctx, request, a); err != nil || !c.guards(request) || !c.nodes.declines.has(purchase.ID()) {
			return purchase, err
		}
	}
}

// clockTolerance is how far a shop's idea of the chain's time may be ahead of a wallet's.
const clockTolerance = 10 * time.Second

// attempt fills in what the request leaves to the wallet.
func (c *Client) attempt(ctx context.Context, request chain.Request, a chain.Attempt) (Purchase, error) {
	if err := c.checkRequest(request); err != nil {
		return Purchase{}, err
	}
	if request.Amount == 0 && a.Extra == 0 {
		return Purchase{}, errors.New("the request leaves the amount to the payer, who has given none")
	}
	now, err := c.Time(ctx)
	if err != nil {
		return Purchase{}, err
	}
	if a.Expiry, a.Salt = chain.ExpiryAt(now.Add(chain.DefaultLifetime)), newSalt(); request.IsLasting() {
		a.Expiry, a.Retry = min(max(a.Expiry, request.Since), request.Expiry), newRetry()
	}
	terms, err := request.Attempt(a)
	if err != nil {
		return Purchase{}, err
	}
	// Validators would hold such a purchase off until its last minute, and charge it then, long after the tap.
	if left := terms.Expiry.Time().Sub(now); left > chain.MaxLifetime+clockTolerance {
		return Purchase{}, fmt.Errorf("the request expires in %v, but can only be paid in its last %v", left.Round(time.Second), chain.MaxLifetime)
	}
	return Purchase{ChainID: request.ChainID, Purchase: terms}, nil
}

func newRetry() uint32 { return max(rand.Uint32(), 1) }
