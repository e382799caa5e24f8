package index_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/wait"
)

// A farConn delivers each write so much later, in order.
type farConn struct {
	net.Conn
	ctx   context.Context
	delay time.Duration
	// written is closed once the latest write has been delivered.
	written chan struct{}
}

func (c *farConn) Write(data []byte) (int, error) {
	before, written, data := c.written, make(chan struct{}), slices.Clone(data)
	c.written = written
	go func() {
		defer close(written)
		if wait.For(c.ctx, c.delay); before != nil {
			<-before
		}
		_, _ = c.Conn.Write(data)
	}()
	return len(data), nil
}

func TestAnIndexFarFromItsNodeStaysCurrent(t *testing.T) {
	for _, roundTrip := range []time.Duration{280 * time.Millisecond, 470 * time.Millisecond} {
		expectCurrentAt(t, roundTrip)
	}
}

func expectCurrentAt(t *testing.T, roundTrip time.Duration) {
	memnet.Run(t, roundTrip.String(), func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize(f.Purchase(0, 1, 1))
		s := f.start(func(c *index.Config) {
			c.Nodes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := f.memory.DialContext(ctx, network, address)
				return &farConn{Conn: conn, ctx: t.Context(), delay: roundTrip}, err
			}
		}).catchUp()
		if roundTrip > 400*time.Millisecond {
			time.Sleep(roundTrip) // It has only just measured that.
		}
		for range 50 {
			time.Sleep(20 * time.Millisecond)
			if asOf := get[api.PaymentPage](s, "/v1/payments?level=provisional").AsOf; asOf.Stale {
				t.Fatalf("it calls itself stale: %+v", asOf)
			}
		}
	})
}
