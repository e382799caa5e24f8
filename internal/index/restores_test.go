package index_test

import (
	"database/sql"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
)

// lastWordsAfterARestore announces three provisional payments after a backup, and restores that. The first then stands, the second
// is revoked, and the third is revoked and comes again. It returns what the shop hears last of each, or "recheck" if it is told to ask.
func (f *fixture) lastWordsAfterARestore(meanwhile func(*service) (stopped bool)) string {
	f.node.Finalize()
	s, shop, backup := f.start().catchUp(), f.newReceiver(), filepath.Join(f.t.TempDir(), "backup.db")
	s.addEndpoint(shop, f.Address(1), chain.Provisional)
	must(f.sql().Exec("VACUUM INTO $1", backup))
	sales := []chain.Purchase{f.Purchase(0, 1, 1), f.Purchase(0, 1, 2), f.Purchase(0, 1, 3)}
	kept := f.node.Propose(sales[0]).Header.Seq
	f.node.Propose(sales[1:]...)
	s.drain(shop)
	stopped := meanwhile(s)
	f.restore(backup)
	f.node.Fork(kept)
	if f.node.Finalize(sales[2]); stopped {
		s = f.start()
	}
	last := map[chain.ID]string{}
	times := map[chain.ID]time.Time{}
	for _, m := range s.heardInOrder(shop, 8) {
		if m.Recheck == nil {
			last[m.PaymentID()], times[m.PaymentID()] = strings.TrimPrefix(m.Type, "payment."), m.Timestamp
			continue
		}
		for id, at := range times {
			if !at.Before(m.Recheck.Since.Time()) {
				last[id] = "recheck"
			}
		}
	}
	return last[f.ID(sales[0])] + " " + last[f.ID(sales[1])] + " " + last[f.ID(sales[2])]
}

func TestARestoreLosesNoRevocation(t *testing.T) {
	for name, stopped := range map[string]bool{"running": false, "stopped": true} {
		memnet.Run(t, name, func(t *testing.T) {
			got := newFixture(t, "sqlite", memnet.New()).lastWordsAfterARestore(func(s *service) bool { return stopped && s.stop() == nil })
			if got != "received revoked received" {
				t.Errorf("the last words are %s", got)
			}
		})
	}
}

func TestARestoreUnderAnotherNameLosesNoRevocation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, prefix := newFixture(t, "sqlite", memnet.New()), filepath.Join(t.TempDir(), "index.token.conflict-")
		f.conflictFile = prefix + "00000001"
		got := f.lastWordsAfterARestore(func(s *service) bool {
			f.conflictFile = prefix + "00000002"
			return s.stop() == nil
		})
		if got != "received revoked received" {
			t.Errorf("the last words are %s", got)
		}
	})
}

func TestARestoreOnAnotherHostHasTheShopRecheckWhatItWasSent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		got := f.lastWordsAfterARestore(func(s *service) bool {
			f.conflictFile = filepath.Join(t.TempDir(), "conflict")
			return s.stop() == nil
		})
		if got != "received recheck received" {
			t.Errorf("the last words are %s", got)
		}
	})
}

// The notes are as they were at the backup, so they lack all that was sent afterwards.
func TestARestoreWithOldNotesHasTheShopRecheckWhatItWasSent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		got := f.lastWordsAfterARestore(func(s *service) bool {
			must(0, s.stop())
			for _, notes := range must(filepath.Glob(filepath.Join(filepath.Dir(f.conflictFile), "*announced*"))) {
				must(0, os.Truncate(notes, 0))
			}
			return true
		})
		if got != "received recheck received" {
			t.Errorf("the last words are %s", got)
		}
	})
}

