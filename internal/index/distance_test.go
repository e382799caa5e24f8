package index_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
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
		s := f.start(f.at(roundTrip)).catchUp()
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

func (f *fixture) at(roundTrip time.Duration) func(*index.Config) {
	return func(c *index.Config) {
		c.Nodes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := f.memory.DialContext(ctx, network, address)
			return &farConn{Conn: conn, ctx: f.t.Context(), delay: roundTrip}, err
		}
	}
}

func TestAFarIndexStaysCurrentOnSixtyCallsASecond(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node = f.Serve(f.node.Node, rpc.Limits{SourceRate: 60})
		f.node.Finalize(f.Purchase(0, 1, 1))
		s := f.start(following(f.node), f.at(440*time.Millisecond)).catchUp()
		var asking sync.WaitGroup
		var answered atomic.Int64
		stale := 0
		for i := range 400 {
			time.Sleep(25 * time.Millisecond)
			settled := i >= 200
			asking.Go(func() {
				if _, failure := try[api.Balance](s, "/v1/accounts/"+f.Address(1).String()+"/balance"); failure == nil && settled {
					answered.Add(1)
				}
			})
			if settled && get[api.PaymentPage](s, "/v1/payments?level=provisional").AsOf.Stale {
				stale++
			}
		}
		if asking.Wait(); stale > 0 || answered.Load() < 25 {
			t.Errorf("in the last 5 s it was stale %d times, and gave %d balances", stale, answered.Load())
		}
	})
}

func TestOneCallerCannotTakeAllBalances(t *testing.T) {
	for name, limits := range map[string]rpc.Limits{"of the index's limit": {}, "of a token's ration": {SourceRate: 60}} {
		memnet.Run(t, name, func(t *testing.T) {
			f := newFixture(t, "sqlite", memnet.New())
			f.node = f.Serve(f.node.Node, limits)
			f.node.Finalize(f.Purchase(0, 1, 1))
			s, path := f.start(following(f.node), f.at(440*time.Millisecond)).catchUp(), "/v1/accounts/"+f.Address(1).String()+"/balance"
			var asking sync.WaitGroup
			var strangers, refused atomic.Int64
			for i := range 2000 {
				asking.Go(func() {
					if _, failure := call[api.Balance](s, http.MethodGet, path, "", ""); failure == nil {
						strangers.Add(1)
					}
				})
				if time.Sleep(time.Millisecond); i >= 1000 && i%101 == 0 {
					asking.Go(func() {
						if _, failure := try[api.Balance](s, path); failure != nil {
							refused.Add(1)
						}
					})
				}
				time.Sleep(6 * time.Millisecond)
			}
			if asking.Wait(); refused.Load() > 0 || strangers.Load() > 16*50 {
				t.Errorf("the shop was refused %d of 10 balances, and the stranger got %d in 14 s", refused.Load(), strangers.Load())
			}
		})
	}
}
