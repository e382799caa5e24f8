package index_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// tab is the guest's hold of 100 for the restaurant, a tenth of which is the waiter's.
func (f *fixture) tab(reference string, seconds chain.Expiry) chain.Purchase {
	p := f.Purchase(guest, restaurant, 100)
	p.Reference = reference
	return must(p.WithSale(chain.Sale{HoldUntil: f.Slot.Second() + seconds, Parts: []chain.Part{{Payee: f.Address(waiter), Amount: 10}}}))
}

func (f *fixture) captureOf(hold chain.Purchase, amount chain.Amount, keepOpen bool) chain.Purchase {
	p := f.Purchase(restaurant, restaurant, amount)
	p.Reference = hold.Reference
	return must(p.WithCapture(chain.Capture{Hold: f.ID(hold), From: hold.Payer, KeepOpen: keepOpen, Parts: []chain.Part{{Payee: f.Address(waiter), Amount: amount / 10}}}))
}

func TestHoldsHaveTheirOwnStatusAndWebhooksAndCountAsNoMoney(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		s, till, wallet := f.start().catchUp(), f.newReceiver(), f.newReceiver()
		s.addEndpoint(till, f.Address(restaurant), chain.Final)
		s.addEndpoint(wallet, f.Address(guest), chain.Locked)
		taken, freed, forgotten, long := f.tab("taken", 20), f.tab("freed", 20), f.tab("forgotten", 20), f.tab("long", 1000)
		release := must(f.Purchase(restaurant, restaurant, 0).WithRelease(f.ID(freed), freed.Payer))
		release.Reference = freed.Reference
		kept := f.node.Finalize(taken, freed, forgotten, long, f.captureOf(taken, 60, false), release, f.captureOf(forgotten, 30, true))
		f.node.Propose(f.captureOf(long, 50, false))
		s.catchUp()
		f.node.Fork(kept.Header.Seq)
		for range 3 { // Only the first of these finds anything expired.
			f.Slot += 60
			f.node.Finalize()
			s.catchUp()
		}

		for hold, want := range map[chain.Purchase]string{taken: "captured 0 60 40", freed: "released 0 0 100", forgotten: "expired 0 30 70", long: "open 100 0 0"} {
			status := must(s.client(token).Hold(insisting(t.Context()), f.ID(hold), chain.Final)).Payment.Hold
			if got := fmt.Sprintf("%s %d %d %d", status.State, status.Held, status.Captured, status.Released); got != want {
				t.Errorf("the hold %q is %s, not %s", hold.Reference, got, want)
			}
		}
		const ofHolds = "[hold.expired forgotten 0 hold.placed forgotten 0 hold.placed freed 0 hold.placed long 0 hold.placed taken 0 hold.released freed 0 "
		for r, kind := range map[*receiver]string{till: api.WebhookReceived, wallet: api.WebhookSent} {
			s.drain(r)
			var told []string
			for _, m := range r.messages() {
				told = append(told, fmt.Sprintf("%s %s %d", m.Type, m.Payment.Reference, m.Payment.Amount))
			}
			if slices.Sort(told); fmt.Sprint(told) != ofHolds+kind+" forgotten 27 "+kind+" taken 54]" {
				t.Errorf("an endpoint was told %v", told)
			}
		}
		day, in := api.TimeOf(kept.Header.Slot).Time().UTC(), uint64(0)
		for _, d := range get[api.DailyTotals](s, "/v1/accounts/%v/totals?from=%s&to=%s", f.Address(restaurant), day.Format(time.DateOnly), day.AddDate(0, 0, 1).Format(time.DateOnly)).Days {
			in += d.In.Amount.Uint64()
		}
		if in != 27+54 {
			t.Errorf("the restaurant's totals come to %d", in)
		}
	})
}

// A bar has a real client and a real index on a chain that runs by the virtual clock.
type bar struct {
	*fixture
	kestrel *client.Client
	index   *client.Index
}

func atBar(t *testing.T, test func(*testing.T, *bar)) {
	memnet.Test(t, func(t *testing.T) {
		f := newFixture(t, "sqlite", memnet.New())
		f.inLatestProtocol()
		f.Run()
		b := &bar{f, must(client.Connect(t.Context(), client.Config{DialContext: f.DialContext, URLs: f.URLs(), NoHedging: true})), f.start().client(token)}
		defer b.kestrel.Close()
		test(t, b)
	})
}

