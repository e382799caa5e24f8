package backfill

import (
	"context"
	"maps"
	"time"

	"kestrel/internal/state/replica"
)

const (
	// readBackSpan is the most partial blocks that one answer vouches for. It is about three times what a validator prunes at once.
	readBackSpan = 1024
	// readBackLifetime is how long a reading counts. A validator's questions move past a span in less, so each row is read about once.
	readBackLifetime = 3 * time.Minute
	// readBackPatience bounds the reading of one span. The next question carries on from there.
	readBackPatience = 5 * time.Second
)

// A readBack has an archive read from its disk what it is about to vouch for, since its latest scrub may be days old.
// All who ask share the readings, which are made one at a time.
type readBack struct {
	replica *replica.Reader
	// turn guards the rest.
	turn    chan struct{}
	readAt  map[readUnit]time.Time
	sweptAt time.Time
}

type readUnit struct {
	seq    uint64
	bodies bool
}

func newReadBack(r *replica.Reader) *readBack {
	return &readBack{replica: r, turn: make(chan struct{}, 1), readAt: map[readUnit]time.Time{}}
}

// confirm cuts what is held down to what has lately been read, from the seqs that were asked about on.
func (r *readBack) confirm(ctx context.Context, asked, held replica.Archived) replica.Archived {
	return replica.Archived{
		Blocks: r.soundUntil(ctx, readUnit{seq: asked.Blocks}, held.Blocks),
		Bodies: r.soundUntil(ctx, readUnit{seq: asked.Bodies, bodies: true}, held.Bodies),
	}
}

func (r *readBack) soundUntil(ctx context.Context, unit readUnit, end uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, readBackPatience)
	defer cancel()
	for left := min(end-unit.seq, readBackSpan); left > 0 && r.isSound(ctx, unit); left-- {
		unit.seq++
	}
	return unit.seq
}

func (r *readBack) isSound(ctx context.Context, unit readUnit) bool {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return false
	}
	if time.Since(r.sweptAt) >= readBackLifetime {
		maps.DeleteFunc(r.readAt, func(_ readUnit, at time.Time) bool { return time.Since(at) >= readBackLifetime })
		r.sweptAt = time.Now()
	}
	if time.Since(r.readAt[unit]) >= readBackLifetime {
		if !r.replica.History.Reread(unit.seq, unit.bodies) {
			return false
		}
		r.readAt[unit] = time.Now()
	}
	return true
}
