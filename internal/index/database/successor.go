package database

import (
	"context"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// An Ancestor is an ended chain that the index's chain goes on from.
//
// Each chain counts its partial blocks and blocks from 1, but the database counts on through all of them. So nothing has to know
// of ancestors, except where events come in and answers go out. Seq and Block are those of the base, by the database's count.
type Ancestor struct {
	ChainID chain.Hash `json:"chain_id"`
	Seq     uint64     `json:"seq"`
	Block   uint64     `json:"block"`
	// Time is that of the base.
	Time api.Timestamp `json:"time"`
}

// A Lineage is all the ancestors, the oldest first.
type Lineage []Ancestor

// Origin returns where the present chain begins. It is zero if there is no ancestor.
func (l Lineage) Origin() Ancestor {
	if len(l) == 0 {
		return Ancestor{}
	}
	return l[len(l)-1]
}

// SpanOf returns the positions of an ancestor's payments.
func (l Lineage) SpanOf(chainID chain.Hash) (span Span, isAncestor bool) {
	i := slices.IndexFunc(l, func(a Ancestor) bool { return a.ChainID == chainID })
	if i < 0 {
		return Span{}, false
	}
	return Span{PositionOf(l[:i].Origin().Seq+1, 0), PositionOf(l[i].Seq+1, 0)}, true
}

// LastKept returns the latest stored partial block of the present chain that a successor keeps, or else the chain's origin.
// It asks keeps about a few of them, by the chain's own count.
func (w *Writer) LastKept(ctx context.Context, base uint64, keeps func(context.Context, chain.Position) (bool, error)) (chain.Position, error) {
	origin := w.progress.Origin()
	last := chain.Position{Seq: origin.Seq, Block: origin.Block, Hash: w.progress.ChainID}
	for high, probe := w.progress.StoredSeq(base), w.progress.StoredSeq(base); last.Seq < high; probe = (last.Seq + high + 1) / 2 {
		// An index of some accounts has gaps, so this takes the nearest row, and prefers one that is not above the probe.
		const stored = "SELECT seq, block, part, hash FROM partials WHERE seq = COALESCE(" +
			"(SELECT MAX(seq) FROM partials WHERE seq > $1 AND seq <= $2), (SELECT MIN(seq) FROM partials WHERE seq > $2 AND seq <= $3))"
		found, err := collect(ctx, w.db.reads, func(p *chain.Position) []any {
			return []any{&p.Seq, &p.Block, &p.Part, bytesInto(p.Hash[:])}
		}, stored, last.Seq, probe, high)
		if err != nil || len(found) == 0 {
			return last, err
		}
		switch kept, err := keeps(ctx, chain.Position{Seq: w.progress.OwnSeq(found[0].Seq), Hash: found[0].Hash}); {
		case err != nil:
			return last, err
		case kept:
			last = found[0]
		default:
			high = found[0].Seq - 1
		}
	}
	return last, nil
}

// Rewind deletes all that follows a position of LastKept, even if it was final. It notes the locked payments among that as lost.
// Nobody is told before Adopt, since the other side of a fork may have them too.
func (w *Writer) Rewind(ctx context.Context, to chain.Position) error {
	p := &w.progress
	if to.Seq >= p.Head.Seq {
		return nil
	}
	return w.change(ctx, func(tx transaction) (err error) {
		if w.segments, err = loadSegments(ctx, tx); err != nil { // Some may have been dropped.
			return err
		}
		if err := watchAgain(ctx, tx, to.Seq); err != nil {
			return err
		}
		in := w.segments.of(to.Seq + 1)
		err = execAll(ctx, tx, []any{`INSERT INTO lost SELECT id, (SELECT chain_id FROM progress), time_ms, amount, payer, payee, reference, details FROM payments
				WHERE position >= $1 AND position < $2 AND outcome = 'paid' ON CONFLICT DO NOTHING`, int64(PositionOf(to.Seq+1, 0)), int64(PositionOf(p.Locked+1, 0))},
			[]any{"UPDATE messages SET state = 'cancelled' WHERE seq > $1 AND seq <= $2 AND type <> $3", to.Seq, p.Locked, api.WebhookRevoked},
			[]any{"UPDATE progress SET kept_seq = $1, swept = 0 WHERE kept_seq > $1", to.Seq + 1},
			[]any{"DELETE FROM totals WHERE account_key >= $1", in.key(0)},
			[]any{"UPDATE segments SET totalled = 0 WHERE number >= $1", in.number})
		if err == nil {
			err = reopenBooks(ctx, tx, PositionOf(to.Seq+1, 0))
		}
		if err != nil {
			return err
		}
		p.Locked, p.Final, p.Sealed = min(p.Locked, to.Seq), min(p.Final, to.Seq), min(p.Sealed, to.Seq)
		return w.revoke(ctx, tx, to)
	})
}

// Adopt makes the database hold the successor of its chain, and tells the endpoints of the lost payments. All that it holds is then final.
// Unless that ends with the base, the index lacks payments from before the successor, and says so.
func (w *Writer) Adopt(ctx context.Context, successor chain.Hash, base *chain.Header) error {
	return w.change(ctx, func(tx transaction) error {
		p := &w.progress
		ended := Ancestor{ChainID: p.ChainID, Seq: p.StoredSeq(base.Seq), Block: p.Origin().Block + base.Block, Time: api.TimeOf(base.Slot)}
		if p.Head.Seq > ended.Seq {
			return fmt.Errorf("partial block %d is beyond the base", p.Head.Seq)
		} else if p.Head.Seq < ended.Seq {
			p.beginAt(ended.Time + 1)
		}
		err := execAll(ctx, tx,
			[]any{"DELETE FROM lost WHERE EXISTS (SELECT 1 FROM payments p WHERE substr(p.id, 1, 12) = substr(lost.id, 1, 12) AND p.id = lost.id AND outcome = 'paid')"},
			[]any{"UPDATE requests SET due_ms = 0"},
			[]any{"UPDATE endpoints SET after_seq = $1 WHERE after_seq > $1 AND id NOT IN (SELECT endpoint FROM backlogs WHERE after_ms IS NOT NULL)", p.RunningSeq(ended.Seq)},
			[]any{"UPDATE progress SET chain_id = $1, endpoints_version = endpoints_version + 1", successor[:]})
		if err != nil {
			return err
		}
		p.ChainID, p.Lineage, p.Cursor, p.Epoch = successor, append(slices.Clone(p.Lineage), ended), "", 0
		p.Head, p.Locked, p.Final, p.FinalTime = chain.Position{Seq: ended.Seq, Block: ended.Block, Hash: successor}, ended.Seq, ended.Seq, ended.Time
		p.Sealed, p.SealedTime = p.Final, p.FinalTime // The successor's genesis fixes all of that.
		if err := p.saveNumbering(ctx, tx); err != nil {
			return err
		}
		return w.outbox.announceLost(ctx, tx, ended, &p.messages)
	})
}

// execAll runs statements, each of which is its text and then its arguments.
func execAll(ctx context.Context, tx transaction, statements ...[]any) error {
	for _, s := range statements {
		if _, err := tx.ExecContext(ctx, s[0].(string), s[1:]...); err != nil {
			return err
		}
	}
	return nil
}

// Lost returns what the legs need of a payment that was paid in an ancestor and is not kept, or ErrNotFound.
func (v *View) Lost(ctx context.Context, id chain.ID) (chain.Receipt, error) {
	return first(collect(ctx, v.tx, func(r *chain.Receipt) []any {
		return []any{bytesInto(r.Payer[:]), bytesInto(r.Payee[:]), amountInto{&r.Amount}, detailsInto{&r.Details}}
	}, "SELECT payer, payee, amount, details FROM lost WHERE id = $1", id[:]))
}
