package client

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/wait"
)

// rivalPatience is for how many seconds a run may pay no row before it is taken to have ended.
const rivalPatience = 5

// nameList names the run's rows under a secret. A P-256 key never signs the same way twice, so its user is not asked for one.
func (r *payoutRun) nameList(ctx context.Context) (err error) {
	secret := rand.Text()
	if _, varies := bare(r.key).(*p256Signer); !varies {
		login := chain.PayoutLogin(r.key.Account())
		if login.Payment, err = complete(ctx, r.key, login.Payment); err != nil {
			return err
		}
		secret = login.Text()
	}
	r.planned.List = chain.PayoutListOf(secret, r.names)
	return nil
}

// hasRival reports whether another run has paid rows since this one began. That may be why it failed, such as for its key's budget.
func (r *payoutRun) hasRival(ctx context.Context) bool {
	before, _ := r.paid()
	_ = r.recall(ctx, 0, len(r.Rows), r.lockedRecords) // The final proof notices what this misses.
	paid, _ := r.paid()
	return paid > before || slices.ContainsFunc(r.results, func(result RowResult) bool { return result.Reason == chain.PayoutChanged })
}

// paidByRival waits for the run that has overtaken this one, and reports whether all the rows are then known to be paid.
// With another secret, the same rows have another list.
func (r *payoutRun) paidByRival(ctx context.Context) bool {
	paid, _ := r.paid()
	for idle := 0; paid < len(r.Rows) && idle < rivalPatience && wait.For(ctx, time.Second) && r.recall(ctx, 0, len(r.Rows), r.lockedRecords) == nil; {
		idle++
		if now, _ := r.paid(); now > paid {
			paid, idle = now, 0
		}
	}
	return paid == len(r.Rows)
}

// isOpen reports whether the run may yet learn that the row is paid. Until it knows, OnResult is not told of the row.
func (r RowResult) isOpen() bool { return r.State == RowUnpaid || r.declinedForNow() }
