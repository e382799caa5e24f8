package index_test

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index"
	"kestrel/internal/index/database"
	"kestrel/internal/index/webhook"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/pgtest"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport"
)

const token = "the token"

// A fixture is a chain that the test writes by hand, served by real nodes, and an empty database.
type fixture struct {
	*rpctest.Cluster
	t *testing.T
	// node is the first of the nodes, on which the test writes the chain.
	node   *rpctest.Node
	source string
	// conflictFile is the index's.
	conflictFile string
	// postgres is nil for SQLite.
	postgres *pgtest.Server
	// memory is nil on the real clock. http reaches servers on whichever network the test uses.
	memory *memnet.Net
	http   *http.Client
}

// onBothDatabases runs a test on SQLite and on PostgreSQL.
func onBothDatabases(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	t.Run("sqlite", func(t *testing.T) { onSQLite(t, test) })
	t.Run("postgres", func(t *testing.T) { onTheRealClock(t, "postgres", test) })
}

// onBothDatabasesInRealTime is for a test whose point is that things happen in the middle of the index's work.
func onBothDatabasesInRealTime(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	for _, name := range []string{"sqlite", "postgres"} {
		t.Run(name, func(t *testing.T) { onTheRealClock(t, name, test) })
	}
}

func onSQLite(t *testing.T, test func(*testing.T, *fixture)) {
	memnet.TestOnEitherClock(t, func(t *testing.T, memory *memnet.Net) { test(t, newFixture(t, "sqlite", memory)) })
}

func onTheRealClock(t *testing.T, kind string, test func(*testing.T, *fixture)) {
	t.Parallel()
	defer memnet.FailOnPanic(t)
	test(t, newFixture(t, kind, nil))
}

func newFixture(t *testing.T, kind string, memory *memnet.Net) *fixture {
	f := &fixture{t: t, source: filepath.Join(t.TempDir(), "index.db"), memory: memory, http: http.DefaultClient}
	f.conflictFile = filepath.Join(t.TempDir(), "conflict")
	if kind == "postgres" {
		f.postgres = pgtest.Start(t)
		f.source = f.postgres.URL
	}
	if memory != nil {
		f.http = memory.Client()
	}
	f.Cluster = f.startNodes(2)
	f.node = f.Nodes[0]
	t.Cleanup(f.Close)
	return f
}

// inLatestProtocol replaces the chain with one that has every kind of payment.
func (f *fixture) inLatestProtocol() { f.inProtocol(chain.LatestProtocol) }

func (f *fixture) inProtocol(version chain.Protocol) {
	var on transport.Net
	if f.memory != nil {
		on = f.memory
	}
	f.Cluster = rpctest.StartIn(version, on, 2, rpc.Limits{})
	f.node = f.Nodes[0]
	f.t.Cleanup(f.Close)
}

func (f *fixture) startNodes(count int) *rpctest.Cluster {
	if f.memory != nil {
		return rpctest.StartOn(f.memory, count, rpc.Limits{})
	}
	return rpctest.Start(count, rpc.Limits{})
}

func (f *fixture) listen() net.Listener {
	if f.memory != nil {
		return f.memory.Listener()
	}
	return must(net.Listen("tcp", "127.0.0.1:0"))
}

// sql opens the database as an operator would.
func (f *fixture) sql() *sql.DB {
	driver, source := "sqlite", "file:"+f.source+"?_pragma=busy_timeout(120000)"
	if f.postgres != nil {
		driver, source = "pgx", f.source
	}
	db := must(sql.Open(driver, source))
	f.t.Cleanup(func() { db.Close() })
	return db
}

// payments returns what an index of all accounts should hold, the oldest first.
func (f *fixture) payments() (all []api.IndexedPayment) {
	tips, paid := f.node.Tips(), map[chain.ID]*chain.Receipt{}
	for seq := uint64(1); seq <= tips.Shown.Seq; seq++ {
		frame, level := must(f.node.Frame(seq)), chain.Provisional
		if seq <= tips.Final.Seq {
			level = chain.Final
		} else if seq <= tips.Locked.Seq {
			level = chain.Locked
		}
		for i, r := range frame.Receipts {
			if h := &frame.Header; r.Outcome.Settles() {
				isRefund := paid[r.Refunds] != nil && r.Reverses(paid[r.Refunds])
				if r.Outcome == chain.Paid {
					paid[r.ID] = &r
				}
				all = append(all, api.IndexedPayment{Level: level, IsRefund: isRefund, Receipt: api.Receipt{
					Receipt: r, Seq: seq, Block: h.Block, Part: h.Part, Index: uint32(i), Time: api.TimeOf(h.Slot),
				}})
			}
		}
	}
	for _, refund := range all {
		if refund.IsRefund && refund.Outcome == chain.Paid {
			original := &all[slices.IndexFunc(all, func(p api.IndexedPayment) bool { return p.ID == refund.Refunds })]
			original.Refunded = cmp.Or(original.Refunded, new(api.Sum))
			original.Refunded.Add(&original.Refunded.Int, new(big.Int).SetUint64(uint64(refund.Amount)))
		}
	}
	return all
}

// A service is a running index.
type service struct {
	f   *fixture
	url string
	// http reaches it, through patience on the real clock.
	http     *http.Client
	patience patience
	// stop ends it, and returns what index.Run did. ended is closed when that has returned.
	stop  func() error
	ended chan struct{}
}

