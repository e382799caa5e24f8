package ledger_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

var (
	holder, phone, newPhone, gym, thief, accomplice = address(1), address(4), address(5), address(6), address(7), address(8)

	asOwner   = chain.Grant{Rights: chain.AllRights}
	asManager = chain.Grant{Rights: chain.MayPay | chain.MayManage}
	asPayer   = chain.Grant{Rights: chain.MayPay}
	bankers   = chain.Guardian{Account: address(2), DelaySeconds: 9}
)

// A keyTale makes one block for each payment of the account holder, or of its guardian.
type keyTale struct {
	*testing.T
	ledger  *ledger.Ledger
	version chain.Protocol
	slot    chain.Slot
	count   byte
}

func newKeyTale(t *testing.T) *keyTale {
	return &keyTale{T: t, ledger: ledger.New(opening(2), new(chain.Governance)), version: chain.LatestProtocol, slot: now}
}

func (k *keyTale) paid(signer chain.Address, terms chain.Purchase) bool {
	k.count++
	terms.Expiry, terms.Salt = k.slot.Second()+10, chain.Salt{1, k.count}
	receipts := []chain.Receipt{{ID: terms.ID(chain.Hash{}), Purchase: terms}}
	if signer != terms.Payer {
		receipts[0].Signer = signer
	}
	k.ledger.Finalize(k.ledger.Execute(k.ledger.Base(), &chain.Committee{Protocol: k.version}, k.slot, receipts, nil))
	return receipts[0].Outcome == chain.Paid
}

func (k *keyTale) canPay(key chain.Address) bool {
	return k.paid(key, chain.Purchase{Payer: holder, Payee: bankers.Account, Amount: 1})
}

func (k *keyTale) ring() chain.Keyring {
	record, _ := k.ledger.Record(k.ledger.Base(), chain.KeyringKey(holder))
	ring, _ := chain.ReadKeyring(record) // Without a record the version is 0.
	return ring
}

func (k *keyTale) try(signer chain.Address, change chain.KeyChange) bool {
	terms := chain.Purchase{Payer: holder, Payee: holder}
	if change.Version = k.ring().Version; signer == bankers.Account {
		terms.Payer = signer
	}
	terms, err := terms.WithKeyChange(change)
	return err == nil && k.paid(signer, terms)
}

func (k *keyTale) change(signer chain.Address, change chain.KeyChange) {
	if !k.try(signer, change) {
		k.Fatalf("refused: %s", change.Describe())
	}
}

func (k *keyTale) authorize(signer, key chain.Address, grant chain.Grant) {
	k.change(signer, chain.KeyChange{Action: chain.AuthorizeKey, Key: key, Grant: grant})
}

func (k *keyTale) revoke(signer, key chain.Address) {
	k.change(signer, chain.KeyChange{Action: chain.RevokeKey, Key: key})
}

func (k *keyTale) nameGuardian(signer chain.Address) {
	k.change(signer, chain.KeyChange{Action: chain.SetGuardian, Guardian: bankers})
}

// rotate replaces an owner key again and again, and returns the last one.
func (k *keyTale) rotate(key chain.Address, times byte) chain.Address {
	for i := range times {
		next := chain.Address{9, i}
		k.authorize(key, next, asOwner)
		k.revoke(next, key)
		key = next
	}
	return key
}

