package index_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

// otherSide returns a node with a copy of the first node's chain, from where it can go its own way.
func (f *fixture) otherSide() *rpctest.Node {
	copied := f.NewNode(replica.Options{})
	copied.Follow(f.node.Node)
	return f.Serve(copied, rpc.Limits{})
}

func (s *service) expectConflict(paid chain.Purchase) {
	s.f.t.Helper()
	id, account := s.f.ID(paid).String(), "/v1/accounts/"+paid.Payee.String()
	for _, path := range []string{
		"/v1/payments", "/v1/payments/" + id, "/v1/payments/" + id + "/refunds", "/v1/search?q=" + id, "/v1/blocks/2/payments",
		account + "/payments", account + "/balance", account + "/totals?from=2027-01-04&to=2027-01-04",
	} {
		if answer, failure := try[any](s, path); failure == nil || failure.Reason != api.IndexConflict {
			s.f.t.Errorf("%s answers %v, %v", path, answer, failure)
		}
	}
	if status, err := s.client(token).RequestStatus(s.f.t.Context(), chain.Request{}, chain.Final); !errors.Is(err, client.ErrConflict) {
		s.f.t.Errorf("the client returns %+v, %v", status, err)
	}
}

func TestAnIndexWhoseChainWasUndoneAnswersNothingAboutMoney(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize()
		chosen, shop, paid := f.otherSide(), f.newReceiver(), f.Purchase(0, 1, 100)
		s := f.start(following(f.node, chosen)).catchUp()
		shop.answer(http.StatusServiceUnavailable)
		s.addEndpoint(shop, paid.Payee, chain.Final)
		f.node.Finalize(paid)
		shop.await(1)
		f.node.Stop()
		chosen.Finalize()
		chosen.Finalize()
		s.awaitStatus("it knows of the conflict", func(status api.IndexStatus) bool { return status.Conflict })
		s.expectConflict(paid)

		time.Sleep(time.Second) // for what was on its way
		before := len(shop.all())
		if time.Sleep(2 * time.Second); len(shop.all()) != before {
			t.Error("it still announces the payment")
		}

		chosen.Stop()
		_ = s.stop()
		s = f.start(following(chosen))
		s.awaitStatus("it has started", func(api.IndexStatus) bool { return true })
		s.expectConflict(paid)

		// The operators go back to the side that it followed.
		_ = s.stop()
		f.node = f.Serve(f.node.Node, rpc.Limits{})
		f.node.Finalize()
		shop.answer(http.StatusOK)
		s = f.start()
		s.expectAll()
		s.drain(shop)
	})
}

func TestAnIndexAnswersNothingAboutMoneyWhileOneOfItsNodesHasHaltedOnAFork(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize()
		theirs, paid := f.otherSide(), f.Purchase(0, 1, 100)
		seq := f.node.Finalize(paid).Header.Seq
		halting := f.otherSide()
		s := f.start(following(f.node, halting)).catchUp()
		theirs.Finalize()
		first, _ := halting.Forks().Prove(seq)
		second, _ := theirs.Forks().Prove(seq)
		if err := halting.Forks().Record(&chain.Fork{First: *first, Second: *second}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		for range 20 { // The other node has not heard of it.
			f.node.Finalize()
			time.Sleep(chain.PartialInterval / 3)
			s.expectConflict(paid)
		}
	})
}

func TestAnIndexAnswersNothingAboutMoneyOnceAForksOtherSideIsSealed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		f.node.Finalize()
		theirs, paid := f.otherSide(), f.Purchase(0, 1, 100)
		f.node.Finalize(paid)
		s := f.start(following(f.node, theirs)).catchUp()
		var sealed chain.Header
		for range 40 {
			sealed = theirs.Finalize().Header
		}
		must(0, theirs.Seals().Keep(theirs.Attest(chain.Attestation{Stage: chain.StageSeal, Header: sealed}, theirs.Network().Supermajority())))
		f.node.Finalize()
		time.Sleep(15 * time.Second)
		for range 20 { // Its own side runs on.
			f.node.Finalize()
			time.Sleep(chain.PartialInterval / 3)
			s.expectConflict(paid)
		}
	})
}

