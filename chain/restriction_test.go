package chain

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

// A restrictedAccount is a [StorageView] of one account, whose first key has added others.
type restrictedAccount struct {
	frozen, stopped, noReserve bool
	stored                     uint64
	// signer is the grant of the key that signs, unless that is the first.
	signer *Grant
	// hasSpare says that there is another owner key.
	hasSpare bool
}

const restrictedNow, restrictedFree = Expiry(1000), 1 << 20

var restrictedPayer, restrictedSigner, restrictedSpare, restrictedOther = Address{1}, Address{2}, Address{3}, Address{4}

func (a restrictedAccount) Flags(Address) Flags {
	if a.frozen {
		return NeedsKeyring | FrozenPaying
	}
	return NeedsKeyring
}

func (a restrictedAccount) Standing(Address) Standing { return Standing{Stored: a.stored} }

func (a restrictedAccount) FreeBytes() (uint64, bool) { return restrictedFree, !a.noReserve }

func (a restrictedAccount) Record(key RecordKey) (Record, bool) {
	ring, ward := NewKeyring(restrictedPayer), NewKeyring(restrictedOther)
	ring.Stopped, ward.Guardian = a.stopped, Guardian{restrictedPayer, 60}
	var records []Record
	add := func(added AccountKey) {
		ring.Listed, records = append(ring.Listed, added.Key), append(records, added.record(restrictedPayer, nil))
	}
	if a.signer != nil {
		add(AccountKey{Key: restrictedSigner, Grant: *a.signer})
	}
	if a.hasSpare {
		add(RootKey(restrictedSpare))
	}
	for _, record := range append(records, ring.record(nil), ward.record(nil)) {
		if record.Key == key {
			return record, true
		}
	}
	return Record{}, false
}

// paymentsOfEveryKind names them by their kind, and then by what tells them apart.
func paymentsOfEveryKind(t *testing.T) map[string]Receipt {
	toOther := Purchase{Payer: restrictedPayer, Payee: restrictedOther, Amount: 5, Expiry: restrictedNow + 10}
	nothing, own := toOther, toOther
	nothing.Amount, own.Amount, own.Payee = 0, 0, restrictedPayer
	earlier, refund := toOther.ID(Hash{}), toOther
	refund.Refunds = earlier
	request := Request{Payee: restrictedPayer, Amount: 5, Expiry: restrictedNow + 30, Salt: Salt([]byte(RequestMark + "order"))}
	link := request
	link.Since, link.Expiry = restrictedNow, restrictedNow+86_400
	of := func(p Purchase, err error) Receipt {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return Receipt{Purchase: p}
	}
	authorize := func(rights Rights) Receipt {
		return of(own.WithKeyChange(KeyChange{Action: AuthorizeKey, Key: Address{9}, Grant: Grant{Rights: rights}}))
	}
	return map[string]Receipt{
		"purchase":               {Purchase: toOther},
		"transfer":               {Purchase: toOther, Transfer: new(Transfer)},
		"act":                    {Purchase: toOther, Act: new(Act)},
		"refund":                 {Purchase: refund},
		"sale":                   of(toOther.WithSale(Sale{Fence: NoFence})),
		"hold":                   of(toOther.WithSale(Sale{HoldUntil: toOther.Expiry + 1, Fence: NoFence})),
		"hold, brief":            of(toOther.WithSale(Sale{HoldUntil: toOther.Expiry})),
		"hold, brief and fenced": of(toOther.WithSale(Sale{HoldUntil: toOther.Expiry, Fence: NoFence})),
		"hold, late withdrawal":  of(toOther.WithSale(Sale{HoldUntil: restrictedNow - 1, Fence: Withdrawal})),
		"capture":                of(Purchase{Payer: restrictedPayer, Payee: restrictedPayer, Amount: 5}.WithCapture(Capture{Hold: earlier, From: restrictedOther})),
		"release":                of(own.WithRelease(earlier, restrictedOther)),
		"payout":                 of((&PayoutRow{Payer: restrictedPayer, Payee: restrictedOther, Amount: 5}).Purchase(PayoutPlan{}, toOther.Expiry, Salt{})),
		"cancel_request":         of(request.Cancellation(toOther.Expiry, Salt{})),
		"cancel_request, link":   of(link.Cancellation(toOther.Expiry, Salt{})),
		"set_home":               of(nothing.SettingHome()),
		"admit_to_home":          of(nothing.AdmittingToHome()),
		"remove_from_home":       of(nothing.RemovingFromHome()),
		"authorize_key":          authorize(MayCapture),
		"authorize_key, owner":   authorize(AllRights),
		"revoke_key":             of(own.WithKeyChange(KeyChange{Action: RevokeKey, Key: Address{9}})),
		"set_guardian":           of(own.WithKeyChange(KeyChange{Action: SetGuardian, Guardian: Guardian{restrictedOther, 60}})),
		"cancel_recovery":        of(own.WithKeyChange(KeyChange{Action: CancelRecovery})),
		"keep_only_keys":         of(own.WithKeyChange(KeyChange{Action: KeepOnlyKeys})),
		"stop_account":           of(nothing.WithKeyChange(KeyChange{Action: StopAccount})),
		"resume_account":         of(nothing.WithKeyChange(KeyChange{Action: ResumeAccount})),
		"recover_account":        of(nothing.WithKeyChange(KeyChange{Action: RecoverAccount, Key: Address{9}})),
	}
}