func TestARevokedKeyTakesTheKeysThatItAddedWithIt(t *testing.T) {
	for name, c := range map[string]struct {
		events func(*keyTale)
		left   []chain.Address
	}{
		"a theft": {func(k *keyTale) {
			k.authorize(phone, thief, asManager)
			k.authorize(thief, accomplice, asPayer)
			k.revoke(thief, thief)
			k.revoke(holder, phone)
		}, []chain.Address{holder}},
		"a thief that replaces the stolen key twice": {func(k *keyTale) {
			k.authorize(phone, thief, asManager)
			k.revoke(thief, phone)
			k.authorize(thief, accomplice, asManager)
			k.revoke(accomplice, thief)
			k.authorize(accomplice, accomplice, asManager)
			k.revoke(holder, phone)
		}, []chain.Address{holder}},
		"an owner key that has vanished, as has the next": {func(k *keyTale) {
			k.authorize(holder, phone, asOwner)
			k.authorize(phone, thief, asOwner)
			k.revoke(phone, phone)
			k.authorize(thief, thief, asOwner)
			k.authorize(thief, accomplice, asPayer)
			k.revoke(thief, thief)
			k.revoke(holder, phone)
		}, []chain.Address{holder}},
		"a thief that replaces an owner key a hundred times": {func(k *keyTale) {
			k.authorize(holder, phone, asOwner)
			last := phone
			for i := range byte(100) {
				k.authorize(last, chain.Address{9, i}, asOwner)
				k.revoke(last, last)
				last = chain.Address{9, i}
			}
			k.authorize(last, thief, asPayer)
			k.revoke(holder, phone)
		}, []chain.Address{holder}},
		"a thief that rotates back to the stolen key": {func(k *keyTale) {
			k.authorize(holder, phone, asOwner)
			k.authorize(k.rotate(phone, 63), phone, asOwner)
			k.authorize(phone, thief, asOwner)
			k.revoke(phone, phone)
			k.authorize(thief, accomplice, asPayer)
			k.revoke(holder, phone)
		}, []chain.Address{holder}},
		"a key that its successor has authorized again": {func(k *keyTale) {
			k.authorize(phone, newPhone, asManager)
			k.authorize(newPhone, phone, asManager)
			k.authorize(phone, thief, asPayer)
			k.revoke(newPhone, phone)
		}, []chain.Address{holder, newPhone, gym}},
		"a spare key revokes the first": {func(k *keyTale) {
			k.authorize(holder, newPhone, asOwner)
			k.authorize(holder, thief, asOwner)
			k.authorize(phone, gym, asPayer)
			k.revoke(newPhone, holder)
		}, []chain.Address{phone, newPhone, gym}},
		"a rotation, repeated": {func(k *keyTale) {
			k.authorize(phone, newPhone, asManager)
			k.authorize(newPhone, accomplice, asPayer)
			k.revoke(newPhone, phone)
			k.revoke(newPhone, phone)
		}, []chain.Address{holder, newPhone, gym, accomplice}},
		"a key that resigns": {func(k *keyTale) { k.revoke(phone, phone) }, []chain.Address{holder, gym}},
		"a mandate that the owner has confirmed": {func(k *keyTale) {
			k.authorize(holder, gym, asPayer)
			k.revoke(holder, phone)
		}, []chain.Address{holder, gym}},
		"keys beyond the signer's grant": {func(k *keyTale) {
			k.authorize(holder, newPhone, asOwner)
			k.revoke(holder, holder)
			k.revoke(phone, holder)
		}, []chain.Address{phone, newPhone, gym}},
		"version 3": {func(k *keyTale) {
			*k = *newKeyTale(k.T)
			k.version = 3
			k.authorize(holder, phone, asManager)
			k.authorize(phone, gym, asPayer)
			k.revoke(holder, phone)
		}, []chain.Address{holder, gym}},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeyTale(t)
			k.authorize(holder, phone, asManager)
			k.authorize(phone, gym, asPayer)
			c.events(k)
			for _, key := range []chain.Address{holder, phone, newPhone, gym, thief, accomplice} {
				if pays := k.canPay(key); pays != slices.Contains(c.left, key) {
					t.Errorf("key %v pays: %v", key, pays)
				}
			}
		})
	}
}

func TestARevokedKeyTakesTheGuardianThatItNamedWithIt(t *testing.T) {
	k := newKeyTale(t)
	expect := func(when string, guardian chain.Guardian, removal chain.Expiry) {
		if ring := k.ring(); ring.Guardian != guardian || ring.NextGuardianDue != removal || ring.RecoveryDue != 0 {
			t.Fatalf("after %s the keyring is %+v", when, ring)
		}
	}
	k.authorize(holder, phone, asOwner)
	k.nameGuardian(phone)
	k.authorize(phone, newPhone, asOwner)
	k.revoke(newPhone, phone)
	expect("a rotation", bankers, 0)
	k.change(bankers.Account, chain.KeyChange{Action: chain.RecoverAccount, Key: thief})
	k.revoke(holder, phone)
	expect("a theft", chain.Guardian{}, 0)

	k.authorize(holder, phone, asOwner)
	k.nameGuardian(phone)
	k.change(bankers.Account, chain.KeyChange{Action: chain.StopAccount})
	k.revoke(holder, phone)
	expect("a revocation in a stop", bankers, now.Second()+9)
}

func TestAnOwnerKeyThatGoesWithAnotherLeavesNoNextGuardian(t *testing.T) {
	k := newKeyTale(t)
	k.nameGuardian(holder)
	k.authorize(holder, phone, asOwner)
	k.authorize(phone, thief, asOwner)
	k.revoke(phone, phone)
	k.change(bankers.Account, chain.KeyChange{Action: chain.StopAccount})
	k.change(thief, chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: accomplice, DelaySeconds: 1}})
	k.revoke(holder, phone)
	if ring := k.ring(); ring.Guardian != bankers || ring.NextGuardianDue != 0 {
		t.Errorf("the keyring is %+v", ring)
	}
}