// The restarted chain could take hours to grow as long as the one that it undid.
func TestAnIndexLearnsAtOnceThatARestartUndidItsChain(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.node.Finalize()
		chosen, paid := f.otherSide(), f.Purchase(0, 1, 100)
		f.node.Finalize(paid)
		for range 10 {
			f.node.Finalize()
		}
		s := f.start(following(f.node, chosen)).catchUp()
		f.node.Stop()
		time.Sleep(3 * time.Second) // It moves to the other node, which so far is only behind.
		if err := chosen.Epochs.Learn(f.RestartProof(chosen.LatestLock(), 8)); err != nil {
			t.Fatal(err)
		}
		chosen.EnterEpoch()
		chosen.Finalize()
		s.awaitStatus("it knows of the conflict", func(status api.IndexStatus) bool { return status.Conflict })
		s.expectConflict(paid)
	})
}

func TestAnIndexLeavesAChainThatRunsOnOnceAnotherNodeHasARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize()
		chosen, paid := f.otherSide(), f.Purchase(0, 1, 100)
		f.node.Finalize(paid)
		s := f.start(following(f.node, chosen)).catchUp()
		for i := range 20 {
			if i == 10 {
				if err := chosen.Epochs.Learn(f.RestartProof(chosen.LatestLock(), 8)); err != nil {
					t.Fatal(err)
				}
				chosen.EnterEpoch()
				chosen.Finalize()
			}
			f.node.Finalize()
			time.Sleep(chain.PartialInterval)
		}
		s.expectConflict(paid)
	})
}

func TestAConflictOutlastsAStartThatReachesOnlyTheUndoneSide(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize()
		chosen, paid := f.otherSide(), f.Purchase(0, 1, 100)
		f.node.Finalize(paid)
		s := f.start(following(f.node, chosen)).catchUp()
		if err := chosen.Epochs.Learn(f.RestartProof(chosen.LatestLock(), 8)); err != nil {
			t.Fatal(err)
		}
		chosen.EnterEpoch()
		chosen.Finalize()
		s.awaitStatus("it knows of the conflict", func(status api.IndexStatus) bool { return status.Conflict })
		_ = s.stop()

		s = f.start(following(f.node))
		f.node.Finalize()
		last := f.node.Finalize().Header.Seq
		s.awaitStatus("it has read on", func(status api.IndexStatus) bool { return status.AsOf.Seq >= last })
		s.expectConflict(paid)

		// A second restart goes back to that side.
		if err := f.node.Epochs.Learn(f.RestartProof(f.node.LatestLock(), 16)); err != nil {
			t.Fatal(err)
		}
		f.node.EnterEpoch()
		s.awaitStatus("the conflict is over", func(status api.IndexStatus) bool {
			f.node.Finalize()
			return !status.Conflict
		})
	})
}

func TestAConflictIsSavedEvenIfTheIndexIsStoppedAtOnce(t *testing.T) {
	onBothDatabasesInRealTime(t, func(t *testing.T, f *fixture) {
		f.node.Finalize()
		chosen, paid := f.otherSide(), f.Purchase(0, 1, 100)
		f.node.Finalize(paid)
		s, db := f.start(following(f.node, chosen)).catchUp(), f.sql()
		slow := must(db.Begin())
		must(slow.Exec("UPDATE progress SET conflict = 0"))
		if err := chosen.Epochs.Learn(f.RestartProof(chosen.LatestLock(), 8)); err != nil {
			t.Fatal(err)
		}
		chosen.EnterEpoch()
		chosen.Finalize()
		s.awaitStatus("it knows of the conflict", func(status api.IndexStatus) bool { return status.Conflict })
		time.AfterFunc(100*time.Millisecond, func() { _ = slow.Rollback() })
		_ = s.stop()
		var saved bool
		if err := db.QueryRow("SELECT conflict FROM progress").Scan(&saved); err != nil || !saved {
			t.Errorf("the conflict was not saved: %v", err)
		}
	})
}

