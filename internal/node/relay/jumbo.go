package relay

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel/internal/protocol/tree"
	"kestrel/internal/transport"
	"kestrel/internal/transport/datagram"
)

// jumboRest is how long new links keep to small packets, once jumbo frames are in doubt.
const jumboRest = 10 * time.Minute

// A jumboPolicy decides whether a link may use jumbo frames. A path that drops them in silence stalls at a long
// TLS certificate or at the first large partial block. So they are blamed for a connection without an answer, and for a stream that ends in silence.
type jumboPolicy struct{ smallUntil atomic.Int64 }

func (p *jumboPolicy) allow(ctx context.Context, now time.Duration) context.Context {
	if now < time.Duration(p.smallUntil.Load()) {
		return ctx
	}
	return transport.WithJumbo(ctx)
}

func (p *jumboPolicy) doubt(now time.Duration) { p.smallUntil.Store(int64(now + jumboRest)) }

// A jumboWitness notes what one link shows of its path.
type jumboWitness struct {
	heardAt atomic.Int64
	// passed says that a message has come which filled a jumbo frame.
	passed atomic.Bool
}

func (w *jumboWitness) hear(now time.Duration, size int) {
	if w.heardAt.Store(int64(now)); size >= 2*datagram.JumboMTU {
		w.passed.Store(true)
	}
}

// accuses reports whether jumbo frames may be why the link has ended now. A path that has carried them gets the benefit of the doubt: the next link will tell.
func (w *jumboWitness) accuses(now time.Duration) bool {
	return !w.passed.Load() && now-time.Duration(w.heardAt.Load()) > tree.Heartbeat
}
