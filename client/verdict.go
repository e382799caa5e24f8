package client

import (
	"errors"

	"kestrel/chain"
	"kestrel/internal/verdict"
)

// SafeToPayAfresh reports whether an error from Pay, PayRequest, Track or Await means that the
// purchase was not paid and never will be, so that another may take its place.
func SafeToPayAfresh(err error) bool { return verdictOn(err).Answer == verdict.No }

// verdictOn judges the error that a pursuit has ended with. That has waited for the level that was wanted.
func verdictOn(err error) verdict.Verdict {
	e := verdict.Evidence{Wanted: chain.Final, Denied: isDenied(err), SaidExpired: errors.Is(err, errUnprovenExpiry)}
	_, paidByAnother := errors.AsType[*RequestPaidError](err)
	switch _, othersOpen := errors.AsType[unfencedDecline](err); {
	case err == nil, paidByAnother:
		e.Outcome, e.Level, e.Rival = chain.Paid, chain.Final, paidByAnother
	case errors.Is(err, ErrDeclined), othersOpen:
		e.Outcome, e.Level, e.OthersOpen = chain.Declined, chain.Final, othersOpen
	case errors.Is(err, ErrExpired):
		e.Absent = chain.Final
	}
	return verdict.Decide(e)
}

// evidenceIn returns what a receipt shows to a caller who waits for a level. The receipt may be empty.
func evidenceIn(receipt *Receipt, wanted chain.Level) verdict.Evidence {
	return verdict.Evidence{Wanted: wanted, Outcome: receipt.Outcome, Level: receipt.Level}
}
