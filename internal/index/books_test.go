package index_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/index/database"
)

// A firm writes a chain with every kind of payment, and notes what the ledger says that each account owns after each block.
type firm struct {
	*fixture
	draw   *rand.Rand
	folder string
	groups *access.Groups
	times  []time.Time
	owned  [][]chain.Amount
	// rounds counts the calls of trade.
	rounds uint64
}

func newFirm(f *fixture) *firm { return newFirmIn(chain.LatestProtocol, f) }

func newFirmIn(version chain.Protocol, f *fixture) *firm {
	f.inProtocol(version)
	f.Slot = chain.SlotAt(time.Date(2020, 1, 10, 0, 0, 0, 0, time.UTC))
	b := &firm{fixture: f, draw: rand.New(rand.NewPCG(1, 2)), folder: f.t.TempDir()}
	keys := []chain.PublicKey{f.OperatorKeys[0].Public(), f.OperatorKeys[1].Public()}
	b.note(f.node.FinalizeActs(f.Act(0, &chain.SetCompliance{Keys: keys}), f.Act(0, &chain.SetCap{Issuer: f.Address(stranger), Cap: chain.Unit})).Header)
	return b
}

func (b *firm) withGroups(c *index.Config) {
	b.groups = must(access.OpenGroups(b.folder))
	c.Groups = b.groups
}

func (b *firm) accounts(numbers ...int) (accounts []chain.Address) {
	for _, n := range numbers {
		accounts = append(accounts, b.Address(n))
	}
	return accounts
}

// setGroup returns once any running index has read the file.
func (b *firm) setGroup(name string, members ...int) {
	text, draft := "address\n", filepath.Join(b.folder, ".draft")
	for _, account := range b.accounts(members...) {
		text += fmt.Sprintln(account)
	}
	must(0, os.WriteFile(draft, []byte(text), 0o600))
	must(0, os.Rename(draft, filepath.Join(b.folder, name+".csv")))
	eventually(b.t, "the group is read", func() bool {
		g := b.groups.Find(name)
		return b.groups == nil || g != nil && g.Digest == access.NewGroup(name, b.accounts(members...)).Digest
	})
}

func (b *firm) note(h chain.Header) {
	var owned []chain.Amount
	for account := range 4 {
		standing, balance, _ := b.node.Standing(b.Address(account), chain.Final)
		owned = append(owned, balance+standing.Held)
	}
	b.times, b.owned = append(b.times, (api.TimeOf(h.Slot)+1).Time()), append(b.owned, owned)
}

func (b *firm) refundOf(original chain.Purchase, by int, amount chain.Amount) chain.Purchase {
	return b.Refund(b.Purchase(by, guest, amount), original)
}

// trade lets seven hours pass. Then the waiter earns 10 + 6 + 3 in parts and refunds 4, and the stranger issues 500 and redeems 200.
func (b *firm) trade() {
	b.Slot += chain.Slot(7 * time.Hour / chain.SlotDuration)
	dinner, taken, left := b.dinner(100, 10), b.tab("taken", 1000), b.tab("left to expire", 1000)
	purchases := []chain.Purchase{dinner, taken, left, b.Purchase(guest, waiter, 1000*chain.Unit)}
	for range b.draw.IntN(30) {
		purchases = append(purchases, b.Purchase(b.draw.IntN(3), b.draw.IntN(3), 1+chain.Amount(b.draw.IntN(1000))))
	}
	b.note(b.node.Finalize(purchases...).Header)
	b.note(b.node.Finalize(b.captureOf(taken, 60, false), b.captureOf(left, 30, true), b.refundOf(dinner, waiter, 4), b.refundOf(dinner, restaurant, 20)).Header)
	issuer, about, officers, n := b.Address(stranger), chain.Case{Account: b.Address(guest), Reference: "17"}, b.OperatorKeys[:2], b.rounds
	b.note(b.node.FinalizeActs(
		b.Act(2*n, &chain.Issue{Issuer: issuer, To: b.Address(restaurant), Amount: 500}, b.AccountKeys[stranger]),
		b.Act(2*n+1, &chain.Redeem{Issuer: issuer, Amount: 200}, b.AccountKeys[stranger]),
		b.Act(3*n, &chain.Freeze{Case: about}, officers...),
		b.Act(3*n+1, &chain.Seize{Case: about, To: b.Address(waiter), Amount: 70}, officers...),
		b.Act(3*n+2, &chain.Unfreeze{Case: about}, officers...),
	).Header)
	b.note(b.node.Finalize(b.Purchase(restaurant, stranger, 150)).Header)
	b.rounds++
}

