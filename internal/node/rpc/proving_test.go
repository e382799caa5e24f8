package rpc_test

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestAFloodOfProofsIsChargedForThem(t *testing.T) {
	const calls = 2000
	for seconds, each := range map[int]time.Duration{calls: 300 * time.Microsecond, 1: 40 * time.Microsecond} {
		memnet.Run(t, fmt.Sprint("about ", seconds, " seconds"), func(t *testing.T) {
			m := newMarket(t, chain.LatestProtocol, rpc.Limits{SourceRate: 1 << 30})
			m.node.Finalize()
			unsent, first := m.Purchase(0, 1, 1), m.Slot.Second()+1
			for m.Slot += chain.Slot(2 * seconds); m.Slot.Second() < first+chain.Expiry(seconds)+3; {
				m.node.Finalize()
			}
			var answered sync.WaitGroup
			began := time.Now()
			for i := range calls {
				answered.Add(1)
				unsent.Expiry = first + chain.Expiry(i%seconds)
				m.conn.Go(api.MethodAbsence, api.AbsenceParams{ID: m.ID(unsent)}, func(_ []byte, err error) {
					defer answered.Done()
					if err != nil {
						t.Error(err)
					}
				})
			}
			answered.Wait()
			// A read node has half of its processors for floods.
			if took, fair := time.Since(began), calls*each*2/time.Duration(runtime.GOMAXPROCS(0)); took < fair/2 {
				t.Errorf("%d proofs took %v, and their share allows them in %v", calls, took, fair)
			}
		})
	}
}

// Each call once had a goroutine of its own while it waited for the root, and a node has only 4,096 of those.
func TestACrowdWaitsForOneRootTogether(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const calls = 6000
		m := newMarket(t, chain.LatestProtocol, rpc.Limits{SourceRate: 1 << 30})
		m.node.Finalize()
		purchases := make([]chain.Purchase, calls)
		for i := range purchases {
			purchases[i] = m.Purchase(0, 1, 1)
			purchases[i].Expiry = m.Slot.Second() + 2
		}
		paid, expiry := purchases[:100], purchases[0].Expiry
		for m.node.Finalize(paid...); m.node.Tip(chain.Final).Slot.ClosedThrough() < expiry; {
			m.node.Finalize()
		}
		var proven, present atomic.Int64
		verify := func(*chain.Anchor, *chain.Network) (chain.Level, error) { return chain.Locked, nil }
		for i, p := range purchases {
			claim, _ := m.ID(p).Absence()
			m.conn.AskAbsence(m.ID(p), func(answer *api.Absence, err error) {
				if refusal, _ := errors.AsType[*api.Error](err); i < len(paid) && refusal != nil && refusal.Code == api.CodeNotFound {
					present.Add(1)
				} else if err == nil && answer.Proof.VerifyBy(m.node.Network(), claim, verify) == nil {
					proven.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		equal(t, proven.Load()+present.Load(), 0)
		for range 3 {
			m.node.Settle()
			m.node.Finalize()
			time.Sleep(10 * time.Millisecond)
		}
		equal(t, [2]int64{proven.Load(), present.Load()}, [2]int64{calls - 100, 100})
	})
}
