package index_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/state/ethtx"
)

var references = []string{"", "order 17", "café 注 & co", "'; DROP TABLE payments; --"}

// purchases returns a few at random. Some overdraw, some are made twice, and some pay their own payer.
func (f *fixture) purchases(dice *rand.Rand) (purchases []chain.Purchase) {
	for range dice.IntN(7) {
		p := f.Purchase(dice.IntN(rpctest.Accounts), dice.IntN(3)*dice.IntN(4), 1+chain.Amount(dice.IntN(1_000_000)))
		p.Reference, p.Salt = references[dice.IntN(len(references))], chain.Salt(fmt.Appendf(nil, "%08x", dice.Uint32()))
		switch dice.IntN(10) {
		case 0:
			p.Amount = 1<<63 + 5
		case 1:
			purchases = append(purchases, p)
		}
		purchases = append(purchases, p)
	}
	return purchases
}

// tradeForDays writes 60 final blocks, from 30 March to 4 April 2030. Europe's clocks go forward on 31 March.
func (f *fixture) tradeForDays() {
	dice, start := rand.New(rand.NewPCG(1, 2)), time.Date(2030, 3, 30, 0, 0, 0, 0, time.UTC)
	for i := range 60 {
		f.Slot = chain.SlotAt(start.Add(time.Duration(i) * 2 * time.Hour))
		for range dice.IntN(3) {
			f.node.Propose(f.purchases(dice)...)
		}
		f.node.Finalize(f.purchases(dice)...)
	}
}

func TestHistoryAgreesWithTheChain(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.tradeForDays()
		s, all := f.start(), f.payments()
		s.expectAll()
		between := func(from, to string) func(api.IndexedPayment) bool {
			return func(p api.IndexedPayment) bool {
				return p.Outcome == chain.Paid && !p.Time.Time().Before(must(time.Parse(time.RFC3339, from))) && p.Time.Time().Before(must(time.Parse(time.RFC3339, to)))
			}
		}
		for _, account := range []chain.Address{f.Address(0), f.Address(2), f.Address(7), {1}} {
			own := where(all, func(p api.IndexedPayment) bool { return p.Payer == account || p.Payee == account })
			filters := map[string]func(api.IndexedPayment) bool{
				"outcome=any":                   func(api.IndexedPayment) bool { return true },
				"outcome=declined":              func(p api.IndexedPayment) bool { return p.Outcome == chain.Declined },
				"direction=in":                  func(p api.IndexedPayment) bool { return p.Outcome == chain.Paid && p.Payee == account },
				"direction=out":                 func(p api.IndexedPayment) bool { return p.Outcome == chain.Paid && p.Payer == account },
				"from=2030-03-31&to=2030-04-01": between("2030-03-31T00:00:00Z", "2030-04-02T00:00:00Z"),
				"from=2030-03-31&to=2030-03-31&tz=Europe/Berlin":    between("2030-03-30T23:00:00Z", "2030-03-31T22:00:00Z"),
				"from=2030-04-01T04:00:00Z&to=2030-04-01T20:00:00Z": between("2030-04-01T04:00:00Z", "2030-04-01T20:00:00Z"),
				"from=2031-01-01": func(api.IndexedPayment) bool { return false },
			}
			for _, reference := range references {
				filters["reference="+url.QueryEscape(reference)] = func(p api.IndexedPayment) bool {
					return p.Outcome == chain.Paid && (p.Payee == account || p.Payer == account) && p.Reference == reference
				}
				filters["direction=out&reference="+url.QueryEscape(reference)] = func(p api.IndexedPayment) bool {
					return p.Outcome == chain.Paid && p.Payer == account && p.Reference == reference
				}
			}
			for query, keep := range filters {
				want := where(own, keep)
				expect(t, query, s.list("/v1/accounts/%v/payments?%s&limit=7&order=asc", account, query), want)
				slices.Reverse(want)
				expect(t, query, s.list("/v1/accounts/%v/payments?%s&limit=11", account, query), want)
			}
		}
	})
}

