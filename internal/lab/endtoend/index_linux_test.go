package endtoend

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chance"
	accounts "kestrel/internal/lab/devnet"
	"kestrel/internal/lab/indexbench"
	"kestrel/internal/lab/pgtest"
	"kestrel/internal/lab/ports"
)

const (
	indexedAccounts = 40
	openingBalance  = 1000 * chain.Unit
)

// An indexProcess is a 'kestrel index' that a test kills and starts again, always on the same database and port.
type indexProcess struct {
	indexbench.Index
	t       *testing.T
	ctx     context.Context
	flags   []string
	process *exec.Cmd
}

func newIndexProcess(ctx context.Context, t *testing.T, database string) *indexProcess {
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	address := must(claims.Addresses(1))[0]
	x := &indexProcess{Index: indexbench.Index{URL: "http://" + address, Token: "a token"}, t: t, ctx: ctx}
	x.flags = []string{
		"index", "--database", database, "--listen", address, "--token-file", write(t, t.TempDir(), "token", x.Token),
		"--webhooks-allow", "127.0.0.1/32", "--webhooks-backoff", strings.Repeat("100ms,", 99) + "100ms",
	}
	t.Cleanup(x.kill)
	return x
}

// restart kills the index, and starts it on these nodes.
func (x *indexProcess) restart(nodes ...string) {
	x.kill()
	x.process = command(x.t, append(x.flags, "--node", strings.Join(nodes, ","))...)
	if err := x.process.Start(); err != nil {
		x.t.Fatal(err)
	}
}

func (x *indexProcess) kill() {
	if x.process != nil {
		_ = x.process.Process.Kill()
		_ = x.process.Wait()
		x.process = nil
	}
}

func (x *indexProcess) until(what string, holds func() bool) {
	x.t.Helper()
	for ; !holds(); time.Sleep(20 * time.Millisecond) {
		if x.ctx.Err() != nil {
			x.t.Fatalf("waited in vain until %s", what)
		}
	}
}

func (x *indexProcess) awaitStatus(what string, passes func(*api.IndexStatus) bool) (status api.IndexStatus) {
	x.t.Helper()
	x.until(what, func() bool {
		status = api.IndexStatus{}
		return x.Get(x.ctx, "/v1/status", &status) == nil && passes(&status)
	})
	return status
}

func (x *indexProcess) awaitCurrent() api.IndexStatus {
	x.t.Helper()
	return x.awaitStatus("the index is current", func(s *api.IndexStatus) bool { return !s.AsOf.Stale })
}

func (x *indexProcess) awaitFinal(seq uint64) {
	x.t.Helper()
	x.awaitStatus("the index catches up", func(s *api.IndexStatus) bool { return s.AsOf.Final >= seq })
}

// list follows a query's pages to the end.
func (x *indexProcess) list(path string) (all []api.IndexedPayment) {
	x.t.Helper()
	for page := (api.PaymentPage{Next: "0"}); page.Next != ""; all = append(all, page.Payments...) {
		query := path + "?level=final&order=asc&limit=1000&page=" + page.Next
		if page = (api.PaymentPage{}); x.Get(x.ctx, query, &page) != nil {
			x.t.Fatalf("%s failed", query)
		}
	}
	return all
}

// expectBalances checks that every account's rows add up to its balance on the chain.
func (x *indexProcess) expectBalances(d *devnet) {
	x.t.Helper()
	node := must(client.Connect(x.ctx, client.Config{URLs: d.Validators}))
	defer node.Close()
	opening := map[chain.Address]chain.Amount{}
	for _, p := range x.list("/v1/payments") {
		opening[p.Payee] = 0
	}
	for i := range indexedAccounts {
		opening[accounts.AccountKey(i).Public().Address()] = openingBalance
	}
	balances := map[chain.Address]api.Balance{}
	for account := range opening {
		x.until("a node gives the balance", func() bool {
			var err error
			balances[account], err = node.Balance(x.ctx, account, chain.Final)
			return err == nil
		})
	}
	for account, sum := range opening {
		want := balances[account]
		x.awaitFinal(want.AsOf.Seq)
		for _, p := range x.list(fmt.Sprintf("/v1/accounts/%v/payments", account)) {
			if p.Seq <= want.AsOf.Seq && p.Payee == account {
				sum += p.Amount
			}
			if p.Seq <= want.AsOf.Seq && p.Payer == account {
				sum -= p.Amount
			}
		}
		if sum != want.Balance {
			x.t.Errorf("the rows of %v add up to %v, and its balance is %v", account, sum, want.Balance)
		}
	}
	x.t.Logf("checked %d accounts, with %d payments", len(opening), x.awaitCurrent().Payments)
}

