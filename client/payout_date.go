package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
)

// ErrPayoutDate refuses a new payout whose id has no date, or one that is over [chain.PayoutLead] ahead. Unless it is a dry run's, that proves that nothing has been paid under the id.
var ErrPayoutDate = errors.New("a new payout's id needs a date that is at most 31 days ahead, as in salaries-2027-01 or wages-2027-01-15")

// cleanID cleans the run's id, unless a payout began under it as it is. Version 0.2.0 took any.
func (r *payoutRun) cleanID(ctx context.Context) error {
	clean := chain.CleanPayoutName(r.ID)
	if clean == r.ID {
		return nil
	}
	begun, _, err := r.agreedThat(ctx, chain.PayoutNamed(r.ID).RecordKey(r.key.Account()), func(record chain.Record) bool { return len(record.Value) > 0 })
	if !begun {
		r.ID = clean
	}
	return err
}

func (r *payoutRun) isDated() bool { return r.Network().Protocol.Rules().DatedPayouts }

// rowToSend leaves out the date while the chain's version has none.
func (r *payoutRun) rowToSend(i int) *chain.PayoutRow {
	row := r.names[i]
	if !r.isDated() {
		row.Day = 0
	}
	return &row
}

// checkDate refuses a payout that cannot begin. A node could hide that it has begun, and the payer would then pay it again under
// another id. So a real run sends its first row alone, and believes only the ledger's decline.
func (r *payoutRun) checkDate(ctx context.Context) error {
	now, err := r.Time(ctx)
	switch {
	case err != nil || !r.isDated() || r.names[0].Day.Allows(now):
		return err
	case r.DryRun:
		return fmt.Errorf("%w. A dry run cannot prove that the payout has not begun, so run it for real before you change the id", r.refuseDate(now))
	}
	if err := r.nameList(ctx); err != nil {
		return err
	}
	r.askedLedger, r.provesRows = true, true
	err = r.sendAll(ctx, func(i int) bool { return i == 0 }, r.attemptRow)
	if r.results[0].Reason == chain.PayoutDate {
		r.askedLedger = false
		return r.refuseDate(now)
	}
	return errors.Join(err, errors.New("a node has hidden that the payout has begun, or its date has just come"))
}

func (r *payoutRun) refuseDate(now time.Time) error {
	if day := r.names[0].Day; day != 0 && day.Time().Before(now) {
		return fmt.Errorf("%w: its date, %s, is over 35 days ago, so the chain no longer knows whether it paid any rows", ErrPayoutClosed, day.Time().Format(time.DateOnly))
	}
	return ErrPayoutDate
}