func TestDailyTotalsAgreeWithTheChain(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.tradeForDays()
		sale := f.Purchase(1, 0, 50*chain.Unit) // more than 32 bits, once it is added to itself often enough
		f.node.Finalize(sale, f.refund(sale, 0, 1, 7))
		for range 60 {
			f.node.Finalize(f.Purchase(0, 1, 50*chain.Unit), f.Purchase(1, 0, 50*chain.Unit))
		}
		f.node.LockAt(f.node.Propose(f.Purchase(1, 0, 1)).Header.Seq) // not final, so not counted
		s, db := f.start().catchUp(), f.sql()
		check := func() {
			for _, zone := range []string{"UTC", "Europe/Berlin", "Asia/Kathmandu"} {
				for _, account := range []chain.Address{f.Address(0), f.Address(1), f.Address(7)} {
					days := get[api.DailyTotals](s, "/v1/accounts/%v/totals?from=2030-03-31&to=2030-04-05&tz=%s", account, zone).Days
					if len(days) != 6 || !days[0].Complete || days[5].Complete {
						t.Fatalf("the days in %s are %+v", zone, days)
					}
					for _, day := range days {
						var got []uint64
						for _, total := range []api.Total{day.In, day.Out, day.RefundsIn, day.RefundsOut} {
							got = append(got, total.Count, total.Amount.Uint64())
						}
						if want := f.totalsOf(account, day.Date, must(time.LoadLocation(zone))); !slices.Equal(got, want) {
							t.Errorf("%v on %s in %s: %v, not %v", account, day.Date, zone, got, want)
						}
					}
				}
			}
		}
		eventually(t, "the final segments' totals are saved", func() bool {
			var open, rows int
			err := db.QueryRow("SELECT (SELECT COUNT(*) FROM segments WHERE totalled = 0), (SELECT COUNT(*) FROM totals)").Scan(&open, &rows)
			return err == nil && open == 1 && rows > 0
		})
		check()
		must(db.Exec("DELETE FROM totals"))
		check()
	})
}

// totalsOf returns the count and the amount of what came in and went out, and then of the refunds among those.
func (f *fixture) totalsOf(account chain.Address, date string, zone *time.Location) []uint64 {
	totals := make([]uint64, 8)
	for _, p := range f.payments() {
		in, out := p.Payee == account, p.Payer == account
		for i, counts := range []bool{in, out, in && p.IsRefund, out && p.IsRefund} {
			if counts && p.Outcome == chain.Paid && p.Level == chain.Final && p.Time.Time().In(zone).Format(time.DateOnly) == date {
				totals[2*i], totals[2*i+1] = totals[2*i]+1, totals[2*i+1]+uint64(p.Amount)
			}
		}
	}
	return totals
}

func (f *fixture) refund(original chain.Purchase, payer, payee int, amount chain.Amount) chain.Purchase {
	refund := f.Purchase(payer, payee, amount)
	refund.Refunds, refund.Salt = f.ID(original), chain.Salt(binary.BigEndian.AppendUint64(nil, uint64(uint32(amount))))
	return refund
}

func TestOnlyMoneyThatGoesBackIsARefund(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		sale := f.Purchase(1, 0, 1000)
		f.node.Finalize(sale)
		f.node.Finalize(f.refund(sale, 0, 1, 100), f.refund(sale, 2, 1, 1), f.refund(sale, 0, 2, 2), f.refund(sale, 0, 1, 500*chain.Unit))
		f.node.Finalize(f.refund(sale, 0, 1, 30))
		f.node.Propose(f.refund(sale, 0, 1, 5))
		s, all := f.start().catchUp(), f.payments()

		page := get[api.RefundPage](s, "/v1/payments/%v/refunds?limit=1", f.ID(sale))
		if page.Refunded.String() != "130" || page.Payment.ID != f.ID(sale) {
			t.Errorf("%s of %v was refunded", page.Refunded.String(), page.Payment.ID)
		}
		expect(t, "refunds", s.list("/v1/payments/%v/refunds?limit=1", f.ID(sale)), []api.IndexedPayment{all[1], all[5]})
		expect(t, "refunds", s.list("/v1/payments/%v/refunds?outcome=any", f.ID(sale)), []api.IndexedPayment{all[1], all[4], all[5]})
		eventually(t, "the provisional refund counts for those who ask", func() bool {
			page := get[api.RefundPage](s, "/v1/payments/%v/refunds?level=provisional", f.ID(sale))
			return page.Refunded.String() == "135"
		})
	})
}