// conflictInAnOutage returns an index that has found a conflict while its database refuses to save one, and whose nodes have then gone.
func (f *fixture) conflictInAnOutage() (s *service, paid chain.Purchase, endOutage func()) {
	f.node.Finalize()
	chosen, paid := f.otherSide(), f.Purchase(0, 1, 100)
	f.node.Finalize(paid)
	s, db := f.start(following(f.node, chosen)).catchUp(), f.sql()
	must(db.Exec("CREATE TRIGGER outage BEFORE UPDATE OF conflict ON progress BEGIN SELECT RAISE(FAIL, 'the disk is full'); END"))
	f.node.Stop()
	chosen.Finalize()
	chosen.Finalize()
	s.awaitStatus("it knows of the conflict", func(status api.IndexStatus) bool { return status.Conflict })
	chosen.Stop()
	time.Sleep(5 * time.Second)
	return s, paid, func() { must(db.Exec("DROP TRIGGER outage")) }
}

func TestAConflictIsSavedOnceTheDatabaseIsBackThoughNoNodeRepeatsIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, paid, endOutage := f.conflictInAnOutage()
		endOutage()
		time.Sleep(time.Second)
		_ = s.stop()
		s = f.start()
		time.Sleep(time.Second)
		s.expectConflict(paid)
	})
}

func TestAnIndexThatEndsBeforeItsDatabaseHasTheConflictRemembersIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, paid, endOutage := f.conflictInAnOutage()
		_ = s.stop()
		s = f.start()
		time.Sleep(time.Second)
		s.expectConflict(paid)

		endOutage()
		time.Sleep(time.Second)
		_ = s.stop()
		s = f.start(func(c *index.Config) { c.ConflictFile = "" })
		time.Sleep(time.Second)
		s.expectConflict(paid)
	})
}

func TestANewDatabaseDoesNotInheritAConflict(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, _, _ := f.conflictInAnOutage()
		_ = s.stop()
		f.source, f.node = filepath.Join(t.TempDir(), "new.db"), f.otherSide()
		for range 2 {
			s = f.start()
			s.expectAll()
			_ = s.stop()
		}
	})
}

func TestAConflictThatHasEndedDoesNotReturnAtAStart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		s, _, endOutage := f.conflictInAnOutage()
		_ = s.stop()
		endOutage()
		f.node = f.otherSide()
		s = f.start()
		f.node.Finalize()
		s.expectAll()
		_ = s.stop()
		f.start().expectAll()
	})
}

func TestAnIndexThatCouldSaveAConflictNowhereWaitsForANodeToConfirmItsRows(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.conflictFile = filepath.Join(t.TempDir(), "missing", "conflict")
		s, paid, endOutage := f.conflictInAnOutage()
		_ = s.stop()
		endOutage()
		path := "/v1/payments/" + f.ID(paid).String()
		for range 2 { // A clean stop in between proves nothing.
			s = f.start()
			time.Sleep(time.Second)
			if answer, failure := try[any](s, path); failure == nil || failure.Reason != api.IndexBehind {
				t.Fatalf("it answers %v, %v", answer, failure)
			}
			_ = s.stop()
		}
		f.node = f.otherSide()
		s = f.start()
		s.expectAll()

		// After a clean stop it needs no node.
		_ = s.stop()
		f.node.Stop()
		s = f.start()
		time.Sleep(time.Second)
		get[any](s, "%s", path)
	})
}

const undoSchema7 = "ALTER TABLE progress DROP COLUMN lineage; ALTER TABLE progress DROP COLUMN end_proof; ALTER TABLE progress DROP COLUMN running; " + undoSchema8

