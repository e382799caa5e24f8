package rpc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"kestrel/internal/wait"
)

const (
	// The budget for unread answers is short if less than a sixteenth is free. It is looked at every reclaimInterval.
	reclaimInterval = 250 * time.Millisecond
	// shortLooks in a row make a shortage. A large event that goes to many clients is soon read.
	shortLooks = 4
)

// reclaimBacklogs keeps some of the budget for unread answers free, until the context ends. A threshold
// alone cannot: what a source has been given stays held, and calls that were let in together overshoot it.
func (l *lobby) reclaimBacklogs(ctx context.Context) {
	for short := 0; wait.For(ctx, reclaimInterval); {
		lacking := l.backlogs.Used() - (l.backlogs.Limit - l.backlogs.Limit/16)
		if short++; lacking <= 0 {
			short = 0
		} else if short >= shortLooks {
			l.reclaim(lacking + l.backlogs.Limit/16)
		}
	}
}

// A holding is what one source's connections have left unread.
type holding struct {
	bytes int64
	// debtors has the furthest behind first.
	debtors []debtor
}

type debtor struct {
	connection *caller
	bytes      int64
}

// reclaim closes connections until so many bytes will be free. Each is the furthest behind of the source that holds most.
// It spares those with under a 64th of the budget, who may only be slow.
func (l *lobby) reclaim(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	holdings := slices.DeleteFunc(l.holdings(), func(h *holding) bool { return h.bytes <= l.backlogs.Limit/64 })
	for bytes > 0 && len(holdings) > 0 {
		largest := slices.MaxFunc(holdings, func(a, b *holding) int { return cmp.Compare(a.bytes, b.bytes) })
		if largest.bytes <= l.backlogs.Limit/64 {
			return
		}
		worst := largest.debtors[0]
		l.evict(worst.connection)
		largest.debtors, largest.bytes, bytes = largest.debtors[1:], largest.bytes-worst.bytes, bytes-worst.bytes
	}
}

// holdings needs the lock held.
func (l *lobby) holdings() []*holding {
	bySource := map[*source]*holding{}
	for _, connection := range l.callers {
		c := connection.serving.Load()
		if c == nil || c.backlogs.Used() == 0 {
			continue
		}
		h := cmp.Or(bySource[c.source], new(holding))
		held := debtor{connection, c.backlogs.Used()}
		bySource[c.source], h.bytes, h.debtors = h, h.bytes+held.bytes, append(h.debtors, held)
	}
	for _, h := range bySource {
		slices.SortFunc(h.debtors, func(a, b debtor) int { return cmp.Compare(b.bytes, a.bytes) })
	}
	return slices.Collect(maps.Values(bySource))
}