func TestBlocksAndSearch(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.tradeForDays()
		f.node.Finalize(f.Fund(0, chain.Unit))
		transfer := f.Transfer(0, 0, 1, 5)
		last := f.node.ProposeTransfers(true, transfer).Header
		f.node.LockAt(last.Seq)
		s, all := f.start().catchUp(), f.payments()

		var blocks []api.IndexedBlock
		for page := (api.BlockPage{Next: "1000"}); page.Next != ""; blocks = append(blocks, page.Blocks...) {
			page = get[api.BlockPage](s, "/v1/blocks?limit=9&page=%s", page.Next)
		}
		want := api.IndexedBlock{Number: 62, Time: api.TimeOf(last.Slot), Proposer: last.Proposer(), Hash: last.Hash, Parts: 1, Level: chain.Final, Payments: 1}
		if len(blocks) != 62 || blocks[0] != want {
			t.Fatalf("%d blocks, from %+v", len(blocks), blocks[0])
		}
		for i, block := range blocks {
			inside := where(all, func(p api.IndexedPayment) bool { return p.Block == block.Number })
			if block.Number != uint64(62-i) || block.Payments != uint64(len(inside)) || get[api.BlockAnswer](s, "/v1/blocks/%d", block.Number).Block != block {
				t.Errorf("block %d of the list is %+v", i, block)
			}
			expect(t, "a block", s.list("/v1/blocks/%d/payments?limit=4", block.Number), inside)
		}

		search := func(text any) api.SearchAnswer { return get[api.SearchAnswer](s, "/v1/search?q=%v", text) }
		hash := chain.Hash(must(ethtx.Of(transfer.Transfer)).Hash())
		if *search(62).Block != want || *search(f.Address(3)).Account != f.Address(3) {
			t.Error("a search for a block or an account found something else")
		}
		expect(t, "searches", []api.IndexedPayment{*search(all[9].ID).Payment, *search(hash).Payment}, []api.IndexedPayment{all[9], all[len(all)-1]})
		if got := get[api.PaymentAnswer](s, "/v1/payments/%v", hash).Payment; got.Transfer == nil || got.Transfer.Hash != hash {
			t.Errorf("the transaction's hash gave %+v", got)
		}
		hash[0]++
		if _, failure := try[api.PaymentAnswer](s, "/v1/payments/"+hash.String()); failure == nil || failure.Reason != api.IndexNotFound {
			t.Errorf("another hash with the same id gave %v", failure)
		}
	})
}

func TestBadQueriesGetClearErrors(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(0, 1, 1))
		s, account := f.start().catchUp(), "/v1/accounts/"+f.Address(0).String()
		invalid := func(parameter string) api.IndexError {
			return api.IndexError{Reason: api.IndexInvalid, Parameter: parameter}
		}
		for path, want := range map[string]api.IndexError{
			"/v1/accounts/0x12/payments":                        invalid("account"),
			account + "/payments?ref=a":                         invalid("ref"),
			account + "/payments?limit=0":                       invalid("limit"),
			account + "/payments?limit=1001":                    invalid("limit"),
			account + "/payments?limit=1&limit=2":               invalid("limit"),
			account + "/payments?page=-1":                       invalid("page"),
			account + "/payments?level=paid":                    invalid("level"),
			account + "/payments?outcome=void":                  invalid("outcome"),
			account + "/payments?from=yesterday":                invalid("from"),
			account + "/payments?from=20300103":                 invalid("from"),
			account + "/payments?to=1893456000":                 invalid("to"),
			account + "/payments?from=2030-01-03&to=2030-01-01": invalid("to"),
			account + "/payments?tz=Mars":                       invalid("tz"),
			account + "/payments?reference=a%00":                invalid("reference"),
			account + "/payments?reference=%ff":                 invalid("reference"),
			account + "/payments?%zz":                           invalid(""),
			account + "/totals?from=2030-01-01":                 invalid("to"),
			account + "/totals?from=2030-01-01&to=2031-01-02":   invalid("to"),
			"/v1/payments/17":                                   invalid("id"),
			"/v1/blocks/0":                                      invalid("number"),
			"/v1/search?q=coffee":                               invalid("q"),
			"/v1/nothing":                                       invalid(""),
			"/v1/blocks/2":                                      {Reason: api.IndexNotFound},
			"/v1/search?q=-1":                                   {Reason: api.IndexNotFound},
			"/v1/payments/" + chain.ID{1}.String():              {Reason: api.IndexNotFound},
			"/v1/payments/" + chain.ID{}.String() + "/refunds":  {Reason: api.IndexNotFound},
			"/v1/webhooks/%00/messages":                         {Reason: api.IndexNotFound},
			"/v1/status?not_before=2":                           {Reason: api.IndexBehind},
		} {
			if _, got := try[any](s, path); got == nil || got.Reason != want.Reason || got.Parameter != want.Parameter || got.Message == "" {
				t.Errorf("%s: %+v, not %+v", path, got, want)
			}
		}
		for _, edge := range []string{"page=9223372036854775807&order=asc", "page=0", "from=-9223372036854775808&to=0"} {
			expect(t, edge, s.list("%s/payments?%s", account, edge), nil)
		}
	})
}

