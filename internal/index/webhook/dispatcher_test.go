package webhook

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/memnet"
)

var shop = chain.Address{1}

// A rig is a Dispatcher whose events the test writes, and an endpoint that holds each request until it is opened.
type rig struct {
	*Dispatcher
	t         *testing.T
	db        *database.DB
	path      string
	writer    *database.Writer
	url       string
	current   atomic.Bool
	open      func()
	announced atomic.Int64
	// answer lets one held request go.
	answer chan struct{}

	mu     sync.Mutex
	bodies []string
	// respond, if set, writes the answers. It runs with the lock held.
	respond func(http.ResponseWriter)
}

func withRig(t *testing.T, test func(*testing.T, *rig)) {
	memnet.TestOnEitherClock(t, func(t *testing.T, memory *memnet.Net) { test(t, newRig(t, memory)) })
}

func newRig(t *testing.T, memory *memnet.Net) *rig {
	serve, dialer := httptest.NewServer, Dialer(nil)
	if memory != nil {
		serve, dialer = memory.Server, memory.Dialer
	}
	path := filepath.Join(t.TempDir(), "index.db")
	r := &rig{t: t, path: path, db: must(database.Open(database.Config{Source: path}))}
	t.Cleanup(func() { r.db.Close() })
	must(0, r.db.Migrate(t.Context()))
	r.writer = must(r.db.NewWriter(t.Context(), chain.Hash{1}, database.Scope{}))
	r.answer = make(chan struct{})
	var opened context.Context
	opened, r.open = context.WithCancel(t.Context())
	server := serve(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		r.mu.Lock()
		r.bodies = append(r.bodies, string(body))
		if r.respond != nil {
			r.respond(w)
		}
		r.mu.Unlock()
		if strings.Contains(string(body), api.WebhookReceived) {
			r.announced.Add(1)
		}
		select {
		case <-r.answer:
		case <-opened.Done():
		}
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	r.current.Store(true)
	r.Dispatcher = NewDispatcher(Config{
		DB: r.db, Guard: Guard{Allowed: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}, Backoff: DefaultBackoff,
		Dialer: dialer, Current: r.current.Load, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	var running sync.WaitGroup
	running.Go(func() { r.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return r
}

func (r *rig) add(level chain.Level, afterSeq uint64) string {
	return must(r.Add(r.t.Context(), api.WebhookEndpoint{URL: r.url, Account: shop, Level: level}, "", database.Moment{Locked: afterSeq, Time: math.MaxInt64})).ID
}

func (r *rig) apply(events ...api.Event) {
	notified := must(r.writer.Apply(r.t.Context(), events))
	r.Advance(r.writer.Progress(), notified)
}

// await waits until so many of an endpoint's messages are delivered, and then expects so many to be pending.
func (r *rig) await(endpoint string, delivered, pending int) {
	r.t.Helper()
	count := func(state string) int { return len(must(r.db.Messages(r.t.Context(), endpoint, state, 1<<60, 10_000))) }
	r.until(func() bool { return count(api.MessageDelivered) >= delivered })
	if count(api.MessageDelivered) != delivered || count(api.MessagePending) != pending {
		r.t.Fatalf("%d messages are delivered and %d pending, not %d and %d", count(api.MessageDelivered), count(api.MessagePending), delivered, pending)
	}
}

func (r *rig) until(holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatal("waited in vain")
		}
	}
}

func event(kind api.EventType, seq uint64) api.Event {
	return api.Event{Type: kind, Position: chain.Position{Seq: seq}}
}

func sales(seq uint64, count int) api.Event {
	e := event(api.EventPartial, seq)
	e.Header = new(chain.Header)
	for i := range count {
		e.Receipts = append(e.Receipts, api.Receipt{Seq: seq, Index: uint32(i), Receipt: chain.Receipt{
			ID: chain.ID{byte(seq), byte(i), byte(i >> 8)}, Purchase: chain.Purchase{Payee: shop, Amount: 1}, Outcome: chain.Paid,
		}})
	}
	return e
}

func TestMessagesWaitForTheirLevelAndProvisionalOnesForACurrentIndex(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.open()
		r.current.Store(false)
		provisional, locked, final := r.add(chain.Provisional, 1), r.add(chain.Locked, 1), r.add(chain.Final, 1)
		r.apply(sales(1, 1), sales(2, 1), sales(3, 1), sales(4, 1), event(api.EventFinal, 2), event(api.EventLocked, 3))
		r.await(final, 1, 2)
		r.await(locked, 2, 1)
		r.await(provisional, 2, 1)
		r.current.Store(true)
		r.await(provisional, 3, 0)
	})
}

func TestPaymentsThatAreRevokedWhileTheyQueueAreNotAnnounced(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		endpoint := r.add(chain.Provisional, 0)
		r.apply(sales(1, 300))
		r.until(func() bool { return r.announced.Load() >= mostInFlight })
		r.apply(event(api.EventRevoked, 0))
		r.open()
		if r.await(endpoint, 300, 0); r.announced.Load() >= 300 {
			t.Error("all the revoked payments were announced")
		}
	})
}

