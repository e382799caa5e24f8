package client_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// payAll makes so many purchases at once, and returns their errors.
func (f *fixture) payAll(count int) error {
	var crowd sync.WaitGroup
	failures := make([]error, count)
	for i := range count {
		crowd.Go(func() { _, failures[i] = f.pay(f.prepare(1, 0), chain.Provisional) })
	}
	crowd.Wait()
	return errors.Join(failures...)
}

func TestACrowdTakesTurnsDuringAHaltAndIsPaidSoonAfterIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const purchases, halt = 300, 6 * time.Second
		f, began := start(t, 2), time.Now()
		var refused atomic.Int32
		for _, node := range f.Nodes {
			node.Intercept(func(p *chain.Payment, r reply) {
				if time.Since(began) > halt {
					f.Accept(p, r)
					return
				}
				refused.Add(1)
				r(api.Acceptance{}, api.Refusef(api.CodeCutOff, ""))
			})
		}
		f.Run()
		must(t, f.payAll(purchases))
		if late := time.Since(began) - halt; refused.Load() > 5*purchases || late > 700*time.Millisecond {
			t.Errorf("%d sends were refused, and the last was paid %v after the halt", refused.Load(), late)
		}
	})
}

func TestAClientReturnsToItsNearestNodeSoonAfterALongHalt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const halt = 17 * time.Second
		f, began := start(t, 2), time.Now()
		var nearest atomic.Int32
		for i, node := range f.Nodes {
			node.Intercept(func(p *chain.Payment, r reply) {
				if since := time.Since(began); since < halt || i == 0 && since < halt+time.Second {
					r(api.Acceptance{}, api.Refusef(api.CodeCutOff, ""))
					return
				} else if i == 0 {
					nearest.Add(1)
				}
				f.Accept(p, r)
			})
		}
		f.Run()
		var payers sync.WaitGroup
		for ; time.Since(began) < halt+5*time.Second; time.Sleep(250 * time.Millisecond) {
			payers.Go(func() { _ = f.payAll(1) }) // The first ones expire.
		}
		if payers.Wait(); nearest.Load() == 0 {
			t.Error("5 s after the halt it has paid nothing there")
		}
	})
}

// Those that wait for room first give up, so each in turn leaves the head of the line without having sent.
func TestThePurchasesInLineAreSentOnceThereIsRoomThoughItsHeadGivesUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const burst, stall = 600, 250 * time.Millisecond
		f, began := start(t, 1), time.Now()
		var early atomic.Int32
		f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
			if time.Since(began) < stall {
				early.Add(1)
			}
			time.AfterFunc(stall-time.Since(began), func() { f.Accept(p, r) })
		})
		f.Run()
		var crowd sync.WaitGroup
		impatient, cancel := context.WithTimeout(f.ctx, stall/2)
		defer cancel()
		for range burst {
			crowd.Go(func() { _, _ = f.Pay(impatient, f.AccountKeys[0], f.prepare(1, 0), chain.Provisional) })
		}
		time.Sleep(stall / 4)
		must(t, f.payAll(100))
		if crowd.Wait(); early.Load() >= burst || time.Since(began) > stall+500*time.Millisecond {
			t.Errorf("%d were sent during the stall, and the last was paid after %v", early.Load(), time.Since(began))
		}
	})
}

// A slowReader takes in about 400 KB a second, as a client that is short of processor time might.
type slowReader struct{ net.Conn }

func (c slowReader) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), 400)])
	time.Sleep(time.Millisecond)
	return n, err
}

func TestAConnectionThatKeepsAnsweringACrowdIsNotTakenForSilent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		var dials atomic.Int32
		var err error
		f.Client, err = client.Connect(f.ctx, client.Config{URLs: f.URLs(), NoHedging: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			conn, err := f.DialContext(ctx, network, address)
			return slowReader{conn}, err
		}})
		must(t, err)
		t.Cleanup(f.Client.Close)
		f.Run()
		if must(t, f.payAll(700)); dials.Load() != 1 {
			t.Errorf("the client connected %d times", dials.Load())
		}
	})
}

func TestACrowdIsPaidWithinTheRateOfOneAddress(t *testing.T) {
	if raceDetector {
		t.Skip("it allows too few goroutines")
	}
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{SourceRate: 5000})
		if failed, ok := f.payAll(10_000).(interface{ Unwrap() []error }); ok {
			t.Errorf("%d failed, such as with: %v", len(failed.Unwrap()), failed.Unwrap()[0])
		}
	})
}

func TestABurstIntoAFrozenNodeIsAllHedged(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
		f.Run()
		f.connectTo(cord.URL, f.Nodes[1].URL)
		must(t, f.payAll(10))
		cord.Cut()
		began := time.Now()
		if must(t, f.payAll(500)); time.Since(began) > time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}
