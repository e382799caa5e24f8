package ledger_test

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
)

// Among all kinds of payment an admission is seldom followed by its use. Here a few accounts do little else, while days pass.
func TestHomesAgreeWithTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTwins(opening(4).WithSmallSections(), rapid.SampledFrom([]chain.Amount{0, 20}).Draw(t, "reserve"), 1, rapid.SampledFrom([]uint64{0, 1 << 32}).Draw(t, "crowding"))
		w.models[0].version = chain.LatestProtocol
		execute := func(t *rapid.T) {
			m := w.next(rapid.SampledFrom([]chain.Slot{1, 1, 1, 2*chain.AdmissionSeconds - 2}).Draw(t, "slots"))
			w.run(t, m, rapid.IntRange(1, 20).Draw(t, "payments"), func() chain.Payment {
				account := rapid.Map(rapid.SampledFrom([]int{1, 2, 3, 1, 2, 0, 5}), addressOf)
				p := chain.Purchase{Payer: account.Draw(t, "payer"), Payee: account.Draw(t, "payee"), Expiry: m.slot.Second() + 9, Salt: chain.Salt{0, rapid.Byte().Draw(t, "salt")}}
				if change := rapid.SampledFrom([]func(chain.Purchase) (chain.Purchase, error){
					chain.Purchase.AdmittingToHome, chain.Purchase.SettingHome, chain.Purchase.AdmittingToHome, chain.Purchase.SettingHome, chain.Purchase.RemovingFromHome, nil,
				}).Draw(t, "change"); change == nil {
					p.Amount = 1
				} else {
					valid, _ := change(chain.Purchase{Payee: chain.Address{1}})
					p.Details = valid.Details
				}
				return chain.Payment{Purchase: p, ID: p.ID(chain.Hash{})}
			})
		}
		t.Repeat(map[string]func(*rapid.T){
			"execute": execute, "execute more": execute, "undo": w.undo, "finalize": w.finalize,
			"": func(t *rapid.T) {
				if w.compareRoots(t); !maps.Equal(maps.Collect(w.ledger.Homes), maps.Collect(w.homesAt(w.layers[0]))) {
					t.Fatal("a node that loads this ledger would find other homes")
				}
			},
		})
	})
}
