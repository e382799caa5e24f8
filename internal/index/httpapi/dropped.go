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

// checkKept refuses a question whose answer may have been among the dropped payments, since it reaches back to a time before them.
func (s *snapshot) checkKept(from api.Timestamp) error {
	if from >= s.Dropped || s.Dropped == 0 {
		return nil
	}
	return s.notHeld("this index has dropped the payments before %s", s.Dropped.Time().Format(time.RFC3339))
}

// checkSeen is checkKept, and also refuses a question that reaches back to before the index began.
// Daily totals need no such check, since each says whether it is complete.
func (s *snapshot) checkSeen(from api.Timestamp) error {
	if from >= s.Began || s.Began <= s.Dropped {
		return s.checkKept(from)
	}
	return s.notHeld("this index has not seen the payments before %s, where it begins", s.Began.Time().Format(time.RFC3339Nano))
}

// checkAllHeld refuses a question that may be about any account, unless the index holds them all.
func (s *snapshot) checkAllHeld() error {
	if s.scope.All() {
		return nil
	}
	return s.notHeld("this index holds only some accounts, and those have no such payment at the level %v", s.level)
}

// checkActs refuses a question about an id that may be that of an act which an earlier release has left out. It looks like a purchase's.
func (s *snapshot) checkActs(id chain.ID) error {
	if from := earliestTime(id); from == 0 || from > s.ActsAfter || s.ActsAfter == 0 {
		return nil
	}
	return s.notHeld("no account has such a payment, but up to %s this index did not keep the acts that name none", s.ActsAfter.Time().Format(time.RFC3339))
}

func (s *snapshot) notHeld(format string, args ...any) error {
	refusal := failure(api.IndexNotHeld, format, args...)
	refusal.body.AsOf = &s.asOf
	return refusal
}

// earliestTime returns when a payment can first have been made. A transfer's id or hash does not tell.
func earliestTime(id chain.ID) api.Timestamp {
	if !id.WellFormed() || id.Expiry() == chain.Never {
		return 0
	}
	return api.TimeOf(id.Expiry().FirstSlot())
}

// block tells a block that the index has dropped, skipped or left out from one that the chain does not have yet.
func (s *snapshot) block(ctx context.Context, number int64) (database.Block, error) {
	if number < 1 {
		return database.Block{}, database.ErrNotFound
	}
	block, err := s.Block(ctx, number, s.level)
	if !errors.Is(err, database.ErrNotFound) {
		return block, err
	}
	if passed, err := s.HasPassedBlock(ctx, number, s.level); err != nil || !passed {
		return block, cmp.Or(err, database.ErrNotFound)
	}
	return block, s.notHeld("this index does not hold block %d, which is before its period or has no payment of its accounts", number)
}
