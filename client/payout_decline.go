package client

import (
	"context"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/wait"
)

// rowLifetime is the longest that an attempt at a row can execute, with a second each for its expiry's rounding and the clocks.
const rowLifetime = chain.DefaultLifetime + 2*time.Second

// resultOfDecline calls a row declined only if no earlier run's attempt can still pay it. Rows name no fence, so those must have expired.
// They were signed before any of this run's declines, whose times are proven.
func (r *payoutRun) resultOfDecline(id chain.ID, receipt *Receipt) RowResult {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := receipt.Proof.Headers[0].Slot.Start()
	if r.earlierRunsEnd.IsZero() {
		r.earlierRunsEnd = at.Add(rowLifetime)
	}
	// A rival may pay a row at any time. A date that refuses this attempt refuses the others too.
	if receipt.Reason == chain.PayoutChanged || receipt.Reason != chain.PayoutDate && at.Before(r.earlierRunsEnd) {
		return RowResult{State: RowUndecided, ID: id, Reason: receipt.Reason}
	}
	return RowResult{State: RowDeclined, ID: id, Reason: receipt.Reason}
}

// declinedForNow reports whether this run's attempt was declined, while another run's could still pay the row.
func (r RowResult) declinedForNow() bool { return r.State == RowUndecided && r.Reason != 0 }

// settleDeclines outwaits earlier runs' attempts, and then tries again the rows that were declined too early.
func (r *payoutRun) settleDeclines(ctx context.Context) error {
	for range rowAttempts {
		if !slices.ContainsFunc(r.results, RowResult.declinedForNow) {
			break
		}
		now, err := r.Time(ctx)
		if err != nil {
			return err
		}
		for left := min(max(r.earlierRunsEnd.Sub(now), time.Millisecond), rowLifetime); left > 0 && wait.For(ctx, time.Second); left -= time.Second {
			r.noteCheck()
		}
		if err := r.sendAll(ctx, func(i int) bool { return r.results[i].declinedForNow() }, r.attemptRow); err != nil {
			return err
		}
	}
	return nil
}
