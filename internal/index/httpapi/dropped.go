package httpapi

import (
	"cmp"
	"context"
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
	refusal := failure(api.IndexNotHeld, "this index has dropped the payments before %s", s.Dropped.Time().Format(time.RFC3339))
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

// block tells a block that was dropped from one that is not found.
func (s *snapshot) block(ctx context.Context, number int64) (database.Block, error) {
	if dropped, err := s.HasDroppedBlock(ctx, number); dropped || err != nil {
		return database.Block{}, cmp.Or(err, s.checkKept(0))
	}
	return s.Block(ctx, number, s.level)
}
