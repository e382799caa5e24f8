package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// Read nodes prune their history, and an index does not. This file asks one what became of a purchase that the nodes have forgotten.

const indexWord = "The nodes have pruned that block, so this is the index's word, without a proof.\n"

// mayKnow reports whether an index is worth asking. One that is named can also confirm an expiry that only one node vouches for.
func (f *indexFlags) mayKnow(err error) bool {
	return isPruned(err) || f.Index != "" && errors.Is(err, client.ErrUnproven)
}

func isPruned(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodePruned
}

// recall replaces the nodes' error with the outcome that an index gives, unless that cannot tell either.
// Its word that no money moved counts only as the second witness of an expiry that has no proof.
func (r *payReport) recall(pruned error, flags *indexFlags, trust *caFlags, chainID chain.Hash, ask func(*client.Index) (*api.IndexedPayment, error)) error {
	var payment *api.IndexedPayment
	index, err := flags.openIndex(chainID, trust)
	if err == nil {
		payment, err = ask(index)
	}
	if _, superseded := errors.AsType[*client.SupersededError](err); err != nil && !superseded && !client.SafeToPayAfresh(err) && !errors.Is(err, client.ErrRequestExpired) {
		return fmt.Errorf("%w\nThe index cannot tell either: %w", pruned, err)
	}
	if err == nil && payment.Outcome != chain.Paid {
		err = &client.DeclinedError{Receipt: unprovenReceipt(payment)}
	}
	r.FromIndex = true
	switch expired := errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrRequestExpired); {
	case err == nil:
		r.ID, r.Receipt = payment.ID, new(unprovenReceipt(payment))
		return nil
	case expired && errors.Is(pruned, client.ErrUnproven):
		return err
	}
	return fmt.Errorf("%w\nThe index says, without a proof: %s", pruned, err.Error())
}

func unprovenReceipt(payment *api.IndexedPayment) client.Receipt {
	return client.Receipt{Receipt: payment.Receipt, Level: payment.Level, ChainID: payment.ChainID}
}

func recallRequest(ctx context.Context, index *client.Index, request chain.Request, level chain.Level) (*api.IndexedPayment, error) {
	status, err := index.RequestStatus(ctx, request, level)
	switch {
	case err != nil || status.State == api.RequestPaid:
		return status.Payment, err
	case status.State == api.RequestExpired:
		return nil, client.ErrRequestExpired
	}
	return nil, errors.New("it has not reached the request's expiry")
}

// recallOwn is recallPurchase for a payer, who knows the terms. A refund's id does not fix them all.
func recallOwn(ctx context.Context, index *client.Index, purchase client.Purchase, level chain.Level) (*api.IndexedPayment, error) {
	payment, err := recallPurchase(ctx, index, purchase.ID(), level, purchase.Payer, purchase.Payee)
	if err == nil && payment.Purchase != purchase.Purchase {
		return nil, &client.SupersededError{By: unprovenReceipt(payment)}
	}
	return payment, err
}

// recallPurchase fails with client.ErrExpired only if the index would have had the payment. The parties are those that the caller knows.
func recallPurchase(ctx context.Context, index *client.Index, id chain.ID, level chain.Level, parties ...chain.Address) (*api.IndexedPayment, error) {
	answer, err := index.Payment(ctx, id, max(level, chain.Locked))
	missing, ok := errors.AsType[*api.IndexError](err)
	if !ok || missing.Reason != api.IndexNotFound && missing.Reason != api.IndexNotHeld || missing.AsOf == nil {
		return &answer.Payment, err
	}
	status, err := index.Status(ctx)
	switch expiry := id.Expiry(); {
	case err != nil:
		return nil, err
	case expiry == chain.Never:
		return nil, errors.New("it does not have the transfer, which never expires")
	case !showsAny(&status, parties):
		return nil, errors.New("it shows only some accounts, and the payment may be between others")
	case missing.AsOf.Since > api.TimeOf(expiry.FirstSlot()) || missing.AsOf.FinalTime < api.TimeOf(expiry.LastSlot()):
		return nil, errors.New("it does not hold all of the purchase's lifetime")
	case missing.Reason == api.IndexNotHeld && len(parties) == 0: // It may be an act's id.
		return nil, missing
	}
	return nil, client.ErrExpired
}

// showsAny reports whether an index shows its caller all accounts, or one of these.
func showsAny(status *api.IndexStatus, accounts []chain.Address) bool {
	listed, share := status.Scope.Accounts, status.Scope.Share
	return !status.Limited && status.Scope.IsAll() || slices.ContainsFunc(accounts, func(account chain.Address) bool {
		return slices.Contains(listed, account) || share != nil && api.ShareOf(account, share.Of) == share.Index && !slices.Contains(status.Scope.Spread, account)
	})
}
