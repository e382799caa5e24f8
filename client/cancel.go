package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
	"kestrel/internal/verdict"
)

// ErrRequestCancelled means that a request's payee has cancelled it before anybody paid. It wraps [ErrRequestExpired], and is proven.
var ErrRequestCancelled = fmt.Errorf("%w, because the shop has cancelled it", ErrRequestExpired)

// CancelRequest closes one of the key's account's requests, and returns the cancellation's receipt. Nobody has then paid the request,
// and nobody can, so the shop may make another for the order. The key needs the right to capture. It is safe to call again.
//
// The error is a *[RequestPaidError] if somebody was quicker, [ErrRequestExpired] if there is nothing left to cancel, or one of [Client.Pay]'s.
// It waits at least until the cancellation is locked. It needs version 5 of the protocol.
func (c *Client) CancelRequest(ctx context.Context, key Signer, request chain.Request, level chain.Level) (Receipt, error) {
	if err := checkLevel(level); err != nil {
		return Receipt{}, err
	}
	if level = max(level, chain.Locked); key.Account() != request.Payee {
		return Receipt{}, fmt.Errorf("%w, %v", ErrNotPayee, request.Payee)
	}
	if c.parents.of(request.ChainID) == nil {
		if receipt, err := c.cancel(ctx, key, request, level); !errors.Is(err, errTooLateToCancel) {
			return receipt, err
		}
	}
	paid, err := c.AwaitRequest(ctx, request, level)
	if err == nil {
		return Receipt{}, &RequestPaidError{By: paid}
	} else if !errors.Is(err, ErrRequestExpired) {
		return Receipt{}, &UndecidedError{Cause: err}
	}
	return Receipt{}, err
}

var errTooLateToCancel = errors.New("the request is paid, or its time is up")

func (c *Client) cancel(ctx context.Context, key Signer, request chain.Request, level chain.Level) (Receipt, error) {
	if err := cmp.Or(c.checkRequest(request), c.checkFences(ctx)); err != nil {
		return Receipt{}, err
	}
	for tries := new(patience); ; {
		now, err := c.Time(ctx)
		if err != nil {
			return Receipt{}, err
		}
		terms, err := request.Cancellation(min(chain.ExpiryAt(now.Add(lifetimeFor(key))), request.Expiry), newSalt())
		if err != nil {
			return Receipt{}, err
		} else if !now.Before(request.Expiry.Time()) {
			return Receipt{}, errTooLateToCancel
		}
		receipt, err := c.Pay(ctx, key, Purchase{ChainID: request.ChainID, Purchase: terms}, level)
		switch decline, declined := errors.AsType[*DeclinedError](err); {
		case declined && decline.Receipt.Reason == chain.AlreadyPaid:
			return Receipt{}, errTooLateToCancel
		case declined:
			return Receipt{}, notCancelled(&decline.Receipt)
		case verdictOn(err).Why != verdict.Expired:
			return receipt, err
		}
		if err := tries.bearExpiry(); err != nil {
			return Receipt{}, err
		}
	}
}

// notCancelled keeps a cancellation's decline from passing for a no about the request.
func notCancelled(decline *Receipt) error {
	why := decline.Reason.Explain()
	if decline.Reason == chain.InsufficientFunds {
		why = fmt.Sprintf("%v has never received money, so pay it any amount first", decline.Payee)
	}
	return &UndecidedError{Cause: fmt.Errorf("it was not cancelled: %s", why)}
}

func (c *Client) checkFences(ctx context.Context) error {
	if _, err := c.Time(ctx); err != nil { // Its answer also tells of a switch.
		return err
	}
	if !c.nodes.checkedProtocol(ctx).Rules().FencesDeclines {
		return fmt.Errorf("%w: nothing can be cancelled before version 5", ErrOldProtocol)
	}
	return nil
}