// placeOf answers the held requests one at a time, and returns how many it took until a request had the text.
func (r *rig) placeOf(text string) (answered int) {
	for {
		var bodies []string
		r.until(func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			bodies = slices.Clone(r.bodies)
			return len(bodies) >= mostInFlight+answered
		})
		if slices.ContainsFunc(bodies, func(body string) bool { return strings.Contains(body, text) }) {
			return answered
		}
		if answered == 5*mostInFlight {
			r.t.Fatalf("%d other messages went before the one with %s", len(bodies), text)
		}
		r.answer <- struct{}{}
		answered++
	}
}

func sale(seq uint64, amount chain.Amount) api.Event {
	e := sales(seq, 1)
	e.Receipts[0].Amount = amount
	return e
}

func TestASaleOvertakesAFloodOfTinyPaymentsAndNoneIsLost(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const flood = fetchSize + 500
		endpoint := r.add(chain.Final, 0)
		r.apply(sales(1, flood), event(api.EventFinal, 1))
		r.until(func() bool { return r.announced.Load() >= mostInFlight })
		r.apply(sale(2, 3_500_000), event(api.EventFinal, 2))
		r.placeOf(`"3500000"`)
		r.open()
		r.await(endpoint, flood+1, 0)
	})
}

func TestTheRetryOfASaleOvertakesAFloodToo(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		endpoint := r.add(chain.Final, 0)
		r.apply(sale(1, 3_500_000), sales(2, 500))
		all := must(r.db.Messages(t.Context(), endpoint, "", 1<<60, 501))
		must(0, r.db.RecordAttempts(t.Context(), []database.Attempt{{Message: all[500].ID, State: api.MessagePending, Due: 1}}))
		r.apply(event(api.EventFinal, 2))
		r.placeOf(`"3500000"`)
		r.open()
	})
}

// A rollback is announced before anything that may contradict it, however small the revoked payment was.
func TestARevocationOvertakesEverySale(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.add(chain.Provisional, 0)
		large := sales(1, 500)
		for i := range large.Receipts {
			large.Receipts[i].Amount = math.MaxUint64
		}
		r.apply(large, sales(2, 1), event(api.EventRevoked, 1))
		r.placeOf(api.WebhookRevoked)
		r.open()
	})
}

func TestAReplayIsNotLostToAnAttemptThatIsInFlight(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		endpoint := r.add(chain.Provisional, 0)
		r.apply(sales(1, 1))
		r.until(func() bool { return r.announced.Load() > 0 })
		must(r.Replay(t.Context(), endpoint, "", api.WebhookReplay{From: new(api.Timestamp)}))
		r.open()
		if r.await(endpoint, 1, 0); r.announced.Load() < 2 {
			t.Error("the message was sent only once")
		}
	})
}

// The second writer would otherwise delete the payment that replaced the revoked one, and announce that.
func TestAWriterThatWasOvertakenRevokesNothing(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.apply(sales(1, 1))
		late := must(r.db.NewWriter(t.Context(), chain.Hash{1}, database.Scope{}))
		r.apply(event(api.EventRevoked, 0), sales(1, 2), event(api.EventFinal, 1))
		if _, err := late.Apply(t.Context(), []api.Event{event(api.EventRevoked, 0)}); !errors.Is(err, database.ErrOvertaken) {
			t.Errorf("got %v", err)
		}
	})
}

// exec changes the database as an operator would.
func (r *rig) exec(statements string) {
	db := must(sql.Open("sqlite", "file:"+r.path+"?_pragma=busy_timeout(120000)"))
	defer db.Close()
	must(db.Exec(statements))
}

// backUp returns the way to put the database back as it is now, under the running Dispatcher.
func (r *rig) backUp() (restore func()) {
	var save, load string
	for _, table := range []string{"progress", "partials", "payments", "messages", "endpoints", "backlogs"} {
		save += fmt.Sprintf("CREATE TABLE old_%s AS SELECT * FROM %[1]s;", table)
		load += fmt.Sprintf("DELETE FROM %s; INSERT INTO %[1]s SELECT * FROM old_%[1]s;", table)
	}
	r.exec(save)
	return func() {
		r.exec("BEGIN IMMEDIATE;" + load + "COMMIT")
		r.writer = must(r.db.NewWriter(r.t.Context(), chain.Hash{1}, database.Scope{}))
		r.Resume(r.writer.Progress())
	}
}

func (r *rig) received() (all []api.Webhook) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all = make([]api.Webhook, len(r.bodies))
	for i, body := range r.bodies {
		must(0, json.Unmarshal([]byte(body), &all[i]))
	}
	return all
}

