package rpc_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestAFloodOfProofsIsChargedForThem(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const calls, usualProof = 2000, 300 * time.Microsecond
		m := newMarket(t, chain.LatestProtocol, rpc.Limits{SourceRate: 1 << 30})
		m.node.Finalize()
		unsent := m.Purchase(0, 1, 1)
		for unsent.Expiry = m.Slot.Second() + 1; m.Slot.Second() < unsent.Expiry+3; {
			m.node.Finalize()
		}
		var answered sync.WaitGroup
		began := time.Now()
		for range calls {
			answered.Add(1)
			m.conn.Go(api.MethodAbsence, api.AbsenceParams{ID: m.ID(unsent)}, func(_ []byte, err error) {
				defer answered.Done()
				if err != nil {
					t.Error(err)
				}
			})
		}
		answered.Wait()
		// A read node has half of its processors for floods.
		if took, fair := time.Since(began), calls*usualProof*2/time.Duration(runtime.GOMAXPROCS(0)); took < fair/2 {
			t.Errorf("%d proofs took %v, and their share allows them in %v", calls, took, fair)
		}
	})
}