func TestAShopIsAskedToRecheckOnlyOnceTheIndexHasCaughtUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize()
		s, shop, db := f.start().catchUp(), f.newReceiver(), f.sql()
		s.addEndpoint(shop, f.Address(1), chain.Provisional)
		must(0, s.stop())
		for range 300 { // more than one transaction takes
			f.node.Finalize()
		}
		sale := f.node.Finalize(f.Purchase(0, 1, 1)).Header.Seq
		must(db.Exec(fmt.Sprintf("CREATE TRIGGER stall BEFORE INSERT ON partials WHEN new.seq = %d BEGIN SELECT RAISE(ABORT, 'full'); END", sale)))
		f.start()
		if time.Sleep(10 * time.Second); len(shop.all()) > 0 {
			t.Errorf("while the index lacks the sale, the shop hears %v", types(shop.all()))
		}
		must(db.Exec("DROP TRIGGER stall"))
		if time.Sleep(10 * time.Second); !slices.Contains(types(shop.all()), "provisional.recheck") {
			t.Errorf("afterwards it has heard %v", types(shop.all()))
		}
	})
}

func TestAnEndpointThatIsLoadedIntoARunningIndexIsAskedToRecheck(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		kept := f.node.Finalize().Header.Seq
		s, shop, backup := f.start().catchUp(), f.newReceiver(), f.source
		s.addEndpoint(shop, f.Address(1), chain.Provisional)
		f.node.Propose(f.Purchase(0, 1, 5))
		s.drain(shop)
		must(0, s.stop())
		f.node.Fork(kept)
		f.Slot += 100
		f.node.Finalize()
		f.source, f.conflictFile = filepath.Join(t.TempDir(), "new.db"), filepath.Join(t.TempDir(), "conflict")
		s = f.start().catchUp()
		must(f.sql().Exec("ATTACH $1 AS backup; INSERT INTO endpoints SELECT * FROM backup.endpoints", backup))
		for range 3 {
			time.Sleep(5 * time.Second)
			f.node.Finalize()
		}
		s.drain(shop)
		if got := shop.messages(); len(got) != 2 || got[1].Recheck == nil || got[1].Recheck.Since.Time().After(got[0].Timestamp) {
			t.Errorf("the shop has heard %+v", got)
		}
	})
}

func TestRowsThatPgRestoreIsStillLoadingGiveNoAnswer(t *testing.T) {
	onTheRealClock(t, "postgres", func(t *testing.T, f *fixture) {
		bill := f.request(1)
		f.node.Finalize(bill.Purchase(f.Address(1)))
		f.Slot += 1000
		f.node.Finalize()
		s, db := f.start().catchUp(), f.sql()
		s.mayBeStale()
		expectNoAnswer := func() {
			t.Helper()
			for range 20 {
				f.node.Finalize()
				time.Sleep(100 * time.Millisecond)
				if status, failure := try[api.RequestStatus](s, "/v1/request?uri="+url.QueryEscape(bill.String())); failure == nil {
					t.Fatalf("the request is %s", status.State)
				}
			}
		}
		restore := must(sql.Open("pgx", f.source+"&application_name=pg_restore"))
		defer restore.Close()
		must(restore.Exec("CREATE TABLE dump AS SELECT * FROM payments; DELETE FROM payments; UPDATE progress SET version = 0"))
		expectNoAnswer()
		if _, failure := try[any](s, "/v1/payments"); failure == nil || failure.Reason != api.IndexUnavailable {
			t.Errorf("a list gives %v", failure)
		}
		must(0, restore.Close()) // It has failed halfway.
		expectNoAnswer()
		must(db.Exec("INSERT INTO payments SELECT * FROM dump"))
		s.expectAll()
	})
}

// asOfAnEarlierRelease leaves a stopped index's database to be upgraded, with an endpoint whose id does not say who added it.
func (f *fixture) asOfAnEarlierRelease(r *receiver) {
	must(f.sql().Exec("UPDATE endpoints SET id = 'ep_older' WHERE id = $1", r.endpoint.ID))
	must(f.sql().Exec("DELETE FROM migrations WHERE number > 10; " + undoSchema11))
	r.endpoint.ID = "ep_older"
}

