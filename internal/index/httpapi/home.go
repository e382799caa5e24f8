package httpapi

import (
	"cmp"
	"context"
	"errors"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
)

// focus limits the snapshot to the time in which it has all payments of some accounts, up to the end of a period.
// So an account that has come to the index's home is treated as if the index had skipped its past.
func (s *snapshot) focus(ctx context.Context, until api.Timestamp, accounts ...chain.Address) error {
	return s.narrowed(s.Narrow(ctx, until, accounts...))
}

// focusOnMember is focus on the present. Its refusal has no as_of, which would tell a client that waiting may help.
func (s *snapshot) focusOnMember(ctx context.Context, account chain.Address) error {
	return s.narrowed(refuseAbsent(s.Narrow(ctx, database.Present, account)))
}

func (s *snapshot) focusOnDays(ctx context.Context, midnights []time.Time, accounts ...chain.Address) error {
	return cmp.Or(s.checkKept(api.Timestamp(midnights[0].UnixMilli())), s.focus(ctx, api.Timestamp(midnights[len(midnights)-1].UnixMilli()), accounts...))
}

func (s *snapshot) narrowed(err error) error {
	if absent, ok := errors.AsType[*database.AbsentError](err); ok {
		return s.notHeld("%v", absent)
	}
	s.visible, s.asOf.Since = s.AtLevel(s.level), s.Since
	return err
}

// checkResident is focus on the present, for a request that needs no snapshot otherwise.
func (c *Config) checkResident(ctx context.Context, accounts ...chain.Address) error {
	if !c.Scope.IsHome() {
		return nil
	}
	return refuseAbsent(c.view(ctx, func(ctx context.Context, v *database.View) error { return v.Narrow(ctx, database.Present, accounts...) }))
}

func refuseAbsent(err error) error {
	if absent, ok := errors.AsType[*database.AbsentError](err); ok {
		return failure(api.IndexNotHeld, "%v", absent)
	}
	return err
}

// checkHoldKnown refuses an answer that would pass off a hold as a payment.
func (s *snapshot) checkHoldKnown(p *api.IndexedPayment) error {
	if p.IsHold() && p.Outcome == chain.Paid && p.Hold == nil {
		return s.notHeld("the hold's accounts left this index's home while it was open")
	}
	return nil
}
