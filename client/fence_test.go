package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// An errand is something that an account tries again and again, and that is declined until allow is called.
type errand struct {
	try   func(context.Context, *client.Client) error
	allow func()
	// moved reports whether any money has reached the payee.
	moved func() bool
}

var errandSales = map[string]client.Sale{
	"a link": {Lifetime: day}, "a link for a hold": {Lifetime: day, HoldFor: day}, "a tip": {Open: true}, "a printed code": {Reusable: true}, "a fixed amount": {},
}

func (f *fixture) errand(name string) errand {
	if sale, isSale := errandSales[name]; isSale {
		sale.Amount = chaintest.Funds + 1
		request := f.sell(sale)
		return errand{
			try: func(ctx context.Context, c *client.Client) error {
				return errorOf(c.PayRequest(ctx, f.AccountKeys[0], request, client.PayOptions{}))
			},
			allow: f.topUp, moved: func() bool { return f.has(f.Address(0)) < chaintest.Funds },
		}
	}
	toNewcomer := client.Capture{Hold: f.placeHold(), Amount: 40, Parts: []chain.Part{{Payee: chain.Address{9}, Amount: 1}}}
	f.setReserve(0, 1000)
	return errand{
		try: func(ctx context.Context, c *client.Client) error {
			return errorOf(c.Capture(ctx, f.AccountKeys[1], nil, toNewcomer, chain.Final))
		},
		allow: func() { f.setReserve(1, 0) },
		moved: func() bool { return f.has(f.Address(1)) > chaintest.Funds },
	}
}

func forEachErrand(t *testing.T, version chain.Protocol, test func(*testing.T, *fixture, string, errand)) {
	for _, name := range []string{"a link", "a link for a hold", "a tip", "a printed code", "a fixed amount", "a capture"} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startForgetfulIn(t, version, 1000, rpc.Limits{})
			test(t, f, name, f.errand(name))
		})
	}
}

// holdBack ends a call as it sends a payment that is not yet settled, and returns that payment.
func (f *fixture) holdBack(try func(context.Context, *client.Client) error) (held *chain.Payment) {
	ctx, crash := context.WithCancel(f.ctx)
	defer crash()
	f.Nodes[0].Intercept(func(p *chain.Payment, r reply) {
		held = p
		crash()
		rpctest.Lose(p, r)
	})
	if err := try(ctx, f.anotherClient()); err == nil || client.SafeToPayAfresh(err) {
		f.t.Fatalf("the call that was cut off gave %v", err)
	}
	f.Nodes[0].Intercept(f.Accept)
	return held
}

func (f *fixture) letGo(held ...*chain.Payment) {
	for _, p := range held {
		f.Accept(p, func(api.Acceptance, *api.Error) {})
	}
	time.Sleep(2 * time.Second)
}

func (f *fixture) switchToLatest() {
	f.BetweenSteps(func() {
		act := f.Proposer.ValidatorsAct()
		change := *act.Change.(*chain.SetValidators)
		change.Protocol = chain.LatestProtocol
		f.Proposer.FinalizeActs(f.Cluster.Act(act.Version, &change))
		f.Proposer.EnterEpoch()
	})
	time.Sleep(time.Second)
}

func declinedFor(err error) chain.Reason {
	if decline, ok := errors.AsType[*client.DeclinedError](err); ok && client.SafeToPayAfresh(err) {
		return decline.Receipt.Reason
	}
	return 0
}

func TestADeclineIsSafeWithItsBlockAndRulesOutWhatWasHeldBack(t *testing.T) {
	forEachErrand(t, chain.LatestProtocol, func(t *testing.T, f *fixture, _ string, e errand) {
		var held []*chain.Payment
		for round := range 3 {
			held = append(held, f.holdBack(e.try))
			wallet, began := f.anotherClient(), time.Now()
			err := e.try(f.ctx, wallet)
			if reason := declinedFor(err); reason == 0 || reason == chain.Overtaken || round == 0 && time.Since(began) > time.Second {
				t.Fatalf("round %d gave %v after %v", round, err, time.Since(began))
			}
		}
		e.allow()
		f.letGo(held...)
		equal(t, e.moved(), false)
		must(t, e.try(f.ctx, f.anotherClient()))
		equal(t, e.moved(), true)
	})
}

func TestBeforeVersion5ADeclineThatLeavesAnAttemptAliveIsUndecided(t *testing.T) {
	forEachErrand(t, 4, func(t *testing.T, f *fixture, name string, e errand) {
		err := e.try(f.ctx, f.Client)
		_, undecided := errors.AsType[*client.UndecidedError](err)
		if hasOthers := name != "a fixed amount" && name != "a printed code"; undecided != hasOthers || client.SafeToPayAfresh(err) == hasOthers || errors.Is(err, client.ErrDeclined) == hasOthers {
			t.Errorf("got %v", err)
		}
		e.allow()
		must(t, e.try(f.ctx, f.Client))
	})
}