// patiently asks again while the index is behind.
func patiently[T any](t *testing.T, ask func() (T, error)) (answer T) {
	t.Helper()
	var err error
	eventually(t, "the index answers", func() bool {
		answer, err = ask()
		return reasonOf(err) != api.IndexBehind
	})
	return must(answer, err)
}

// expectStatements compares the statements of a group of all accounts with the ledger, between two of the noted blocks.
func (b *firm) expectStatements(x *client.Index, first, last int) {
	t, seen := b.t, 0
	query := client.PeriodQuery{From: b.times[first], To: b.times[last], Limit: 3}
	for more := true; more; more = query.Page != "" {
		page := patiently(t, func() (api.StatementPage, error) { return x.GroupStatements(t.Context(), "all", query) })
		query.Page, seen = page.Next, seen+len(page.Statements)
		for _, s := range page.Statements {
			account, balance, entries := slices.Index(b.accounts(0, 1, 2, 3), s.Account), s.Opening, client.PeriodQuery{From: query.From, To: query.To, Limit: 25}
			for more := true; more; more = entries.Page != "" {
				page := must(x.Entries(insisting(t.Context()), s.Account, entries))
				entries.Page = page.Next
				for _, e := range page.Entries {
					balance += map[bool]chain.Amount{false: e.Amount, true: -e.Amount}[e.Out]
				}
			}
			if opening, closing := b.owned[first][account], b.owned[last][account]; s.Opening != opening || s.Closing != closing || balance != closing || !page.Complete {
				t.Fatalf("account %d goes from %d to %d, and by its entries to %d; in the ledger from %d to %d", account, s.Opening, s.Closing, balance, opening, closing)
			}
		}
	}
	if seen != 4 {
		t.Fatalf("%d statements", seen)
	}
}

// expectTotals compares a group's totals with the sums of its members'.
func (b *firm) expectTotals(x *client.Index, group string, members ...int) {
	t := b.t
	t.Helper()
	days := client.Days{From: b.times[0].AddDate(0, 0, -1).Format(time.DateOnly), To: b.times[0].AddDate(0, 0, 5).Format(time.DateOnly), Zone: "Asia/Kathmandu"}
	add := func(sums *[7][8]uint64, totals api.DailyTotals) {
		for i, day := range totals.Days {
			for j, total := range []api.Total{day.In, day.Out, day.RefundsIn, day.RefundsOut} {
				sums[i][2*j] += total.Count
				sums[i][2*j+1] += total.Amount.Uint64()
			}
		}
	}
	var got, want [7][8]uint64
	add(&got, patiently(t, func() (api.DailyTotals, error) { return x.GroupTotals(t.Context(), group, days) }))
	for _, account := range b.accounts(members...) {
		add(&want, must(x.DailyTotals(insisting(t.Context()), account, days)))
	}
	if got != want {
		t.Fatalf("the group of %v has the totals\n%v, not\n%v", members, got, want)
	}
}