// startTraffic starts a network, and the built-in mix on it. The mix runs until stop is called.
func startTraffic(t *testing.T) (d *devnet, stop func()) {
	d = startDevnet(t, "--validators", "5", "--readers", "0", "--no-index", "--accounts", fmt.Sprint(indexedAccounts), "--balance", fmt.Sprint(uint64(openingBalance)))
	load := command(t, "load", "--validators", strings.Join(d.Validators, ","), "--rate", "150", "--duration", "15m")
	if err := load.Start(); err != nil {
		t.Fatal(err)
	}
	stop = func() { _ = load.Process.Kill(); _ = load.Wait() }
	t.Cleanup(stop)
	return d, stop
}

// A stockReceiver is an endpoint that verifies webhooks with the package from npm.
type stockReceiver struct {
	indexbench.Index
	endpoint api.WebhookEndpoint
}

type receiverRecord struct {
	Accepted []struct {
		ID      string      `json:"id"`
		Message api.Webhook `json:"message"`
	} `json:"accepted"`
	Forged int `json:"forged"`
}

func (x *indexProcess) addStockReceiver(account chain.Address, level chain.Level) *stockReceiver {
	r := new(stockReceiver)
	r.URL = start(x.t, exec.CommandContext(x.t.Context(), "node", "webhooks/receiver.js"), "http://")
	if err := x.Call(x.ctx, http.MethodPost, "/v1/webhooks", api.WebhookEndpoint{URL: r.URL, Account: account, Level: level}, &r.endpoint); err != nil {
		x.t.Fatal(err)
	}
	// Until it has the secret, the receiver refuses all as forged, and the index tries again.
	must(http.DefaultClient.Do(must(http.NewRequest(http.MethodPut, r.URL+"/secret", strings.NewReader(r.endpoint.Secret))))).Body.Close()
	return r
}

func (r *stockReceiver) record(x *indexProcess) (record receiverRecord) {
	x.until("the receiver answers", func() bool { return r.Get(x.ctx, "/", &record) == nil })
	return record
}

// standing returns the payments in a range of seqs that a shop would hold for paid, if it went by the highest sequence of each.
// It ignores the recheck that each start asks for, so the revocations alone must make its books right.
func (r receiverRecord) standing(after, through uint64) map[chain.ID]uint64 {
	latest := map[chain.ID]api.Webhook{}
	for _, accepted := range r.Accepted {
		if m := accepted.Message; m.Type != api.WebhookRecheck && m.Sequence > latest[m.PaymentID()].Sequence {
			latest[m.PaymentID()] = m
		}
	}
	seqs := map[chain.ID]uint64{}
	for id, m := range latest {
		if m.Type != api.WebhookRevoked && after < m.Payment.Seq && m.Payment.Seq <= through {
			seqs[id] = m.Payment.Seq
		}
	}
	return seqs
}

func (r receiverRecord) revocations() (count int) {
	for _, accepted := range r.Accepted {
		if accepted.Message.Type == api.WebhookRevoked {
			count++
		}
	}
	return count
}

