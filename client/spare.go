package client

import (
	"context"
	"sync"
	"sync/atomic"

	"kestrel/api"
)

type spareKey struct{}

// asSpare returns a context for work that the client can do without. The connections that it opens give way to others of the same token.
func asSpare(ctx context.Context, spare bool) context.Context {
	return context.WithValue(ctx, spareKey{}, spare)
}

func isSpare(ctx context.Context) bool { return ctx.Value(spareKey{}) == true }

// A place is a link's standing among the connections of its token.
type place struct {
	// needed is set for good once work that is not spare has used the link.
	needed atomic.Bool
	mu     sync.Mutex // keeps the news in order
	spare  bool       // as the node was last told
}

// useFor returns the link. Once work that is not spare has used it, it no longer gives way.
func (l *link) useFor(ctx context.Context) *link {
	if !l.place.needed.Load() && !isSpare(ctx) {
		l.place.needed.Store(true)
		l.tellPlace()
	}
	return l
}

// offerPlace makes the shared link to a node spare, unless it has been needed. So a program that only follows holds one place.
func (p *pool) offerPlace(node int) {
	p.mu.Lock()
	l := p.links[node]
	p.mu.Unlock()
	if l != nil {
		l.tellPlace()
	}
}

func (l *link) tellPlace() {
	l.place.mu.Lock()
	defer l.place.mu.Unlock()
	if spare := !l.place.needed.Load(); spare != l.place.spare {
		l.place.spare = spare
		l.Go(api.MethodSpare, api.SpareParams{Spare: spare}, func([]byte, error) {})
	}
}