const undoSchema8 = "ALTER TABLE payments DROP COLUMN spent; ALTER TABLE payments DROP COLUMN signer; ALTER TABLE progress DROP COLUMN expired_deadline; ALTER TABLE progress DROP COLUMN expired_position; " +
	"ALTER TABLE messages DROP COLUMN member; ALTER TABLE progress DROP COLUMN dropped_ms; ALTER TABLE progress DROP COLUMN kept_seq; " +
	"ALTER TABLE progress DROP COLUMN swept; ALTER TABLE progress DROP COLUMN swept_payments; ALTER TABLE progress DROP COLUMN sealed_seq; ALTER TABLE progress DROP COLUMN sealed_time_ms; " + undoSchema11

const undoSchema11 = "ALTER TABLE backlogs DROP COLUMN listed; ALTER TABLE departures DROP COLUMN doubt; ALTER TABLE progress DROP COLUMN acts_after_ms"

// toSchema4 leaves a stopped index's database as an older build would have.
func (f *fixture) toSchema4() {
	for _, statement := range []string{"ALTER TABLE progress DROP COLUMN epoch", "ALTER TABLE progress DROP COLUMN conflict_epoch", "ALTER TABLE payments DROP COLUMN details; " + undoSchema7, "DELETE FROM migrations WHERE number > 4"} {
		must(f.sql().Exec(statement))
	}
}

func TestAConflictOutlastsAnUpgrade(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize()
		chosen, paid := f.otherSide(), f.Purchase(0, 1, 100)
		f.node.Finalize(paid)
		s := f.start(following(f.node, chosen)).catchUp()
		if err := chosen.Epochs.Learn(f.RestartProof(chosen.LatestLock(), 8)); err != nil {
			t.Fatal(err)
		}
		chosen.EnterEpoch()
		chosen.Finalize()
		s.awaitStatus("it knows of the conflict", func(status api.IndexStatus) bool { return status.Conflict })
		_ = s.stop()
		f.toSchema4()

		s = f.start(following(f.node))
		f.node.Finalize()
		last := f.node.Finalize().Header.Seq
		s.awaitStatus("it has read on", func(status api.IndexStatus) bool { return status.AsOf.Seq >= last })
		s.expectConflict(paid)
	})
}

func TestAnIndexOnTheShorterSideLearnsSoFromANodeThatBeganFromASnapshot(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize()
		chosen, emptied := f.NewNode(replica.Options{CheckpointEvery: 4}), f.NewNode(replica.Options{})
		chosen.Follow(f.node.Node)
		shop, paid := f.newReceiver(), f.Purchase(0, 1, 100)
		s := f.start().catchUp()
		shop.answer(http.StatusServiceUnavailable)
		s.addEndpoint(shop, paid.Payee, chain.Final)
		f.node.Finalize(paid)
		shop.await(1)
		_ = s.stop()

		for range 10 {
			chosen.Finalize()
		}
		restart := f.RestartProof(chosen.LatestLock(), 8)
		if err := errors.Join(chosen.Epochs.Learn(restart), emptied.Epochs.Learn(restart)); err != nil {
			t.Fatal(err)
		}
		chosen.EnterEpoch()
		for range 2 * ancestry.Width {
			chosen.Finalize()
			chosen.Settle()
		}
		if err := emptied.RestoreFrom(chosen); err != nil {
			t.Fatal(err)
		}
		f.Kept = func(_ context.Context, seq uint64, base *chain.Header) (*chain.Ancestor, *api.Error) {
			kept, _ := chosen.Ancestry().Prove(seq, base.Seq)
			return kept, nil
		}
		s = f.start(following(f.Serve(emptied, rpc.Limits{})))
		time.Sleep(2 * time.Second)
		s.expectConflict(paid)
		before := len(shop.all())
		if time.Sleep(2 * time.Second); len(shop.all()) != before {
			t.Error("it still announces the payment")
		}
	})
}

