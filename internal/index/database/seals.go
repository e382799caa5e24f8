package database

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
)

// EventSealed tells a Writer that a final position is proven to be sealed. No node sends it, and it has no cursor.
const EventSealed api.EventType = "sealed"

func (w *Writer) seal(ctx context.Context, tx transaction, seq uint64) error {
	p := &w.progress
	p.Sealed = max(p.Sealed, min(seq, p.Final))
	return tx.QueryRowContext(ctx, "SELECT COALESCE(MAX(time_ms), $2) FROM partials WHERE seq = $1", p.Sealed, int64(p.SealedTime)).Scan(&p.SealedTime)
}

// UnsealedUpTo returns the latest stored partial block up to a seq, by the present chain's own count, if that is final and not known to be sealed.
// It finds none if the database fails.
func (db *DB) UnsealedUpTo(ctx context.Context, seq uint64) (at chain.Position, found bool) {
	p, err := db.Progress(ctx)
	if err != nil {
		return at, false
	}
	origin := p.Origin()
	err = db.reads.QueryRowContext(ctx, "SELECT seq, block, part, hash FROM partials WHERE seq > $1 AND seq <= $2 ORDER BY seq DESC LIMIT 1",
		max(p.Sealed, origin.Seq), min(p.StoredSeq(seq), p.Final)).Scan(&at.Seq, &at.Block, &at.Part, bytesInto(at.Hash[:]))
	at.Seq, at.Block = p.OwnSeq(at.Seq), at.Block-origin.Block
	return at, err == nil
}

// OnlySealed makes the view count no more as final than is sealed, so that every expiry in it rests on a seal too.
// Other views call sealed payments final.
func (v *View) OnlySealed() { v.Final, v.FinalTime, v.onlySealed = v.Sealed, v.SealedTime, true }
