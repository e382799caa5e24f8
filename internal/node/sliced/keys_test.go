package sliced

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func (n *running) loggedIn(key client.Signer) *client.Client { return n.loggedInAt(key, n.URL) }

func (f *fixture) loggedInAt(key client.Signer, urls ...string) *client.Client {
	c := must(client.Connect(f.Context(), client.Config{URLs: urls, Keys: []client.Signer{key}, DialContext: f.DialContext}))
	f.Cleanup(c.Close)
	return c
}

func TestAMembersKeysLogInForAsLongAsTheyAreItsKeys(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		n, address := f.start(withToken, keeper).current(), f.Address(shop)
		refuses := func(key client.Signer, account chain.Address) {
			f.Helper()
			_, err := n.loggedIn(key).Balance(f.Context(), account, chain.Provisional)
			f.wantCode(err, api.CodePruned)
		}
		owner, till := n.loggedIn(f.AccountKeys[shop]), client.OnBehalfOf(address, f.AccountKeys[stranger])
		must(owner.Balance(f.Context(), address, chain.Provisional))
		refuses(till, address)
		refuses(f.AccountKeys[keeper], f.Address(keeper)) // The node's token covers it, but it is no member.

		must(owner.AuthorizeKey(f.Context(), f.AccountKeys[shop], f.Address(stranger), chain.Grant{Rights: chain.MayPay}, chain.Final))
		shown, ended := make(chan chain.ID, 100), make(chan error, 1)
		go func() {
			for event, err := range n.loggedIn(till).Follow(f.Context(), api.SubscribeParams{Accounts: []chain.Address{address}}) {
				for _, r := range event.Receipts {
					shown <- r.ID
				}
				if err != nil {
					ended <- err
					return
				}
			}
		}()
		time.Sleep(2 * time.Second)
		asked := f.askedParents(api.MethodRecords)
		for _, id := range f.sellFor(time.Second) {
			f.eventually("the till is shown a sale", func() bool { return len(shown) > 0 })
			if got := <-shown; got != id {
				f.Fatalf("the till was shown %v, and not %v", got, id)
			}
		}
		if f.askedParents(api.MethodRecords) != asked {
			f.Fatal("the node keeps asking for keys that have not changed")
		}

		must(owner.RevokeKey(f.Context(), f.AccountKeys[shop], f.Address(stranger), chain.Provisional))
		f.sellFor(5 * time.Second)
		if len(shown) > 0 || len(ended) == 0 {
			f.Fatalf("a revoked key was shown %d more receipts, or not told why it gets none", len(shown))
		}
		f.wantCode(<-ended, api.CodePruned)
	})
}

func TestAKeyCannotWaitForAStateFromAfterItsRevocation(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		n, address := f.start(withToken, keeper).current(), f.Address(shop)
		owner, answers := n.loggedIn(f.AccountKeys[shop]), make(chan error)
		must(owner.AuthorizeKey(f.Context(), f.AccountKeys[shop], f.Address(stranger), chain.Grant{Rights: chain.MayPay}, chain.Final))
		must(n.loggedIn(client.OnBehalfOf(address, f.AccountKeys[stranger])).Balance(f.Context(), address, chain.Provisional))
		nodes := []*running{n, {fixture: f, URL: f.Nodes[0].URL}}
		for _, at := range nodes {
			login := must(client.NewLogin(f.Context(), client.OnBehalfOf(address, f.AccountKeys[stranger]), at.URL, time.Now().Add(time.Hour)))
			params := api.BalanceParams{Account: address, Level: chain.Provisional, Logins: []string{login}, NotBefore: n.status().AsOf.Seq + 10}
			go func() { answers <- at.call(api.MethodBalance, params, nil) }()
		}
		time.Sleep(10 * time.Millisecond)
		must(owner.RevokeKey(f.Context(), f.AccountKeys[shop], f.Address(stranger), chain.Provisional))
		for range nodes {
			if <-answers == nil {
				f.Error("the key has read a later balance")
			}
		}
	})
}