// Under load, the index's node is cut off together with the proposer, so that what it showed is revoked.
// Meanwhile the index is killed again and again, and comes back on another node.
func TestIndexAddsUpAfterRevocationsAndKills(t *testing.T) {
	if os.Getenv("KESTREL_TEST_NPM") == "" {
		t.Skip("scripts/test index installs the webhooks' library and runs this")
	}
	for name, database := range map[string]func(*testing.T) string{
		"sqlite":   func(t *testing.T) string { return filepath.Join(t.TempDir(), "index.db") },
		"postgres": func(t *testing.T) string { return pgtest.Start(t).URL },
	} {
		t.Run(name, func(t *testing.T) {
			takeTurn(t)
			ctx, cancel := context.WithTimeout(t.Context(), 12*time.Minute)
			defer cancel()
			x := newIndexProcess(ctx, t, database(t))
			d, stopTraffic := startTraffic(t)
			x.restart(d.Validators[0])
			x.awaitStatus("the load has begun", func(s *api.IndexStatus) bool { return !s.AsOf.Stale && s.Payments > 100 })
			shop := busiestPayee(x)
			eager, careful := x.addStockReceiver(shop, chain.Provisional), x.addStockReceiver(shop, chain.Locked)
			after := x.headOf(d.Validators[0])

			dice := chance.For(t)
			for round := 0; round < 3 || eager.record(x).revocations() == 0; round++ {
				x.restart(d.Validators[0])
				x.awaitCurrent()
				if err := d.cutOff(ctx, "v0"); err != nil {
					t.Fatal(err)
				}
				for range 3 {
					time.Sleep(time.Duration(dice.IntN(800)) * time.Millisecond) // so that kills fall at any point of the work
					x.restart(d.Validators[dice.IntN(len(d.Validators))])
				}
			}
			x.restart(d.Validators...)
			stopTraffic()
			through := x.nextFinal()
			x.awaitFinal(through)
			x.expectBalances(d)

			want := map[chain.ID]uint64{}
			for _, p := range x.list(fmt.Sprintf("/v1/accounts/%v/payments", shop)) {
				if after < p.Seq && p.Seq <= through {
					want[p.ID] = p.Seq
				}
			}
			for _, r := range []*stockReceiver{eager, careful} {
				x.until("no webhook is pending", func() bool {
					var page api.WebhookMessagePage
					return x.Get(ctx, "/v1/webhooks/"+r.endpoint.ID+"/messages?state=pending", &page) == nil && len(page.Messages) == 0
				})
				record := r.record(x)
				if got := record.standing(after, through); !maps.Equal(got, want) || r == careful && record.revocations() > 0 {
					t.Errorf("at the level %v the shop holds %d payments for paid, and the chain has %d", r.endpoint.Level, len(got), len(want))
				}
				t.Logf("%v: %d payments, %d webhooks, %d of them revocations", r.endpoint.Level, len(want), len(record.Accepted), record.revocations())
				if _ = r.Call(ctx, http.MethodPost, "/", record.Accepted[0].Message, new(any)); r.record(x).Forged <= record.Forged {
					t.Error("the receiver accepts a message without a signature")
				}
			}
		})
	}
}

func busiestPayee(x *indexProcess) chain.Address {
	sales := map[chain.Address]int{}
	x.until("some payments are final", func() bool {
		for _, p := range x.list("/v1/payments") {
			sales[p.Payee]++
		}
		return len(sales) > 10
	})
	return slices.MaxFunc(slices.Collect(maps.Keys(sales)), func(a, b chain.Address) int { return sales[a] - sales[b] })
}

// headOf returns the seq of a node's latest partial block.
func (x *indexProcess) headOf(node string) uint64 {
	conn := must(client.Dial(x.ctx, node))
	defer conn.Close()
	var status api.Status
	if err := conn.Call(x.ctx, api.MethodStatus, nil, &status); err != nil {
		x.t.Fatal(err)
	}
	return status.AsOf.Seq
}

// nextFinal waits for, and returns, the seq of a final block that is newer than all that the index holds.
func (x *indexProcess) nextFinal() uint64 {
	head := x.awaitCurrent().AsOf.Seq
	return x.awaitStatus("the chain moves on", func(s *api.IndexStatus) bool { return s.AsOf.Final > head }).AsOf.Final
}

// The kernel refuses to let the index's files grow, as on a full disk.
func TestIndexOutlastsAFullDisk(t *testing.T) {
	takeTurn(t)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	database := filepath.Join(t.TempDir(), "index.db")
	x := newIndexProcess(ctx, t, database)
	d, stopTraffic := startTraffic(t)
	x.restart(d.Validators...)
	x.awaitStatus("the load has begun", func(s *api.IndexStatus) bool { return s.Payments > 100 })
	limit := func(bytes uint64) {
		if err := unix.Prlimit(x.process.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil); err != nil {
			t.Fatal(err)
		}
	}
	limit(uint64(must(os.Stat(database+"-wal")).Size()) + 10_000)
	full := x.awaitStatus("the disk is full", func(s *api.IndexStatus) bool {
		return strings.HasPrefix(s.Problem, "database") && s.AsOf.BehindMS != nil && *s.AsOf.BehindMS > 3000
	})
	limit(unix.RLIM_INFINITY)
	x.awaitStatus("it carries on", func(s *api.IndexStatus) bool { return !s.AsOf.Stale && s.Payments > full.Payments })
	stopTraffic()
	x.expectBalances(d)
}