func TestADeclineRulesOutAnAttemptFromBeforeTheSwitch(t *testing.T) {
	forEachErrand(t, 4, func(t *testing.T, f *fixture, name string, e errand) {
		if name == "a printed code" {
			return // Nothing in such a purchase says that it is an attempt.
		}
		_ = e.try(f.ctx, f.Client)
		held := f.holdBack(e.try)
		f.switchToLatest()
		if err := e.try(f.ctx, f.Client); declinedFor(err) == 0 {
			t.Fatalf("got %v", err)
		}
		e.allow()
		f.letGo(held)
		equal(t, e.moved(), false)
	})
}

func TestANodeThatLiesAboutTheFenceGetsNoFalseNo(t *testing.T) {
	forEachErrand(t, chain.LatestProtocol, func(t *testing.T, f *fixture, _ string, e errand) {
		dice := rand.New(rand.NewPCG(5, 0))
		var held []*chain.Payment
		_ = e.try(f.ctx, f.Client)
		liar := f.altering(api.MethodRecords, func(result any) any {
			for _, record := range result.(map[string]any)["records"].([]any) {
				if r := record.(map[string]any); len(r["value"].(string)) == len("0x")+8 && dice.IntN(2) == 0 {
					r["value"] = fmt.Sprintf("0x%08x", dice.IntN(5))
				}
			}
			return result
		})
		for range 3 {
			held = append(held, f.holdBack(e.try))
			f.connectTo(liar)
			if err := e.try(f.ctx, f.Client); declinedFor(err) == 0 || declinedFor(err) == chain.Withdrawn || declinedFor(err) == chain.Overtaken {
				t.Fatalf("got %v", err)
			}
		}
		e.allow()
		f.letGo(held...)
		equal(t, e.moved(), false)
	})
}

func TestAWalletCallsOffItsUndecidedAttempt(t *testing.T) {
	forEachSale(t, 10, func(t *testing.T, f *fixture, request chain.Request) {
		pay := func(ctx context.Context, c *client.Client) error {
			return errorOf(c.PayRequest(ctx, f.AccountKeys[0], request, client.PayOptions{}))
		}
		held := f.holdBack(pay)
		equal(t, declinedFor(errorOf(f.CancelPayment(f.ctx, f.AccountKeys[0], request, chain.Final))), chain.Withdrawn)
		f.letGo(held)
		equal(t, f.has(f.Address(0)), chaintest.Funds)

		must(t, pay(f.ctx, f.anotherClient()))
		paid, err := f.CancelPayment(f.ctx, f.AccountKeys[0], request, chain.Final)
		must(t, err)
		equal(t, request.PaidBy(&paid.Receipt.Receipt), true)
	})
}

func TestAWalletCallsOffItsUseOfAPrintedCode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		code := f.sell(client.Sale{Open: true, Reusable: true})
		var saved client.Purchase
		pay := func(ctx context.Context, c *client.Client) error {
			return errorOf(c.PayRequest(ctx, f.AccountKeys[0], code, client.PayOptions{Extra: 7, OnAttempt: func(p client.Purchase) { saved = p }}))
		}
		held := f.holdBack(pay)
		equal(t, declinedFor(errorOf(f.CancelPurchase(f.ctx, f.AccountKeys[0], saved, chain.Final))), chain.Overtaken)
		f.letGo(held)
		must(t, pay(f.ctx, f.Client))
		must(t, errorOf(f.CancelPurchase(f.ctx, f.AccountKeys[0], saved, chain.Final)))
		equal(t, f.has(cafe), 7)
	})
}

func (f *fixture) ownRequest(sale client.Sale) chain.Request {
	sale.Payee, sale.Amount = f.Address(2), 10
	request, err := f.NewRequest(f.ctx, sale)
	must(f.t, err)
	return request
}