func TestAKeyWhoseAuthorizationIsRolledBackCannotLogIn(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		n, address := f.start(withToken, keeper).current(), f.Address(shop)
		login := must(client.NewLogin(f.Context(), client.OnBehalfOf(address, f.AccountKeys[stranger]), n.URL, time.Now().Add(time.Hour)))
		subscribe := func() (err error) {
			for range 2 { // The first has the node look the keys up.
				time.Sleep(10 * time.Millisecond)
				err = n.call(api.MethodSubscribe, api.SubscribeParams{Accounts: []chain.Address{address}, Logins: []string{login}}, nil)
			}
			return err
		}
		authorization := f.purchase(shop, shop)
		authorization.Amount, authorization.Reference = 0, ""
		authorization = must(authorization.WithKeyChange(chain.KeyChange{Action: chain.AuthorizeKey, Key: f.Address(stranger), Grant: chain.Grant{Rights: chain.MayPay}}))

		fork := n.status().AsOf.Seq + 1
		f.eventually("a beat has just passed", func() bool { return n.status().AsOf.Seq == fork }) // The next would lock the authorization.
		f.BetweenSteps(func() {
			f.Proposer.LockAt(fork)
			f.Proposer.Propose(authorization)
			for _, parent := range f.Nodes {
				parent.Follow(f.Proposer)
			}
		})
		if err := subscribe(); err != nil {
			f.Fatal(err)
		}
		f.BetweenSteps(func() {
			f.Proposer.Fork(fork)
			f.Proposer.Propose()
		})
		time.Sleep(time.Second)
		f.wantCode(subscribe(), api.CodePruned)
	})
}

func TestAShopThatLogsInFollowsThroughAMoveAndAnOutage(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		old, next := f.start(withToken, keeper).current(), f.start(withToken, otherKeeper).current()
		b := f.followWith(f.loggedInAt(f.AccountKeys[shop], old.URL, next.URL))
		old.stop()
		sales := f.sellFor(5 * time.Second)
		sales = append(append(sales, f.execute(f.move(shop, otherKeeper)...)...), f.sellFor(time.Second)...)
		old.run() // Only it has the sales before the move, and the shop is no member when it asks for them.
		b.await(sales...)
		b.await(append(f.execute(f.move(shop, keeper)...), f.sellFor(time.Second)...)...)
	})
}

func TestALoginThatASlicedNodeCannotJudgeGoesToAFullOne(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		c := f.loggedInAt(f.AccountKeys[shopper], f.start(withToken, keeper).current().URL, f.Nodes[0].URL)
		must(c.Balance(f.Context(), f.Address(shopper), chain.Provisional))
		if _, err := c.Balance(client.ReadAs(f.Context(), client.OnBehalfOf(f.Address(shop), f.AccountKeys[shopper])), f.Address(shop), chain.Provisional); !client.IsForbidden(err) {
			f.Fatalf("got %v", err)
		}
	})
}

func TestAGuardianIsSentToAFullNodeForItsWardsKeys(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		n := f.start(withToken, keeper).current()
		login := must(client.NewLogin(f.Context(), f.AccountKeys[stranger], n.URL, time.Now().Add(time.Hour)))
		f.wantCode(n.call(api.MethodRecords, api.RecordsParams{Keys: []chain.RecordKey{chain.KeyringKey(f.Address(shop))}, Logins: []string{login}}, nil), api.CodePruned)
	})
}

func TestAKeyThatIsRevokedAfterItsAccountHasLeftCannotLogIn(t *testing.T) {
	testPrivately(t, func(f *fixture, withToken func(*Config)) {
		n, address, owner := f.start(withToken, keeper).current(), f.Address(shop), f.loggedInAt(f.AccountKeys[shop], f.URLs()...)
		must(owner.AuthorizeKey(f.Context(), f.AccountKeys[shop], f.Address(stranger), chain.Grant{Rights: chain.MayPay}, chain.Final))
		f.execute(f.move(shop, otherKeeper)...)
		time.Sleep(time.Second)
		till := n.loggedIn(client.OnBehalfOf(address, f.AccountKeys[stranger]))
		must(till.Balance(f.Context(), address, chain.Provisional))
		must(owner.RevokeKey(f.Context(), f.AccountKeys[shop], f.Address(stranger), chain.Provisional))
		time.Sleep(answerLasts)
		_, err := till.Balance(f.Context(), address, chain.Provisional)
		f.wantCode(err, api.CodePruned)
	})
}
