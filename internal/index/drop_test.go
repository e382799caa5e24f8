package index_test

import (
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index"
)

func (f *fixture) moveTo(month time.Month, day int) {
	f.Slot = chain.SlotAt(time.Date(2020, month, day, 0, 0, 0, 0, time.UTC))
}

// expectLeft waits for the sweep, and checks the references of the rows that it has left behind the horizon.
func (s *service) expectLeft(horizon string, want ...string) {
	t, db := s.f.t, s.f.sql()
	t.Helper()
	s.awaitStatus("a month is dropped", func(status api.IndexStatus) bool { return status.AsOf.Since.Time().Format(time.RFC3339) == horizon })
	eventually(t, "its rows are swept", func() bool {
		return db.QueryRow("SELECT 1 FROM progress WHERE swept = kept_seq * 65536 AND NOT EXISTS "+
			"(SELECT 1 FROM totals WHERE account_key >> 40 < (SELECT MIN(number) FROM segments))").Scan(new(int)) == nil
	})
	rows := must(db.Query("SELECT reference FROM payments, progress WHERE payments.time_ms < dropped_ms ORDER BY position"))
	defer rows.Close()
	var left []string
	for rows.Next() {
		left = append(left, "")
		must(0, rows.Scan(&left[len(left)-1]))
	}
	var stored uint64
	must(0, db.QueryRow("SELECT COUNT(*) FROM payments").Scan(&stored))
	if counted := get[api.IndexStatus](s, "/v1/status").Payments; rows.Err() != nil || !slices.Equal(left, want) || counted != stored {
		t.Fatalf("the sweep left %q, not %q, and the status counts %d of %d rows", left, want, counted, stored)
	}
}

func TestADroppedMonthIsUnknownAndWhatOutlivesItStaysRight(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		const day = 24 * 60 * 60
		b := newFirm(f)
		b.setGroup("all", 0, 1, 2, 3)
		for range 4 {
			b.trade()
		}
		f.moveTo(time.January, 31)
		invoice := func(name string, days chain.Expiry) chain.Request {
			return chain.Request{
				ChainID: f.Genesis.Network.ID, Payee: f.Address(restaurant), Amount: 10, Reference: name,
				Since: f.Slot.Second(), Expiry: f.Slot.Second() + days*day + 1000, Salt: chain.Salt([]byte(chain.RequestMark + "order")),
			}
		}
		pay := func(r chain.Request) chain.Purchase {
			return must(r.Attempt(chain.Attempt{Payer: f.Address(guest), Expiry: f.Slot.Second() + 10}))
		}
		named := func(reference string, p chain.Purchase) chain.Purchase { p.Reference = reference; return p }
		paid, unpaid, brief := invoice("invoice", 40), invoice("unpaid", 40), invoice("brief", 0)
		hold, old, returned := f.tab("hold", 31*day-100), named("old", f.Purchase(guest, restaurant, 5)), named("returned", f.Purchase(guest, restaurant, 50))
		capture := f.captureOf(hold, 30, true)
		f.node.Finalize(hold, old, returned, pay(paid), pay(brief), capture)
		f.node.Finalize(named("of capture", b.refundOf(capture, restaurant, 3)), named("early", b.refundOf(returned, restaurant, 7)), b.refundOf(old, restaurant, 1))
		f.moveTo(time.February, 3)
		b.times, b.owned = nil, nil
		b.note(f.node.Finalize(b.refundOf(returned, restaurant, 11)).Header)
		b.trade()
		f.moveTo(time.February, 29)
		f.node.Finalize()
		s := f.start(b.withGroups, func(c *index.Config) { c.KeepMonths = 1 }).catchUp()
		x, db := s.client(token), f.sql()
		eventually(t, "some totals are saved", func() bool { return db.QueryRow("SELECT 1 FROM totals").Scan(new(int)) == nil })
		const february = "/v1/accounts/%v/totals?from=2020-02-01&to=2020-02-20&tz=Pacific/Kiritimati"
		before := get[api.DailyTotals](s, february, f.Address(restaurant)).Days

		f.moveTo(time.March, 1)
		f.node.Finalize()
		s.expectLeft("2020-01-31T10:00:00Z", "hold", "returned", "invoice", "hold", "of capture", "early")
		shop := "/v1/accounts/" + f.Address(restaurant).String()
		for _, path := range []string{
			"/v1/payments/" + f.ID(old).String(), "/v1/payments/" + f.ID(old).String() + "/refunds", "/v1/search?q=" + f.ID(old).String(),
			"/v1/request?uri=" + url.QueryEscape(brief.String()), "/v1/blocks/2", "/v1/blocks/2/payments", "/v1/search?q=2",
			shop + "/payments?reference=old", shop + "/payments?from=2020-01-31", shop + "/payments?to=2020-01-20",
			shop + "/totals?from=2020-01-31&to=2020-02-03", "/v1/groups/all/totals?from=2020-01-31&to=2020-02-03",
		} {
			if _, failure := try[any](s, path); failure == nil || failure.Reason != api.IndexNotHeld {
				t.Errorf("%s gives %v", path, failure)
			}
		}
		if _, err := x.Payment(t.Context(), f.ID(f.Purchase(guest, restaurant, 1)), chain.Final); reasonOf(err) != api.IndexNotFound {
			t.Errorf("a recent payment that was never made gives %v", err)
		}
		listed := s.list("/v1/payments?outcome=any&limit=1000")
		if want := where(f.payments(), func(p api.IndexedPayment) bool { return p.Time.Time().Month() > time.January }); len(listed) != len(want) {
			t.Errorf("%d payments are listed, not %d", len(listed), len(want))
		}
		if after := get[api.DailyTotals](s, february, f.Address(restaurant)).Days; !reflect.DeepEqual(after, before) {
			t.Errorf("February's totals were %v, and are %v", before, after)
		}
		b.expectStatements(x, 0, len(b.times)-1)
		b.expectTotals(x, "all", 0, 1, 2, 3)
		s.expectState(paid, chain.Final, api.RequestPaid)
		s.expectState(unpaid, chain.Final, api.RequestOpen)
		tab, refunds := must(x.Hold(insisting(t.Context()), f.ID(hold), chain.Final)), get[api.RefundPage](s, "/v1/payments/%v/refunds", f.ID(returned))
		if tab.Payment.Hold.Held != 70 || tab.Steps[0].Refunded.Int64() != 3 || refunds.Refunded.Int64() != 18 || len(refunds.Payments) != 2 {
			t.Errorf("the hold is %+v, and the refunds are %+v", tab, refunds)
		}

		f.moveTo(time.March, 20)
		f.node.Finalize()
		s.catchUp()
		f.moveTo(time.May, 1)
		f.node.Finalize()
		s.expectLeft("2020-03-31T10:00:00Z")
	})
}

