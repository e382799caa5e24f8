package client_test

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func (f keysFixture) signChange(change chain.KeyChange) *chain.Payment {
	purchase := f.prepare(0, 50*time.Second)
	purchase.Payee = f.account
	terms, err := purchase.WithKeyChange(change)
	must(f.t, err)
	return new(terms.Sign(purchase.ChainID, 0, 1, f.AccountKeys[0]))
}

func TestAnAuthorizationForAVersionToComeCannotFollowARevocation(t *testing.T) {
	testKeys(t, func(_ *testing.T, f keysFixture) {
		address, phone := f.newKey(1)
		held := f.signChange(chain.KeyChange{Action: chain.AuthorizeKey, Version: 1, Key: address, Grant: chain.Grant{Rights: chain.MayPay}})
		f.gives(client.ErrNoSuchKey)(f.RevokeKey(f.ctx, f.owner, address, chain.Locked))
		f.Accept(held, func(api.Acceptance, *api.Error) {})
		time.Sleep(time.Second)
		f.gives(chain.KeyUnknown)(f.pay(phone, 1))
	})
}

func TestAChangeOfKeysNamesOnlyALockedVersion(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		first, _ := f.newKey(1)
		earlier, err := f.AuthorizeKey(f.ctx, f.owner, first, chain.Grant{Rights: chain.MayPay}, chain.Provisional)
		must(t, err)
		for _, node := range f.Nodes {
			node.Intercept(func(p *chain.Payment, r reply) {
				if p.ID != earlier.ID && node.Tips().Locked.Seq < earlier.Seq {
					t.Error("it was signed for a version that may be taken back")
				}
				f.Accept(p, r)
			})
		}
		f.add(2, chain.Grant{Rights: chain.MayPay})
	})
}

func TestARemovalThatWasHeldBackSparesTheNextGuardian(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		appoint := func(guardian int) {
			f.gives(nil)(f.SetGuardian(f.ctx, f.owner, f.Address(guardian), time.Hour, chain.Locked))
		}
		appoint(1)
		removal, err := f.SetGuardian(f.ctx, f.owner, chain.Address{}, 0, chain.Locked)
		must(t, err)
		for guardian, want := range map[int]error{1: chain.NotGuardian, 2: nil} {
			appoint(guardian)
			f.Accept(f.signChange(removal.KeyChange()), func(api.Acceptance, *api.Error) {})
			time.Sleep(time.Second)
			f.gives(want)(f.ResumeAccount(f.ctx, f.AccountKeys[guardian], f.account, chain.Locked))
		}
	})
}
