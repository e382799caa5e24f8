package ledger_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/chain"
)

func tagOf(key chain.Address, grant chain.Grant) chain.KeyTag {
	return new(chain.AccountKey{Key: key, Grant: grant}).Tag()
}

func (k *keyTale) keepOnly(signer chain.Address, guardian chain.Guardian, keep ...chain.KeyTag) {
	k.change(signer, chain.KeyChange{Action: chain.KeepOnlyKeys, Guardian: guardian, Keep: keep})
}

func TestKeepingOnlySomeKeysRemovesWhatARevocationCannotTrace(t *testing.T) {
	for name, theft := range map[string]func(*keyTale) (owner chain.Address){
		"a rotation": func(k *keyTale) chain.Address {
			k.authorize(holder, accomplice, asPayer)
			k.authorize(holder, newPhone, asOwner)
			k.revoke(newPhone, holder)
			return newPhone
		},
		"a full origin": func(k *keyTale) chain.Address {
			owner := k.rotate(holder, 63)
			k.authorize(owner, phone, asOwner)
			k.authorize(phone, thief, asOwner)
			k.revoke(phone, phone)
			k.authorize(thief, accomplice, asPayer)
			k.revoke(owner, phone)
			return owner
		},
	} {
		k := newKeyTale(t)
		owner := theft(k)
		if !k.canPay(accomplice) {
			t.Fatalf("%s: the scene is not set", name)
		}
		if k.keepOnly(owner, chain.Guardian{}); k.canPay(accomplice) || k.canPay(thief) || !k.canPay(owner) {
			t.Errorf("%s: the keyring is %+v", name, k.ring())
		}
	}
}

func TestNothingThatAThiefHasDoneOutlastsKeepingOnlyTheOwnersKeys(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		k := newKeyTale(t)
		k.authorize(holder, phone, asOwner)
		k.authorize(holder, gym, asPayer)
		k.nameGuardian(holder)
		thiefs, others := []chain.Address{phone, thief, accomplice}, []chain.Address{phone, thief, accomplice, gym}
		for range rapid.IntRange(1, 12).Draw(r, "steps") {
			signer := rapid.SampledFrom(thiefs).Draw(r, "signer")
			change := chain.KeyChange{
				Action: rapid.SampledFrom([]chain.KeyAction{chain.AuthorizeKey, chain.AuthorizeKey, chain.RevokeKey, chain.SetGuardian, chain.StopAccount, chain.RecoverAccount}).Draw(r, "action"),
				Key:    rapid.SampledFrom(others).Draw(r, "key"), Grant: rapid.SampledFrom([]chain.Grant{asOwner, asManager}).Draw(r, "grant"),
				Guardian: chain.Guardian{Account: rapid.SampledFrom([]chain.Address{bankers.Account, thief}).Draw(r, "guardian"), DelaySeconds: 20},
			}
			if change.Action >= chain.StopAccount {
				signer = bankers.Account
			}
			k.try(signer, change)
		}
		heldBack := chain.KeyChange{Action: chain.AuthorizeKey, Version: k.ring().Version + 1, Key: thief, Grant: asOwner}
		k.keepOnly(holder, bankers, tagOf(gym, asPayer))
		terms, _ := chain.Purchase{Payer: holder, Payee: holder}.WithKeyChange(heldBack)
		if k.paid(holder, terms) {
			r.Fatal("an authorization that was signed earlier executes")
		}
		ring := k.ring().At(chain.ExpiryAt(k.slot.Start().Add(time.Minute)))
		record, _ := k.ledger.Record(k.ledger.Base(), chain.GrantKey(holder, gym))
		kept, _ := chain.ReadAccountKey(record)
		if ring.Root != holder || slices.ContainsFunc(ring.Listed, func(key chain.Address) bool { return key != gym || kept.Rights != chain.MayPay }) ||
			ring.Guardian != bankers && ring.Guardian != (chain.Guardian{}) {
			r.Fatalf("the keyring ends as %+v", ring)
		}
	})
}

func TestKeepingOnlySomeKeysKeepsThoseAndGivesAThiefNoNewPower(t *testing.T) {
	k := newKeyTale(t)
	k.authorize(holder, phone, asOwner)
	k.authorize(holder, gym, asManager)
	k.nameGuardian(holder)
	if k.try(gym, chain.KeyChange{Action: chain.KeepOnlyKeys}) {
		t.Fatal("a limited key has removed the others")
	}
	if k.keepOnly(phone, bankers, tagOf(gym, asManager), tagOf(holder, asOwner)); !k.canPay(gym) || !k.canPay(holder) || k.ring().Guardian != bankers {
		t.Fatalf("the keyring is %+v", k.ring())
	}
	k.change(bankers.Account, chain.KeyChange{Action: chain.StopAccount})
	if k.keepOnly(phone, chain.Guardian{}); k.canPay(phone) {
		t.Fatal("it has ended the guardian's stop before the delay")
	}
	if k.version = 4; k.try(phone, chain.KeyChange{Action: chain.KeepOnlyKeys}) {
		t.Fatal("version 4 has the change")
	}
}
