package index_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index"
	"kestrel/internal/lab/pgtest"
)

func TestSharesDivideASpreadAccountAmongThem(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		const shares, platform = 3, 5 // The accounts below the platform's are shops and shoppers.
		fee, ctx := f.Address(platform), t.Context()
		var sales []chain.Purchase
		for i := range platform * platform {
			sales = append(sales, must(f.Purchase(i/platform, i%platform, 100).WithSale(chain.Sale{Parts: []chain.Part{{Payee: fee, Amount: 2}}})))
		}
		f.node.Finalize(sales...)
		f.node.Finalize(f.Refund(f.Purchase(platform, 0, 1), sales[1]), f.Refund(f.Purchase(platform, 1, 1), sales[platform]), f.Purchase(platform, 2, 10), f.Purchase(3, platform, 1000))
		day := api.TimeOf(f.Slot).Time().UTC().Format(time.DateOnly)
		var in, out, refunded, listed int64
		for n := range uint32(shares) {
			if f.postgres == nil {
				f.source += "+"
			} else if n > 0 {
				f.source = pgtest.Start(t).URL
			}
			holds := func(a chain.Address) bool { return a != fee && api.ShareOf(a, shares) == n }
			s := f.start(func(c *index.Config) {
				c.Scope = api.IndexScope{Share: &api.Share{Index: n, Of: shares}, Spread: []chain.Address{fee}}
			}).catchUp()
			x, want := s.client(token), where(f.payments(), func(p api.IndexedPayment) bool { return holds(p.Payer) || holds(p.Payee) })
			if got := s.list("/v1/payments?order=asc"); !slices.Equal(idsOf(got), idsOf(want)) {
				t.Errorf("share %d has %d payments, not %d", n, len(got), len(want))
			}
			for account := range platform {
				own := where(want, func(p api.IndexedPayment) bool { return p.Payer == f.Address(account) || p.Payee == f.Address(account) })
				if holds(f.Address(account)) && !slices.Equal(idsOf(s.list("/v1/accounts/%v/payments?order=asc", f.Address(account))), idsOf(own)) {
					t.Errorf("account %d lacks some of its %d payments", account, len(own))
				}
			}
			if _, err := x.History(ctx, fee, client.HistoryQuery{}); reasonOf(err) != api.IndexNotHeld {
				t.Errorf("the whole of its history gives %v", err)
			}
			part := must(x.DailyTotals(insisting(ctx), fee, client.Days{From: day, To: day, Part: true})).Days[0]
			in, out, refunded = in+part.In.Amount.Int64(), out+part.Out.Amount.Int64(), refunded+part.RefundsOut.Amount.Int64()
			listed += int64(len(must(x.History(insisting(ctx), fee, client.HistoryQuery{Part: true})).Payments))
			var logged int
			if must(0, f.sql().QueryRow("SELECT COUNT(*) FROM refund_log").Scan(&logged)); logged != 2 {
				t.Errorf("share %d has %d of the refunds that the next builds on", n, logged)
			}
			if _, failure := try[api.TallyAnswer](s, fmt.Sprintf("/v1/payments/%v/tally?payee=%v", f.ID(sales[0]), fee)); (failure == nil) != holds(sales[0].Payer) {
				t.Errorf("a tally in share %d gives %v", n, failure)
			}
		}
		if got := fmt.Sprint(in, out, refunded, listed); got != "1050 12 2 29" {
			t.Errorf("the parts add up to %s", got)
		}
	})
}

func idsOf(payments []api.IndexedPayment) (ids []chain.ID) {
	for _, p := range payments {
		ids = append(ids, p.ID)
	}
	return ids
}