func TestWhatAnIndexHasSkippedIsNotHeld(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		hold := f.tab("lunch", 3000)
		f.node.Finalize(hold)
		f.Slot += 10
		s := f.start(func(c *index.Config) { c.SkipPast = true })
		s.awaitStatus("it has begun", func(status api.IndexStatus) bool { f.node.Finalize(); return status.AsOf.Since > 0 })
		f.Slot += 1000
		f.node.Finalize()
		s.catchUp()
		shop, id := "/v1/accounts/"+f.Address(restaurant).String(), f.ID(hold).String()
		for reason, paths := range map[string][]string{
			api.IndexNotHeld: {
				"/v1/payments/" + id, "/v1/holds/" + id, "/v1/search?q=" + id, "/v1/blocks/1", shop + "/payments?reference=lunch", shop + "/payments?from=1",
			},
			api.IndexNotFound: {"/v1/payments/" + f.ID(f.Purchase(guest, restaurant, 1)).String(), "/v1/blocks/100000", "/v1/search?q=0"},
		} {
			for _, path := range paths {
				if _, failure := try[any](s, path); failure == nil || failure.Reason != reason {
					t.Errorf("%s gives %v, not %s", path, failure, reason)
				}
			}
		}
	})
}

func TestADropKeepsTheHoldOfAKeptCapture(t *testing.T) {
	onBothDatabases(t, func(_ *testing.T, f *fixture) {
		f.inLatestProtocol()
		f.moveTo(time.January, 31)
		const threeDays = 3 * 24 * 60 * 60
		taken := f.tab("taken", threeDays)
		f.node.Finalize(taken, f.tab("forgotten", threeDays))
		f.moveTo(time.February, 1)
		f.node.Finalize(f.captureOf(taken, 60, false))
		f.moveTo(time.March, 2)
		f.node.Finalize()
		f.start(func(c *index.Config) { c.KeepMonths = 1 }).expectLeft("2020-01-31T10:00:00Z", "taken")
	})
}