func TestAShopCancelsItsRequestUnlessSomebodyWasQuicker(t *testing.T) {
	for _, lifetime := range []time.Duration{0, day} {
		memnet.Run(t, lifetime.String(), func(t *testing.T) {
			f := startForgetful(t, 8, rpc.Limits{})
			request, paid := f.ownRequest(client.Sale{Lifetime: lifetime}), f.ownRequest(client.Sale{Lifetime: lifetime})
			var till sync.WaitGroup
			var heard error
			till.Go(func() { _, heard = f.anotherClient().AwaitRequest(f.ctx, request, chain.Final) })
			equal(t, errors.Is(errorOf(f.CancelRequest(f.ctx, f.AccountKeys[1], request, chain.Final)), client.ErrNotPayee), true)
			began := time.Now()
			must(t, errorOf(f.CancelRequest(f.ctx, f.AccountKeys[2], request, chain.Final)))
			till.Wait()
			equal(t, errors.Is(heard, client.ErrRequestCancelled) && errors.Is(heard, client.ErrRequestExpired) && time.Since(began) < time.Second, true)
			must(t, errorOf(f.CancelRequest(f.ctx, f.AccountKeys[2], request, chain.Final)))
			equal(t, declinedFor(errorOf(f.payRequest(0, request, 0))), chain.RequestCancelled)

			payment, err := f.payRequest(0, paid, 0)
			must(t, err)
			quicker, _ := errors.AsType[*client.RequestPaidError](errorOf(f.CancelRequest(f.ctx, f.AccountKeys[2], paid, chain.Final)))
			equal(t, quicker.By.ID, payment.ID)
			if lifetime != 0 {
				f.skip(time.Hour)
				equal(t, errorOf(f.AwaitRequest(f.ctx, request, chain.Final)), client.ErrRequestCancelled)
			}
		})
	}
}

func TestANodeCannotInventACancellation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		request := f.ownRequest(client.Sale{Lifetime: day})
		other, err := f.CancelRequest(f.ctx, f.AccountKeys[2], f.ownRequest(client.Sale{Lifetime: day}), chain.Final)
		must(t, err)
		must(t, errorOf(f.payRequest(0, request, 0)))
		f.connectTo(f.altering(api.MethodRequest, func(any) any { return api.Payment{ID: other.ID, State: api.StateCancelled} }))
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		equal(t, errors.Is(errorOf(f.AwaitRequest(ctx, request, chain.Final)), client.ErrRequestExpired), false)
	})
}

func TestAClientsOnlyNodeCannotCallAnOpenHoldClosed(t *testing.T) {
	for _, version := range []chain.Protocol{4, chain.LatestProtocol} {
		memnet.Run(t, fmt.Sprint(version), func(t *testing.T) {
			f := startForgetfulIn(t, version, 1000, rpc.Limits{})
			hold := f.placeHold()
			f.connectTo(f.altering(api.MethodRecords, func(result any) any {
				result.(map[string]any)["records"] = []any{}
				return result
			}))
			_, err := f.Capture(f.ctx, f.AccountKeys[1], nil, client.Capture{Hold: hold, All: true}, chain.Final)
			if _, undecided := errors.AsType[*client.UndecidedError](err); !undecided {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestNothingIsCancelledOrKeptBeforeVersion5(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetfulIn(t, 4, 1000, rpc.Limits{})
		request := f.ownRequest(client.Sale{})
		cancelRequest := func() error { return errorOf(f.CancelRequest(f.ctx, f.AccountKeys[2], request, chain.Final)) }
		keepOnly := func() error {
			return errorOf(f.KeepOnlyKeys(f.ctx, f.AccountKeys[0], nil, chain.Guardian{}, chain.Final))
		}
		for _, err := range []error{cancelRequest(), keepOnly(), errorOf(f.CancelPayment(f.ctx, f.AccountKeys[0], request, chain.Final))} {
			equal(t, errors.Is(err, client.ErrOldProtocol) && !client.SafeToPayAfresh(err), true)
		}
		f.switchToLatest()
		time.Sleep(2 * time.Second)
		must(t, errors.Join(keepOnly(), cancelRequest()))
	})
}

func TestKeepingOnlySomeKeysRemovesTheOthers(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		till, _ := f.add(1, chain.Grant{Rights: chain.MayCapture})
		_, stolen := f.add(2, chain.Grant{Rights: chain.AllRights})
		before, err := f.Keys(f.ctx, stolen.Account(), chain.Locked)
		must(t, err)
		must(t, errorOf(f.SetGuardian(f.ctx, stolen, f.Address(2), day, chain.Final)))
		kept, _ := before.Find(till)
		must(t, errorOf(f.KeepOnlyKeys(f.ctx, f.AccountKeys[0], []chain.AccountKey{kept}, before.Guardian, chain.Final)))
		after, err := f.Keys(f.ctx, stolen.Account(), chain.Final)
		must(t, err)
		equal(t, len(after.Keys) == 2 && after.Keys[1].Key == till && after.Guardian == chain.Guardian{}, true)
	})
}

func TestALinkThatCannotBeCancelledIsNotCalledClosed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, newShop := startForgetful(t, 1000, rpc.Limits{}), chain.NewKey([32]byte{9, 9})
		link, err := f.NewRequest(f.ctx, client.Sale{Payee: newShop.Account(), Amount: 10, Lifetime: day})
		must(t, err)
		_, err = f.CancelRequest(f.ctx, newShop, link, chain.Final)
		equal(t, err != nil && !client.SafeToPayAfresh(err) && !errors.Is(err, client.ErrRequestExpired), true)
		must(t, errorOf(f.payRequest(0, link, 0)))
		second, err := f.NewRequest(f.ctx, client.Sale{Payee: newShop.Account(), Amount: 10, Lifetime: day})
		must(t, err)
		must(t, errorOf(f.CancelRequest(f.ctx, newShop, second, chain.Final)))
	})
}

