package httpapi

import (
	"context"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
)

// A refund without a proof cannot be checked, and counts as a payment, if the index has skipped its payment or has no remnant of it. The sums that it is in must say so.

// mostClaims bounds the work, since anybody can make one. Beyond it, any sum may lack refunds.
const mostClaims = 10_000

// doubtsAboutRefunds returns a test for whether some accounts may have had such a refund, in a part of a period.
func (s *snapshot) doubtsAboutRefunds(ctx context.Context, from, to api.Timestamp, concerns func(chain.Address) bool) (_ func(from, to api.Timestamp) bool, err error) {
	var claims []database.Claim
	if s.Since != 0 {
		claims, err = s.Claims(ctx, from, min(to, s.FinalTime+1), mostClaims)
	}
	readTo := to
	if len(claims) == mostClaims {
		readTo = claims[mostClaims-1].Time
	}
	claims = slices.DeleteFunc(claims, func(c database.Claim) bool {
		return earliestTime(c.Names) >= s.Since || !concerns(c.Payer) && !concerns(c.Payee)
	})
	return func(from, to api.Timestamp) bool {
		return to > readTo || slices.ContainsFunc(claims, func(c database.Claim) bool { return from <= c.Time && c.Time < to })
	}, err
}

func (s *snapshot) markPeriod(ctx context.Context, period *api.Period, concerns func(chain.Address) bool) error {
	doubts, err := s.doubtsAboutRefunds(ctx, period.From, period.To, concerns)
	period.RefundsIncomplete = doubts(period.From, period.To)
	return err
}

// markFees is markPeriod for a settlement, which must also know whether each refund was of a fee.
func (s *snapshot) markFees(ctx context.Context, period *api.Period, span database.Span, concerns func(chain.Address) bool) error {
	if err := s.markPeriod(ctx, period, concerns); err != nil || s.Since == 0 || period.RefundsIncomplete {
		return err
	}
	refunds, err := s.RefundsOfUnknownPayments(ctx, span, mostClaims)
	period.RefundsIncomplete = len(refunds) == mostClaims || slices.ContainsFunc(refunds, func(c database.Claim) bool { return concerns(c.Payer) })
	return err
}

// dailyTotals makes the answer for some accounts' days.
func (s *snapshot) dailyTotals(ctx context.Context, days []api.DayTotals, midnights []time.Time, concerns func(chain.Address) bool) (api.DailyTotals, error) {
	at := func(i int) api.Timestamp { return api.Timestamp(midnights[i].UnixMilli()) }
	doubts, err := s.doubtsAboutRefunds(ctx, at(0), at(len(days)), concerns)
	for i := range days {
		days[i].RefundsIncomplete = doubts(at(i), at(i+1))
	}
	return api.DailyTotals{Currency: s.health.Currency, Days: days, AsOf: s.asOf}, err
}

func only(account chain.Address) func(chain.Address) bool {
	return func(a chain.Address) bool { return a == account }
}
