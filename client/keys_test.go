package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
)

// A keysFixture has a running chain, and the account whose keys change.
type keysFixture struct {
	*fixture
	owner   client.Signer
	account chain.Address
}

func testKeys(t *testing.T, test func(*testing.T, keysFixture)) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 2)
		f.Run()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		f.ctx = ctx
		test(t, keysFixture{f, f.AccountKeys[0], f.Address(0)})
	})
}

// newKey returns a key's address, and its signer for the account.
func (f keysFixture) newKey(seed byte) (chain.Address, client.Signer) {
	key := chain.NewKey([32]byte{0: 'k', 1: seed})
	return key.Account(), client.OnBehalfOf(f.account, key)
}

func (f keysFixture) add(seed byte, grant chain.Grant) (chain.Address, client.Signer) {
	f.t.Helper()
	address, signer := f.newKey(seed)
	f.gives(nil)(f.AuthorizeKey(f.ctx, f.owner, address, grant, chain.Locked))
	return address, signer
}

func (f keysFixture) gives(want error) func(client.Receipt, error) {
	return func(_ client.Receipt, err error) {
		f.t.Helper()
		if !errors.Is(err, want) || client.SafeToPayAfresh(err) != client.SafeToPayAfresh(want) {
			f.t.Fatalf("got %v, want %v", err, want)
		}
	}
}

func (f keysFixture) pay(key client.Signer, amount chain.Amount) (client.Receipt, error) {
	return f.Pay(f.ctx, key, f.prepare(amount, 0), chain.Locked)
}

func TestADeniedPurchaseCanStillBePaidByAnotherKey(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		_, stranger := f.newKey(1)
		purchase, began := f.prepare(5, 0), time.Now()
		f.gives(chain.KeyUnknown)(f.Pay(f.ctx, stranger, purchase, chain.Locked))
		if took := time.Since(began); took > 1100*time.Millisecond {
			t.Errorf("the denial took %v", took)
		}
		address, phone := f.add(2, chain.Grant{Rights: chain.MayPay})
		receipt, err := f.Pay(f.ctx, phone, purchase, chain.Final)
		must(t, err)
		equal(t, receipt.Signer, address)
		equal(t, receipt.Payer, f.account)
	})
}

func TestANodeThatLagsWithoutBeingStaleDeniesNothingForGood(t *testing.T) {
	testKeys(t, func(_ *testing.T, f keysFixture) {
		const lag = (450 + 420) * time.Millisecond // a current validator's, and its current read node's
		_, phone := f.add(1, chain.Grant{Rights: chain.MayPay})
		added := time.Now()
		for _, node := range f.Nodes {
			node.Intercept(func(p *chain.Payment, r reply) {
				if time.Since(added) < lag {
					r(api.Acceptance{}, api.Deny(chain.KeyUnknown))
				} else {
					f.Accept(p, r)
				}
			})
		}
		f.gives(nil)(f.pay(phone, 1))
	})
}

func TestAKeyIsHeldToItsGrant(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		grant := chain.Grant{Rights: chain.MayPay, MaxPayment: 6, Budget: 10, Period: 20, Payees: []chain.Address{f.Address(1)}, Expires: chain.ExpiryAt(time.Now().Add(30 * time.Second))}
		address, phone := f.add(1, grant)
		elsewhere, split := f.prepare(1, 0), f.prepare(2, 0)
		elsewhere.Payee = f.Address(2)
		split.Purchase, _ = split.WithSale(chain.Sale{Parts: []chain.Part{{Payee: f.Address(2), Amount: 1}}})
		f.gives(chain.PayeeNotListed)(f.Pay(f.ctx, phone, elsewhere, chain.Locked))
		f.gives(chain.PayeeNotListed)(f.Pay(f.ctx, phone, split, chain.Locked))
		f.gives(chain.KeyLacksRight)(f.AuthorizeKey(f.ctx, phone, address, grant, chain.Locked))
		f.gives(chain.OverPaymentLimit)(f.pay(phone, 7))
		f.gives(nil)(f.pay(phone, 6))
		last := f.prepare(4, 0)
		for range 2 { // The second tap finds the budget used up, by itself.
			f.gives(nil)(f.Pay(f.ctx, phone, last, chain.Provisional))
		}
		f.add(1, grant)
		f.gives(chain.OverBudget)(f.pay(phone, 1))
		time.Sleep(20 * time.Second)
		f.gives(nil)(f.pay(phone, 3))
		keys, err := f.Keys(f.ctx, f.account, chain.Locked)
		must(t, err)
		key, _ := keys.Find(address)
		equal(t, key.Left(), 7)
		time.Sleep(11 * time.Second)
		f.gives(chain.KeyExpired)(f.pay(phone, 1))
	})
}

