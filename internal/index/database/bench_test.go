package database

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

// BenchmarkApply writes partial blocks of 10,000 payments to uneven shops, without and with one fee account in each payment.
// KESTREL_BENCH_DATABASE may name an empty database in place of SQLite.
func BenchmarkApply(b *testing.B) {
	for name, sale := range map[string]chain.Sale{"plain": {}, "fee": {Parts: []chain.Part{{Payee: chain.Address{19: 1}, Amount: 1}}}} {
		b.Run(name, func(b *testing.B) {
			db, err := Open(Config{Source: cmp.Or(os.Getenv("KESTREL_BENCH_DATABASE"), filepath.Join(b.TempDir(), "index.db"))})
			check(b, err)
			defer db.Close()
			check(b, db.Migrate(b.Context()))
			w, err := db.NewWriter(b.Context(), chain.Hash{1}, Scope{})
			check(b, err)
			receipts := make([]api.Receipt, 10_000)
			for seq := w.Progress().Head.Seq + 1; b.Loop(); seq++ {
				b.StopTimer()
				for i := range receipts {
					p := chain.Purchase{Amount: 100, Reference: fmt.Sprint(seq, "/", i), Expiry: chain.Expiry(seq / 10)}
					binary.BigEndian.PutUint64(p.Payer[:], rand.Uint64())
					binary.BigEndian.PutUint64(p.Payee[:], uint64(math.Pow(50_000, rand.Float64())))
					p, _ = p.WithSale(sale)
					receipts[i] = api.Receipt{Receipt: chain.Receipt{ID: p.ID(chain.Hash{1}), Purchase: p, Outcome: chain.Paid}, Seq: seq, Index: uint32(i)}
				}
				b.StartTimer()
				_, err = w.Apply(b.Context(), []api.Event{{Type: api.EventPartial, Position: chain.Position{Seq: seq}, Header: new(chain.Header), Receipts: receipts}})
				check(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(receipts)), "µs/payment")
		})
	}
}
