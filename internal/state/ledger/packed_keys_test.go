package ledger_test

import (
	"fmt"
	"math"
	"reflect"
	"runtime"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

var asCard = chain.Grant{Rights: chain.MayPay, Expires: 2_000_000_000, MaxPayment: 50 * chain.Unit, Budget: 150 * chain.Unit, Period: 86_400}

func (k *keyTale) stored() uint64 { return k.ledger.Standing(k.ledger.Base(), holder).Stored }

func TestAHundredMillionCardsFitInTheDefaultLimit(t *testing.T) {
	k := newKeyTale(t)
	k.authorize(holder, phone, asCard)
	if k.stored() != 82 || !k.canPay(phone) || k.stored() != 82 {
		t.Errorf("a card takes %d bytes", k.stored())
	}
	k.authorize(holder, newPhone, chain.Grant{Rights: chain.MayPay, Budget: 1_000_000 * chain.Unit, Period: chain.Monthly})
	k.revoke(holder, phone)
	if k.canPay(phone) || !k.canPay(newPhone) || 100_000_000*k.stored() > chain.DefaultRecordLimit.Bytes() {
		t.Errorf("its replacement takes %d bytes, or the wrong card pays", k.stored())
	}
}

func TestACardOfVersion4KeepsItsSpendingWhenItIsPacked(t *testing.T) {
	k, twice := newKeyTale(t), chain.Grant{Rights: chain.MayPay, Budget: 2}
	k.version = 4
	k.authorize(holder, phone, twice)
	if k.version = 5; !k.canPay(phone) || k.stored() != 377 {
		t.Fatalf("after the switch it takes %d bytes, or cannot pay", k.stored())
	}
	if k.authorize(holder, phone, twice); k.stored() != 73 || !k.canPay(phone) || k.canPay(phone) {
		t.Errorf("packed it takes %d bytes, or has not just 1 left", k.stored())
	}
}

func TestAFullLedgerStopsNeitherATapNorARevocation(t *testing.T) {
	k := newKeyTale(t)
	k.ledger = ledger.New(opening(2), &chain.Governance{RecordLimit: 200})
	k.authorize(holder, phone, chain.Grant{Rights: chain.MayPay, Budget: 255})
	k.authorize(holder, newPhone, asManager)
	if k.try(holder, chain.KeyChange{Action: chain.AuthorizeKey, Key: gym, Grant: asPayer}) {
		t.Fatal("the ledger is not full")
	}
	k.revoke(newPhone, newPhone)
	filler, _ := chain.Purchase{Payer: bankers.Account, Payee: bankers.Account}.WithKeyChange(chain.KeyChange{Action: chain.AuthorizeKey, Key: gym, Grant: asOwner})
	if !k.paid(bankers.Account, filler) || k.try(holder, chain.KeyChange{Action: chain.AuthorizeKey, Key: gym, Grant: asPayer}) || !k.canPay(phone) {
		t.Fatal("the ledger is not full again, or the card cannot pay")
	}
	k.revoke(holder, thief)
	if k.revoke(holder, phone); k.canPay(phone) {
		t.Error("the card still pays")
	}
}

// drawForCards keeps an account near the edge of what can be packed.
func (m *model) drawForCards(t *rapid.T) chain.Payment {
	cards := rapid.Map(rapid.IntRange(3, 8), address)
	amounts := rapid.SampledFrom([]chain.Amount{0, 3, 255, 256, 1 << 32, math.MaxUint64})
	p := chain.Payment{Purchase: chain.Purchase{Payer: holder, Payee: holder, Expiry: m.slot.Second() + 5, Salt: chain.Salt{1, rapid.Byte().Draw(t, "salt")}}}
	change := chain.KeyChange{Action: chain.AuthorizeKey, Version: m.keyring(holder).Version, Key: cards.Draw(t, "card")}
	change.Grant = chain.Grant{Rights: chain.MayPay, MaxPayment: amounts.Draw(t, "most"), Budget: amounts.Draw(t, "budget")}
	if change.Grant.Budget != 0 {
		change.Grant.Period = rapid.SampledFrom([]chain.Period{0, 3, chain.Monthly}).Draw(t, "period")
	}
	switch rapid.SampledFrom([]string{"tap", "add", "revoke", "tap", "add", "resign", "manager", "mandate", "guardian"}).Draw(t, "way") {
	case "tap":
		p.Payee, p.Amount, p.Signer = bankers.Account, 2, change.Key
	case "revoke":
		change.Action = chain.RevokeKey
	case "resign":
		change.Action, p.Signer = chain.RevokeKey, change.Key
	case "manager":
		change.Grant = asManager
	case "mandate":
		change.Grant.Payees = []chain.Address{bankers.Account}
	case "guardian":
		change.Action, change.Guardian = chain.SetGuardian, rapid.SampledFrom([]chain.Guardian{{}, {}, bankers}).Draw(t, "guardian")
	}
	if p.Amount == 0 {
		p.Purchase, _ = p.WithKeyChange(change)
	}
	p.ID = p.Purchase.ID(p.Chain)
	return p
}

// proveKeys reads and proves each record of an account's keys, whatever form they have.
func (w *twins) proveKeys(t *rapid.T) {
	names := []chain.RecordKey{chain.PackedKey(holder), chain.KeyringKey(holder), chain.GuardianOrigin(holder, bankers)}
	for i := 3; i <= 8; i++ {
		names = append(names, chain.GrantKey(holder, address(i)), chain.KeyOrigin(holder, address(i)))
	}
	w.compareRoots(t)
	_, state := w.ledger.Root(chain.Hash{})
	for _, name := range names {
		want, exists := w.models[0].Record(name, w.models[0].slot)
		read, _ := w.ledger.Record(w.layers[0], name)
		proof, proven := w.ledger.ProveRecord(name)
		if got, _ := proof.Path.Verify(&state, name); proven != exists || !reflect.DeepEqual(got, want) || !reflect.DeepEqual(read, want) {
			t.Fatalf("the record is %v, and by its proof %v, want %v", read, got, want)
		}
	}
}

func TestPackedKeysAgreeWithTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTwins(opening(2), rapid.SampledFrom([]chain.Amount{0, 60}).Draw(t, "reserve"), 0, rapid.SampledFrom([]uint64{0, 17 << 27, 1 << 32}).Draw(t, "crowding"))
		w.models[0].version = rapid.SampledFrom([]chain.Protocol{5, 4, 3}).Draw(t, "version")
		execute := func(t *rapid.T) {
			m := w.next(rapid.SampledFrom([]chain.Slot{1, 7}).Draw(t, "slots"))
			if m.seq > 1 {
				m.version = min(m.version+1, chain.LatestProtocol)
			}
			w.run(t, m, rapid.IntRange(1, 6).Draw(t, "payments"), func() chain.Payment { return m.drawForCards(t) })
		}
		t.Repeat(map[string]func(*rapid.T){
			"execute": execute, "execute more": execute, "undo": w.undo, "finalize": w.finalize, "prove": w.proveKeys,
			"restore": func(t *rapid.T) { w.restoreAfter(t, func() {}) }, "": func(t *rapid.T) { w.compareLayers(t) },
		})
	})
}