func TestALongLineOfOwnerKeysAgreesWithTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w, last := newTwins(opening(2), 0, 0, 0), chain.Address{}
		sign := func(change chain.KeyChange) {
			m := w.next(1)
			m.version = chain.LatestProtocol
			change.Version = m.keyring(holder).Version
			terms, err := chain.Purchase{Payer: holder, Payee: holder, Expiry: m.slot.Second() + 10, Salt: chain.Salt{1}}.WithKeyChange(change)
			if err != nil {
				t.Fatal(err)
			}
			w.run(t, m, 1, func() chain.Payment { return chain.Payment{Purchase: terms, Signer: last, ID: terms.ID(chain.Hash{})} })
			w.finalizeAt(1)
		}
		for i := range byte(70) {
			sign(chain.KeyChange{Action: chain.AuthorizeKey, Key: chain.Address{9, i}, Grant: asOwner})
			if i > 0 && (i%2 == 0 || rapid.Bool().Draw(t, "leaves")) {
				sign(chain.KeyChange{Action: chain.RevokeKey, Key: last})
			}
			last = chain.Address{9, i}
		}
		for range 20 {
			again := chain.Address{9, rapid.ByteRange(0, 69).Draw(t, "again")}
			sign(chain.KeyChange{Action: chain.AuthorizeKey, Key: again, Grant: asOwner})
			last = again
		}
		for i := range byte(35) {
			sign(chain.KeyChange{Action: chain.AuthorizeKey, Key: chain.Address{10, i}, Grant: asManager})
			sign(chain.KeyChange{Action: chain.RevokeKey, Key: last})
			last = chain.Address{10, i}
		}
		w.compareRoots(t)
	})
}

func TestAManagerAddsKeysHoweverOftenTheOwnerHasRotated(t *testing.T) {
	k := newKeyTale(t)
	k.authorize(k.rotate(holder, 100), phone, asManager)
	k.authorize(phone, gym, asPayer)
	if !k.canPay(gym) {
		t.Error("the key that the manager has added cannot pay")
	}
}

func TestOnlyOwnerKeysCanReplaceEachOtherWithoutEnd(t *testing.T) {
	for want, grant := range map[int]chain.Grant{97: asManager, 100: asOwner} {
		k, last, added := newKeyTale(t), holder, 0
		for ; added < 100 && k.try(last, chain.KeyChange{Action: chain.AuthorizeKey, Key: chain.Address{9, byte(added)}, Grant: grant}); added++ {
			if last != holder {
				k.revoke(last, last)
			}
			last = chain.Address{9, byte(added)}
		}
		if added != want {
			t.Errorf("%d keys that %s follow each other", added, grant.Describe())
		}
	}
}

func TestKeysThatAddAndRevokeEachOtherAgreeWithTheModel(t *testing.T) {
	keys := rapid.SampledFrom([]chain.Address{holder, phone, newPhone, gym, thief})
	actions := rapid.SampledFrom([]chain.KeyAction{
		chain.AuthorizeKey, chain.AuthorizeKey, chain.RevokeKey, chain.SetGuardian, chain.AuthorizeKey, chain.RevokeKey,
		chain.StopAccount, chain.ResumeAccount, chain.RecoverAccount,
	})
	rapid.Check(t, func(t *rapid.T) {
		w, switchAt := newTwins(opening(2), 0, 0, 0), rapid.IntRange(0, 5).Draw(t, "switch")
		for i := range 60 {
			m := w.next(rapid.SampledFrom([]chain.Slot{1, 2, 2, 3, 9}).Draw(t, "slots"))
			if m.version = 3; i >= switchAt {
				m.version = chain.LatestProtocol
			}
			ring := m.keyring(holder)
			change := chain.KeyChange{
				Action: actions.Draw(t, "action"), Version: ring.Version, Key: keys.Draw(t, "key"),
				Grant:    rapid.SampledFrom([]chain.Grant{asOwner, asManager, asPayer}).Draw(t, "grant"),
				Guardian: chain.Guardian{Account: bankers.Account, DelaySeconds: rapid.Uint32Range(4, 5).Draw(t, "delay")},
			}
			terms, signer := chain.Purchase{Payer: holder, Payee: holder}, rapid.SampledFrom(append(ring.Listed, ring.Root, ring.RecoveryKey)).Draw(t, "signer")
			if change.Action >= chain.StopAccount {
				terms.Payer, signer = bankers.Account, bankers.Account
			}
			if signer == terms.Payer {
				signer = chain.Address{}
			}
			terms.Expiry, terms.Salt = m.slot.Second()+10, chain.Salt{1, byte(i)}
			terms, err := terms.WithKeyChange(change)
			if err != nil {
				t.Fatal(err)
			}
			w.run(t, m, 1, func() chain.Payment {
				return chain.Payment{Purchase: terms, Signer: signer, ID: terms.ID(chain.Hash{})}
			})
			w.finalizeAt(1)
			w.compareRoots(t)
		}
	})
}
