package index_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// shows reports whether the index shows a purchase to somebody who asks for provisional payments too.
func (s *service) shows(p chain.Purchase) bool {
	_, failure := try[api.PaymentAnswer](s, fmt.Sprintf("/v1/payments/%v?level=provisional", s.f.ID(p)))
	return failure == nil
}

func TestAPaymentShowsAtTheLevelsThatItHasReached(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(0, 1, 1))
		f.node.LockAt(f.node.Propose(f.Purchase(0, 1, 2)).Header.Seq)
		f.node.Propose(f.Purchase(0, 1, 3))
		s, all := f.start(), f.payments()
		s.expectAll()
		expect(t, "the default", s.list("/v1/accounts/%v/payments?order=asc", f.Address(1)), all[:2])
		expect(t, "final", s.list("/v1/accounts/%v/payments?level=final", f.Address(1)), all[:1])
		if _, failure := try[any](s, fmt.Sprint("/v1/payments/", all[2].ID)); failure == nil || failure.Reason != api.IndexNotFound {
			t.Errorf("a provisional payment was shown without being asked for: %v", failure)
		}
		if at := get[api.IndexStatus](s, "/v1/status?not_before=2").AsOf; at.Time != all[2].Time || at.FinalTime != all[0].Time || at.Since != 0 {
			t.Errorf("as_of is %+v", at)
		}
	})
}

func TestARevokedPaymentIsGoneAndCanComeAgain(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		base, sale := f.node.Finalize(f.Purchase(0, 1, 1)).Header.Seq, f.Purchase(0, 1, 2)
		f.node.Propose(sale, f.Purchase(2, 1, 3))
		s := f.start()
		s.expectAll()
		f.node.Fork(base)
		f.node.Propose(f.Purchase(3, 1, 4))
		s.expectAll()
		f.node.Finalize(sale)
		s.expectAll()
	})
}

// The index cannot hear of a revocation from a node that is cut off, so it must not go on showing the payment.
func TestAnIndexThatIsNotCurrentShowsNothingProvisional(t *testing.T) {
	for name, cutOff := range map[string]func(*rpctest.Node){
		"stale": func(n *rpctest.Node) { n.SetHealth(true, true) },
		"dead":  func(n *rpctest.Node) { n.Stop() },
	} {
		t.Run(name, func(t *testing.T) {
			onBothDatabases(t, func(t *testing.T, f *fixture) {
				safe, doubtful := f.Purchase(0, 1, 1), f.Purchase(0, 1, 2)
				f.node.Finalize(safe)
				f.node.Propose(doubtful)
				s := f.start()
				eventually(t, "the payment shows", func() bool { return s.shows(doubtful) })
				cutOff(f.node)
				s.awaitStatus("the index is stale", func(status api.IndexStatus) bool {
					return status.AsOf.Stale && *status.AsOf.BehindMS > 2000
				})
				if _, unready := try[any](s, "/readyz"); s.shows(doubtful) || !s.shows(safe) || unready == nil {
					t.Errorf("provisional shows: %v; final shows: %v; readyz: %v", s.shows(doubtful), s.shows(safe), unready)
				}
			})
		})
	}
}

// The second node only ever holds locked partial blocks, so it cannot list what it revokes.
func TestRestartsMovesAndRevocationsLoseAndRepeatNothing(t *testing.T) {
	onBothDatabasesInRealTime(t, func(t *testing.T, f *fixture) {
		dice, s := rand.New(rand.NewPCG(3, 4)), f.start()
		for round := range 24 {
			base := f.node.Head().Header.Seq
			for range 1 + dice.IntN(3) {
				f.node.Propose(f.purchases(dice)...)
			}
			if round%4 < 2 {
				_ = s.stop()
				// Only the first node has what catchUp waits for, so a stall of this machine must not move the index to the second.
				s = f.start(following(f.node, f.Nodes[1]), func(c *index.Config) { c.Nodes.Patience = time.Minute }).catchUp()
			}
			if round%2 == 0 {
				_ = s.stop()
			}
			f.node.Fork(base + uint64(dice.IntN(2)))
			f.node.Finalize(f.purchases(dice)...)
			if f.Nodes[1].Follow(f.node.Node); round%2 == 0 {
				s = f.start(following(f.Nodes[1]))
			}
			time.Sleep(time.Duration(dice.IntN(30)) * time.Millisecond) // so that stops fall at any point of the work
		}
		s.expectAll()
		for i := range rpctest.Accounts {
			s.expectBalance(f.Address(i))
		}
		var revocations int
		if err := f.sql().QueryRow("SELECT revocations FROM progress").Scan(&revocations); err != nil || revocations < 5 {
			t.Errorf("the index saw only %d revocations (%v)", revocations, err)
		}
	})
}

