package database

import (
	"context"
	"math"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
)

// Rows of the table holds are only added and revoked. A hold's status is worked out from them when it is asked for, so an expiry writes none.

var holdColumns = []string{"position", "deadline", "hold", "payer", "payee"}

func appendHoldRow(rows [][]any, r *api.Receipt) [][]any {
	switch position := int64(PositionOf(r.Seq, r.Index)); {
	case r.Outcome != chain.Paid:
	case r.IsHold():
		return append(rows, []any{position, int64(r.Sale().HoldUntil), nil, r.Payer[:], r.Payee[:]})
	case r.IsCapture() || r.IsRelease():
		hold := r.Capture().Hold
		return append(rows, []any{position, nil, hold[:], nil, nil})
	}
	return rows
}

// HoldSteps lists the paid captures and releases of some holds before a position, the oldest first.
func (v *View) HoldSteps(ctx context.Context, holds []chain.ID, before Position) ([]api.IndexedPayment, error) {
	s, ids := &statement{dialect: v.dialect}, make([]string, len(holds))
	for i := range holds {
		ids[i] = s.arg(holds[i][:])
	}
	where := "hold IN (" + strings.Join(ids, ", ") + ") AND position + 0 < " + s.arg(int64(before))
	// As a subquery, this would walk all the holds in order.
	positions, err := collect(ctx, v.tx, func(position *int64) []any { return []any{position} }, "SELECT position FROM holds WHERE "+where, s.args...)
	if err != nil {
		return nil, err
	}
	s = &statement{dialect: v.dialect}
	where = oneOf(s, "position", positions) + " ORDER BY position"
	return v.scanPayments(ctx, where, s.args...)
}

// AddHoldStatus sets Hold in each payment that has placed one, by the steps before a position.
func (v *View) AddHoldStatus(ctx context.Context, payments []api.IndexedPayment, before Position) error {
	statuses := map[chain.ID]*api.HoldStatus{}
	var ids []chain.ID
	for i := range payments {
		if p := &payments[i]; p.IsHold() && p.Outcome == chain.Paid {
			p.Hold = openHold(&p.Purchase)
			statuses[p.ID], ids = p.Hold, append(ids, p.ID)
		}
	}
	for some := range slices.Chunk(ids, originalsPerQuery) {
		steps, err := v.HoldSteps(ctx, some, before)
		if err != nil {
			return err
		}
		for i := range steps {
			takeStep(statuses[steps[i].Capture().Hold], &steps[i].Purchase)
		}
	}
	for _, status := range statuses {
		if status.State == api.HoldOpen && !v.FinalTime.Time().Before(status.Until.Time()) {
			closeHold(status, api.HoldExpired)
		}
	}
	return nil
}

func openHold(hold *chain.Purchase) *api.HoldStatus {
	return &api.HoldStatus{State: api.HoldOpen, Until: hold.Sale().HoldUntil, Amount: hold.Total(), Held: hold.Total(), Parts: hold.Sale().Parts}
}

func takeStep(status *api.HoldStatus, step *chain.Purchase) {
	status.Held, status.Captured = status.Held-step.Total(), status.Captured+step.Total()
	if step.IsRelease() {
		closeHold(status, api.HoldReleased)
	} else if !step.Capture().KeepOpen || status.Held == 0 {
		closeHold(status, api.HoldCaptured)
	}
}

func closeHold(status *api.HoldStatus, state string) {
	status.State, status.Held, status.Released = state, 0, status.Held
}

// One transaction looks at so many holds whose deadline has passed, or fewer once so many of them concern an endpoint.
const dueHolds, watchedDueHolds = 20_000, 2000

// announceExpiries tells the endpoints of the next holds that were still open when a final block passed their deadline.
func (w *Writer) announceExpiries(ctx context.Context, tx transaction) error {
	watched, err := w.takeDueHolds(ctx, tx)
	if err != nil {
		return err
	}
	return w.announceExpired(ctx, tx, watched, w.outbox.audience.caughtUp)
}

