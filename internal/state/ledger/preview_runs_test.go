package ledger_test

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/kindtest"
)

// Each run is previewed three times at once, and the losers go on beside later executions and merges. The race detector is the judge of half of this.
func TestRunsThatArePreviewedAgainGiveTheSameLedger(t *testing.T) {
	const funded, payers = 40, 60
	random, w := rand.New(rand.NewPCG(1, 0)), newTwins(richOpening(funded), 3, 0, 1<<32)
	var stragglers sync.WaitGroup
	defer stragglers.Wait()
	w.ledger.Pipeline(func(n int, prepare func(int) func()) {
		for i := range n {
			results := make(chan func(), 3)
			for range cap(results) {
				stragglers.Go(func() { results <- prepare(i) })
			}
			(<-results)()
			if prepare(i) != nil {
				t.Error("a run was previewed after it had executed")
			}
		}
	})
	for range 6 {
		w.run(t, w.next(1), 700, func() chain.Payment {
			payer := address(1 + random.IntN(payers))
			if random.IntN(10) == 0 {
				return lockerPayment(kindtest.Lock, payer, payer, random.Uint64N(manyLockers), 0, 255, now+2)
			}
			p := chain.Purchase{Payer: payer, Payee: address(1 + random.IntN(payers)), Amount: 1 + chain.Amount(random.IntN(9)), Expiry: now.Second() + 10}
			copy(p.Salt[:], binary.BigEndian.AppendUint64([]byte(chain.RequestMark), random.Uint64()))
			return chain.Payment{Purchase: p, ID: p.ID(chain.Hash{})}
		})
		w.finalizeAt(len(w.layers) - 1)
		w.compareRoots(t)
	}
}
