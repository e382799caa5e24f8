package index_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index"
	"kestrel/internal/lab/chaintest"
)

const guest, restaurant, waiter, stranger = 0, 1, 2, 3

func (f *fixture) dinner(amount, tip chain.Amount) chain.Purchase {
	p := f.Purchase(guest, restaurant, amount)
	p.Reference = "table 4"
	p.Salt[0] = 1 // as a request's may be
	return must(p.WithSale(chain.Sale{Parts: []chain.Part{{Payee: f.Address(waiter), Amount: tip}}}))
}

func amountsOf(payments []api.IndexedPayment) string {
	var amounts []uint64
	for _, p := range payments {
		amounts = append(amounts, uint64(p.Total()))
	}
	return fmt.Sprint(amounts)
}

func TestEachAccountOfAPaymentWithSeveralPostingsSeesItsOwnPart(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		s, tips, bills := f.start(func(c *index.Config) { c.Database.SegmentRows = 4 }).catchUp(), f.newReceiver(), f.newReceiver()
		s.addEndpoint(tips, f.Address(waiter), chain.Final)
		s.addEndpoint(bills, f.Address(guest), chain.Final)
		first := f.dinner(100, 10)
		kept := f.node.Finalize(first, f.Purchase(stranger, waiter, 5), f.dinner(200, 20), f.dinner(2*chaintest.Funds, 1))
		f.node.Propose(f.dinner(900, 90))
		s.catchUp()
		f.node.Fork(kept.Header.Seq)
		refund := f.Refund(f.Purchase(waiter, guest, 3), first)
		f.node.Finalize(refund, f.dinner(300, 30))
		s.catchUp()

		for query, want := range map[string]string{
			fmt.Sprint(f.Address(waiter), "/payments?limit=1"):                        "[300 3 200 5 100]",
			fmt.Sprint(f.Address(waiter), "/payments?limit=2&order=asc&direction=in"): "[100 5 200 300]",
			fmt.Sprint(f.Address(waiter), "/payments?reference=table+4"):              "[300 200 100]",
			fmt.Sprint(f.Address(waiter), "/payments?outcome=declined"):               fmt.Sprint([]uint64{uint64(2 * chaintest.Funds)}),
			fmt.Sprint(f.Address(guest), "/payments?direction=out&reference=table+4"): "[300 200 100]",
			fmt.Sprint(f.Address(restaurant), "/payments?"):                           "[300 200 100]",
		} {
			if got := amountsOf(s.list("/v1/accounts/%s", query)); got != want {
				t.Errorf("%s gives %s, not %s", query, got, want)
			}
		}

		eventually(t, "the first segment's totals are saved", func() bool { return f.sql().QueryRow("SELECT 1 FROM totals").Scan(new(int)) == nil })
		day := api.TimeOf(kept.Header.Slot).Time()
		for account, want := range map[int]string{guest: "3 in 1, 600 in 3, 0", restaurant: "540 in 3, 0 in 0, 0", waiter: "65 in 4, 3 in 1, 3"} {
			var in, ins, out, outs, refunded uint64
			path := fmt.Sprintf("/v1/accounts/%v/totals?from=%s&to=%s", f.Address(account), day.UTC().Format(time.DateOnly), day.UTC().AddDate(0, 0, 1).Format(time.DateOnly))
			for _, d := range get[api.DailyTotals](s, "%s", path).Days {
				in, ins, out, outs = in+d.In.Amount.Uint64(), ins+d.In.Count, out+d.Out.Amount.Uint64(), outs+d.Out.Count
				refunded += d.RefundsOut.Amount.Uint64()
			}
			if got := fmt.Sprintf("%d in %d, %d in %d, %d", in, ins, out, outs, refunded); got != want {
				t.Errorf("account %d has the totals %s, not %s", account, got, want)
			}
		}

		parts := []chain.Posting{{From: first.Payer, To: first.Payee, Amount: 90}, {From: first.Payer, To: f.Address(waiter), Amount: 10}}
		for r, want := range map[*receiver]string{tips: api.WebhookPartReceived, bills: api.WebhookSent} {
			s.drain(r)
			told := slices.DeleteFunc(r.messages(), func(m request) bool { return m.Payment.ID != f.ID(first) })
			if len(told) != 1 || told[0].Type != want || !slices.Equal(told[0].Payment.Parts, parts) || !told[0].Payment.Consistent(f.Genesis.Network.ID) {
				t.Errorf("in place of one %s: %+v", want, told)
			}
		}

		// The restaurant has its 90, but not by the terms that it asked for.
		asked := chain.Request{ChainID: f.Genesis.Network.ID, Payee: first.Payee, Amount: first.Amount, Reference: first.Reference, Expiry: first.Expiry, Salt: first.Salt}
		if status := must(s.client(token).RequestStatus(insisting(t.Context()), asked, chain.Final)); status.State == api.RequestPaid {
			t.Error("a request was paid by a purchase with other terms")
		}
	})
}

func TestAnIndexOfOneAccountKeepsThePaymentsThatGiveItAPart(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		f.node.Finalize(f.dinner(100, 10), f.Purchase(guest, restaurant, 5))
		s := f.start(func(c *index.Config) { c.Scope.Accounts = []chain.Address{f.Address(waiter)} }).catchUp()
		if got := amountsOf(s.list("/v1/payments?")); got != "[100]" {
			t.Errorf("it holds %s", got)
		}
	})
}