func TestFencesWorkAtPrivateNodesWhichShowNobodyWhoWasDeclinedAtAPrintedCode(t *testing.T) {
	for name, sale := range errandSales {
		memnet.Run(t, name, func(t *testing.T) {
			f := startWithholding(t)
			f.Client = f.anotherClient()
			sale.Amount = chaintest.Funds + 1
			request := f.sell(sale)
			for range 3 {
				equal(t, declinedFor(errorOf(f.payRequest(0, request, 0))), chain.InsufficientFunds)
			}
			_, err := f.Records(f.ctx, chain.Final, request.FenceKey(f.Address(0)))
			equal(t, client.IsForbidden(err), sale.Reusable)
			f.topUp()
			must(t, errorOf(f.payRequest(0, request, 0)))
		})
	}
}

func TestASuccessorKeepsAHoldsFenceAndCancellingThereOnlyTellsWhatWasKept(t *testing.T) {
	onDisaster(t, func(t *testing.T, d *disaster) {
		hold, err := d.Purchase(0, 1, 100).WithSale(chain.Sale{HoldUntil: d.Slot.Second() + 3600})
		must(t, err)
		withdrawal, err := d.Purchase(1, 1, 0).WithFencedRelease(d.ID(hold), hold.Payer, chain.Withdrawal)
		must(t, err)
		d.chosen.Finalize(hold, withdrawal)
		d.chosen.Finalize()
		next := d.Successor(d.chosen.Node)
		t.Cleanup(next.Close)
		must(t, d.chosen.Succeed(next.Network.Network))
		time.Sleep(10 * time.Second)
		next.Run()
		time.Sleep(time.Second)
		c, err := client.Connect(d.ctx, client.Config{DialContext: d.DialContext, ChainID: next.Network.Network.ID, URLs: next.URLs(), ParentURLs: []string{d.chosen.URL}})
		must(t, err)
		defer c.Close()

		captured, err := c.Capture(d.ctx, d.AccountKeys[1], nil, client.Capture{Hold: d.ID(hold), All: true}, chain.Final)
		must(t, err)
		equal(t, captured.Fence(), chain.FenceOf(d.ID(withdrawal)))
		must(t, errorOf(c.CancelPayment(d.ctx, d.AccountKeys[0], requestOf(d.kept), chain.Final)))
		equal(t, errors.Is(errorOf(c.CancelPayment(d.ctx, d.AccountKeys[0], requestOf(d.lost), chain.Final)), client.ErrLost), true)
		_, wasPaid := errors.AsType[*client.RequestPaidError](errorOf(c.CancelRequest(d.ctx, d.AccountKeys[1], requestOf(d.kept), chain.Final)))
		equal(t, wasPaid, true)
		equal(t, errors.Is(errorOf(c.CancelRequest(d.ctx, d.AccountKeys[1], requestOf(d.lost), chain.Final)), client.ErrRequestExpired), true)
	})
}

func TestAKeyWithPayeesReadsOnlyTheFencesOfTheirCodesAtPrivateNodes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, phone := startWithholding(t), chain.NewKey([32]byte{9, 9})
		f.Client = f.anotherClient()
		must(t, errorOf(f.AuthorizeKey(f.ctx, f.AccountKeys[0], phone.Account(), chain.Grant{Rights: chain.MayPay, Payees: []chain.Address{cafe}}, chain.Final)))
		code, key := f.sell(client.Sale{Amount: chaintest.Funds + 1, Reusable: true}), client.OnBehalfOf(f.Address(0), phone)
		pay := func() error { return errorOf(f.anotherClient().PayRequest(f.ctx, key, code, client.PayOptions{})) }
		equal(t, declinedFor(pay()), chain.InsufficientFunds)
		f.topUp()
		must(t, pay())

		elsewhere := code
		elsewhere.Payee = f.Address(1)
		for _, private := range []chain.RecordKey{elsewhere.FenceKey(f.Address(0)), code.FenceKey(f.Address(1)), chain.KeyringKey(f.Address(0))} {
			_, err := f.Records(client.ReadAs(f.ctx, key), chain.Final, private)
			if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeForbidden {
				t.Errorf("reading %v gives %v", private, err)
			}
		}
	})
}

func (f *fixture) setReserve(version uint64, reserve chain.Amount) {
	var act *chain.Act
	f.BetweenSteps(func() { act = f.Cluster.Act(version, &chain.SetReserve{Reserve: reserve}) })
	must(f.t, errorOf(f.Submit(f.ctx, act)))
}
