package ledger_test

import (
	"math/rand/v2"
	"testing"

	"kestrel/chain"
	"kestrel/internal/node/parallel"
)

// A market draws sales that could nearly all take a shortcut, among so few accounts and requests that each obstacle is met in the same partial block and in earlier ones.
type market struct {
	*testing.T
	*rand.Rand
}

const marketAccounts = 40

func oneOf[T any](k market, choices ...T) T { return choices[k.IntN(len(choices))] }

func (k market) account() chain.Address { return address(1 + k.IntN(marketAccounts+2)) }

func (k market) must(p chain.Purchase, err error) chain.Payment {
	if err != nil {
		k.Fatal(err)
	}
	return chain.Payment{Purchase: p, ID: p.ID(chain.Hash{})}
}

func (k market) draw(m *model) chain.Payment {
	expiry := m.slot.Second()/4*4 + 6
	switch n := k.IntN(400); {
	case n < 2:
		return k.act(m, expiry)
	case n < 12:
		account := k.account()
		grant := chain.Grant{Rights: chain.MayPay, Budget: oneOf[chain.Amount](k, 0, 60, 300), MaxPayment: oneOf[chain.Amount](k, 0, 0, 20)}
		change := chain.KeyChange{Action: oneOf(k, chain.AuthorizeKey, chain.AuthorizeKey, chain.AuthorizeKey, chain.RevokeKey), Version: m.keyring(account).Version, Key: address(someAccounts), Grant: grant}
		return k.must(chain.Purchase{Payer: account, Payee: account, Expiry: expiry}.WithKeyChange(change))
	}
	p := k.must(k.sale(m, expiry))
	if k.IntN(3) == 0 {
		p.Signer = address(someAccounts)
	}
	return p
}

func (k market) sale(m *model, expiry chain.Expiry) (chain.Purchase, error) {
	number := k.Uint64N(1500)
	terms := market{k.T, rand.New(rand.NewPCG(number, uint64(expiry)))}
	request := chain.Request{Payee: terms.account(), Amount: oneOf[chain.Amount](terms, 10, 20, 25, 40, 90), Expiry: expiry, Salt: chain.Salt{1, 5: byte(number), byte(number >> 8)}}
	var parts []chain.Part
	for first, i := terms.IntN(marketAccounts), 0; i < oneOf(terms, 0, 1, 1, 2) && request.Amount > 20; i++ {
		if payee := address(1 + first + i); payee != request.Payee {
			parts = append(parts, chain.Part{Payee: payee, Amount: oneOf[chain.Amount](terms, 10, 10, 3)})
		}
	}
	if k.IntN(5) == 0 {
		plain := chain.Purchase{Payer: k.account(), Payee: request.Payee, Amount: request.Amount, Expiry: expiry, Salt: request.Salt}
		return plain.WithSale(chain.Sale{Parts: parts, Fence: oneOf(k, 0, 0, chain.NoFence)})
	}
	copy(request.Salt[:], chain.RequestMark)
	if request.Parts, request.Open = chain.ListParts(parts...), number%7 == 0; k.IntN(30) == 0 {
		return request.Cancellation(expiry, chain.Salt{2, byte(k.Uint32())})
	}
	attempt := chain.Attempt{Payer: oneOf(k, terms.account(), k.account()), Retry: k.Uint32N(3), Fence: oneOf(k, 0, 0, chain.NoFence, chain.NoFence, chain.Withdrawal)}
	if record, fenced := m.Record(request.FenceKey(attempt.Payer), m.slot); fenced && k.IntN(2) == 0 {
		attempt.Fence = chain.FenceIn(record)
	}
	if request.Open {
		attempt.Extra = oneOf[chain.Amount](k, 0, 10)
	}
	return request.Attempt(attempt)
}

func (k market) act(m *model, expiry chain.Expiry) chain.Payment {
	about := chain.Case{Account: address(1 + k.IntN(6)), Reference: "a"}
	change := oneOf[chain.Change](k, &chain.Freeze{Case: about, Receiving: k.IntN(2) == 0}, &chain.Unfreeze{Case: about}, &chain.SetUnit{Unit: oneOf[chain.Amount](k, 1, 10)})
	if len(m.Governance.Compliance) == 0 {
		change = &chain.SetCompliance{Keys: []chain.PublicKey{operator.Public()}}
	}
	state := m.Governance.For(change.Subject(), func(key chain.RecordKey) (chain.Record, bool) { return m.Record(key, m.slot) })
	act := &chain.Act{Version: state.Version(change.Subject()), Deadline: expiry, Change: change}
	act.Approve(operator)
	return *act.Payment(0, expiry)
}

func TestShortcutsGiveWhatTheModelDoes(t *testing.T) {
	for seed, reserve := range []chain.Amount{0, 0, 7, 20} {
		k, w := market{t, rand.New(rand.NewPCG(uint64(seed), 1))}, newTwins(opening(marketAccounts), reserve, 0, 0)
		w.ledger.Spread(parallel.For)
		w.models[0].guarded = now - chain.Slot(seed%2)*200
		for partial := range 16 {
			m := w.next(chain.Slot(1 + k.IntN(2)))
			w.run(t, m, 600, func() chain.Payment { return k.draw(m) })
			if w.compareLayers(t); partial%3 == 2 {
				w.finalizeAt(len(w.layers) - 2)
				w.compareRoots(t)
			}
		}
	}
}
