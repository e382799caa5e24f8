package ledger_test

import (
	"fmt"
	"runtime"
	"testing"

	"kestrel/chain"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// BenchmarkHolds times the ledger at 100,000 payments a second among 10 million accounts: without holds, with
// 10 million open, and after a million of those have expired in one second. Run it with -benchtime 1x. It needs about 8 GB.
func BenchmarkHolds(b *testing.B) {
	const perPartial, perBlock, holds, expiring = 10_000, 50_000, 10_000_000, 1_000_000
	r := newRig(b, 10_000_000)
	fee := []chain.Part{{Payee: laterAddress(1), Amount: 1}}
	selling := func(sale chain.Sale) func() chain.Purchase {
		return func() chain.Purchase {
			p := r.purchase()
			p.Reference = "order-0123456789"
			p, _ = p.WithSale(sale)
			return p
		}
	}
	r.measure("warming up", 20, perPartial, r.purchase)
	r.measure("plain", 20, perPartial, r.purchase)
	r.measure("with a fee", 20, perPartial, selling(chain.Sale{Parts: fee}))
	before, deadline := liveBytes(), r.slot.Second()+holds/perBlock/2+12
	for range expiring / perBlock {
		r.block(perPartial, selling(chain.Sale{Parts: fee, HoldUntil: deadline}))
	}
	r.measure("placing holds", (holds-expiring)/perBlock, perPartial, selling(chain.Sale{Parts: fee, HoldUntil: deadline + 86_400}))
	r.measure("plain, beside them", 20, perPartial, r.purchase)
	b.ReportMetric(float64(liveBytes()-before)/holds, "B/hold")
	r.slot = deadline.LastSlot()
	for _, payments := range []int{perPartial, perPartial / 4} {
		r.measure(fmt.Sprint(payments, " plain, while a million expire"), expiring/2/chain.SweptAfter(payments)/chain.PartialsPerBlock, payments, r.purchase)
	}
}
