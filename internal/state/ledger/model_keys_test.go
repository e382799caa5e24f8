package ledger_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// The first two accounts change their keys and guard each other. Their addresses are among those of the keys.
var (
	keyedAccounts = rapid.SampledFrom([]chain.Address{address(1), address(2)})
	someKeys      = rapid.SampledFrom([]chain.Address{address(3), address(4), address(1), address(2)})
)

func (m *model) keyring(account chain.Address) chain.Keyring {
	record, found := m.Record(chain.KeyringKey(account), m.slot)
	if !found {
		return chain.NewKeyring(account)
	}
	ring, _ := chain.ReadKeyring(record)
	return ring.At(m.slot.Second())
}

// drawSigned is draw, but also returns changes of keys, and has other keys sign than the first.
func (m *model) drawSigned(t *rapid.T) chain.Payment {
	p := m.draw(t)
	way := rapid.SampledFrom([]string{"first key", "change", "keyed account", "any key", "first key"}).Draw(t, "way")
	switch {
	case way == "first key" || p.Act != nil || p.Transfer != nil:
		return p
	case way == "change":
		p.Purchase = m.drawKeyChange(t, p.Expiry)
	case way == "keyed account" && p.Payer != p.Payee && !p.Details.OfRefund():
		p.Payer = keyedAccounts.Draw(t, "account")
	}
	ring := m.keyring(p.Payer)
	if p.Signer = rapid.SampledFrom(append(ring.Listed, ring.Root, ring.Root, someKeys.Draw(t, "stranger"))).Draw(t, "signer"); p.Signer == p.Payer {
		p.Signer = chain.Address{}
	}
	p.ID = p.Purchase.ID(p.Chain)
	return p
}

func (m *model) drawKeyChange(t *rapid.T, expiry chain.Expiry) chain.Purchase {
	account := keyedAccounts.Draw(t, "account")
	other := address(3 - int(numberOf(account)))
	change := chain.KeyChange{
		Action:   max(chain.AuthorizeKey, chain.KeyAction(rapid.IntRange(int(chain.AuthorizeKey)-1, int(chain.KeepOnlyKeys)).Draw(t, "action"))),
		Version:  m.keyring(account).Version - rapid.SampledFrom([]uint64{0, 0, 0, 0, 1}).Draw(t, "stale"),
		Key:      someKeys.Draw(t, "key"),
		Grant:    m.drawGrant(t),
		Guardian: rapid.SampledFrom([]chain.Guardian{{Account: other, DelaySeconds: 1}, {Account: other, DelaySeconds: 10}, {}}).Draw(t, "guardian"),
	}
	plain := chain.Purchase{Payer: account, Payee: account, Expiry: expiry}
	if change.Action == chain.KeepOnlyKeys {
		change.Keep = m.drawKept(t, account)
	} else if change.Action >= chain.StopAccount {
		plain.Payer = other
	}
	purchase, err := plain.WithKeyChange(change)
	if err != nil {
		t.Fatal(err)
	}
	return purchase
}

// drawKept names some keys as they are, and some as if they were owner keys.
func (m *model) drawKept(t *rapid.T, account chain.Address) (tags []chain.KeyTag) {
	for _, address := range rapid.SliceOfN(someKeys, 0, 3).Draw(t, "kept") {
		key := chain.RootKey(address)
		if record, listed := m.Record(chain.GrantKey(account, address), m.slot); listed && !seldom(t, "with another grant") {
			key, _ = chain.ReadAccountKey(record)
		}
		tags = append(tags, key.Tag())
	}
	return tags
}

func (m *model) drawGrant(t *rapid.T) chain.Grant {
	grant := chain.Grant{
		Rights:     rapid.SampledFrom([]chain.Rights{chain.MayPay | chain.MayCapture, chain.AllRights, chain.MayPay | chain.MayManage, chain.MayRefund | chain.MayGuard | chain.MayPayOut, chain.MayRefund, chain.MayRefund | chain.MayManage}).Draw(t, "rights"),
		Expires:    rapid.SampledFrom([]chain.Expiry{0, 0, m.slot.Second() + 5}).Draw(t, "expires"),
		MaxPayment: rapid.SampledFrom([]chain.Amount{0, 0, 10, 20}).Draw(t, "most"),
		Payees:     rapid.SampledFrom([][]chain.Address{nil, nil, {address(1)}, {address(1), address(2)}}).Draw(t, "payees"),
	}
	if grant.Rights&chain.MayManage == 0 && (grant.Rights != chain.MayRefund || rapid.Bool().Draw(t, "has a budget")) {
		grant.Budget = rapid.SampledFrom([]chain.Amount{5, 30}).Draw(t, "budget")
		grant.Period = rapid.SampledFrom([]chain.Period{3, 0, chain.Monthly}).Draw(t, "period")
	}
	return grant
}

