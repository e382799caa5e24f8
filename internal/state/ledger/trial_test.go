package ledger_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/node/parallel"
)

// Each payment would be paid if it came first. Together they run every payer down to its reserves, over many runs of trials.
func TestTrialsOfBusyPayersHoldOnlyWhileTheirMoneyLasts(t *testing.T) {
	const funded, payers = 40, 60
	for seed, reserve := range []chain.Amount{0, 3, 7, 20} {
		random, w := rand.New(rand.NewPCG(uint64(seed), 0)), newTwins(opening(funded), reserve, 0, 1<<32)
		w.ledger.Spread(parallel.For)
		pay := func(payer, payee int, amount chain.Amount) chain.Payment {
			p := chain.Purchase{Payer: address(payer), Payee: address(payee), Amount: amount, Expiry: now.Second() + 10}
			copy(p.Salt[:], binary.BigEndian.AppendUint64([]byte(chain.RequestMark), random.Uint64()))
			return chain.Payment{Purchase: p, ID: p.ID(chain.Hash{})}
		}
		w.run(t, w.next(1), 40, func() chain.Payment { return pay(1+random.IntN(funded), 1+funded+random.IntN(payers-funded), 40) })
		w.run(t, w.next(1), 80, func() chain.Payment {
			owner := address(1 + random.IntN(payers))
			return lockerPayment(kindtest.Lock, owner, owner, random.Uint64N(manyLockers), 0, 255, now+2)
		})
		w.run(t, w.next(1), 4000, func() chain.Payment { return pay(1+random.IntN(payers), 1, 1+chain.Amount(random.IntN(3))) })
		w.compareLayers(t)
	}
}

// Many payments race to open the same accounts, also two at once, while the free ones run out.
func TestTrialsOpenEachAccountOnceAndInOrder(t *testing.T) {
	const funded, freeAccountsPerDay = 10, 30
	for seed := range uint64(8) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newTwins(richOpening(funded), 3, freeAccountsPerDay, 0)
		anyone := func() chain.Address { return address(1 + random.IntN(someAccounts)) }
		for range 2 {
			w.run(t, w.next(1), 200, func() chain.Payment {
				p := chain.Purchase{Payer: address(1 + random.IntN(2*funded)), Payee: anyone(), Amount: 1 + chain.Amount(random.IntN(8)), Expiry: now.Second() + 10}
				binary.BigEndian.PutUint64(p.Salt[:], random.Uint64())
				if sale, err := p.WithSale(chain.Sale{Parts: []chain.Part{{Payee: anyone(), Amount: 3}}}); err == nil && random.IntN(2) == 0 {
					p = sale
				}
				return chain.Payment{Purchase: p, ID: p.ID(chain.Hash{})}
			})
		}
		w.compareLayers(t)
		w.finalizeAt(len(w.layers) - 1)
		w.compareRoots(t)
	}
}