func TestTheIndexMovesWhenItsNodeDies(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(0, 1, 1))
		f.node.Propose(f.Purchase(0, 1, 2))
		f.Nodes[1].Follow(f.node.Node)
		s := f.start(following(f.Nodes[1], f.node)).catchUp()
		f.Nodes[1].Stop()
		f.node.Fork(1)
		f.node.Finalize(f.Purchase(0, 1, 3))
		s.expectAll()
	})
}

// forgetful returns a node with the first one's chain, but only the last few blocks of its history.
func (f *fixture) forgetful() *rpctest.Node {
	node := f.NewNode(replica.Options{Retain: 2, CheckpointEvery: 2})
	node.Follow(f.node.Node)
	if _, err := node.Frame(20); !errors.Is(err, replica.ErrPruned) {
		f.t.Fatalf("the node has forgotten too little: %v", err)
	}
	return f.Serve(node, rpc.Limits{})
}

func TestThePastComesFromAnArchive(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.tradeForDays()
		reader := f.forgetful()
		s := f.start(following(reader))
		if status := s.awaitStatus("it asks for an archive", asksForAnArchive); status.Payments != 0 || !status.AsOf.Stale {
			t.Fatalf("without an archive the status is %+v", status)
		}
		_ = s.stop()
		f.start(following(reader, f.node)).expectAll()
	})
}

func asksForAnArchive(status api.IndexStatus) bool {
	return strings.Contains(status.Problem, "--archive")
}

func TestAnIndexThatWasAwayTooLongWaitsAndSkipsNothing(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(0, 1, 1))
		_ = f.start().catchUp().stop()
		f.tradeForDays()
		reader := f.forgetful()
		s := f.start(following(reader))
		if status := s.awaitStatus("it asks for an archive", asksForAnArchive); status.Payments != 1 || !status.AsOf.Stale {
			t.Fatalf("without an archive the status is %+v", status)
		}
		_ = s.stop()
		f.start(following(reader, f.node)).expectAll()
	})
}

func TestAnIndexThatSkipsThePastSaysSo(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(0, 1, 1))
		f.node.Propose(f.Purchase(0, 1, 2))
		s := f.start(func(c *index.Config) { c.SkipPast = true }).catchUp()
		f.node.Finalize()
		want := f.payments()[1:]
		expect(t, "its rows", s.catchUp().list("/v1/payments?order=asc"), want)
		if since := get[api.IndexStatus](s, "/v1/status").AsOf.Since; since != want[0].Time {
			t.Errorf("since is %d, not %d", since, want[0].Time)
		}
	})
}

// refuseWrites makes the last statement of the index's transactions fail as on a full disk, until the function is called.
func (f *fixture) refuseWrites() (allow func()) {
	refuse := "CREATE TRIGGER no_room BEFORE UPDATE OF node_cursor ON progress BEGIN SELECT RAISE(ABORT, 'the disk is full'); END"
	undo, db := "DROP TRIGGER no_room", f.sql()
	if f.postgres != nil {
		refuse, undo = `CREATE FUNCTION no_room() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE disk_full USING MESSAGE = 'the disk is full'; END $$;
			CREATE TRIGGER no_room BEFORE UPDATE OF node_cursor ON progress FOR EACH ROW EXECUTE FUNCTION no_room()`, "DROP FUNCTION no_room CASCADE"
	}
	must(db.Exec(refuse))
	return func() { must(db.Exec(undo)) }
}

func TestAFullDatabaseLosesNothing(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s, shop := f.start().catchUp(), f.newReceiver()
		s.addEndpoint(shop, f.Address(7), chain.Final)
		safe, doomed := f.Purchase(0, 1, 1), f.Purchase(0, 7, 2)
		f.node.Finalize(safe)
		f.node.Propose(doomed)
		allow := s.catchUp().f.refuseWrites()
		f.node.Fork(1)
		f.tradeForDays()
		s.awaitStatus("it reports the full disk", func(status api.IndexStatus) bool { return strings.Contains(status.Problem, "the disk is full") })
		if s.shows(doomed) || !s.shows(safe) {
			t.Errorf("the revoked payment shows: %v; the final one shows: %v", s.shows(doomed), s.shows(safe))
		}
		allow()
		s.expectAll()
		shop.expectOnly(s, where(f.payments(), func(p api.IndexedPayment) bool { return p.Outcome == chain.Paid && p.Payer == f.Address(7) }))
	})
}

func TestADatabaseThatIsDownLosesNothing(t *testing.T) {
	t.Parallel()
	f, dice := newFixture(t, "postgres", nil), rand.New(rand.NewPCG(5, 6))
	f.postgres.Crash()
	s := f.start()
	for range 4 {
		f.node.Finalize(f.purchases(dice)...)
		if _, failure := try[any](s, "/v1/payments"); failure == nil || failure.Reason != api.IndexUnavailable {
			t.Fatalf("while the database is down, a query gets %v", failure)
		}
		f.postgres.Restart()
		s.expectAll()
		for range 20 {
			f.node.Finalize(f.purchases(dice)...)
		}
		f.postgres.Crash()
	}
	f.postgres.Restart()
	s.expectAll()
}