func TestSharesAndListsHoldAllThatTheirAccountsPayAndArePaid(t *testing.T) {
	for i, scope := range []api.IndexScope{{Share: &api.Share{Index: 0, Of: 2}}, {Share: &api.Share{Index: 1, Of: 2}}, {}, {Share: &api.Share{Index: 1, Of: 2}}} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			onBothDatabases(t, func(t *testing.T, f *fixture) {
				if i == 3 { // The node then does the choosing.
					f.inLatestProtocol()
				}
				f.tradeForDays()
				scope, listed := scope, []chain.Address{f.Address(1), f.Address(5)}
				holds := func(a chain.Address) bool { return api.ShareOf(a, 2) == scope.Share.Index }
				if scope.Share == nil {
					scope.Accounts, holds = listed, func(a chain.Address) bool { return slices.Contains(listed, a) }
				}
				s := f.start(func(c *index.Config) { c.Scope = scope }).catchUp()
				expect(t, "its rows", s.list("/v1/payments?outcome=any&order=asc"),
					where(f.payments(), func(p api.IndexedPayment) bool { return holds(p.Payer) || holds(p.Payee) }))
				for i := range rpctest.Accounts {
					if holds(f.Address(i)) {
						s.expectBalance(f.Address(i))
					} else if _, failure := try[any](s, fmt.Sprintf("/v1/accounts/%v/payments", f.Address(i))); failure == nil || failure.Reason != api.IndexNotHeld {
						t.Errorf("a question about an account that it lacks got %v", failure)
					}
				}
			})
		})
	}
}

// expectBalance checks that an account's final rows add up to its balance on the chain.
func (s *service) expectBalance(account chain.Address) {
	s.f.t.Helper()
	sum := chaintest.Funds
	for _, p := range s.list("/v1/accounts/%v/payments?level=final", account) {
		if p.Payee == account {
			sum += p.Amount
		}
		if p.Payer == account {
			sum -= p.Amount
		}
	}
	conn := must(client.DialWith(s.f.t.Context(), s.f.node.URL, client.Config{DialContext: s.f.DialContext}))
	defer conn.Close()
	var onChain api.Balance
	if err := conn.Call(s.f.t.Context(), api.MethodBalance, api.BalanceParams{Account: account}, &onChain); err != nil || sum != onChain.Balance {
		s.f.t.Errorf("the rows of %v add up to %v, and its balance is %v (%v)", account, sum, onChain.Balance, err)
	}
}

func TestTheExplorerIsServed(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		s := f.start(func(c *index.Config) { c.Explorer = fstest.MapFS{"index.html": {Data: []byte("the page")}} })
		status := must(f.http.Get(s.url + "/v1/status"))
		if status.Body.Close(); status.Header.Get("Access-Control-Expose-Headers") != "Date" {
			t.Error("a page of another origin cannot read the index's time")
		}
		response := must(f.http.Get(s.url + "/"))
		defer response.Body.Close()
		if page := must(io.ReadAll(response.Body)); string(page) != "the page" || !strings.Contains(response.Header.Get("Content-Security-Policy"), "default-src 'self'") {
			t.Errorf("got %q with %v", page, response.Header)
		}
	})
}