func TestTheLosersOfARaceForABudgetLearnWhy(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		_, till := f.add(1, chain.Grant{Rights: chain.MayPay, Budget: 10})
		var racers sync.WaitGroup
		errs, began, paid := make([]error, 8), time.Now(), 0
		for i := range errs {
			racers.Go(func() { _, errs[i] = f.pay(till, 3) })
		}
		racers.Wait()
		for _, err := range errs {
			if err == nil {
				paid++
			} else if !errors.Is(err, chain.OverBudget) {
				t.Error(err)
			}
		}
		if took := time.Since(began); paid != 3 || took > 3*time.Second {
			t.Errorf("%d were paid, in %v", paid, took)
		}
	})
}

func TestAnAuthorizationThatWasHeldBackCannotFollowARevocation(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		address, phone := f.newKey(1)
		held := f.prepare(0, 50*time.Second)
		held.Payee = f.account
		var err error
		held.Purchase, err = held.WithKeyChange(chain.KeyChange{Action: chain.AuthorizeKey, Key: address, Grant: chain.Grant{Rights: chain.MayPay}})
		must(t, err)
		f.gives(client.ErrNoSuchKey)(f.RevokeKey(f.ctx, f.owner, address, chain.Locked))
		f.Accept(new(held.Sign(held.ChainID, 0, 1, f.AccountKeys[0])), func(api.Acceptance, *api.Error) {})
		time.Sleep(time.Second)
		f.gives(chain.KeyUnknown)(f.pay(phone, 1))
	})
}

func TestRevokingAnAbsentKeySucceedsOnlyIfSomethingGoesWithIt(t *testing.T) {
	testKeys(t, func(_ *testing.T, f keysFixture) {
		owns := chain.Grant{Rights: chain.AllRights}
		phoneKey, phone := f.newKey(2)
		for _, addsKey := range []bool{true, false} {
			address, laptop := f.add(1, owns)
			if addsKey {
				f.gives(nil)(f.AuthorizeKey(f.ctx, laptop, phoneKey, owns, chain.Locked))
			} else {
				f.gives(nil)(f.SetGuardian(f.ctx, laptop, f.Address(1), time.Hour, chain.Locked))
			}
			f.gives(nil)(f.RevokeKey(f.ctx, laptop, address, chain.Locked))
			if addsKey {
				f.gives(client.ErrNoSuchKey)(f.RevokeKey(f.ctx, phone, address, chain.Locked))
			}
			f.gives(nil)(f.RevokeKey(f.ctx, f.owner, address, chain.Provisional))
			f.gives(client.ErrNoSuchKey)(f.RevokeKey(f.ctx, f.owner, address, chain.Locked))
		}
	})
}

func TestAManagerCannotGiveMoreThanItHas(t *testing.T) {
	testKeys(t, func(_ *testing.T, f keysFixture) {
		own := chain.Grant{Rights: chain.MayPay | chain.MayManage, MaxPayment: 5, Payees: []chain.Address{f.Address(1)}, Expires: chain.ExpiryAt(time.Now().Add(time.Hour))}
		address, manager := f.add(1, own)
		other, _ := f.newKey(2)
		for _, widen := range []func(*chain.Grant){
			func(g *chain.Grant) { g.Rights |= chain.MayRefund },
			func(g *chain.Grant) { g.MaxPayment = 0 },
			func(g *chain.Grant) { g.Expires++ },
			func(g *chain.Grant) { g.Payees = nil },
			func(g *chain.Grant) { g.Payees = []chain.Address{other} },
		} {
			wider := own
			widen(&wider)
			f.gives(chain.BeyondOwnGrant)(f.AuthorizeKey(f.ctx, manager, address, wider, chain.Locked))
		}
		f.gives(chain.BeyondOwnGrant)(f.RevokeKey(f.ctx, manager, f.account, chain.Locked))
		f.gives(chain.BeyondOwnGrant)(f.AuthorizeKey(f.ctx, manager, f.account, own, chain.Locked))
		f.gives(chain.BeyondOwnGrant)(f.SetGuardian(f.ctx, manager, other, time.Second, chain.Locked))
		f.gives(nil)(f.AuthorizeKey(f.ctx, manager, other, own, chain.Locked))
		f.gives(nil)(f.RevokeKey(f.ctx, manager, other, chain.Locked))
	})
}