func TestTheRestrictionsOnEveryKindOfPayment(t *testing.T) {
	payments := paymentsOfEveryKind(t)
	for _, kind := range kinds {
		if sample, has := payments[kind.Name]; !has || sample.Kind().Name != kind.Name {
			t.Errorf("this test needs a payment of the kind %s", kind.Name)
		}
	}
	const most = (restrictedFree + MaxReservesByLimitedKey*bytesPerReserve) / 2
	storing := []string{"cancel_request, link", "admit_to_home", "authorize_key"}
	for name, c := range map[string]struct {
		account restrictedAccount
		want    error
		refused []string
	}{
		"an owner":                        {account: restrictedAccount{stored: 2 * most}},
		"a stopped owner":                 {restrictedAccount{stopped: true}, AccountStopped, []string{"set_home", "admit_to_home", "remove_from_home"}},
		"a frozen owner with room":        {account: restrictedAccount{frozen: true, stored: most}},
		"a frozen owner":                  {restrictedAccount{frozen: true, stored: most + 1}, errFrozenStores, storing},
		"a frozen owner with a spare key": {restrictedAccount{frozen: true, stored: most + 1, hasSpare: true}, errFrozenStores, append(storing[:3:3], "authorize_key, owner")},
		"a frozen key with a budget":      {restrictedAccount{frozen: true, stored: most + 1, signer: &Grant{Rights: MayCapture, Budget: 1}}, errFrozenStores, storing[:1]},
		"a frozen owner, and no reserve":  {account: restrictedAccount{frozen: true, stored: 2 * most, noReserve: true}},
		"a till with room":                {account: restrictedAccount{stored: most, signer: &Grant{Rights: MayCapture}}},
		"a till":                          {restrictedAccount{stored: most + 1, signer: &Grant{Rights: MayCapture, MaxPayment: 1}}, errKeyStores, storing[:1]},
		"a till with a budget":            {account: restrictedAccount{stored: 2 * most, signer: &Grant{Rights: MayCapture, Budget: 1}}},
		"a till that may pay":             {account: restrictedAccount{stored: 2 * most, signer: &Grant{Rights: MayCapture | MayPay}}},
		"a manager":                       {restrictedAccount{stored: most + 1, signer: &Grant{Rights: MayManage | MayCapture}}, errKeyStores, storing},
		"a key without authority":         {account: restrictedAccount{frozen: true, stopped: true, stored: 2 * most, signer: &Grant{Rights: AllRights, Expires: 1}}},
	} {
		for payment, r := range payments {
			var want error
			switch {
			case strings.HasSuffix(payment, "fenced"), strings.HasSuffix(payment, "withdrawal"):
				want = ErrHoldEndsTooSoon
			case slices.Contains(c.refused, payment):
				want = c.want
			}
			if c.account.signer != nil {
				r.Signer = restrictedSigner
			}
			if got := CheckRestrictions(c.account, &r, restrictedNow, &Committee{Protocol: 5}); !errors.Is(got, want) || got != nil && !r.MayBeRestricted() {
				t.Errorf("%s, %s: got %v, want %v, and MayBeRestricted is %v", name, payment, got, want, r.MayBeRestricted())
			}
		}
	}
}