func (b *bar) prepareHold(period time.Duration) client.Purchase {
	return must(b.kestrel.Prepare(client.Order{Payer: b.Address(guest), Payee: b.Address(restaurant), Amount: 100, Reference: "tab", HoldFor: period}))
}

func (b *bar) place(hold client.Purchase) chain.ID {
	return must(b.kestrel.Pay(b.t.Context(), b.AccountKeys[guest], hold, chain.Provisional)).ID
}

func (b *bar) capture(capture client.Capture) (client.Receipt, error) {
	return b.kestrel.Capture(b.t.Context(), b.AccountKeys[restaurant], b.index, capture, chain.Final)
}

func (b *bar) expectGuest(spent, held chain.Amount) {
	b.t.Helper()
	if got := must(b.kestrel.Balance(b.t.Context(), b.Address(guest), chain.Final)); got.Balance != chaintest.Funds-spent-held || got.Held != held {
		b.t.Errorf("the guest has %d available and %d held", got.Balance, got.Held)
	}
}

func TestARepeatedCaptureTakesNothingTwice(t *testing.T) {
	atBar(t, func(t *testing.T, b *bar) {
		hold := b.place(b.prepareHold(time.Hour))
		round, last := client.Capture{Hold: hold, Amount: 30, KeepOpen: true, Reference: "tab"}, client.Capture{Hold: hold, Amount: 30}
		atOnce := func(capture client.Capture) chain.ID {
			var tills sync.WaitGroup
			ids := make([]chain.ID, 3)
			for i := range ids {
				tills.Go(func() { ids[i] = must(b.capture(capture)).ID })
			}
			if tills.Wait(); len(slices.Compact(ids)) != 1 {
				t.Error("the tills got different receipts")
			}
			return ids[0]
		}
		first := atOnce(round)
		time.Sleep(chain.DefaultLifetime + 2*time.Second) // The ledger has forgotten the capture's id.
		if again, err := b.kestrel.Capture(t.Context(), b.AccountKeys[restaurant], nil, round, chain.Final); err != nil || again.ID != first {
			t.Errorf("a late repeat without an index gave %v, %v", again.ID, err)
		}
		if _, err := b.capture(client.Capture{Hold: hold, Amount: 31, KeepOpen: true, Reference: "tab"}); !errors.Is(err, chain.ErrCaptureRepeated) {
			t.Errorf("another amount under the same name gave %v", err)
		}
		b.expectGuest(30, 70)
		if closing := atOnce(last); closing == first || atOnce(last) != closing || atOnce(round) != first {
			t.Error("a closed hold's captures were mixed up")
		}
		_, err := b.kestrel.Capture(t.Context(), b.AccountKeys[restaurant], nil, last, chain.Final)
		if closed, ok := errors.AsType[*client.HoldClosedError](err); !ok || closed.Status != nil {
			t.Errorf("without an index, a closed hold gave %v", err)
		}
		_, err = b.kestrel.Capture(t.Context(), b.AccountKeys[restaurant], &client.Index{URL: "down"}, last, chain.Final)
		if err == nil || errors.Is(err, client.ErrHoldClosed) {
			t.Errorf("with its index out of reach, the repeat of a capture that went through gave %v", err)
		}
		b.expectGuest(60, 0)
	})
}