func TestAKeyWithABudgetCannotTieUpItsAccountWithRecords(t *testing.T) {
	l, account := ledger.New(opening(2).Crowded(1<<32), &chain.Governance{Reserve: 10}), address(1)
	change := chain.KeyChange{Action: chain.AuthorizeKey, Key: address(3), Grant: chain.Grant{Rights: chain.MayPayOut, Budget: 50}}
	terms, _ := chain.Purchase{Payer: account, Payee: account, Expiry: 1010}.WithKeyChange(change)
	receipts := []chain.Receipt{{ID: terms.ID(chain.Hash{}), Purchase: terms}}
	for i := range byte(50) {
		terms, _ = (&chain.PayoutRow{Payout: chain.PayoutID{i}, Day: 1, Payer: account, Payee: address(2), Amount: 1}).Purchase(chain.PayoutPlan{}, 1010, chain.Salt{1})
		receipts = append(receipts, chain.Receipt{ID: terms.ID(chain.Hash{}), Purchase: terms, Signer: change.Key})
	}
	layer := l.Execute(l.Base(), &chain.Committee{Protocol: chain.LatestProtocol}, now, receipts, nil)
	if got := l.Standing(layer, account).Reserves; got != chain.MaxReservesByLimitedKey || receipts[50].Reason != chain.StorageReserve {
		t.Errorf("the account must keep %d reserves, and the last row is %v", got, receipts[50].Outcome)
	}
}

// reservesAfterMandate has a mandate's payee place a hold for each number, and capture that in so many steps.
func reservesAfterMandate(version chain.Protocol, steps []int) uint32 {
	var s story
	customer, gym := address(1), address(2)
	s.change(customer, customer, chain.KeyChange{Action: chain.AuthorizeKey, Key: gym, Grant: chain.Grant{Rights: chain.MayPay, Budget: 90}})
	for _, count := range steps {
		hold := s.add(s.terms(customer, gym, chain.Amount(count+1)).WithSale(chain.Sale{HoldUntil: 2000}))
		hold.Signer = gym
		for step := range count {
			terms := s.terms(gym, gym, 1)
			terms.Reference = fmt.Sprint(step)
			s.add(terms.WithCapture(chain.Capture{Hold: hold.ID, From: customer, KeepOpen: true}))
		}
	}
	l := ledger.New(opening(2).Crowded(1<<32), &chain.Governance{Reserve: 1})
	return l.Standing(l.Execute(l.Base(), &chain.Committee{Protocol: version}, now, s, nil), customer).Reserves
}

func TestAMandatesPayeeCannotTieUpTheAccountWithCaptures(t *testing.T) {
	for version, want := range map[chain.Protocol]uint32{3: 3, 4: chain.MaxReservesByLimitedKey} {
		if got := reservesAfterMandate(version, []int{29, 29, 29}); got != want {
			t.Errorf("in version %d the customer must keep %d reserves, want %d", version, got, want)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		steps := rapid.SliceOfN(rapid.IntRange(0, chain.MaxOpenCaptures), 1, 20).Draw(t, "steps")
		if got := reservesAfterMandate(chain.LatestProtocol, steps); got > chain.MaxReservesByLimitedKey {
			t.Fatalf("the customer must keep %d reserves", got)
		}
	})
}

// BenchmarkExecuteByAddedKeys is BenchmarkExecute with a key that has a budget for every payer.
func BenchmarkExecuteByAddedKeys(b *testing.B) {
	l, receipts := ledger.New(opening(60_000), new(chain.Governance)), plainPayments(60_000, 2500)
	committee, authorizations := &chain.Committee{Protocol: chain.LatestProtocol}, make([]chain.Receipt, len(receipts))
	change := chain.KeyChange{Action: chain.AuthorizeKey, Key: chain.Address{19: 7}, Grant: chain.Grant{Rights: chain.MayPay, Budget: 1000, Period: 86_400}}
	for i, r := range receipts {
		terms, _ := chain.Purchase{Payer: r.Payer, Payee: r.Payer, Expiry: r.Expiry}.WithKeyChange(change)
		authorizations[i], receipts[i].Signer = chain.Receipt{ID: terms.ID(chain.Hash{}), Purchase: terms}, change.Key
	}
	l.Finalize(l.Execute(l.Base(), committee, now, authorizations, nil))
	l.Root(chain.Hash{})
	parties := l.Resolve(nil, receipts)
	for b.Loop() {
		l.Execute(l.Base(), committee, now, receipts, parties)
	}
	if receipts[0].Outcome != chain.Paid {
		b.Fatal(receipts[0].Outcome)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(receipts)), "ns/payment")
}