func TestTwoIndexesOnOneDatabaseRepeatNothing(t *testing.T) {
	onBothDatabasesInRealTime(t, func(t *testing.T, f *fixture) {
		first, second := f.start().catchUp(), f.start().catchUp()
		f.tradeForDays()
		first.awaitStatus("one of them has written it all", func(status api.IndexStatus) bool { return status.AsOf.Final == f.node.Tips().Final.Seq })
		_ = second.stop()
		first.expectAll()
	})
}

func TestADatabaseOfAnotherChainScopeOrVersionIsRefused(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(0, 1, 1))
		_ = f.start().catchUp().stop()
		refused := func(words string, changes ...func(*index.Config)) {
			s := f.start(changes...)
			<-s.ended
			if err := s.stop(); !errors.Is(err, database.ErrIncompatible) || !strings.Contains(err.Error(), words) {
				t.Errorf("got %v, not an error about %q", err, words)
			}
		}
		refused("all accounts", func(c *index.Config) { c.Scope.Share = &api.Share{Of: 2} })

		other := f.startNodes(0)
		defer other.Close()
		other.Network = chaintest.NewNetwork(rpctest.Lanes, 3, f.Slot)
		refused("holds chain", following(other.Serve(other.NewNode(replica.Options{}), rpc.Limits{})))

		must(f.sql().Exec("INSERT INTO migrations (number) VALUES (1000)"))
		refused("version 1000")
	})
}

func TestWebhooksNeedTheToken(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		s := f.start().catchUp()
		for _, route := range []string{"POST ", "GET ", "DELETE /a", "GET /a/messages", "POST /a/replay"} {
			method, path, _ := strings.Cut(route, " ")
			for _, bearer := range []string{"", "the toke"} {
				if _, failure := call[any](s, method, "/v1/webhooks"+path, "{}", bearer); failure == nil || failure.Reason != api.IndexUnauthorized {
					t.Errorf("%s with %q: %v", route, bearer, failure)
				}
			}
		}
		if _, failure := call[any](s, http.MethodGet, "/v1/status", "", ""); failure != nil {
			t.Errorf("a query without the token: %v", failure)
		}
	})
}

func TestProvisionalPaymentsAreHiddenHalfASecondAfterTheNodesFallSilent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		doubtful := f.Purchase(0, 1, 2)
		f.node.Propose(doubtful)
		cord := rpctest.NewCord(t.Context(), f.memory, f.node.URL)
		s := f.start(func(c *index.Config) { c.Nodes.URLs = []string{cord.URL} })
		eventually(t, "the payment shows", func() bool { return s.shows(doubtful) })
		cord.Silence()
		time.Sleep(510 * time.Millisecond)
		if s.shows(doubtful) || !get[api.IndexStatus](s, "/v1/status?level=provisional").AsOf.Stale || get[api.IndexStatus](s, "/v1/status").AsOf.Stale {
			t.Error("the index must be stale for provisional payments, and only for those")
		}
	})
}

func TestABackupFromAnOlderSchemaIsUpgradedUnderARunningIndex(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize()
		s := f.start().catchUp()
		// A restore puts back the older dump's tables, and leaves the later one.
		must(f.sql().Exec("DROP INDEX messages_by_endpoint; DELETE FROM migrations WHERE number > 3; UPDATE progress SET version = 0; " +
			"ALTER TABLE progress DROP COLUMN conflict_epoch; ALTER TABLE progress DROP COLUMN epoch; ALTER TABLE payments DROP COLUMN details; " + undoSchema7))
		f.node.Finalize(f.Purchase(0, 1, 1))
		s.expectAll()
		var version int
		if err := f.sql().QueryRow("SELECT MAX(number) FROM migrations").Scan(&version); err != nil || version < 5 {
			t.Errorf("the schema has version %d: %v", version, err)
		}
	})
}

// Backups of the table must load whichever version wrote them, and also before the index has made its schema.
func TestTheFirstShapeOfTheEndpointsLoadsInEitherOrder(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		db, account := f.sql(), f.Address(1)
		load := func(id string) {
			must(db.Exec("INSERT INTO endpoints VALUES ($1, 'https://shop.example', $2, 'final', 'whsec_', 0)", id, account[:]))
		}
		must(db.Exec("CREATE TABLE endpoints (id TEXT PRIMARY KEY, url TEXT, account BLOB, level TEXT, secret TEXT, after_seq BIGINT)"))
		load("ep_before")
		s := f.start().catchUp()
		load("ep_after")
		if got := get[api.WebhookEndpoints](s, "/v1/webhooks").Endpoints; len(got) != 2 {
			t.Errorf("got %+v", got)
		}
	})
}
