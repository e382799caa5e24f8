package database

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

// BenchmarkApply writes partial blocks of 2,500 payments to SQLite, without and with one fee account in each payment.
func BenchmarkApply(b *testing.B) {
	for name, sale := range map[string]chain.Sale{"plain": {}, "fee": {Parts: []chain.Part{{Payee: chain.Address{19: 1}, Amount: 1}}}} {
		b.Run(name, func(b *testing.B) {
			db, err := Open(Config{Source: filepath.Join(b.TempDir(), "index.db")})
			check(b, err)
			defer db.Close()
			check(b, db.Migrate(b.Context()))
			w, err := db.NewWriter(b.Context(), chain.Hash{1}, Scope{})
			check(b, err)
			receipts := make([]api.Receipt, 2500)
			for seq := uint64(1); b.Loop(); seq++ {
				for i := range receipts {
					p := chain.Purchase{Amount: 100, Reference: fmt.Sprint(seq, "/", i), Expiry: chain.Expiry(seq / 10)}
					binary.BigEndian.PutUint64(p.Payer[:], rand.Uint64())
					binary.BigEndian.PutUint64(p.Payee[:], 1+rand.Uint64N(50_000))
					p, _ = p.WithSale(sale)
					receipts[i] = api.Receipt{Receipt: chain.Receipt{ID: p.ID(chain.Hash{1}), Purchase: p, Outcome: chain.Paid}, Seq: seq, Index: uint32(i)}
				}
				_, err = w.Apply(b.Context(), []api.Event{{Type: api.EventPartial, Position: chain.Position{Seq: seq}, Header: new(chain.Header), Receipts: receipts}})
				check(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(receipts)), "µs/payment")
		})
	}
}