func TestAnOlderEndpointGoesOnWhenItsAccountLeavesAGroup(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, shop := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Final)
		must(0, s.stop())
		f.asOfAnEarlierRelease(shop)
		for i, members := range [][]int{{2, 1}, {2}} {
			f.node.Finalize(f.Purchase(0, 1, 1))
			if s = f.start(f.withAcme(members...)).catchUp(); i == 0 {
				s.claim(shop, token)
			}
			time.Sleep(5 * time.Second)
			must(0, s.stop())
		}
		if heard := types(shop.messages()); len(heard) != 2 {
			t.Errorf("the shop has heard %v", heard)
		}
	})
}

func (s *service) claim(r *receiver, token string) {
	must(s.client(token).ReplayWebhooks(s.f.t.Context(), r.endpoint.ID, api.WebhookReplay{From: new(api.Timestamp(1)), OnlyFailed: true}))
}

// The database is the same whether the token went before the upgrade, or after it and before a backup's return.
func TestAnOlderEndpointIsServedOnlyWhereEverybodyMayRead(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, shop := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Final)
		must(0, s.stop())
		f.asOfAnEarlierRelease(shop)
		f.node.Finalize(f.Purchase(0, 1, 1))
		s = f.start(f.withTokenFor(2)).catchUp()
		if time.Sleep(10 * time.Second); len(shop.messages()) > 0 {
			t.Fatalf("without its token, the shop has heard %v", types(shop.messages()))
		}
		must(0, s.stop())
		f.start()
		shop.await(1)
	})
}

func TestAnOlderEndpointThatIsLoadedIntoANewDatabaseWaitsForAReplay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, shop, backup := f.start().catchUp(), f.newReceiver(), filepath.Join(t.TempDir(), "backup.db")
		s.addEndpoint(shop, f.Address(1), chain.Final)
		must(0, s.stop())
		f.asOfAnEarlierRelease(shop)
		must(f.sql().Exec("VACUUM INTO $1", backup))

		f.source = filepath.Join(t.TempDir(), "new.db")
		f.node.Finalize(f.Purchase(0, 1, 1))
		must(0, f.start(f.withTokenFor(2)).catchUp().stop())
		must(f.sql().Exec("ATTACH '" + backup + "' AS backup; INSERT INTO endpoints SELECT * FROM backup.endpoints"))
		s = f.start(f.withTokenFor(2)).catchUp()
		for range 20 {
			time.Sleep(time.Second)
			f.node.Finalize()
		}
		if len(shop.messages()) > 0 {
			t.Fatalf("without its token, the shop has heard %v", types(shop.messages()))
		}
		s.awaitStatus("it names the endpoint", func(status api.IndexStatus) bool { return strings.Contains(status.Problem, "ep_older") })
		s.replay(shop, `{"from": 0, "only_failed": true}`)
		if heard := s.heardInOrder(shop, 1); len(heard) != 1 {
			t.Errorf("after a replay, it has heard %v", types(heard))
		}
	})
}

func TestAnEndpointThatNamesNoTokenStopsWithItsShopsToken(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, shop, own := f.start().catchUp(), f.newReceiver(), f.newReceiver()
		s.addEndpoint(shop, f.Address(1), chain.Final)
		s.addEndpoint(own, f.Address(1), chain.Final)
		must(0, s.stop())
		f.asOfAnEarlierRelease(shop)
		f.node.Finalize(f.Purchase(0, 1, 1))
		s = f.start(f.withTokenFor(1)).catchUp()
		s.claim(shop, "shop")
		s.claim(shop, token) // The operator's replay leaves it the shop's.
		s.drain(shop)
		must(0, s.stop())

		file := filepath.Join(t.TempDir(), "access.toml")
		writeAccess(t, file, access.Entry{Name: "new shop", Accounts: []chain.Address{f.Address(1)}})
		f.node.Finalize(f.Purchase(0, 1, 2))
		s = f.start(func(c *index.Config) { c.Access = must(access.Open(file, nil)) })
		s.drain(own)
		if time.Sleep(time.Second); len(shop.messages()) != 1 || len(own.messages()) != 2 {
			t.Fatalf("the shop has heard %v, and the operator %v", types(shop.messages()), types(own.messages()))
		}
		s.awaitStatus("it names the endpoint", func(status api.IndexStatus) bool { return strings.Contains(status.Problem, "ep_older") })
		s.replay(shop, `{"from": 0, "only_failed": true}`)
		s.drain(shop)
	})
}

