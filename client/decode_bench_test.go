package client_test

import (
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// A processor that follows its fee account decodes every payment of the chain.
func BenchmarkDecodeReceipts(b *testing.B) {
	for name, sale := range map[string]chain.Sale{"plain": {}, "fee": {Parts: []chain.Part{{Payee: chain.Address{2}, Amount: 1}}}} {
		b.Run(name, func(b *testing.B) {
			p, _ := chain.Purchase{Payee: chain.Address{1}, Amount: 100, Reference: "order 7"}.WithSale(sale)
			text, _ := json.Marshal(slices.Repeat([]api.Receipt{{Receipt: chain.Receipt{Purchase: p, Outcome: chain.Paid}}}, 1000))
			for b.Loop() {
				if err := client.Decode(text, new([]api.Receipt)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