func TestIssuedAndRedeemedMoneyAddsUp(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		issuer, key := f.Address(0), f.AccountKeys[0]
		f.node.FinalizeActs(f.Act(0, &chain.SetCap{Issuer: issuer, Cap: 1000}))
		f.node.FinalizeActs(f.Act(0, &chain.Issue{Issuer: issuer, To: f.Address(1), Amount: 700}, key))
		f.node.FinalizeActs(f.Act(1, &chain.Issue{Issuer: issuer, To: f.Address(1), Amount: 700}, key)) // over the cap
		f.node.FinalizeActs(f.Act(2, &chain.Redeem{Issuer: issuer, Amount: 200}, key))
		toZero := f.Purchase(2, 0, 5)
		toZero.Payee = chain.Address{}
		f.node.Finalize(toZero)
		s, all := f.start().catchUp(), f.payments()
		expect(t, "all rows", s.list("/v1/payments?outcome=any&order=asc"), all)
		expect(t, "the zero address", s.list("/v1/accounts/%v/payments", chain.Address{}), nil)
		for i := range 3 {
			s.expectBalance(f.Address(i))
		}
	})
}

func TestOnlyTrueRefundsAreCountedAndTagged(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		const shop, customer, stranger = 0, 1, 2
		sale, quick, declined := f.Purchase(customer, shop, 1000), f.Purchase(customer, shop, 900), f.Purchase(customer, shop, 1<<60)
		anothers := f.Purchase(3, 4, 5)
		f.node.Finalize(sale, declined, anothers)
		// Each amount is a bit of its own, so a sum says which payments it counts.
		f.node.Finalize(f.refund(sale, shop, customer, 1), quick, f.refund(quick, shop, customer, 2),
			f.refund(anothers, stranger, shop, 4), f.refund(sale, stranger, shop, 8), f.refund(sale, customer, shop, 16),
			f.refund(f.Purchase(shop, stranger, 1), stranger, shop, 32), f.refund(declined, shop, customer, 64), f.refund(sale, shop, stranger, 128))
		s := f.start().catchUp()
		date := f.payments()[3].Time.Time().Format(time.DateOnly)
		day := get[api.DailyTotals](s, "/v1/accounts/%v/totals?from=%s&to=%[2]s", f.Address(shop), date).Days[0]
		if in, out := day.RefundsIn.Amount.String(), day.RefundsOut.Amount.String(); in != "0" || out != "3" {
			t.Errorf("refunds of %s came in and of %s went out", in, out)
		}
		for _, p := range get[map[string]any](s, "/v1/payments")["payments"].([]any) {
			if p := p.(map[string]any); (p["is_refund"] == true) != (p["amount"] == "1" || p["amount"] == "2") {
				t.Errorf("the payment of %v has is_refund %v", p["amount"], p["is_refund"])
			}
		}
	})
}

func TestAnIndexOfOneAccountKnowsItsBlocksAndItsBalance(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s := f.start(func(c *index.Config) { c.Scope.Accounts = []chain.Address{f.Address(1)} })
		f.node.Propose(f.Purchase(0, 1, 1))
		f.node.Finalize()
		sold := f.node.Tips().Final
		for range 150 {
			f.node.Finalize()
		}
		s.catchUp()
		blocks := get[api.BlockPage](s, "/v1/blocks").Blocks
		if len(blocks) != 1 || blocks[0].Hash != sold.Hash || blocks[0].Parts != int(sold.Part) {
			t.Errorf("the blocks are %+v, and the sale's ends with %+v", blocks, sold)
		}
		if got := get[api.Balance](s, "/v1/accounts/%v/balance?level=final", f.Address(1)); got.Balance != chaintest.Funds+1 {
			t.Errorf("got %+v", got)
		}
		var rows uint64
		if err := f.sql().QueryRow("SELECT COUNT(*) FROM partials").Scan(&rows); err != nil || rows > 102 {
			t.Errorf("%d partial blocks are kept: %v", rows, err)
		}
	})
}