func TestTheFirstKeyCanBeRevokedButNotTheLastOwnerKey(t *testing.T) {
	testKeys(t, func(_ *testing.T, f keysFixture) {
		mandate, payee := f.add(1, client.Mandate(f.Address(1), 5, chain.Monthly))
		f.gives(chain.LastOwnerKey)(f.RevokeKey(f.ctx, f.owner, f.account, chain.Locked))
		address, laptop := f.add(2, chain.Grant{Rights: chain.AllRights})
		f.gives(nil)(f.RevokeKey(f.ctx, f.owner, f.account, chain.Locked))
		f.gives(chain.KeyUnknown)(f.pay(f.owner, 1))
		f.gives(chain.LastOwnerKey)(f.AuthorizeKey(f.ctx, laptop, address, chain.Grant{Rights: chain.MayPay}, chain.Locked))
		f.gives(nil)(f.pay(laptop, 1))
		f.gives(nil)(f.RevokeKey(f.ctx, payee, mandate, chain.Locked))
		f.gives(chain.KeyUnknown)(f.pay(payee, 1))
	})
}

func TestAKeyringIsBoundedAndExpiredKeysMakeRoom(t *testing.T) {
	testKeys(t, func(_ *testing.T, f keysFixture) {
		grant := chain.Grant{Rights: chain.MayPay}
		f.add(0, chain.Grant{Rights: chain.MayPay, Expires: chain.ExpiryAt(time.Now().Add(30 * time.Second))})
		for seed := range byte(chain.MaxKeys - 1) {
			f.add(seed+1, grant)
		}
		address, _ := f.newKey(200)
		f.gives(chain.TooManyKeys)(f.AuthorizeKey(f.ctx, f.owner, address, grant, chain.Locked))
		f.add(1, chain.Grant{Rights: chain.MayRefund, Budget: chain.Unit})
		time.Sleep(30 * time.Second)
		f.add(200, grant)
	})
}

func TestKeysCanBeAuthorizedAtTheSameTime(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		var adders sync.WaitGroup
		for seed := range byte(4) {
			address, _ := f.newKey(seed)
			rival := f.anotherClient() // One client's own calls would take turns.
			adders.Go(func() {
				f.gives(nil)(rival.AuthorizeKey(f.ctx, f.owner, address, chain.Grant{Rights: chain.MayPay}, chain.Locked))
			})
		}
		adders.Wait()
		keys, err := f.Keys(f.ctx, f.account, chain.Locked)
		must(t, err)
		equal(t, len(keys.Keys), 5)
	})
}

func TestAGuardianRecoversAnAccountUnlessItsOwnerObjects(t *testing.T) {
	testKeys(t, func(_ *testing.T, f keysFixture) {
		const delay = 5 * time.Second
		guardian := f.AccountKeys[2]
		_, planted := f.add(1, chain.Grant{Rights: chain.MayPay})
		address, fresh := f.newKey(2)
		f.gives(chain.NotGuardian)(f.StopAccount(f.ctx, guardian, f.account, chain.Locked))
		f.gives(nil)(f.SetGuardian(f.ctx, f.owner, guardian.Account(), delay, chain.Locked))
		f.gives(nil)(f.RecoverAccount(f.ctx, guardian, f.account, address, chain.Locked))
		f.gives(nil)(f.CancelRecovery(f.ctx, f.owner, chain.Locked))
		time.Sleep(delay)
		f.gives(chain.KeyUnknown)(f.pay(fresh, 1))

		f.gives(nil)(f.StopAccount(f.ctx, guardian, f.account, chain.Locked))
		f.gives(nil)(f.RecoverAccount(f.ctx, guardian, f.account, address, chain.Locked))
		f.gives(chain.AccountStopped)(f.pay(f.owner, 1))
		f.gives(chain.AccountStopped)(f.CancelRecovery(f.ctx, planted, chain.Locked))
		f.gives(chain.KeyUnknown)(f.pay(fresh, 1))
		time.Sleep(delay)
		for range 2 { // before and after the record catches up
			f.gives(nil)(f.pay(fresh, 1))
			f.gives(chain.KeyUnknown)(f.pay(f.owner, 1))
			f.gives(chain.KeyUnknown)(f.pay(planted, 1))
			f.gives(nil)(f.SetGuardian(f.ctx, fresh, chain.Address{}, 0, chain.Locked))
		}
	})
}