// proveCancelled returns ErrRequestCancelled if a cancellation's receipt or record shows that.
func (c *Client) proveCancelled(ctx context.Context, request chain.Request, id chain.ID, level chain.Level) error {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	receipt, err := c.await(ctx, id, max(level, chain.Locked), retry.AskThoseInReach)
	if cancelled, _ := receipt.Cancels(); err == nil && cancelled.ID() == request.ID() {
		return ErrRequestCancelled
	}
	if hasCode(err, api.CodePruned) {
		var found api.Records
		if found, err = c.ProvenRecord(ctx, request.CancelKey()); err == nil && level == chain.Sealed {
			err = c.nodes.sealAnswer(ctx, found.AsOf)
		}
		if err == nil {
			return ErrRequestCancelled
		}
	}
	return fmt.Errorf("%w: the node calls the request cancelled", chain.ErrProof)
}

// CancelPayment calls off the attempts that earlier calls of [Client.PayRequest] have left undecided, and pays nothing. Its results
// are PayRequest's: the receipt if the account has paid after all, and otherwise a *[DeclinedError] for [chain.Withdrawn].
// The request stays open. It needs version 5 of the protocol. For a reusable request, use [Client.CancelPurchase].
func (c *Client) CancelPayment(ctx context.Context, key Signer, request chain.Request, level chain.Level) (Receipt, error) {
	if !hasAttempts(request) {
		return Receipt{}, errors.New("only the attempts at a request that is paid once can be called off together")
	}
	r := c.payingRequest(key, request, PayOptions{Level: level})
	r.fence = chain.Withdrawal
	if c.parents.of(request.ChainID) == nil {
		if err := c.checkFences(ctx); err != nil {
			return Receipt{}, &UndecidedError{Cause: err}
		}
	}
	if request.Amount == 0 { // The least that makes an attempt.
		r.Extra = 1
		for _, part := range request.Parts.List() {
			r.Extra += part.Amount
		}
	}
	return r.call(ctx)
}

// CancelPurchase is [Client.CancelPayment] for a use of a reusable request, which OnAttempt was given. Its results are those of
// [Client.Pay]: the receipt if the purchase was paid after all, and otherwise a *[DeclinedError], or [ErrExpired] if the key is denied.
func (c *Client) CancelPurchase(ctx context.Context, key Signer, purchase Purchase, level chain.Level) (Receipt, error) {
	if err := purchase.CheckSaved(); err != nil {
		return Receipt{}, &UndecidedError{ID: purchase.SavedID, Cause: err}
	}
	if purchase.Sale().Fence == 0 || purchase.Salt.MarksRequest() {
		return Receipt{}, &UndecidedError{ID: purchase.ID(), Cause: errors.New("only a use of a reusable request that names a fence can be called off: wait for its receipt or its expiry")}
	}
	if c.parents.of(purchase.ChainID) == nil {
		if err := c.withdraw(ctx, key, purchase); isDenied(err) { // No fence stands, so it must not be sent again.
			return c.Await(ctx, purchase.ID(), level)
		} else if err != nil {
			return Receipt{}, &UndecidedError{ID: purchase.ID(), Cause: err}
		}
	}
	receipt, err := c.Pay(ctx, key, purchase, level) // That can no longer pay it, and gets its decline proven.
	if isDenied(err) {                               // No lane takes it, so only its expiry has a proof.
		return c.Await(ctx, purchase.ID(), level)
	}
	return receipt, err
}

// withdraw puts up a fence before a printed code's purchase.
func (c *Client) withdraw(ctx context.Context, key Signer, purchase Purchase) error {
	now, err := c.Time(ctx)
	if err != nil {
		return err
	}
	plain := chain.Purchase{
		Payer: purchase.Payer, Payee: purchase.Payee, Amount: purchase.Total(), Reference: purchase.Reference, Expiry: chain.ExpiryAt(now.Add(lifetimeFor(key))), Salt: newSalt(),
	}
	terms, err := plain.WithSale(chain.Sale{Fence: chain.Withdrawal})
	if err != nil {
		return err
	}
	_, err = c.paying(key, Purchase{ChainID: purchase.ChainID, Purchase: terms}).reach(ctx, chain.Final)
	if decline, ok := errors.AsType[*DeclinedError](err); ok && decline.Receipt.PutsUpFence() {
		return nil
	} else if isDenied(err) {
		return err
	}
	return fmt.Errorf("it was not called off: %v", err) //nolint:errorlint // The withdrawal's fate is not the purchase's.
}
