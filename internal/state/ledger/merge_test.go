package ledger_test

import (
	"math/rand/v2"
	"sync"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/ledger"
)

func TestMergingQuicklyGivesTheSameRootAndImageFromAnyStep(t *testing.T) {
	var roots, images [4]chain.Hash
	for variant, slowSteps := range []int{1000, 0, 1, 3} {
		l, random := ledger.New(richOpening(1).WithSmallSections(), new(chain.Governance)), rand.New(rand.NewPCG(1, 2))
		l.Spread(parallel.For)
		var image *ledger.Image
		for block := range 3 {
			receipts := make([]chain.Receipt, 5000)
			for i := range receipts {
				p := lockerPayment(kindtest.Lock, address(1), address(1), uint64(block*len(receipts)+i), 200, 0, now)
				if i%10 > 0 {
					p.Details, p.Payee, p.Amount = chain.Purchase{}.Details, laterAddress(random.IntN(20_000)), 1
				}
				receipts[i] = p.Unexecuted()
			}
			image = l.Capture()
			closing := l.Execute(l.Base(), nil, now, receipts, nil)
			for step, done := 0, false; !done; step++ {
				if step < slowSteps {
					done = l.Merge(closing, new(sync.Mutex))
				} else {
					done = l.MergeQuickly(closing, new(sync.Mutex))
				}
			}
		}
		for range image.Manifest().Pieces {
			image.AppendNext(nil, new(sync.Mutex))
		}
		roots[variant], _ = l.Root(chain.Hash{})
		images[variant], _ = image.Manifest().Root(chain.Hash{})
		if l.Len() < 4*64*32 || roots[variant] != roots[0] || images[variant] != images[0] {
			t.Errorf("after %d slow steps, %d accounts have the root %v, and their image %v", slowSteps, l.Len(), roots[variant], images[variant])
		}
	}
}
