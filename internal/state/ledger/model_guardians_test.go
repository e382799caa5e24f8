package ledger_test

import (
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
)

// TestLedgerAgreesWithTheModel seldom gets as far as a stopped account with several owner keys, or an old key that may only refund. This test begins there.
func TestChangesOfKeysAgreeWithTheModelAcrossTheSwitch(t *testing.T) {
	ward, bank, laptop, office := address(1), address(2), address(3), address(4)
	grant := func(key chain.Address, grant chain.Grant) chain.KeyChange {
		return chain.KeyChange{Action: chain.AuthorizeKey, Key: key, Grant: grant}
	}
	// A step without an action is a refund.
	type step struct {
		payer, signer, payee chain.Address
		change               chain.KeyChange
	}
	const openingSteps = 4
	steps := []step{
		{payer: ward, payee: ward, change: grant(laptop, chain.Grant{Rights: chain.AllRights})},
		{payer: ward, payee: ward, change: chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: bank, DelaySeconds: 8}}},
		{payer: bank, payee: ward, change: chain.KeyChange{Action: chain.StopAccount}},
		{payer: bank, payee: bank, change: grant(office, chain.Grant{Rights: chain.MayRefund | chain.MayManage})},
		{payer: ward, payee: ward, change: chain.KeyChange{Action: chain.SetGuardian}},
		{ward, laptop, ward, chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: office, DelaySeconds: 1}}},
		{payer: ward, payee: ward, change: chain.KeyChange{Action: chain.RevokeKey, Key: laptop}},
		{ward, laptop, ward, chain.KeyChange{Action: chain.RevokeKey, Key: ward}},
		{payer: ward, payee: ward, change: grant(laptop, chain.Grant{Rights: chain.MayPay})},
		{payer: bank, payee: ward, change: chain.KeyChange{Action: chain.RecoverAccount, Key: laptop}},
		{payer: bank, payee: ward, change: chain.KeyChange{Action: chain.ResumeAccount}},
		{bank, office, bank, grant(laptop, chain.Grant{Rights: chain.MayRefund, Budget: 2})},
		{ward, laptop, ward, chain.KeyChange{Action: chain.KeepOnlyKeys, Keep: []chain.KeyTag{new(chain.RootKey(ward)).Tag()}}},
		{payer: ward, payee: ward, change: chain.KeyChange{Action: chain.KeepOnlyKeys, Guardian: chain.Guardian{Account: bank, DelaySeconds: 8}}},
		{payer: bank, signer: office, payee: ward},
		{payer: bank, signer: laptop, payee: ward},
	}
	rapid.Check(t, func(t *rapid.T) {
		w := newTwins(opening(2), 0, 0, 0)
		drawn := rapid.SliceOfN(rapid.SampledFrom(steps), 10, 30).Draw(t, "steps")
		switchAt := openingSteps + rapid.IntRange(0, len(drawn)).Draw(t, "switch")
		for i, s := range append(steps[:openingSteps:openingSteps], drawn...) {
			m := w.next(2)
			if m.version = 3; i >= switchAt {
				m.version = chain.LatestProtocol
			}
			terms := chain.Purchase{Payer: s.payer, Payee: s.payee, Expiry: m.slot.Second() + 10}
			var err error
			ring := m.keyring(s.payee)
			if s.change.Version = ring.Version; s.change.RemovesGuardian() {
				s.change.Version = rapid.SampledFrom([]uint64{ring.GuardiansTag(), ring.Version, 0}).Draw(t, "the removal's version")
			}
			if s.change.Action == 0 {
				terms.Amount, terms.Refunds = 1, chain.ID{1}
			} else if terms, err = terms.WithKeyChange(s.change); err != nil {
				t.Fatal(err)
			}
			w.run(t, m, 1, func() chain.Payment {
				return chain.Payment{Purchase: terms, Signer: s.signer, ID: terms.ID(chain.Hash{})}
			})
			w.finalizeAt(1)
			w.compareRoots(t)
		}
	})
}