func TestAnIndexGivesNoBalanceFromAnotherChainThanItsOwn(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.node.Finalize()
		fork := f.otherSide()
		fork.Finalize()
		f.node.Finalize(f.Purchase(0, 1, 100))
		f.node.Finalize()
		s := f.start(following(f.node, fork)).catchUp()
		f.node.Stop()
		if got, failure := try[api.Balance](s, "/v1/accounts/"+f.Address(1).String()+"/balance"); failure == nil || failure.Reason != api.IndexBehind {
			t.Errorf("got %+v, %v", got, failure)
		}
	})
}

func TestARestartedIndexHearsFromItsNodesBeforeItSendsWhatIsPending(t *testing.T) {
	for _, side := range []string{"undone", "kept", "out of reach"} {
		memnet.Run(t, side, func(t *testing.T) {
			f := newFixture(t, "sqlite", memnet.New())
			f.node.Finalize()
			chosen, shop, paid := f.otherSide(), f.newReceiver(), f.Purchase(0, 1, 100)
			s := f.start().catchUp()
			shop.answer(http.StatusServiceUnavailable)
			s.addEndpoint(shop, paid.Payee, chain.Final)
			f.node.Finalize(paid)
			shop.await(1)
			_ = s.stop()
			if side == "kept" {
				chosen.Follow(f.node.Node)
			}
			if err := chosen.Epochs.Learn(f.RestartProof(chosen.LatestLock(), 8)); err != nil {
				t.Fatal(err)
			}
			chosen.EnterEpoch()
			chosen.Finalize()
			patience := 15 * time.Second
			switch side {
			case "kept":
				patience = 2 * time.Second
			case "out of reach":
				chosen.Stop()
			}
			time.Sleep(time.Second)
			shop.answer(http.StatusOK)
			before := len(shop.all())
			s = f.start(following(chosen), func(c *index.Config) {
				c.Nodes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
					time.Sleep(50 * time.Millisecond)
					return f.memory.DialContext(ctx, network, address)
				}
			})
			if time.Sleep(patience); (len(shop.all()) > before) != (side == "kept") {
				t.Errorf("it sent %d webhooks", len(shop.all())-before)
			}
			if held := get[api.IndexStatus](s, "/v1/status").WebhooksHeld; held == (side == "kept") {
				t.Errorf("its status says that webhooks are held: %v", held)
			}
		})
	}
}

func TestARunningIndexHoldsWebhooksWhileNoNodeIsCurrent(t *testing.T) {
	for name, test := range map[string]struct {
		first, second string
		sends         bool
	}{
		"all are silent":            {"down", "down", false},
		"the one in reach is stale": {"down", "stale", false},
		"all are stale":             {"stale", "stale", false},
		"one is current":            {"down", "current", true},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := newFixture(t, "sqlite", memnet.New())
			f.node.Finalize()
			second, shop, paid := f.otherSide(), f.newReceiver(), f.Purchase(0, 1, 100)
			var cut sync.Map
			s := f.start(following(f.node, second), func(c *index.Config) {
				c.Nodes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
					conn, err := f.memory.DialContext(ctx, network, address)
					if err != nil {
						return nil, err
					}
					return cuttable{conn, func() bool { _, is := cut.Load(address); return is }}, nil
				}
			}).catchUp()
			shop.answer(http.StatusServiceUnavailable)
			s.addEndpoint(shop, paid.Payee, chain.Final)
			f.node.Finalize(paid)
			second.Follow(f.node.Node)
			shop.await(1)
			for node, state := range map[*rpctest.Node]string{f.node: test.first, second: test.second} {
				if node.SetHealth(state != "stale", state == "stale"); state == "down" {
					cut.Store(must(url.Parse(node.URL)).Host, true)
				}
			}
			time.Sleep(6 * time.Second)
			before := len(shop.all())
			time.Sleep(time.Minute)
			if held := get[api.IndexStatus](s, "/v1/status").WebhooksHeld; held == test.sends || len(shop.all()) > before != test.sends {
				t.Errorf("it sent %d webhooks, and says that they are held: %v", len(shop.all())-before, held)
			}
			cut.Clear()
			second.SetHealth(true, false)
			before = len(shop.all())
			if time.Sleep(5 * time.Second); len(shop.all()) == before {
				t.Error("it sends none although a node is current")
			}
		})
	}
}