func TestStatementsAgreeWithTheLedgerForEveryKindOfPayment(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("all", 0, 1, 2, 3)
		for range 6 {
			b.trade()
		}
		f.node.Propose(f.Purchase(guest, waiter, 9))
		x := f.start(b.withGroups).catchUp().client(token)
		db := f.sql()
		eventually(t, "some totals are saved", func() bool { return db.QueryRow("SELECT 1 FROM totals").Scan(new(int)) == nil })
		for first := range b.times {
			b.expectStatements(x, first, first+b.draw.IntN(len(b.times)-first))
		}
		b.expectStatements(x, 0, len(b.times)-1)

		// A node may answer as of a block from before the period's end.
		direct := must(database.Open(database.Config{Source: f.source}))
		defer direct.Close()
		must(0, direct.View(t.Context(), func(ctx context.Context, v *database.View) error {
			s, err := v.Statements(ctx, b.accounts(guest), b.owned[0][:1], 1, v.AtLevel(chain.Final))
			if err == nil && s[0].Closing != b.owned[len(b.owned)-1][guest] {
				t.Errorf("from the first block's balance it comes to %+v", s[0])
			}
			return err
		}))

		kinds := map[string]bool{}
		for _, account := range b.accounts(0, 1, 3) {
			for _, e := range must(x.Entries(insisting(t.Context()), account, client.PeriodQuery{})).Entries {
				kinds[e.Kind] = true
			}
		}
		open := patiently(t, func() (api.StatementPage, error) {
			return x.Statement(t.Context(), f.Address(guest), client.PeriodQuery{})
		})
		_, early := x.Statement(t.Context(), f.Address(guest), client.PeriodQuery{From: open.To.Time().Add(time.Second)})
		if len(kinds) != 7 || open.Complete || !open.To.Time().Equal(b.times[len(b.times)-1]) || reasonOf(early) != api.IndexBehind {
			t.Errorf("the kinds are %v, an open period is %+v, and a future one gives %v", kinds, open.Period, early)
		}
	})
}

func TestAnIndexThatBeganLateKnowsTheBalancesSinceThen(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("all", 0, 1, 2, 3)
		b.trade()
		s := f.start(b.withGroups, func(c *index.Config) { c.SkipPast = true })
		s.awaitStatus("it has begun", func(status api.IndexStatus) bool {
			b.note(f.node.Finalize().Header)
			return status.AsOf.Since != 0
		})
		began := len(b.times) - 1
		b.trade()
		x := s.catchUp().client(token)
		b.expectStatements(x, began, len(b.times)-2)
		for _, from := range []time.Time{{}, b.times[1]} {
			if _, err := x.Statement(t.Context(), f.Address(guest), client.PeriodQuery{From: from}); reasonOf(err) != api.IndexNotHeld {
				t.Errorf("a statement from %v: %v", from, err)
			}
		}
	})
}

func TestAnIndexThatHasDroppedAMonthKnowsTheBalancesSinceThen(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("all", 0, 1, 2, 3)
		b.setGroup("changing", guest)
		b.trade()
		b.trade()
		s := f.start(b.withGroups).catchUp()
		b.expectTotals(s.client(token), "changing", guest)
		must(0, s.stop())
		f.Slot = chain.SlotAt(time.Date(2020, 3, 2, 0, 0, 0, 0, time.UTC))
		january := b.times[1]
		b.times, b.owned = nil, nil
		b.trade()
		b.trade()
		s = f.start(b.withGroups, func(c *index.Config) { c.KeepMonths = 1 }).catchUp()
		x, db := s.client(token), f.sql()
		eventually(t, "January is swept", func() bool {
			return db.QueryRow("SELECT 1 FROM progress WHERE kept_seq > 0 AND swept >= kept_seq * 65536").Scan(new(int)) == nil
		})
		b.setGroup("changing", waiter, stranger)
		b.expectTotals(x, "changing", waiter, stranger)
		b.expectStatements(x, 0, len(b.times)-2)
		var statement error
		eventually(t, "the index answers", func() bool {
			_, statement = x.Statement(t.Context(), f.Address(guest), client.PeriodQuery{From: january})
			return reasonOf(statement) != api.IndexBehind
		})
		if _, settlement := x.Settlement(t.Context(), "2020-01", ""); reasonOf(statement) != api.IndexNotHeld || reasonOf(settlement) != api.IndexNotHeld {
			t.Errorf("January's statement gives %v, and its settlement %v", statement, settlement)
		}
	})
}