func TestAfterARestoreOnlyWhatWasSentCountsAsDelivered(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		endpoint := r.add(chain.Final, 0)
		restore := r.backUp()
		// The revoked payments use up sequence numbers, which the second reading of the chain gives to others.
		const early, later = mostInFlight, 3 * fetchSize
		r.apply(sales(1, later-100), event(api.EventRevoked, 0), sales(1, early), event(api.EventFinal, 1))
		r.until(func() bool { return r.announced.Load() >= early })
		restore()
		r.apply(sales(1, early), sales(2, later), event(api.EventFinal, 2))
		r.open()
		r.await(endpoint, early+later, 0)
		told := map[chain.ID]bool{}
		for _, message := range r.received() {
			told[message.PaymentID()] = true
		}
		if len(told) != early+later {
			t.Errorf("the shop was told of %d payments", len(told))
		}
	})
}

// A shop ignores a message whose sequence is below one that it has seen for the same payment.
func TestAfterARestoreAPaymentThatCameAgainOutranksItsRevocation(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.open()
		endpoint := r.add(chain.Provisional, 0)
		restore := r.backUp()
		r.apply(sales(1, 1), event(api.EventRevoked, 0))
		r.await(endpoint, 1, 0)
		restore()
		r.apply(sales(1, 1), event(api.EventFinal, 1))
		r.await(endpoint, 1, 0)
		if got := r.received(); len(got) != 2 || got[1].Sequence <= got[0].Sequence {
			t.Errorf("got %+v", got)
		}
	})
}

func TestAfterARestoreNoProvisionalPaymentIsAnnouncedFromMemory(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		endpoint := r.add(chain.Provisional, 0)
		restore := r.backUp()
		r.apply(sales(1, 300))
		r.until(func() bool { return r.announced.Load() >= mostInFlight })
		restore()
		r.apply(sales(1, 0), sale(2, 7))
		r.open()
		if r.await(endpoint, 1, 0); r.announced.Load() > mostInFlight+1 {
			t.Errorf("%d payments were announced", r.announced.Load())
		}
	})
}

func TestAHalfRestoredDatabaseIsAnError(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.exec("DELETE FROM segments")
		if _, err := r.db.NewWriter(t.Context(), chain.Hash{1}, database.Scope{}); err == nil {
			t.Error("a Writer began without segments")
		}
	})
}

func TestAnEndpointIsToldOfWhatWasStoredBeforeItsRowArrived(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.open()
		r.apply(sales(1, 5), sales(2, 2500), sales(3, 5))
		endpoint := r.add(chain.Locked, 1)
		// The backlog is still being announced when its end is revoked and replaced.
		r.apply(event(api.EventLocked, 2))
		r.apply(event(api.EventRevoked, 2), sales(3, 7))
		r.apply(event(api.EventFinal, 3))
		r.await(endpoint, 2507, 0)
	})
}

func TestALongReplayGoesInBatchesAndLeavesOthersAlone(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.open()
		endpoint, other := r.add(chain.Final, 0), r.add(chain.Final, 2)
		later := sales(2, 4500)
		for i := range later.Receipts {
			later.Receipts[i].Time = 1000
		}
		r.apply(sales(1, 10), later, sales(3, 1))
		if count := must(r.Replay(t.Context(), endpoint, "", api.WebhookReplay{From: new(api.Timestamp(1000))})); count != 4500 {
			t.Errorf("%d messages were replayed", count)
		}
		if due := must(r.db.Messages(t.Context(), other, "", 1<<60, 1))[0].Due; due != 0 {
			t.Errorf("another endpoint's message is due at %v", due)
		}
	})
}

func TestResultsThatWaitTogetherAreCommittedTogether(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		db := must(database.Open(database.Config{Source: filepath.Join(t.TempDir(), "index.db")}))
		defer db.Close()
		must(0, db.Migrate(t.Context()))
		d := NewDispatcher(Config{DB: db, Metrics: prometheus.NewRegistry()})
		var couriers sync.WaitGroup
		for range 1000 {
			couriers.Go(func() { must(0, d.record(t.Context(), []database.Attempt{{State: api.MessageFailed}})) })
		}
		synctest.Wait()
		d.commit(t.Context(), <-d.recordings)
		couriers.Wait()
	})
}

func TestAnEndpointThatWasAddedOnAnUndoneBranchHearsOfTheNewOne(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.open()
		at := func(slot chain.Slot, e api.Event) api.Event {
			e.Header.Slot, e.Receipts[0].Time = slot, api.TimeOf(slot)
			return e
		}
		r.apply(at(10, sales(1, 1)), at(20, sales(2, 1)))
		undone := database.Moment{Locked: 100, Time: api.TimeOf(15)}
		endpoint := must(r.Add(t.Context(), api.WebhookEndpoint{URL: r.url, Account: shop, Level: chain.Final}, "", undone)).ID
		r.apply(at(21, sales(3, 1)), event(api.EventFinal, 3))
		r.await(endpoint, 2, 0)
	})
}

func TestAMessageFromABacklogIsSentAtOnce(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.open()
		r.apply(sales(1, 1), event(api.EventFinal, 1))
		endpoint := r.add(chain.Final, 0)
		time.Sleep(time.Second) // Its courier finds nothing, and rests.
		began := time.Now()
		r.apply(sales(2, 0))
		if r.await(endpoint, 1, 0); time.Since(began) > longestRest/2 {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