func TestACaptureWithOtherPartsIsNoRepeat(t *testing.T) {
	atBar(t, func(t *testing.T, b *bar) {
		hold := b.place(b.prepareHold(time.Hour))
		for i, want := range []error{chain.ErrCaptureRepeated, client.ErrHoldClosed} {
			capture := client.Capture{Hold: hold, Amount: 30, KeepOpen: i == 0, Reference: fmt.Sprint("round ", i)}
			must(b.capture(capture))
			capture.Parts = []chain.Part{{Payee: b.Address(waiter), Amount: 5}}
			if _, err := b.capture(capture); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestACaptureThatOvertakesItsHoldIsNotLost(t *testing.T) {
	atBar(t, func(t *testing.T, b *bar) {
		hold := b.prepareHold(time.Hour)
		blind := chain.Purchase{Payer: hold.Payee, Payee: hold.Payee, Amount: 20, Reference: "blind", Expiry: hold.Expiry}
		blind = must(blind.WithCapture(chain.Capture{Hold: hold.ID(), From: hold.Payer, KeepOpen: true}))
		var tills sync.WaitGroup
		tills.Go(func() {
			must(b.kestrel.Pay(t.Context(), b.AccountKeys[restaurant], client.Purchase{ChainID: hold.ChainID, Purchase: blind}, chain.Final))
		})
		tills.Go(func() {
			must(b.capture(client.Capture{Hold: hold.ID(), Amount: 5, KeepOpen: true, Reference: "patient"}))
		})
		time.Sleep(2 * time.Second)
		b.place(hold)
		tills.Wait()
		b.expectGuest(25, 75)
	})
}

func TestACaptureThatLosesToTheDeadlineTakesNothing(t *testing.T) {
	atBar(t, func(t *testing.T, b *bar) {
		hold := b.place(b.prepareHold(time.Second))
		for _, node := range b.Nodes {
			node.Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				reply(api.Acceptance{Lane: p.Lane, LastSlot: p.Expiry.LastSlot()}, nil)
				late := *p
				time.AfterFunc(2*time.Second, func() { b.Accept(&late, func(api.Acceptance, *api.Error) {}) })
			})
		}
		_, err := b.capture(client.Capture{Hold: hold, All: true})
		if closed, ok := errors.AsType[*client.HoldClosedError](err); !ok || closed.Status.State != api.HoldExpired {
			t.Errorf("got %v", err)
		}
		b.expectGuest(0, 0)
	})
}

func TestACaptureIsRepeatedAfterTheNodesHavePrunedItAndWhileOneIsDown(t *testing.T) {
	atBar(t, func(t *testing.T, b *bar) {
		var forgetful *rpctest.Node
		b.BetweenSteps(func() { forgetful = b.Serve(b.NewNode(replica.Options{Retain: 2, CheckpointEvery: 2}), rpc.Limits{}) })
		hold := b.place(b.prepareHold(time.Hour))
		round := client.Capture{Hold: hold, Amount: 30, KeepOpen: true, Reference: "first round"}
		first := must(b.capture(round))
		time.Sleep(2 * chain.DefaultLifetime)
		b.kestrel = must(client.Connect(t.Context(), client.Config{DialContext: b.DialContext, URLs: []string{forgetful.URL, "http://127.0.0.1:1"}}))
		defer b.kestrel.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := b.kestrel.Capture(ctx, b.AccountKeys[restaurant], nil, round, chain.Final); !errors.Is(err, client.ErrCapturedBefore) || ctx.Err() != nil {
			t.Fatalf("without an index it gave %v, %v", err, ctx.Err())
		}
		must(b.kestrel.Release(ctx, b.AccountKeys[restaurant], nil, hold, chain.Final))
		if again, err := b.capture(round); err != nil || again.ID != first.ID {
			t.Errorf("with an index it gave %v, %v", again.ID, err)
		}
		b.expectGuest(30, 0)
	})
}

func TestAStrangerCannotPutADeclineInAnAccountsHistory(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		invented := f.tab("never placed", 20)
		invented.Expiry = f.Slot.Second() - 100
		f.node.Finalize(f.captureOf(invented, 60, false), must(f.Purchase(restaurant, restaurant, 0).WithRelease(f.ID(invented), invented.Payer)))
		s := f.start().catchUp()
		for account, want := range map[int]int{guest: 0, restaurant: 2} {
			if got := get[api.PaymentPage](s, "/v1/accounts/%v/payments?outcome=declined", f.Address(account)).Payments; len(got) != want {
				t.Errorf("account %d has %d declines, not %d", account, len(got), want)
			}
		}
	})
}