func TestAGroupsTotalsAreThoseOfItsPresentMembers(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("staff", restaurant, waiter)
		for round, members := range [][]int{{guest}, {guest, stranger}, {waiter, stranger}, {}, {0, 1, 2, 3}, {0, 1, 2}} {
			// A recount looks up a quiet account's payments, and reads all of them for a busy one.
			s := f.start(b.withGroups, func(c *index.Config) { c.Database.SegmentRows = []uint64{20, 160}[round%2] })
			b.trade()
			b.setGroup("changing", members...)
			b.trade()
			x := s.catchUp().client(token)
			b.expectTotals(x, "staff", restaurant, waiter)
			b.expectTotals(x, "changing", members...)
			b.trade()
			b.expectTotals(s.catchUp().client(token), "changing", members...)
			b.setGroup("changing", restaurant) // The next start finds this change half done, or not begun.
			must(0, s.stop())
		}
	})
}

func TestASuccessorsBooksLackWhatItHasNotKept(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("all", 0, 1, 2, 3)
		b.trade()
		kept := f.Nodes[1]
		kept.Follow(f.node.Node)
		lost := f.node.Finalize(f.Purchase(guest, waiter, 777))
		s, db := f.start(b.withGroups).catchUp(), f.sql()
		eventually(t, "all is counted", func() bool {
			return db.QueryRow("SELECT 1 FROM books WHERE counted_to > $1", lost.Header.Seq<<16).Scan(new(int)) == nil
		})
		must(0, s.stop())
		adopting := f.succeed(kept)
		b.note(f.node.Finalize(f.Purchase(guest, waiter, 5)).Header)
		x := f.start(b.withGroups, adopting).awaitChain().catchUp().client(token)
		b.expectTotals(x, "all", 0, 1, 2, 3)
		b.expectStatements(x, 1, len(b.times)-1)
	})
}

func TestASettlementShowsEachTokenItsOwnGroups(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		b, file := newFirm(f), filepath.Join(t.TempDir(), "access.toml")
		b.setGroup("shops", restaurant)
		b.setGroup("fees", waiter)
		b.setGroup("firm", restaurant, waiter)
		b.trade()
		b.trade()
		writeAccess(t, file, access.Entry{Name: "shops", Groups: []string{"shops"}})
		s := f.start(b.withGroups, func(c *index.Config) { c.Access = must(access.Open(file, c.Groups)) }).catchUp()
		describe := func(bearer string) (text string) {
			month := b.times[0].Format("2006-01")
			for _, p := range patiently(t, func() (api.Settlement, error) { return s.client(bearer).Settlement(t.Context(), month, "") }).Parties {
				text += fmt.Sprintf("\n%s: fees %v-%v, issued %v-%v, with", p.Name, &p.Fees.Amount, &p.FeesRefunded.Amount, &p.Issued.Amount, &p.Redeemed.Amount)
				var net int64
				for _, flow := range p.Flows {
					net, text = net+flow.Net.Int64(), text+fmt.Sprint(" ", flow.With)
				}
				text += fmt.Sprint(" net ", net)
			}
			return strings.ReplaceAll(text, strings.ToLower(":"+f.Address(stranger).String()), "")
		}
		change := func(account int) int64 { return int64(b.owned[len(b.owned)-1][account] - b.owned[0][account]) }
		for bearer, want := range map[string]string{
			token: fmt.Sprintf(`
fees: fees 38-8, issued 0-0, with [] [firm shops] net %d
firm: fees 38-8, issued 0-0, with [] [issuer] net %d
issuer: fees 0-0, issued 1000-400, with [firm shops] net -700
shops: fees 0-0, issued 0-0, with [] [fees firm] [issuer] net %d`, change(waiter), change(waiter)+change(restaurant), change(restaurant)),
			"shops": fmt.Sprint("\nshops: fees 0-0, issued 0-0, with [] [issuer] net ", change(restaurant)),
		} {
			if got := describe(bearer); got != want {
				t.Errorf("the token %q sees%s\nand not%s", bearer, got, want)
			}
		}

		history := func(account int) string {
			_, err := s.client("shops").History(t.Context(), f.Address(account), client.HistoryQuery{})
			return reasonOf(err)
		}
		before := history(restaurant) + "," + history(waiter)
		b.setGroup("shops", waiter)
		if after := history(restaurant) + "," + history(waiter); before != ",forbidden" || after != "forbidden," {
			t.Errorf("the group's token was told %q, and after a change of members %q", before, after)
		}
	})
}
