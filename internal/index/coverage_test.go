package index_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/memnet"
)

// withTokenFor gives an index the token "shop" for one account.
func (f *fixture) withTokenFor(account int) func(*index.Config) {
	file := filepath.Join(f.t.TempDir(), "access.toml")
	writeAccess(f.t, file, access.Entry{Name: "shop", Accounts: []chain.Address{f.Address(account)}})
	return func(c *index.Config) { c.Access = must(access.Open(file, nil)) }
}

func TestAnIndexSaysIfItMayLackRefundsOfASplit(t *testing.T) {
	for held, want := range map[int]string{waiter: "4 true", restaurant: "20 true", guest: "24 false"} {
		memnet.Run(t, want, func(t *testing.T) {
			f := newFixture(t, "sqlite", memnet.New())
			f.inLatestProtocol()
			b, dinner := &firm{fixture: f}, f.dinner(100, 10)
			f.node.Finalize(dinner)
			f.node.Finalize(b.refundOf(dinner, waiter, 4), b.refundOf(dinner, restaurant, 20))
			s := f.start(func(c *index.Config) { c.Scope.Accounts = b.accounts(held) }).catchUp()
			page := get[api.RefundPage](s, "/v1/payments/%v/refunds", f.ID(dinner))
			if got := fmt.Sprint(page.Refunded.Int64(), page.Payment.RefundsIncomplete); got != want {
				t.Errorf("the sum, and whether it is incomplete, are %s", got)
			}
		})
	}
}

func TestThePayeeOfAPartIsToldThatItsSplitIsLost(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		f.node.Finalize()
		chosen, dinner := f.otherSide(), f.dinner(100, 10)
		path := fmt.Sprint("GET /v1/payments/", f.ID(dinner))
		f.node.Finalize(dinner)
		must(0, f.start().catchUp().stop())
		adopting := f.succeed(chosen)
		f.node.Finalize()
		for account, lost := range map[int]bool{waiter: true, stranger: false} {
			s := f.start(adopting, f.withTokenFor(account)).awaitChain()
			if status, text := s.raw(path, "shop"); (status == http.StatusGone) != lost {
				t.Errorf("account %d is told %d %s", account, status, text)
			}
			must(0, s.stop())
		}
	})
}

func TestAnAccountInManyGroupsIsCountedInEach(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		name := func(i int) string { return fmt.Sprintf("%x", sha256.Sum256([]byte{byte(i)})) }
		for i := range 90 {
			b.setGroup(name(i), waiter)
		}
		f.node.Finalize(f.Purchase(guest, waiter, 7))
		s := f.start(b.withGroups).catchUp()
		expect := func(group string, want int64) {
			t.Helper()
			var totals api.DailyTotals
			eventually(t, "the group is counted", func() (answered bool) {
				var failure *api.IndexError
				totals, failure = try[api.DailyTotals](s, "/v1/groups/"+group+"/totals?from=2020-01-10&to=2020-01-10")
				return failure == nil
			})
			if got := totals.Days[0].In.Amount.Int64(); got != want {
				t.Errorf("group %s has received %d, not %d", group, got, want)
			}
		}
		expect(name(89), 7)
		eventually(t, "the payment is in the books", func() bool { return f.sql().QueryRow("SELECT 1 FROM flows").Scan(new(int)) == nil })
		b.setGroup(name(0), stranger)
		expect(name(0), 0)
		expect(name(89), 7)
	})
}

func TestAnEndpointThatIsAddedAgainWithATokenTakesOverWhatItIsOwed(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, shop := f.start(f.withTokenFor(1)).catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Final)
		f.node.Propose(f.Purchase(0, 1, 1))
		s.catchUp()
		shop.mu.Lock()
		shop.endpoint = must(s.client("shop").CreateWebhook(insisting(t.Context()), api.WebhookEndpoint{URL: shop.url, Account: f.Address(1)}))
		shop.mu.Unlock()
		if _, listed := s.raw("GET /v1/webhooks", token); strings.Count(listed, shop.url) != 1 {
			t.Fatalf("the endpoints are %s", listed)
		}
		f.node.Finalize(f.Purchase(0, 1, 2))
		if heard := types(s.heardInOrder(shop, 2)); fmt.Sprint(heard) != "[received received]" {
			t.Errorf("the shop heard %v", heard)
		}
	})
}

func TestAnIndexOfSomeAccountsSaysNoOfNothingElse(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		tab := f.tab("lunch", 120)
		f.node.Finalize(tab)
		s := f.start(func(c *index.Config) { c.Scope.Accounts = []chain.Address{f.Address(stranger)} }).catchUp()
		for _, path := range []string{"/v1/payments/%v", "/v1/payments/%v/refunds", "/v1/holds/%v", "/v1/search?q=%v"} {
			if _, failure := try[any](s, fmt.Sprintf(path, f.ID(tab))); failure == nil || failure.Reason != api.IndexNotHeld {
				t.Errorf("%s gives %v", path, failure)
			}
		}
	})
}

func TestAMemberOutsideTheIndexIsAProblemAndIsNotServedInPart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		withAcme, write := f.acmesFile(1)
		s := f.start(withAcme, func(c *index.Config) { c.Scope.Accounts = []chain.Address{f.Address(0), f.Address(1)} }).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		write(f.Address(1), f.Address(2))
		f.node.Finalize(f.Purchase(0, 1, 1), f.Purchase(0, 2, 1), f.Purchase(3, 2, 1))
		s.expectPerMember(acme, "map[1:[received]]")
		s.awaitStatus("it names the member", func(status api.IndexStatus) bool { return strings.Contains(status.Problem, f.Address(2).String()) })
	})
}

func TestAnIndexOfAllAccountsKeepsAnActThatNamesNone(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		act := f.node.FinalizeActs(f.Act(0, &chain.SetCap{Issuer: f.Address(stranger), Cap: chain.Unit})).Receipts[0]
		answer, err := f.start().catchUp().client(token).Payment(t.Context(), act.ID, chain.Final)
		if err != nil || answer.Payment.Outcome != chain.Paid {
			t.Errorf("got %+v and %v", answer, err)
		}
	})
}

func TestAStaleIndexDoesNotCallARequestsHoldOpen(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		bill := f.request(1)
		bill.HoldSeconds, bill.Salt = 3600, chain.Salt([]byte(chain.RequestMark+"order"))
		f.node.Finalize(bill.Purchase(f.Address(1)))
		s := f.start().catchUp()
		must(s.client(token).RequestStatus(insisting(t.Context()), bill, chain.Final))
		f.node.SetHealth(true, true)
		s.awaitStatus("it is stale", func(status api.IndexStatus) bool { return status.AsOf.Stale })
		if status, err := s.client(token).RequestStatus(t.Context(), bill, chain.Final); reasonOf(err) != api.IndexBehind {
			t.Errorf("got %+v and %v", status.Payment, err)
		}
	})
}

func TestAnIndexThatHasNotSavedItsChainIsBehindAndRefusesNoRequest(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		offline := must(database.Open(database.Config{Source: f.source}))
		must(0, errors.Join(offline.Migrate(t.Context()), offline.Close()))
		must(f.sql().Exec("CREATE TRIGGER slow BEFORE UPDATE OF chain_id ON progress BEGIN SELECT RAISE(ABORT, 'not yet'); END"))
		s := f.start()
		time.Sleep(time.Second)
		if _, failure := call[any](s, http.MethodPost, "/v1/requests", fmt.Sprintf(`{"uri": %q}`, f.request(1)), token); failure == nil || failure.Reason != api.IndexBehind {
			t.Errorf("got %v", failure)
		}
	})
}
