package client

import (
	"errors"

	"kestrel/chain"
	"kestrel/internal/verdict"
)

// SafeToPayAfresh reports whether an error means that the account has not paid and never will,
// so that another payment may take its place. Track and Await follow one attempt at a request, so give their errors to [Client.ResolveAttempt] first.
// An id alone does not show that it is such an attempt's, so never ask Await whether a request has expired.
func SafeToPayAfresh(err error) bool { return verdictOn(err).Answer == verdict.No }

// verdictOn judges the error that a pursuit has ended with. That has waited for the level that was wanted.
func verdictOn(err error) verdict.Verdict {
	failed, othersOpen := errors.AsType[failedAttempt](err)
	if othersOpen {
		err = failed.no
	} else {
		_, othersOpen = errors.AsType[unresolved](err)
	}
	e := verdict.Evidence{Wanted: chain.Final, Denied: isDenied(err), SaidExpired: errors.Is(err, errUnprovenExpiry), OthersOpen: othersOpen || pointsToAnotherAttempt(err)}
	switch _, paidByAnother := errors.AsType[*RequestPaidError](err); {
	case err == nil, paidByAnother:
		e.Outcome, e.Level, e.Rival = chain.Paid, chain.Final, paidByAnother
	case errors.Is(err, ErrDeclined):
		e.Outcome, e.Level = chain.Declined, chain.Final
	case errors.Is(err, ErrExpired):
		e.Absent = chain.Final
	}
	return verdict.Decide(e)
}

// An unresolved error is the end of one attempt, whose request has not been asked about.
type unresolved struct{ error }

func (e unresolved) Unwrap() error { return e.error }

// ofAttempt marks a purchase's end if that does not speak for its request. Only a decline tells a purchase that is not given.
func ofAttempt(purchase chain.Purchase, err error) error {
	if _, marked := errors.AsType[unresolved](err); marked || !neverExecutes(err) {
		return err
	} else if decline, ok := errors.AsType[*DeclinedError](err); ok {
		if purchase = decline.Receipt.Purchase; decline.Receipt.Reason == chain.RequestCancelled {
			return err
		}
	}
	if _, isAttempt := requestOf(Purchase{Purchase: purchase}); isAttempt {
		return unresolved{err}
	}
	return err
}

// pointsToAnotherAttempt reports whether a decline says that its request has another attempt, which may be the same account's.
func pointsToAnotherAttempt(err error) bool {
	decline, ok := errors.AsType[*DeclinedError](err)
	return ok && decline.Receipt.Salt.MarksRequest() && (decline.Receipt.Reason == chain.AlreadyPaid || decline.Receipt.Reason == chain.Overtaken)
}

// neverExecutes reports whether an error proves that of one purchase, whatever became of its request.
func neverExecutes(err error) bool { return errors.Is(err, ErrDeclined) || errors.Is(err, ErrExpired) }

// evidenceIn returns what a receipt shows to a caller who waits for a level. The receipt may be empty.
func evidenceIn(receipt *Receipt, wanted chain.Level) verdict.Evidence {
	return verdict.Evidence{Wanted: wanted, Outcome: receipt.Outcome, Level: receipt.Level}
}
