package load

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
)

// signingLoad has accounts of which those from 100 to 149, and so on in each hundred, are cards.
func signingLoad(accounts int) *Load {
	l := &Load{config: Config{KeyMix: 50}, network: &chain.Network{Committee: &chain.Committee{Protocol: chain.LatestProtocol}}}
	l.makeSigners(accounts)
	l.start.Store(new(time.Now()))
	return l
}

func TestANodeTakesEveryKindOfQuickSignature(t *testing.T) {
	l := signingLoad(180)
	for payer := range uint32(250) {
		for _, added := range []bool{false, true} {
			order := Order{Number: uint64(payer), Payer: payer, Payee: 249 - payer, Amount: 5}
			order.ByAddedKey = added
			signed := l.signTerms(&order, 0)
			got, err := chain.Decode[chain.SubBlock]((&chain.SubBlock{Payments: []chain.Payment{signed}}).Append(nil))
			if err != nil {
				t.Fatal(err)
			}
			var signer chain.Address
			if added {
				signer = chain.NewKey(l.added.seed(int(payer))).Account()
			}
			if p, mix := &got.Payments[0], l.config.KeyMix; !p.Verify() || p.ID != signed.ID || p.Signer != signer || p.Payer != mix.Address(int(payer)) || p.Payee != mix.Address(int(249-payer)) {
				t.Fatalf("account %d, with an added key %t, signed %+v", payer, added, p)
			}
		}
	}
}

func TestEveryKeyThatAScheduleNamesIsDerivedBeforeItsStart(t *testing.T) {
	shape := Shape{Validators: 3, Accounts: 3000, Balance: 1000 * chain.Unit}
	schedule := Mix(1, 500, time.Second, shape).WithRetail(1, shape)
	l := signingLoad(shape.Accounts)
	l.survey = schedule.survey(shape)
	l.deriveKeys(t.Context())
	for row := range schedule.Rows {
		for _, account := range []uint32{row.Payer, row.Payee} {
			if int(account) < shape.Accounts && !l.quick.publicKeys.has(int(account)) && !l.cards.publicKeys.has(int(account)) {
				t.Fatalf("account %d has no key yet", account)
			}
		}
		if row.ByAddedKey && !l.added.publicKeys.has(int(row.Payer)) {
			t.Fatalf("account %d has no added key yet", row.Payer)
		}
	}
}

// BenchmarkSigning is of keys and nonces that have been used before.
func BenchmarkSigning(b *testing.B) {
	l := signingLoad(200)
	for name, order := range map[string]Order{"plain": {Payer: 1}, "added key": {Payer: 2}, "card": {Payer: 100}} {
		order.ByAddedKey = order.Payer == 2
		sign := func() { order.Number++; l.signTerms(&order, 0) }
		b.Run(name, func(b *testing.B) {
			for range 400_000 {
				sign()
			}
			for b.Loop() {
				sign()
			}
		})
	}
	b.Run("deriving a key", func(b *testing.B) {
		for b.Loop() {
			devnet.AccountKey(1)
		}
	})
}