func TestSumsSaySoIfTheyMayLackTheRefundOfADroppedPayment(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.moveTo(time.January, 20)
		sale := f.Purchase(0, 1, 5)
		f.node.Finalize(sale)
		f.moveTo(time.March, 2)
		f.node.Finalize()
		s := f.start(f.withAcme(1), func(c *index.Config) { c.KeepMonths = 1 })
		s.expectLeft("2020-01-31T10:00:00Z")
		must(f.sql().Exec("DELETE FROM dropped_payments")) // as after a drop by 0.2.0
		refund := f.Purchase(1, 0, 5)
		refund.Refunds, refund.Salt = f.ID(sale), chain.Salt{}
		f.node.Finalize(refund)
		s.catchUp()
		const day, dayBefore = "?from=2020-03-02&to=2020-03-02", "?from=2020-03-01&to=2020-03-01"
		account := func(i int) string { return "/v1/accounts/" + f.Address(i).String() }
		for path, want := range map[string]bool{
			account(0) + "/totals" + day: true, account(1) + "/entries" + day: true, "/v1/groups/acme/totals" + day: true, "/v1/settlement?month=2020-03": true,
			account(2) + "/totals" + day: false, account(1) + "/totals" + dayBefore: false, "/v1/settlement?month=2020-02": false,
		} {
			var text string
			eventually(t, "it answers "+path, func() bool {
				var status int
				status, text = s.raw("GET "+path, token)
				return status == http.StatusOK
			})
			if strings.Contains(text, `"refunds_incomplete":true`) != want {
				t.Errorf("%s gives %s", path, text)
			}
		}
	})
}

func TestADropChangesNoLaterRefund(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		b := newFirmIn(4, f) // No later version lets a false claim through.
		b.setGroup("fees", waiter)
		b.setGroup("shops", restaurant)
		f.moveTo(time.January, 20)
		sale := must(f.Purchase(guest, restaurant, 100).WithSale(chain.Sale{Parts: []chain.Part{{Payee: f.Address(waiter), Amount: 10}}}))
		hold := f.tab("lunch", 100)
		capture := f.captureOf(hold, 30, false)
		f.node.Finalize(sale, hold, capture)
		f.moveTo(time.March, 2)
		f.node.Finalize()
		s := f.start(b.withGroups, func(c *index.Config) { c.KeepMonths = 1 })
		s.expectLeft("2020-01-31T10:00:00Z")

		elsewhere, misnamed := b.refundOf(sale, restaurant, 6), b.refundOf(sale, restaurant, 7)
		elsewhere.Payee = f.Address(waiter)
		misnamed.Refunds[len(misnamed.Refunds)-1]++
		claims := []chain.Purchase{
			b.refundOf(sale, restaurant, 1), b.refundOf(sale, waiter, 2), b.refundOf(capture, restaurant, 3),
			b.refundOf(hold, restaurant, 4), b.refundOf(sale, stranger, 5), elsewhere, misnamed,
		}
		f.node.Finalize(claims...)
		s.catchUp()
		for _, claim := range claims {
			if got := get[api.PaymentAnswer](s, "/v1/payments/%v", f.ID(claim)).Payment; got.Outcome != chain.Paid || got.IsRefund != (claim.Amount <= 3) {
				t.Errorf("claim %d is %v, and a refund: %v", claim.Amount, got.Outcome, got.IsRefund)
			}
		}
		var fees []int64
		eventually(t, "there is a settlement", func() bool {
			report, failure := try[api.Settlement](s, "/v1/settlement?month=2020-03")
			for _, party := range report.Parties {
				fees = append(fees, party.FeesRefunded.Amount.Int64())
			}
			return failure == nil
		})
		if len(fees) < 2 || fees[0] != 2 || fees[1] != 0 {
			t.Errorf("the refunded fees are %v", fees)
		}
	})
}

func TestAClaimOfASaleThatWasNeverMadeIsNoRefundAfterADrop(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		f.moveTo(time.January, 20)
		sale, madeUp := f.Purchase(0, 1, 5), f.Purchase(2, 1, 5)
		f.node.Finalize(sale)
		f.moveTo(time.March, 2)
		f.node.Finalize()
		s := f.start(func(c *index.Config) { c.KeepMonths = 1 })
		s.expectLeft("2020-01-31T10:00:00Z")
		refund, claim := f.Refund(f.Purchase(1, 0, 5), sale), f.Refund(f.Purchase(1, 2, 5), madeUp)
		f.node.Finalize(refund, claim)
		s.catchUp()
		for id, want := range map[chain.ID]bool{f.ID(refund): true, f.ID(claim): false} {
			if got := get[api.PaymentAnswer](s, "/v1/payments/%v", id).Payment; got.Outcome != chain.Paid || got.IsRefund != want {
				t.Errorf("it is %v, and is_refund is not %v", got.Outcome, want)
			}
		}
	})
}
