package client

import (
	"context"
	"errors"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/verdict"
)

// ResolveAttempt says what the failure of one attempt, as [Client.Track] or [Client.Await] gave it, means for its request.
// Its results are those of [Client.PayRequest], so a receipt is that of another attempt by the same account. If the request is open,
// and the failure does not rule out the account's other attempts, that is an *[UndecidedError].
// So is a decline that may be old, since a later attempt may be on its way. It is known to be new only if the attempt names a fence, is this client's
// latest from [Client.PurchaseFor] or a card, and a lane accepted it from the first call to pay it. So the first decline at a brief request for a fixed amount is undecided,
// and a second tap decides, as [Client.CancelPayment] does.
//
// It returns the failure as it is if that leaves the attempt itself open, or if the purchase is no attempt at a request that is paid once.
func (c *Client) ResolveAttempt(ctx context.Context, attempt Purchase, level chain.Level, failure error) (Receipt, error) {
	_, isAttempt := requestOf(attempt)
	if marked, ok := errors.AsType[unresolved](failure); ok && isAttempt {
		failure = marked.error
	}
	return c.resolve(ctx, attempt, level, failure, 0)
}

// resolveBy has the key call off the payer's other attempts, if a decline would otherwise stay undecided.
func (c *Client) resolveBy(ctx context.Context, key Signer, attempt Purchase, level chain.Level, failure error, seq uint64) (Receipt, error) {
	receipt, err := c.resolve(ctx, attempt, level, failure, seq)
	decline, declined := errors.AsType[*DeclinedError](failure)
	if _, undecided := errors.AsType[*UndecidedError](err); !undecided || !declined || !SafeToPayAfresh(failure) || hasSignedAlready(key) {
		return receipt, err
	}
	request, _ := requestOf(attempt)
	receipt, end := c.CancelPayment(ctx, key, request, level)
	if withdrawal, ok := errors.AsType[*DeclinedError](end); ok && withdrawal.Receipt.PutsUpFence() {
		return Receipt{}, &DeclinedError{Receipt: decline.Receipt, isNews: true}
	} else if end == nil || SafeToPayAfresh(end) {
		return receipt, end
	}
	return Receipt{}, err
}

// hasSignedAlready reports whether a signer stands for a key that has left, so that it can sign no other purchase.
func hasSignedAlready(key Signer) bool {
	switch key.(type) {
	case presigned, CardTap:
		return true
	}
	return false
}

// resolve also takes how far the node had got that gave the failure.
func (c *Client) resolve(ctx context.Context, attempt Purchase, level chain.Level, failure error, seq uint64) (Receipt, error) {
	request, ok := requestOf(attempt)
	decline, declined := errors.AsType[*DeclinedError](failure)
	if !ok || verdictOn(failure).Why == "" {
		return Receipt{}, failure
	}
	r := requestResolver{Client: c, request: request, payer: attempt.Payer, level: level}
	receipt, err := r.after(ctx, failure, seq)
	if !errors.Is(err, errStillOpen) {
		return receipt, err
	} else if declined && !decline.isNews {
		return Receipt{}, othersMayPay(failure)
	}
	return Receipt{}, r.whileOpen(failure)
}

// requestOf returns the request that a purchase is one of several possible attempts at.
func requestOf(attempt Purchase) (_ chain.Request, isAttempt bool) {
	request, _, ok := attempt.Request()
	request.ChainID = attempt.ChainID
	return request, ok && hasAttempts(request)
}

// hasAttempts reports whether one payer's purchases with different ids may pay the request, so that none of them speaks for it.
func hasAttempts(request chain.Request) bool {
	return request.Salt.MarksRequest() && !request.IsReusable()
}

// hasOneFirstAttempt reports whether all of a payer's wallets begin with the same attempt, and make no other until that is declined.
func hasOneFirstAttempt(request chain.Request) bool { return !request.IsLasting() && !request.Open }

// A requestResolver alone turns the fate of an attempt into an answer about its request.
type requestResolver struct {
	*Client
	request chain.Request
	payer   chain.Address
	level   chain.Level
}

// after returns errStillOpen if an attempt has failed, and a node that has reached the seq knows of no payment.
func (r requestResolver) after(ctx context.Context, no error, seq uint64) (Receipt, error) {
	var reason chain.Reason
	if decline, ok := errors.AsType[*DeclinedError](no); ok {
		reason, seq = decline.Receipt.Reason, decline.Receipt.Seq
	}
	openAt := r.openAt(seq)
	switch {
	case reason == chain.RequestCancelled:
		return Receipt{}, no
	// It is known to be closed, so no node may call it open. All attempts at a brief request expire with it.
	case reason == chain.AlreadyPaid, verdictOn(no).Why == verdict.Expired && !r.request.IsLasting():
		openAt = nil
	}
	receipt, err := r.ask(ctx, openAt)
	if errors.Is(err, ErrExpired) && SafeToPayAfresh(no) { // They agree, and the attempt's says more.
		return Receipt{}, no
	}
	return receipt, err
}

// whileOpen returns an attempt's failure if that speaks for a request which is still open.
func (r requestResolver) whileOpen(no error) error {
	decline, declined := errors.AsType[*DeclinedError](no)
	if isDenied(no) || declined && SafeToPayAfresh(no) && (decline.Receipt.Fence() != 0 || hasOneFirstAttempt(r.request)) {
		return no
	}
	return othersMayPay(no)
}

// openAt returns the seq for a requestQuestion, or nil once the request's time is up.
func (r requestResolver) openAt(seq uint64) *uint64 {
	if now, _ := r.nodes.clock.now(); !now.Before(r.request.Expiry.Time()) {
		return nil
	}
	return new(max(seq, r.known.sawProven(chain.Locked, 0)))
}

// ask says what the request's state means for the payer. Without openAt it waits until the request is paid or expired.
func (r requestResolver) ask(ctx context.Context, openAt *uint64) (Receipt, error) {
	q := requestQuestion{request: r.request, level: max(r.level, chain.Locked), openAt: openAt}
	switch receipt, err := r.awaitRequest(ctx, q); {
	case errors.Is(err, errStillOpen):
		return Receipt{}, err
	case errors.Is(err, ErrLost):
		return Receipt{}, ErrLost
	case errors.Is(err, ErrRequestExpired):
		return Receipt{}, ErrExpired
	case err != nil:
		return Receipt{}, &UndecidedError{Cause: fmt.Errorf("an earlier attempt may have paid the request: %w", err)}
	case receipt.Payer != r.payer:
		return Receipt{}, &RequestPaidError{By: receipt}
	default:
		return receipt, nil
	}
}

// A failedAttempt is the end of one attempt at a request or a hold, while another may still execute.
// It is the cause of an [UndecidedError], and wraps neither [ErrDeclined] nor [ErrExpired].
type failedAttempt struct{ no error }

func (e failedAttempt) Error() string {
	return fmt.Sprintf("this attempt has failed (%v), but that does not rule out another", e.no)
}

func othersMayPay(no error) error { return &UndecidedError{Cause: failedAttempt{no}} }