// BenchmarkCards gives each of 4 million accounts a card, and taps them at random. Run it with -benchtime 1x. It needs about 6 GB.
func BenchmarkCards(b *testing.B) {
	const cards, perPartial, perBlock = 4_000_000, 10_000, 50_000
	for _, version := range []chain.Protocol{4, 5} {
		b.Run(fmt.Sprint("version ", version), func(b *testing.B) {
			r, issued := newRig(b, cards), 0
			r.committee = &chain.Committee{Protocol: version}
			withoutReplay := func() int {
				defer runtime.KeepAlive(r)
				for range 30 {
					r.block(0, nil)
				}
				return liveBytes()
			}
			r.measure("plain", 20, perPartial, r.purchase)
			before := withoutReplay()
			r.measure("issuing", cards/perBlock, perPartial, func() chain.Purchase {
				account := laterAddress(issued)
				issued++
				p, _ := chain.Purchase{Payer: account, Payee: account, Expiry: r.slot.Second() + 10}.WithKeyChange(chain.KeyChange{Action: chain.AuthorizeKey, Key: phone, Grant: asCard})
				return p
			})
			b.ReportMetric(float64(r.Standing(r.head, laterAddress(0)).Stored), "counted-B/card")
			b.ReportMetric(float64(withoutReplay()-before)/cards, "B/card")
			r.signer = phone
			r.measure("taps", 2*cards/perBlock, perPartial, r.purchase)
			b.ReportMetric(float64(withoutReplay()-before)/cards, "B/tapped-card")
		})
	}
}
