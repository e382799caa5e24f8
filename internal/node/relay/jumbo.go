package relay

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel/internal/transport"
)

// jumboRest is how long new links keep to small packets, once jumbo frames are in doubt.
const jumboRest = 10 * time.Minute

// A jumboPolicy decides whether a link may use jumbo frames. A path that drops them in silence stalls at a long
// TLS certificate or at the first large partial block. So they are blamed for a connection without an answer, and for any end of a stream.
type jumboPolicy struct{ smallUntil atomic.Int64 }

func (p *jumboPolicy) allow(ctx context.Context, now time.Duration) context.Context {
	if now < time.Duration(p.smallUntil.Load()) {
		return ctx
	}
	return transport.WithJumbo(ctx)
}

func (p *jumboPolicy) doubt(now time.Duration) { p.smallUntil.Store(int64(now + jumboRest)) }
