package chain

import (
	"bytes"
	"testing"
	"time"
)

var sampleGrant = Grant{Rights: MayPay | MayRefund, Expires: 1_900_000_000, MaxPayment: 20 * Unit, Budget: 50 * Unit, Period: 86_400, Payees: []Address{{19: 1}}}

func sampleKeyChanges(account, key Address) (purchases []Purchase) {
	for action := AuthorizeKey; action.known(); action++ {
		change := KeyChange{Action: action, Version: 7, Key: key, Grant: sampleGrant, Guardian: Guardian{Address{19: 2}, 172_800}}
		purchases = append(purchases, must(Purchase{Payer: account, Payee: account}.WithKeyChange(change)))
	}
	return purchases
}

func (s *sample) accountKeyVectors() object {
	account, phone := s.payer.Account(), NewKey(seed(0x70))
	payment := Purchase{Payer: account, Payee: Address{19: 1}, Amount: 5 * Unit, Expiry: 1_800_000_010, Salt: Salt{1}}.Unsigned(s.network.ID, 1, 9)
	_ = phone.SignPayment(&payment)
	receipt := payment.Unexecuted()
	receipt.Outcome = Paid
	var changes []object
	for _, p := range sampleKeyChanges(account, phone.Account()) {
		changes = append(changes, object{"change": p.KeyChange(), "details": p.Details})
	}
	key := AccountKey{Key: phone.Account(), Grant: sampleGrant, Spent: 5 * Unit, Since: 1_800_000_000}
	ring := Keyring{
		Account: account, Version: 8, Root: account, Listed: []Address{key.Key}, Guardian: Guardian{Address{19: 2}, 172_800}, Stopped: true,
		RecoveryKey: Address{19: 3}, RecoveryDue: 1_800_172_801, NextGuardian: Guardian{Address{19: 4}, 60}, NextGuardianDue: 1_800_172_800,
	}
	return object{
		"added_key": keyVector(phone), "changes": changes,
		"payment": object{
			"receipt": receipt, "nonce": payment.Nonce, "encoded": Bytes(payment.Append(nil)), "leaf": receipt.Leaf(),
			"signers_hash": signersHash([]Receipt{receipt}), "ethereum_message": payment.EthereumMessage(),
		},
		"keyring": object{"keyring": ring, "record": ring.record(nil)},
		"key":     object{"key": key, "record": key.record(account, nil)},
	}
}

func TestAMonthlyBudgetFollowsTheCalendar(t *testing.T) {
	at := func(date string) Expiry { return ExpiryAt(must(time.Parse(time.DateOnly, date))) }
	key := AccountKey{Grant: Grant{Budget: 9, Period: Monthly}, Spent: 9, Since: at("2028-02-10")}
	if last, next := key.At(at("2028-03-01")-1), key.At(at("2028-03-01")); last.Left() != 0 || next.Left() != 9 || next.Since != at("2028-03-01") {
		t.Errorf("February ends with %+v, and March begins with %+v", last, next)
	}
}

func FuzzKeyChanges(f *testing.F) {
	for _, p := range sampleKeyChanges(Address{1}, Address{2}) {
		f.Add([]byte(p.Details.encoded))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		account := Address{1}
		if ring, err := ReadKeyring(Record{Key: KeyringKey(account), Owner: account, Value: data}); err == nil && !bytes.Equal(ring.record(nil).Value, data) {
			t.Errorf("%+v has two encodings", ring)
		}
		if key, err := ReadAccountKey(Record{Key: GrantKey(account, account), Owner: account, Value: data}); err == nil && !bytes.Equal(key.record(account, nil).Value, data) {
			t.Errorf("%+v has two encodings", key)
		}
		details, err := parseDetails(data)
		p := Purchase{Payer: account, Payee: account, Details: details}
		if err != nil || !p.IsKeyChange() || checkKeyChange(&p) != nil {
			return
		}
		if again := must(Purchase{Payer: account, Payee: account}.WithKeyChange(p.KeyChange())); again != p || p.KeyChange().Describe() == "" {
			t.Errorf("%+v has two encodings, or no description", p.KeyChange())
		}
	})
}