func TestAHaltPutsARecoveryOff(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		guardian := f.AccountKeys[2]
		f.gives(nil)(f.SetGuardian(f.ctx, f.owner, guardian.Account(), 10*time.Second, chain.Locked))
		f.gives(nil)(f.RecoverAccount(f.ctx, guardian, f.account, guardian.Account(), chain.Final))
		before, err := f.Keys(f.ctx, f.account, chain.Final)
		must(t, err)
		f.BetweenSteps(func() { f.Ahead += 4 * time.Second })
		time.Sleep(chain.PartialInterval + chain.SlotDuration)
		after, err := f.Keys(f.ctx, f.account, chain.Final)
		if moved := after.RecoveryDue - before.RecoveryDue; err != nil || moved != 3 && moved != 4 {
			t.Errorf("the recovery has moved by %d seconds (%v)", moved, err)
		}
	})
}

func TestAnOwnerEndsAStopOnlyAfterTheDelayButThenWhateverTheGuardianDoes(t *testing.T) {
	testKeys(t, func(_ *testing.T, f keysFixture) {
		const delay = 5 * time.Second
		guardian := f.AccountKeys[2]
		f.gives(nil)(f.SetGuardian(f.ctx, f.owner, guardian.Account(), delay, chain.Locked))
		f.gives(nil)(f.StopAccount(f.ctx, guardian, f.account, chain.Locked))
		f.gives(nil)(f.SetGuardian(f.ctx, f.owner, chain.Address{}, 0, chain.Locked))
		f.gives(nil)(f.RecoverAccount(f.ctx, guardian, f.account, guardian.Account(), chain.Locked))
		f.gives(nil)(f.StopAccount(f.ctx, guardian, f.account, chain.Locked))
		f.gives(chain.AccountStopped)(f.pay(f.owner, 1))
		time.Sleep(delay)
		f.gives(nil)(f.pay(f.owner, 1))
		f.gives(chain.NotGuardian)(f.StopAccount(f.ctx, guardian, f.account, chain.Locked))
	})
}

func TestAuthorizationsAtOnceTakeTurns(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		var callers sync.WaitGroup
		errs, began := make([]error, 10), time.Now()
		for i := range errs {
			address, _ := f.newKey(byte(i))
			callers.Go(func() {
				_, errs[i] = f.AuthorizeKey(f.ctx, f.owner, address, chain.Grant{Rights: chain.MayPay}, chain.Locked)
			})
		}
		callers.Wait()
		must(t, errors.Join(errs...))
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("ten authorizations took %v", took)
		}
		keys, err := f.Keys(f.ctx, f.account, chain.Locked)
		must(t, err)
		equal(t, len(keys.Keys), 11)
	})
}

func TestAnAuthorizationThatARevocationOvertakesIsNotSignedAgain(t *testing.T) {
	testKeys(t, func(_ *testing.T, f keysFixture) {
		address, phone := f.add(1, chain.Grant{Rights: chain.MayPay, Budget: 5})
		var revoked atomic.Bool
		for _, node := range f.Nodes {
			node.Intercept(func(p *chain.Payment, r reply) {
				if p.KeyChange().Action == chain.AuthorizeKey && !revoked.Load() {
					rpctest.Lose(p, r)
				} else {
					f.Accept(p, r)
				}
			})
		}
		heldUp := make(chan error)
		go func() {
			_, err := f.AuthorizeKey(f.ctx, f.owner, address, chain.Grant{Rights: chain.MayPay, Budget: 9}, chain.Locked)
			heldUp <- err
		}()
		time.Sleep(time.Second)
		f.gives(nil)(f.anotherClient().RevokeKey(f.ctx, f.owner, address, chain.Locked))
		revoked.Store(true)
		f.gives(chain.KeysChanged)(client.Receipt{}, <-heldUp)
		f.gives(chain.KeyUnknown)(f.pay(phone, 1))
	})
}
