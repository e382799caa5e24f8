package database

import (
	"context"

	"kestrel/api"
)

// EventSealed tells a Writer that a final position is proven to be sealed. No node sends it, and it has no cursor.
const EventSealed api.EventType = "sealed"

func (w *Writer) seal(ctx context.Context, tx transaction, seq uint64) error {
	p := &w.progress
	p.Sealed = max(p.Sealed, min(seq, p.Final))
	return tx.QueryRowContext(ctx, "SELECT COALESCE(MAX(time_ms), $2) FROM partials WHERE seq = $1", p.Sealed, int64(p.SealedTime)).Scan(&p.SealedTime)
}

// OnlySealed makes the view count no more as final than is sealed, so that every expiry in it rests on a seal too.
// Other views call sealed payments final, since clients of the previous release know no such level.
func (v *View) OnlySealed() { v.Final, v.FinalTime, v.onlySealed = v.Sealed, v.SealedTime, true }