func TestARestartForgetsNeither410NorRetryAfter(t *testing.T) {
	for _, status := range []int{http.StatusGone, http.StatusTooManyRequests} {
		memnet.Run(t, http.StatusText(status), func(t *testing.T) {
			f := newFixture(t, "sqlite", memnet.New())
			var requests atomic.Int64
			server := f.memory.Server(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				requests.Add(1)
				w.Header().Set("Retry-After", map[int]string{http.StatusTooManyRequests: "600"}[status])
				w.WriteHeader(status)
			}))
			defer server.Close()
			s := f.start().catchUp()
			s.addEndpoint(&receiver{url: server.URL}, f.Address(1), chain.Final)
			f.node.Finalize(f.Purchase(0, 1, 1))
			time.Sleep(time.Second)
			must(0, s.stop())
			f.start().catchUp()
			if time.Sleep(5 * time.Second); requests.Load() != 1 {
				t.Errorf("it got %d requests", requests.Load())
			}
		})
	}
}

func TestADatabaseOfThePreviousReleaseDeniesNoActThatItLeftOut(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		act := f.node.FinalizeActs(f.Act(0, &chain.SetCap{Issuer: f.Address(stranger), Cap: chain.Unit})).Receipts[0]
		must(0, f.start().catchUp().stop())
		must(f.sql().Exec("DELETE FROM payments; UPDATE progress SET payments = 0; DELETE FROM migrations WHERE number > 10; " + undoSchema11))
		f.Slot += 1000
		f.node.Finalize()
		s := f.start().catchUp()
		for id, want := range map[chain.ID]string{act.ID: api.IndexNotHeld, f.ID(f.Purchase(0, 1, 1)): api.IndexNotFound} {
			if _, err := s.client(token).Payment(t.Context(), id, chain.Final); reasonOf(err) != want {
				t.Errorf("got %v, not %s", err, want)
			}
		}
	})
}

func TestAnEndpointFromALostTailHearsOfTheSuccessorsFirstPayment(t *testing.T) {
	for name, id := range map[string]string{"of this release": "id", "of an earlier one": "'ep_at2older'"} {
		memnet.Run(t, name, func(t *testing.T) {
			f := newFixture(t, "sqlite", memnet.New())
			f.inLatestProtocol()
			f.node.Finalize(f.Purchase(0, 1, 1))
			s, shop, chosen, db := f.start().catchUp(), f.newReceiver(), f.otherSide(), f.sql()
			for range 10 {
				f.node.Finalize()
			}
			s.catchUp().addEndpoint(shop, f.Address(1), chain.Final)
			must(0, s.stop())
			must(db.Exec("CREATE TABLE backup AS SELECT * FROM endpoints; DELETE FROM endpoints; UPDATE backup SET id = " + id))
			must(0, db.QueryRow("SELECT id FROM backup").Scan(&shop.endpoint.ID))

			f.Slot += 10 // Ending a chain takes time.
			adopting, later := f.succeed(chosen), f.newReceiver()
			f.node.Finalize(f.Purchase(0, 1, 2))
			s = f.start(adopting).awaitChain()
			s.addEndpoint(later, f.Address(1), chain.Final)
			must(0, s.stop())
			must(db.Exec("INSERT INTO endpoints SELECT * FROM backup; DELETE FROM backlogs"))
			s = f.start(adopting).awaitChain()
			if first, second := types(s.heardInOrder(shop, 2)), types(s.heardInOrder(later, 1)); len(first) != 1 || len(second) != 0 {
				t.Errorf("it heard %v, and one that was added after the payment %v", first, second)
			}
		})
	}
}