func TestStepsPayAHoldsWholeFeeAndNoMoreEvenIfTheyRace(t *testing.T) {
	atBar(t, func(t *testing.T, b *bar) {
		fee := chain.Part{Payee: b.Address(waiter), Amount: 10}
		order := client.Order{Payer: b.Address(guest), Payee: b.Address(restaurant), Amount: 100, HoldFor: time.Hour, Parts: []chain.Part{fee}}
		hold := b.place(must(b.kestrel.Prepare(order)))
		step := func(name string, amount chain.Amount, parts ...chain.Part) {
			must(b.capture(client.Capture{Hold: hold, Amount: amount, KeepOpen: true, Reference: name, Parts: parts}))
		}
		step("first", 9)
		var tills sync.WaitGroup
		for _, name := range []string{"a", "b", "c"} { // Each reckons with the tenth unit, which is the waiter's.
			tills.Go(func() { step(name, 2) })
		}
		tills.Wait()
		const tip = 5
		step("with a tip", 84, chain.Part{Payee: fee.Payee, Amount: 8 + tip})
		rest := client.Capture{Hold: hold, All: true}
		if last, again := must(b.capture(rest)), must(b.capture(rest)); last.Amount != 0 || last.Total() != 1 || again.ID != last.ID {
			t.Errorf("the last step is %+v, and its repeat %v", last, again.ID)
		}
		b.expectGuest(100, 0)
		if got := must(b.kestrel.Balance(t.Context(), fee.Payee, chain.Final)).Balance - chaintest.Funds; got != fee.Amount+tip {
			t.Errorf("the waiter got %d", got)
		}
	})
}

func TestARestoredEndpointHearsOfTheHoldsThatHaveExpiredSinceItWasAdded(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		s, till := f.start().catchUp(), f.newReceiver()
		passTime := func(purchases ...chain.Purchase) {
			f.node.Finalize(purchases...)
			for range 3 {
				f.Slot += 60
				f.node.Finalize()
				s.catchUp()
			}
		}
		passTime(f.tab("ended before", 20), f.tab("placed before", 120), f.tab("ends later", 200))
		afterSeq, account := f.node.Tips().Final.Seq, f.Address(restaurant)
		passTime(f.tab("placed since", 20))

		till.endpoint = api.WebhookEndpoint{ID: "ep_restored", Level: chain.Final, Secret: "whsec_c2VjcmV0"}
		must(f.sql().Exec("INSERT INTO endpoints (id, url, account, level, secret, after_seq) VALUES ($1, $2, $3, 'final', $4, $5)",
			till.endpoint.ID, till.url, account[:], till.endpoint.Secret, afterSeq))
		must(0, s.stop())
		s = f.start()
		passTime()
		s.drain(till)
		var told []string
		for _, m := range till.messages() {
			told = append(told, m.Type+" "+m.Payment.Reference)
		}
		want := []string{"hold.expired ends later", "hold.expired placed before", "hold.expired placed since", "hold.placed placed since"}
		if slices.Sort(told); !slices.Equal(told, want) {
			t.Errorf("the endpoint was told %q", told)
		}
	})
}

func TestTheSharesListEachDeclinedCaptureOfASpreadAccountOnce(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		const shares = 3
		closed, open := f.tab("closed", 20), f.tab("open", 20)
		f.node.Finalize(closed, open, f.captureOf(closed, 60, false))
		f.node.Finalize(f.captureOf(closed, 50, false), f.captureOf(open, 500, false))
		spread, source := []chain.Address{f.Address(guest), f.Address(restaurant), f.Address(waiter)}, f.source
		list := func(into map[string]int, accounts []chain.Address, scope api.IndexScope) {
			f.source = fmt.Sprint(source, accounts[0], *cmp.Or(scope.Share, new(api.Share)))
			s := f.start(func(c *index.Config) { c.Scope = scope }).catchUp()
			for _, account := range accounts {
				for _, direction := range []string{"in", "out"} {
					for _, p := range s.list("/v1/accounts/%v/payments?part=%v&outcome=any&direction=%s", account, scope.Share != nil, direction) {
						into[fmt.Sprint(slices.Index(spread, account), " ", direction, " ", p.Reference, " ", uint64(p.Total()), " ", p.Reason)]++
					}
				}
			}
			must(0, s.stop())
		}
		want, got := map[string]int{}, map[string]int{}
		list(want, spread, api.IndexScope{})
		for _, account := range spread {
			for share := range uint32(shares) {
				list(got, []chain.Address{account}, api.IndexScope{Share: &api.Share{Index: share, Of: shares}, Spread: []chain.Address{account}})
			}
		}
		if fmt.Sprint(got) != fmt.Sprint(want) || want["1 out closed 50 hold_closed"] != 1 {
			t.Errorf("the shares list\n%v\nand a whole index\n%v", got, want)
		}
	})
}