// A cuttable connection fails while isCut holds.
type cuttable struct {
	net.Conn
	isCut func() bool
}

func (c cuttable) Write(b []byte) (int, error) {
	if c.isCut() {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return c.Conn.Write(b)
}

func TestAGapDoesNotHoldUpTheWebhooksFromBeforeIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.node.Finalize()
		s, shop, paid := f.start().catchUp(), f.newReceiver(), f.Purchase(0, 1, 100)
		shop.answer(http.StatusServiceUnavailable)
		s.addEndpoint(shop, paid.Payee, chain.Final)
		f.node.Finalize(paid)
		shop.await(1)
		_ = s.stop()
		ahead, emptied := f.NewNode(replica.Options{CheckpointEvery: 4}), f.NewNode(replica.Options{})
		ahead.Follow(f.node.Node)
		for range 10 {
			ahead.Finalize()
			ahead.Settle()
		}
		if err := emptied.RestoreFrom(ahead); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		before := len(shop.all())
		s = f.start(following(f.Serve(emptied, rpc.Limits{})))
		time.Sleep(2 * time.Second)
		if status := get[api.IndexStatus](s, "/v1/status"); !strings.Contains(status.Problem, "history") || len(shop.all()) == before {
			t.Errorf("it sent %d webhooks, and its status is %+v", len(shop.all())-before, status)
		}
	})
}

func TestAGapBesideADeadNodeHoldsWebhooksOnlyUntilACurrentNodeShowsThatItHasKeptTheRows(t *testing.T) {
	for name, test := range map[string]struct{ forked, hasHashes, stale, sends bool }{
		"kept":                       {hasHashes: true, sends: true},
		"kept, says a stale node":    {hasHashes: true, stale: true},
		"undone":                     {hasHashes: true, forked: true},
		"undone, and nobody can say": {forked: true},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := newFixture(t, "sqlite", memnet.New())
			f.node.Finalize()
			ahead, emptied := f.NewNode(replica.Options{CheckpointEvery: 4}), f.NewNode(replica.Options{})
			ahead.Follow(f.node.Node)
			s, shop, paid := f.start().catchUp(), f.newReceiver(), f.Purchase(0, 1, 100)
			shop.answer(http.StatusServiceUnavailable)
			s.addEndpoint(shop, paid.Payee, chain.Final)
			f.node.Finalize(paid)
			shop.await(1)
			if _ = s.stop(); !test.forked {
				ahead.Follow(f.node.Node)
			}
			for range 2 * ancestry.Width {
				ahead.Finalize()
				ahead.Settle()
			}
			if err := emptied.RestoreFrom(ahead); err != nil {
				t.Fatal(err)
			}
			if test.hasHashes {
				f.Kept = func(_ context.Context, seq uint64, base *chain.Header) (*chain.Ancestor, *api.Error) {
					kept, _ := ahead.Ancestry().Prove(seq, base.Seq)
					return kept, nil
				}
			}
			live := f.Serve(emptied, rpc.Limits{})
			live.SetHealth(true, test.stale)
			f.node.Stop()
			time.Sleep(time.Second)
			before := len(shop.all())
			s = f.start(following(f.node, live))
			expect := func(when string) {
				time.Sleep(10 * time.Second)
				if held := get[api.IndexStatus](s, "/v1/status").WebhooksHeld; held == test.sends || len(shop.all()) > before != test.sends {
					t.Errorf("%s it sent %d webhooks, and says that they are held: %v", when, len(shop.all())-before, held)
				}
			}
			expect("after a start")
			live.SetHealth(true, true)
			time.Sleep(10 * time.Second)
			before = len(shop.all())
			live.SetHealth(true, test.stale)
			expect("after a silence")
		})
	}
}