// start starts an index that follows the first node. Its segments are tiny, so that every test crosses some.
func (f *fixture) start(changes ...func(*index.Config)) *service {
	listener := f.listen()
	config := index.Config{
		Nodes: client.Config{URLs: []string{f.node.URL}}, Database: database.Config{Source: f.source, SegmentRows: 20},
		ConflictFile: f.conflictFile, Listener: listener, Token: func() string { return token }, Log: slog.New(slog.NewTextHandler(f.t.Output(), nil)),
		Guard: webhook.Guard{Allowed: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}, Backoff: slices.Repeat([]time.Duration{20 * time.Millisecond}, 100_000),
	}
	if f.memory != nil {
		config.Nodes.DialContext, config.WebhookDialer = f.memory.DialContext, f.memory.Dialer
	} else {
		config.LaggingAfter = 2 * time.Second // A busy machine must not hide what a test looks for.
	}
	for _, change := range changes {
		change(&config)
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	s := &service{f: f, url: "http://" + listener.Addr().String(), http: f.http, ended: make(chan struct{})}
	if s.patience.url = s.url; f.memory == nil {
		s.http = &http.Client{Transport: &s.patience}
	}
	var err error
	go func() {
		defer close(s.ended)
		err = index.Run(ctx, config)
	}()
	s.stop = sync.OnceValue(func() error { cancel(); <-s.ended; return err })
	f.t.Cleanup(func() { _ = s.stop() })
	return s
}

func following(nodes ...*rpctest.Node) func(*index.Config) {
	return func(c *index.Config) {
		c.Nodes.URLs = nil
		for _, n := range nodes {
			c.Nodes.URLs = append(c.Nodes.URLs, n.URL)
		}
	}
}

func (s *service) client(bearer string) *client.Index {
	return &client.Index{URL: s.url, Token: bearer, HTTP: s.http}
}

// call returns the answer, or the error that the index sent.
func call[T any](s *service, method, path, body, bearer string) (T, *api.IndexError) {
	return callIn[T](context.Background(), s, method, path, body, bearer)
}

func callIn[T any](ctx context.Context, s *service, method, path, body, bearer string) (answer T, failure *api.IndexError) {
	request := must(http.NewRequestWithContext(ctx, method, s.url+path, strings.NewReader(body)))
	request.Header.Set("Accept", "application/json")
	request.Header.Set("Authorization", "Bearer "+bearer)
	response := must(s.http.Do(request))
	defer response.Body.Close()
	text := must(io.ReadAll(response.Body))
	var refusal api.IndexFailure
	into := any(&answer)
	if response.StatusCode >= http.StatusBadRequest {
		into = &refusal
	}
	if err := json.Unmarshal(text, into); err != nil {
		s.f.t.Fatalf("%s %s: %v in %s", method, path, err, text)
	}
	return answer, refusal.Error
}

func try[T any](s *service, path string) (T, *api.IndexError) {
	return call[T](s, http.MethodGet, path, "", token)
}

func get[T any](s *service, format string, args ...any) T {
	s.f.t.Helper()
	path := fmt.Sprintf(format, args...)
	answer, failure := callIn[T](insisting(context.Background()), s, http.MethodGet, path, "", token)
	if failure != nil {
		s.f.t.Fatalf("%s: %v", path, failure)
	}
	return answer
}

// list follows the pages of a query to the end.
func (s *service) list(format string, args ...any) (all []api.IndexedPayment) {
	s.f.t.Helper()
	for path, page := fmt.Sprintf(format, args...), ""; ; {
		answer := get[api.PaymentPage](s, "%s%s", path, page)
		if all, page = append(all, answer.Payments...), "&page="+answer.Next; answer.Next == "" {
			return all
		}
	}
}

// awaitStatus waits until the index's status passes a test.
func (s *service) awaitStatus(what string, passes func(api.IndexStatus) bool) (status api.IndexStatus) {
	s.f.t.Helper()
	s.mayBeStale()
	defer func() { s.patience.wantsCurrent.Store(!status.AsOf.Stale) }()
	eventually(s.f.t, what, func() bool {
		var failure *api.IndexError
		status, failure = try[api.IndexStatus](s, "/v1/status")
		return failure == nil && passes(status)
	})
	return status
}

// catchUp waits until the index is current, and has all that the first node has.
func (s *service) catchUp() *service {
	s.f.t.Helper()
	tips := s.f.node.Tips()
	s.awaitStatus("the index catches up", func(status api.IndexStatus) bool {
		at := status.AsOf
		return !at.Stale && (at.Hash == tips.Shown.Hash || tips.Shown.Seq == 0) && at.Locked == tips.Locked.Seq && at.Final == tips.Final.Seq
	})
	return s
}

// expectAll checks that the index holds the chain's payments and no others, each once.
func (s *service) expectAll() {
	s.f.t.Helper()
	s.catchUp()
	var page api.PaymentPage
	eventually(s.f.t, "the index is current", func() bool {
		page = get[api.PaymentPage](s, "/v1/payments?level=provisional&outcome=any&order=asc&limit=1000")
		return !page.AsOf.Stale
	})
	want := s.f.payments()
	expect(s.f.t, "all payments", page.Payments, want)
	if count := get[api.IndexStatus](s, "/v1/status").Payments; count != uint64(len(want)) {
		s.f.t.Errorf("the status counts %d payments, not %d", count, len(want))
	}
}

func expect(t *testing.T, what string, got, want []api.IndexedPayment) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("%s: %d payments, not %d", what, len(got), len(want))
	}
	for i := range got {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("%s: payment %d is\n%+v, not\n%+v", what, i, got[i], want[i])
		}
	}
}

func where(all []api.IndexedPayment, keep func(api.IndexedPayment) bool) []api.IndexedPayment {
	return slices.DeleteFunc(slices.Clone(all), func(p api.IndexedPayment) bool { return !keep(p) })
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
