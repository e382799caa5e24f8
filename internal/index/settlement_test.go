package index_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index"
)

func TestThePositionsOfAnySpanAreThoseOfTheLedgerAndCancelOut(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("bank", stranger, guest) // The stranger is its issuer, and issues to the other's restaurant.
		b.setGroup("other", restaurant, waiter)
		for range 4 {
			b.trade()
		}
		x := f.start(b.withGroups, func(c *index.Config) { c.Database.SegmentRows = 1024 }).catchUp().client(token)
		for range 40 {
			first := b.draw.IntN(len(b.times))
			last := first + b.draw.IntN(len(b.times)-first)
			report := patiently(t, func() (api.Settlement, error) { return x.SettlementBetween(t.Context(), b.times[first], b.times[last]) })
			owed := int64(b.owned[last][restaurant] + b.owned[last][waiter] - b.owned[first][restaurant] - b.owned[first][waiter])
			for _, p := range report.Parties {
				if want := map[bool]int64{true: owed, false: -owed}[p.Name == "other"]; p.Position.Int64() != want || !report.Complete {
					t.Errorf("from block %d to %d, the position of %s is %v, not %d", first, last, p.Name, p.Position, want)
				}
			}
			if issued := last > first+4; len(report.Parties) < 2 || issued && len(report.Parties) != 3 {
				t.Errorf("from block %d to %d there are %d parties", first, last, len(report.Parties))
			}
		}
	})
}

func TestASettlementRefusesASpanThatItCannotAddUp(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("all", 0, 1, 2, 3)
		for range 20 {
			b.note(f.node.Finalize(f.Purchase(0, 1, 1)).Header)
		}
		s, began := f.start(b.withGroups).catchUp(), b.times[0]
		patiently(t, func() (api.Settlement, error) {
			return s.client(token).SettlementBetween(t.Context(), began.Truncate(time.Hour), began.Add(time.Hour))
		})
		for query, want := range map[string]string{
			fmt.Sprintf("from=%d&to=2020-01-10", began.UnixMilli()): "begin and end at :00",
			"from=2020-01-10":               "must be given",
			"from=yesterday&to=2020-01-10":  "from",
			"from=2020-01-12&to=2020-01-10": "lies before from",
		} {
			if _, failure := try[any](s, "/v1/settlement/period?"+query); failure == nil || failure.Reason != api.IndexInvalid || !strings.Contains(failure.Message, want) {
				t.Errorf("%s gives %v", query, failure)
			}
		}
	})
}

func TestASettlementLeavesOutNoGroupThatWasFaultyAtTheStart(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("bank", stranger, guest)
		b.trade()
		must(0, os.WriteFile(filepath.Join(b.folder, "other.csv"), []byte("address\n0x12\n"), 0o600))
		x := f.start(func(c *index.Config) { b.groups, _ = access.OpenGroups(b.folder); c.Groups = b.groups }).catchUp().client(token)
		settle := func() (api.Settlement, error) {
			return x.SettlementBetween(t.Context(), b.times[0], b.times[len(b.times)-1])
		}
		if report, err := settle(); err == nil || !strings.Contains(err.Error(), "has a mistake") {
			t.Errorf("got %+v, %v", report, err)
		}
		b.setGroup("other", restaurant, waiter)
		eventually(t, "the settlement has both groups", func() bool {
			report, _ := settle()
			return len(report.Parties) >= 2
		})
	})
}

func TestTheIssuersOfOneBankShareItsPosition(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("bank", stranger, waiter, guest)
		b.setGroup("other", restaurant)
		b.note(f.node.FinalizeActs(f.Act(0, &chain.SetCap{Issuer: f.Address(waiter), Cap: chain.Unit})).Header)
		for issuer, amount := range map[int]chain.Amount{stranger: 500, waiter: 300} {
			f.node.FinalizeActs(f.Act(0, &chain.Issue{Issuer: f.Address(issuer), To: f.Address(guest), Amount: amount}, f.AccountKeys[issuer]))
		}
		b.note(f.node.Finalize(f.Purchase(guest, restaurant, 40)).Header)
		x := f.start(b.withGroups).catchUp().client(token)
		report := patiently(t, func() (api.Settlement, error) { return x.SettlementBetween(t.Context(), b.times[1], b.times[2]) })
		for _, p := range report.Parties {
			if want := map[bool]int64{true: 40, false: -40}[p.Name == "other"]; p.Position.Int64() != want || len(report.Parties) != 4 {
				t.Errorf("of %d parties, the position of %s is %v", len(report.Parties), p.Name, p.Position)
			}
		}
	})
}

func TestAnIndexOfSomeAccountsGivesNoPosition(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		b := newFirm(f)
		b.setGroup("bank", stranger, guest)
		b.note(f.node.Finalize().Header)
		f.node.FinalizeActs(f.Act(0, &chain.Issue{Issuer: f.Address(stranger), To: f.Address(restaurant), Amount: 300}, f.AccountKeys[stranger]))
		b.note(f.node.Finalize(f.Purchase(restaurant, guest, 40)).Header)
		x := f.start(b.withGroups, func(c *index.Config) { c.Scope.Accounts = []chain.Address{f.Address(stranger), f.Address(guest)} }).catchUp().client(token)
		report := patiently(t, func() (api.Settlement, error) { return x.SettlementBetween(t.Context(), b.times[1], b.times[2]) })
		if bank := report.Parties[0]; bank.Position != nil || len(bank.Flows) == 0 {
			t.Errorf("the bank's position is %v, and its flows are %v", bank.Position, bank.Flows)
		}
	})
}
