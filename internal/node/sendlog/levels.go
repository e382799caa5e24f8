package sendlog

import (
	"context"
	"sync"

	"kestrel/api"
	"kestrel/chain"
)

// A Chain is a node's, as the log needs it.
type Chain interface {
	Tip(chain.Level) *chain.Header
	// Changed is closed at the next change of any tip.
	Changed() <-chan struct{}
}

// Follow notes when the chain reaches each level, until the context ends.
func (l *Log) Follow(ctx context.Context, c Chain) {
	for first := true; ; first = false {
		changed, now := c.Changed(), l.Now()
		if first {
			now = 0 // What the node had when it started has no time.
		}
		for level := chain.Provisional; level <= chain.Final; level++ {
			l.levels.move(level, c.Tip(level).Seq, now)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// levels has the times of the latest partial blocks.
type levels struct {
	size int

	mu   sync.Mutex
	tips [chain.Final + 1]uint64
	// times is by level, and then by seq modulo size.
	times [chain.Final + 1][]api.Timestamp
}

// move takes a level's tip, which falls at a revocation.
func (l *levels) move(level chain.Level, tip uint64, now api.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.times[level] == nil {
		l.times[level] = make([]api.Timestamp, l.size)
	}
	low, high := min(l.tips[level], tip), max(l.tips[level], tip)
	if tip < l.tips[level] {
		now = 0
	}
	for n := range min(high-low, uint64(l.size)) {
		l.times[level][(high-n)%uint64(l.size)] = now
	}
	l.tips[level] = tip
}

func (l *levels) reached(seq uint64) (provisional, locked, final api.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := func(level chain.Level) api.Timestamp {
		if seq == 0 || seq > l.tips[level] || l.tips[level]-seq >= uint64(l.size) {
			return 0
		}
		return l.times[level][seq%uint64(l.size)]
	}
	return at(chain.Provisional), at(chain.Locked), at(chain.Final)
}