// announceExpired tells of those among the holds at some positions that have expired.
func (w *Writer) announceExpired(ctx context.Context, tx transaction, positions []int64, to listeners) error {
	if len(positions) == 0 {
		return nil
	}
	view, s := w.view(tx), &statement{dialect: w.db.dialect}
	where := oneOf(s, "position", positions) + " ORDER BY position"
	holds, err := view.scanPayments(ctx, where, s.args...)
	if err == nil {
		err = view.AddHoldStatus(ctx, holds, view.AtLevel(chain.Final).To)
	}
	for i := 0; i < len(holds) && err == nil; i++ {
		if status := holds[i].Hold; status != nil && status.State == api.HoldExpired {
			w.outbox.announceExpiry(holds[i], to, w.progress.Final, &w.progress.messages)
		}
	}
	return err
}

// A deadline is a place in the order in which holds expire.
type deadline struct{ second, position int64 }

type dueHold struct {
	deadline
	payer, payee chain.Address
}

// lastExpired returns how far expiries have been announced.
func lastExpired(ctx context.Context, tx transaction) (last deadline, err error) {
	err = tx.QueryRowContext(ctx, "SELECT expired_deadline, expired_position FROM progress").Scan(&last.second, &last.position)
	return last, err
}

// holdsBetween returns the first few holds after one place, up to another.
func holdsBetween(ctx context.Context, tx transaction, after, last deadline) ([]dueHold, error) {
	return collect(ctx, tx, func(h *dueHold) []any {
		return []any{&h.second, &h.position, bytesInto(h.payer[:]), bytesInto(h.payee[:])}
	}, `SELECT deadline, position, payer, payee FROM holds
		WHERE (deadline, position) > ($1, $2) AND (deadline, position) <= ($3, $4) AND deadline <= $3 ORDER BY deadline, position LIMIT $5`,
		after.second, after.position, last.second, last.position, dueHolds)
}

// takeDueHolds moves on through the holds in the order of their deadlines. It returns the positions of those that concern an endpoint.
func (w *Writer) takeDueHolds(ctx context.Context, tx transaction) (watched []int64, err error) {
	before, err := lastExpired(ctx, tx)
	if err != nil {
		return nil, err
	}
	due, err := holdsBetween(ctx, tx, before, deadline{w.progress.FinalTime.Time().Unix(), math.MaxInt64})
	if err != nil || len(due) == 0 {
		return nil, err
	}
	var last dueHold
	a, later := &w.outbox.audience, map[string][]int64{}
	for i := 0; i < len(due) && len(watched) < watchedDueHolds; i++ {
		last = due[i]
		if len(a.everOf(last.payer))+len(a.everOf(last.payee)) > 0 {
			watched = append(watched, last.position)
		}
		for _, endpoint := range append(a.behindOn(last.payer), a.behindOn(last.payee)...) {
			later[endpoint] = append(later[endpoint], last.position)
		}
	}
	if err := w.addMissedHolds(ctx, tx, later); err != nil {
		return nil, err
	}
	if err := w.missHolds(ctx, tx, before, last.deadline); err != nil {
		return nil, err
	}
	_, err = tx.ExecContext(ctx, "UPDATE progress SET expired_deadline = $1, expired_position = $2", last.second, last.position)
	return watched, err
}

func (o *outbox) announceExpiry(hold api.IndexedPayment, to listeners, final uint64, count *uint64) {
	o.numbering.Localize(&hold)
	expiry := api.Receipt{Seq: final, Time: api.TimeOf(hold.Hold.Until.LastSlot() + 1)}
	for _, account := range slices.Compact([]chain.Address{hold.Payee, hold.Payer}) {
		for _, e := range to(account, endAt(expiry.Time)) {
			if hold.Level = max(chain.Final, e.Level); e.Added.precedes(o.numbering, &expiry) {
				o.addFor(e, account, final, api.Webhook{Type: api.WebhookHoldExpired, Timestamp: expiry.Time.Time(), Payment: &hold}, priorityOf(0), count)
			}
		}
	}
}

// revokeHolds deletes the rows after a seq. A successor may take back final blocks, and with them the expiries after its base's time.
func revokeHolds(ctx context.Context, tx transaction, seq uint64, time api.Timestamp) error {
	return execAll(ctx, tx, []any{"DELETE FROM holds WHERE position >= $1", int64(PositionOf(seq+1, 0))},
		[]any{"UPDATE progress SET expired_deadline = $1, expired_position = $2 WHERE expired_deadline > $1", time.Time().Unix(), int64(math.MaxInt64)})
}
