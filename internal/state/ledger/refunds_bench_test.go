package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// BenchmarkRefunds executes, merges and hashes blocks of 1,500 refunds by 100 shops, or of as many plain payments. It reports the best block.
func BenchmarkRefunds(b *testing.B) {
	const blocks, each, shops = 6, 1500, 100
	for _, capped := range []bool{false, true} {
		trees, receipts := map[chain.RecordKey]*chain.Tallies{}, make([]chain.Receipt, blocks*each)
		for i := range receipts {
			shop, customer := 1+i%shops, 1+shops+i
			sale := payment(customer, shop, chain.Amount(1+i), 1010)
			terms := chain.Purchase{Payer: address(shop), Payee: address(customer), Amount: 1, Expiry: 1010, Reference: fmt.Sprint(i)}
			if key := chain.FirstRefundBook.RootKey(terms.Payer, sale.ID); capped {
				if trees[key] == nil {
					trees[key] = new(chain.Tallies)
				}
				terms, _ = (&chain.RefundEvidence{Original: sale, Path: trees[key].Path(sale.ID)}).Refund(terms, chain.FirstRefundBook)
				trees[key].Add(sale.ID, 1, terms.Reference)
			}
			receipts[i] = chain.Receipt{ID: terms.ID(chain.Hash{}), Purchase: terms}
		}
		b.Run(fmt.Sprint("capped=", capped), func(b *testing.B) {
			best := time.Hour
			for b.Loop() {
				l := ledger.New(opening(10_000), new(chain.Governance))
				for block := range slices.Chunk(receipts, each) {
					began := time.Now()
					l.Finalize(l.Execute(l.Base(), &chain.Committee{Protocol: chain.LatestProtocol}, now, block, nil))
					l.Root(chain.Hash{})
					if best = min(best, time.Since(began)); block[each-1].Outcome != chain.Paid {
						b.Fatal(block[each-1].Reason)
					}
				}
			}
			b.ReportMetric(float64(best.Nanoseconds())/each, "ns/payment")
		})
	}
}
