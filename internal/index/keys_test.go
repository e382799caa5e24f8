package index_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func TestTheIndexTellsOfKeysAndSignersButNotOfDeniedPayments(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		s, wallet, phone := f.start().catchUp(), f.newReceiver(), chain.Address{7}
		s.addEndpoint(wallet, f.Address(guest), chain.Final)
		change := func(by int, c chain.KeyChange) chain.Purchase { return must(f.Purchase(by, guest, 0).WithKeyChange(c)) }
		signed := func(key chain.Address, p chain.Purchase) chain.Receipt {
			return chain.Receipt{ID: f.ID(p), Purchase: p, Signer: key}
		}
		f.node.Finalize(
			change(guest, chain.KeyChange{Action: chain.AuthorizeKey, Key: phone, Grant: chain.Grant{Rights: chain.MayPay, Budget: 9, Period: chain.Monthly}}),
			change(guest, chain.KeyChange{Action: chain.SetGuardian, Version: 1, Guardian: chain.Guardian{Account: f.Address(waiter), DelaySeconds: 60}}),
		)
		meal := f.Purchase(guest, restaurant, 5)
		f.node.ProposeReceipts([]chain.Receipt{signed(chain.Address{8}, meal), signed(phone, meal), signed(phone, f.Purchase(guest, restaurant, 5))})
		f.node.Finalize(
			change(restaurant, chain.KeyChange{Action: chain.StopAccount}),
			change(waiter, chain.KeyChange{Action: chain.RecoverAccount, Version: f.node.KeysVersion(f.Address(guest)), Key: phone}),
		)
		s.catchUp().drain(wallet)

		var told []string
		for _, m := range wallet.messages() {
			told = append(told, fmt.Sprint(m.Type, " ", m.Payment.Signer == phone))
		}
		if slices.Sort(told); fmt.Sprint(told) != "[guardian.changed false key.authorized false payment.sent true recovery.started false]" {
			t.Errorf("the endpoint was told %v", told)
		}
		rows := get[api.PaymentPage](s, "/v1/accounts/%v/payments", f.Address(guest)).Payments
		if len(rows) != 4 || rows[1].Signer != phone || rows[1].Outcome != chain.Paid || rows[3].OfKeys.Grant.Period != chain.Monthly {
			t.Errorf("the history is %+v", rows)
		}
	})
}
