package database

import (
	"cmp"
	"context"
	"errors"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// mostLookUps is how many announced payments one transaction looks for. Only a revocation or a restore makes it look for any.
	mostLookUps = 20
	// reviewPause is the time between two looks at a revocation that is pending.
	reviewPause api.Timestamp = 10_000
)

// A review compares announcements with the database, in one of the Writer's transactions. It makes the revocations that a restore has lost.
type review struct {
	*Writer
	tx transaction
	// stands says whether a partial block is locked, and revocations has the latest of each topic, by the payment's time.
	stands      map[chain.Hash]bool
	revocations map[api.Timestamp]map[topic]api.WebhookMessage
	lookUps     int
}

func (w *Writer) reviewAnnouncements(ctx context.Context, tx transaction) error {
	r := review{Writer: w, tx: tx, stands: map[chain.Hash]bool{}, revocations: map[api.Timestamp]map[topic]api.WebhookMessage{}}
	var settled []announcement
	for _, a := range w.db.announced.due(w.progress.FinalTime) {
		if done, err := r.check(ctx, a); err != nil {
			return err
		} else if done {
			settled = append(settled, a)
		}
	}
	w.db.announced.settle(settled)
	return nil
}

// check reports whether no revocation can be owed for an announcement any more.
func (r *review) check(ctx context.Context, a announcement) (done bool, err error) {
	if a.Time < r.progress.Since || !r.scope.Holds(cmp.Or(a.Member, a.Account)) { // This database cannot know.
		return true, nil
	}
	if done, err = r.isLocked(ctx, a); done || err != nil {
		return done, err
	}
	switch revocation, err := r.revocationOf(ctx, a); {
	case err != nil:
		return false, err
	case revocation.Sequence > a.Sequence:
		r.db.announced.postpone(a, r.progress.FinalTime+reviewPause)
		return revocation.State != api.MessagePending, nil
	case r.lookUps == mostLookUps:
		return false, nil
	}
	r.lookUps++
	return r.revokeUnlessPaid(ctx, a)
}

func (r *review) isLocked(ctx context.Context, a announcement) (locked bool, err error) {
	locked, known := r.stands[a.Hash]
	if !known {
		err = r.tx.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM partials WHERE seq = $1 AND hash = $2 AND seq <= $3)", a.Seq, a.Hash[:], r.progress.Locked).Scan(&locked)
		r.stands[a.Hash] = locked
	}
	return locked, err
}

func (r *review) revocationOf(ctx context.Context, a announcement) (api.WebhookMessage, error) {
	type row struct {
		topic
		api.WebhookMessage
	}
	if r.revocations[a.Time] == nil {
		rows, err := collect(ctx, r.tx, func(m *row) []any {
			return []any{&m.endpoint, bytesInto(m.member[:]), bytesInto(m.payment[:]), &m.Sequence, &m.State}
		}, "SELECT endpoint, member, payment, sequence, state FROM messages WHERE time_ms = $1 AND type = $2", int64(a.Time), api.WebhookRevoked)
		if err != nil {
			return api.WebhookMessage{}, err
		}
		latest := map[topic]api.WebhookMessage{}
		for _, m := range rows {
			if m.Sequence > latest[m.topic].Sequence {
				latest[m.topic] = m.WebhookMessage
			}
		}
		r.revocations[a.Time] = latest
	}
	return r.revocations[a.Time][topic{recipient: recipient{a.Endpoint, a.Member}, payment: a.Payment}], nil
}

func (r *review) revokeUnlessPaid(ctx context.Context, a announcement) (done bool, _ error) {
	view := r.view(r.tx)
	payment, err := view.Payment(ctx, a.Payment, view.AtLevel(chain.Provisional))
	if err == nil && payment.Outcome == chain.Paid { // If it has come again, it has a later message.
		return payment.Seq <= r.progress.Locked, nil
	} else if err != nil && !errors.Is(err, ErrNotFound) {
		return false, err
	}
	if endpoints, err := loadEndpoints(ctx, r.tx, "WHERE id = $1", a.Endpoint); len(endpoints) == 0 {
		return true, err
	}
	r.progress.messages = max(r.progress.messages, a.Sequence)
	r.outbox.addRevocation(recipient{a.Endpoint, a.Member}, r.progress.Locked, &api.Revocation{PaymentID: a.Payment}, a.Time, &r.progress.messages)
	return false, nil
}
