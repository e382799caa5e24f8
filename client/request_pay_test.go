package client_test

import (
	"context"
	"errors"
	"strings"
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
	"kestrel/internal/state/replica"
)

const day = 24 * time.Hour

// startForgetful runs a chain of the latest version, whose one node keeps only so many blocks.
func startForgetful(t *testing.T, blocks uint64, limits rpc.Limits) *fixture {
	return startForgetfulIn(t, chain.LatestProtocol, blocks, limits)
}

func startForgetfulIn(t *testing.T, version chain.Protocol, blocks uint64, limits rpc.Limits) *fixture {
	f := &fixture{net: memnet.New(), t: t}
	f.Cluster = rpctest.StartIn(version, f.net, 0, limits)
	t.Cleanup(f.Cluster.Close)
	f.Serve(f.NewNode(replica.Options{Retain: blocks, CheckpointEvery: 4}), limits)
	f.Run()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	f.ctx = ctx
	f.Client = f.anotherClient()
	return f
}

func (f *fixture) anotherClient() *client.Client {
	c, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: f.URLs()})
	must(f.t, err)
	f.t.Cleanup(c.Close)
	return c
}

// skip moves the chain's time on, lets the node prune, and starts a client that remembers nothing.
func (f *fixture) skip(d time.Duration) {
	f.BetweenSteps(func() { f.Ahead += d })
	time.Sleep(15 * time.Second)
	f.Client = f.anotherClient()
}

func (f *fixture) sell(sale client.Sale) chain.Request {
	sale.Payee = cafe
	request, err := f.NewRequest(f.ctx, sale)
	must(f.t, err)
	scanned, err := chain.ParseRequest(request.String())
	must(f.t, err)
	return scanned
}

func (f *fixture) payRequest(payer int, request chain.Request, extra chain.Amount) (client.Receipt, error) {
	return f.anotherClient().PayRequest(f.ctx, f.AccountKeys[payer], request, client.PayOptions{Extra: extra})
}

func (f *fixture) has(account chain.Address) chain.Amount {
	balance, err := f.Balance(f.ctx, account, chain.Provisional)
	must(f.t, err)
	return balance.Balance
}

func forEachSale(t *testing.T, amount chain.Amount, test func(*testing.T, *fixture, chain.Request)) {
	for name, sale := range map[string]client.Sale{
		"plain": {}, "lasting": {Lifetime: day}, "open": {Open: true}, "split": {Parts: []chain.Part{{Payee: chain.Address{9}, Amount: 1}}}, "hold": {HoldFor: day},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			sale.Amount = amount
			test(t, f, f.sell(sale))
		})
	}
}

func TestARequestIsPaidOnceWhoeverPays(t *testing.T) {
	forEachSale(t, 10, func(t *testing.T, f *fixture, request chain.Request) {
		var taps sync.WaitGroup
		receipts, errs := [6]client.Receipt{}, [6]error{}
		for i := range receipts {
			taps.Go(func() { receipts[i], errs[i] = f.payRequest(i%3, request, 0) })
		}
		paid, err := f.AwaitRequest(f.ctx, request, chain.Final)
		must(t, err)
		taps.Wait()
		for i, receipt := range receipts {
			if lost, ok := errors.AsType[*client.RequestPaidError](errs[i]); f.Address(i%3) != paid.Payer && ok {
				receipt = lost.By
			} else if errs[i] != nil || f.Address(i%3) != paid.Payer {
				t.Errorf("tap %d ended with %v", i, errs[i])
			}
			equal(t, receipt.ID, paid.ID)
		}
		equal(t, f.has(f.Address(0))+f.has(f.Address(1))+f.has(f.Address(2)), 3*chaintest.Funds-10)
	})
}

func TestADeclinedPayerTopsUpAndTriesAgain(t *testing.T) {
	forEachSale(t, chaintest.Funds+1, func(t *testing.T, f *fixture, request chain.Request) {
		var till sync.WaitGroup
		var heard string
		till.Go(func() {
			for receipt, err := range f.TrackRequest(f.ctx, request, chain.Final) {
				if err != nil {
					t.Error(err)
				}
				heard += receipt.Outcome.String() + " "
			}
		})
		for range 2 {
			_, err := f.payRequest(0, request, 0)
			equal(t, errors.Is(err, client.ErrDeclined), true)
		}
		f.topUp()
		paid, err := f.payRequest(0, request, 0)
		must(t, err)
		till.Wait()
		if !request.IsLasting() && !request.Open { // The first call follows the attempt that all calls share with one of its own.
			heard = strings.TrimPrefix(heard, "declined ")
		}
		equal(t, heard, "declined declined paid ")
		for _, later := range []time.Duration{0, 2 * day} {
			f.skip(later)
			again, err := f.payRequest(0, request, 0)
			must(t, err)
			equal(t, again.ID, paid.ID)
		}
	})
}

func TestALastingRequestOutlivesTheNodesHistory(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 8, rpc.Limits{})
		link, ignored := f.sell(client.Sale{Amount: 10, Open: true, Lifetime: 2 * day}), f.sell(client.Sale{Amount: 10, Lifetime: 2 * day})
		f.skip(day)
		paid, err := f.payRequest(0, link, 3)
		must(t, err)

		f.skip(7 * day)
		recalled, err := f.AwaitRequest(f.ctx, link, chain.Final)
		must(t, err)
		equal(t, recalled.Record != nil && recalled.Proof == nil, true)
		equal(t, recalled.Receipt.Receipt, paid.Receipt.Receipt)
		equal(t, recalled.Time, paid.Time)
		again, err := f.payRequest(0, link, 0)
		must(t, err)
		equal(t, again.ID, paid.ID)
		_, err = f.AwaitRequest(f.ctx, ignored, chain.Final)
		equal(t, err, client.ErrRequestExpired)
		_, err = f.payRequest(0, ignored, 0)
		equal(t, err, client.ErrExpired)

		f.skip(chain.RequestMemory)
		_, err = f.payRequest(0, link, 0)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodePruned || client.SafeToPayAfresh(err) {
			t.Errorf("a forgotten request gave %v", err)
		}
		equal(t, f.has(cafe), 13)
	})
}

func TestAStrangerCannotCloseARequestOnOtherTerms(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		request := f.sell(client.Sale{Amount: 10, Lifetime: day})
		for _, change := range []func(*chain.Request){
			func(r *chain.Request) { r.Amount = 1 },
			func(r *chain.Request) { r.HoldSeconds = 1 },
			func(r *chain.Request) { r.Parts = chain.ListParts(chain.Part{Payee: f.Address(2), Amount: 9}) },
		} {
			forged := request
			change(&forged)
			_, err := f.payRequest(1, forged, 0)
			must(t, err)
		}
		paid, err := f.payRequest(0, request, 0)
		must(t, err)
		seen, err := f.AwaitRequest(f.ctx, request, chain.Final)
		must(t, err)
		equal(t, seen.ID, paid.ID)
	})
}

func TestAPrintedCodeIsPaidAgainAndAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 8, rpc.Limits{})
		code := f.sell(client.Sale{Open: true, Reusable: true, Parts: []chain.Part{{Payee: chain.Address{9}, Amount: 1}}})
		for range 2 {
			_, err := f.payRequest(0, code, 5)
			must(t, err)
			f.skip(1000 * day)
		}
		equal(t, f.has(cafe), 8)
		_, err := f.AwaitRequest(f.ctx, code, chain.Final)
		equal(t, err, chain.ErrReusable)
	})
}

func TestPurchaseForMovesOnAfterADecline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		request := f.sell(client.Sale{Amount: chaintest.Funds + 1})
		tap := func() error {
			purchase, err := f.PurchaseFor(f.ctx, request, f.Address(0))
			must(t, err)
			_, err = f.Pay(f.ctx, f.AccountKeys[0], purchase, chain.Locked)
			return err
		}
		equal(t, errors.Is(tap(), client.ErrDeclined), true)
		f.topUp()
		must(t, errors.Join(tap(), tap()))
		equal(t, f.has(cafe), request.Amount)
	})
}

func (f *fixture) topUp() {
	purchase, err := f.Prepare(client.Order{Payer: f.Address(1), Payee: f.Address(0), Amount: 5})
	must(f.t, err)
	_, err = f.Pay(f.ctx, f.AccountKeys[1], purchase, chain.Locked)
	must(f.t, err)
}

func TestAKeyWhoseBudgetARequestHasUsedUpIsToldOfThatPayment(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		_, phone := f.add(1, chain.Grant{Rights: chain.MayPay, Budget: 10})
		request := f.sell(client.Sale{Amount: 8, Open: true})
		first, err := f.PayRequest(f.ctx, phone, request, client.PayOptions{Extra: 1})
		must(t, err)
		second, err := f.PayRequest(f.ctx, phone, request, client.PayOptions{})
		must(t, err)
		equal(t, second.ID, first.ID)
		f.gives(chain.OverBudget)(f.PayRequest(f.ctx, phone, f.sell(client.Sale{Amount: 8}), client.PayOptions{}))
	})
}

func TestAnAttemptThatExpiresDoesNotHideThatAnotherHasPaid(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		link := f.sell(client.Sale{Amount: 10, Lifetime: day})
		var paid client.Receipt
		again, err := f.PayRequest(f.ctx, f.AccountKeys[0], link, client.PayOptions{OnAttempt: func(client.Purchase) {
			var err error
			paid, err = f.payRequest(0, link, 0)
			must(t, err)
			time.Sleep(15 * time.Second)
		}})
		must(t, err)
		equal(t, again.ID, paid.ID)
	})
}

func TestADenialDoesNotHideThatAnExpiredRequestWasPaid(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		_, phone := f.add(1, chain.Grant{Rights: chain.MayPay, Budget: 10})
		request := f.sell(client.Sale{Amount: 8, Open: true, Lifetime: 3 * time.Second})
		first, err := f.PayRequest(f.ctx, phone, request, client.PayOptions{Extra: 1})
		must(t, err)
		time.Sleep(6 * time.Second)
		second, err := f.PayRequest(f.ctx, phone, request, client.PayOptions{})
		must(t, err)
		equal(t, second.ID, first.ID)
	})
}

func TestAnUndecidedRequestNamesNoAttempt(t *testing.T) {
	forEachSale(t, 10, func(t *testing.T, f *fixture, request chain.Request) {
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		_, err := f.PayRequest(ctx, f.AccountKeys[0], request, client.PayOptions{OnAttempt: func(client.Purchase) { cancel() }})
		undecided, ok := errors.AsType[*client.UndecidedError](err)
		if !ok || undecided.ID != (chain.ID{}) {
			t.Fatalf("got %v", err)
		}
		_, err = f.Await(f.ctx, undecided.ID, chain.Final)
		equal(t, err != nil && !client.SafeToPayAfresh(err), true)
	})
}

// A hesitantSigner takes as long as a person who fetches another device.
type hesitantSigner struct{ client.Signer }

func (s hesitantSigner) SignPayment(payment *chain.Payment) error {
	time.Sleep(13 * time.Second)
	return s.Signer.SignPayment(payment)
}

func TestAPersonHasTimeToSignForALinkOrAPrintedCode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		for _, sale := range []client.Sale{{Amount: 10, Lifetime: day}, {Amount: 10, Reusable: true}} {
			_, err := f.PayRequest(f.ctx, hesitantSigner{f.AccountKeys[0]}, f.sell(sale), client.PayOptions{})
			must(t, err)
		}
	})
}

func TestASlowPromptPaysALink(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		twiceAsSlow := hesitantSigner{hesitantSigner{f.AccountKeys[0]}}
		must(t, errorOf(f.PayRequest(f.ctx, twiceAsSlow, f.sell(client.Sale{Amount: 10, Lifetime: day}), client.PayOptions{})))
	})
}

// A fenceWatcher fails the test if it is asked to sign what could outlast a fence.
type fenceWatcher struct {
	client.Signer
	f *fixture
}

func (w fenceWatcher) SignPayment(payment *chain.Payment) error {
	if left := time.Until(payment.Expiry.Time()) - w.f.Ahead; left >= chain.FenceLifetime {
		w.f.t.Errorf("an attempt has %v left", left)
	}
	return w.Signer.SignPayment(payment)
}

// The device's clock is as wrong as the node's time, so only a final block can expose that.
func TestALateTimeLetsNoAttemptOutlastAFence(t *testing.T) {
	for _, late := range []time.Duration{9 * time.Second, chain.FenceLifetime} {
		for _, subject := range []string{"link", "code", "hold"} {
			memnet.Run(t, subject+" "+late.String(), func(t *testing.T) {
				f := startForgetful(t, 1000, rpc.Limits{})
				link, hold, began := f.sell(client.Sale{Amount: 10, Lifetime: day}), f.placeHold(), time.Now()
				liar := f.altering(api.MethodStatus, func(result any) any {
					if time.Since(began) < 5*time.Second {
						result.(map[string]any)["slot"] = chain.SlotAt(time.Now().Add(f.Ahead + late))
					}
					return result
				})
				misled, err := client.ConnectWithClocks(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{liar}}, func() (time.Time, time.Duration) {
					return time.Now().Add(late), time.Since(began)
				})
				must(t, err)
				defer misled.Close()
				if key := (fenceWatcher{f.AccountKeys[1], f}); subject == "link" {
					_, err = misled.PayRequest(f.ctx, key, link, client.PayOptions{})
				} else if subject == "code" {
					_, err = misled.PayRequest(f.ctx, key, f.sell(client.Sale{Amount: 10, Reusable: true}), client.PayOptions{})
				} else {
					_, err = misled.Capture(f.ctx, key, nil, client.Capture{Hold: hold, Amount: 40}, chain.Final)
				}
				must(t, err)
			})
		}
	}
}

func TestALinkWaitsUntilTheTimeIsProven(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		link, began := f.sell(client.Sale{Amount: 10, Lifetime: day}), time.Now()
		f.connectTo(f.altering(api.MethodBlock, func(result any) any {
			if time.Since(began) < 20*time.Second {
				delete(result.(map[string]any), "anchor")
			}
			return result
		}))
		brief, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		_, err := f.PayRequest(brief, f.AccountKeys[0], link, client.PayOptions{OnAttempt: func(client.Purchase) { t.Error("it makes an attempt") }})
		_, undecided := errors.AsType[*client.UndecidedError](err)
		equal(t, undecided, true)
		_, err = f.PayRequest(f.ctx, f.AccountKeys[0], link, client.PayOptions{})
		must(t, err)
	})
}

// A promptCounter notes the purchases that its user is asked about.
type promptCounter struct {
	client.Signer
	asked *sync.Map
}

func (s promptCounter) SignPayment(payment *chain.Payment) error {
	s.asked.Store(payment.ID, true)
	return s.Signer.SignPayment(payment)
}

func TestALaterTapPromptsOnceHoweverManyWereDeclined(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		request := f.sell(client.Sale{Amount: chaintest.Funds + 1})
		tap := func(prompts int) error {
			key := promptCounter{f.AccountKeys[0], new(sync.Map)}
			_, err := f.anotherClient().PayRequest(f.ctx, key, request, client.PayOptions{})
			for range key.asked.Range {
				prompts--
			}
			equal(t, prompts, 0)
			return err
		}
		for _, prompts := range []int{2, 1, 1, 1, 1} { // Any call may have made the first attempt.
			equal(t, errors.Is(tap(prompts), client.ErrDeclined), true)
		}
		f.topUp()
		must(t, errors.Join(tap(1), tap(0)))
	})
}

func TestANodeWithAShortHistoryHidesNoDecline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		time.Sleep(20 * time.Second)
		f.BetweenSteps(func() {
			late := f.NewNode(replica.Options{})
			f.Nodes[0].Settle()
			must(t, late.RestoreFrom(f.Nodes[0].Node))
			f.Serve(late, rpc.Limits{})
		})
		time.Sleep(time.Second)
		f.reconnect(client.Config{URLs: f.URLs()[1:]})
		request := f.sell(client.Sale{Amount: 10, Open: true})
		pay := func(tip chain.Amount) error {
			_, err := f.PayRequest(f.ctx, f.AccountKeys[0], request, client.PayOptions{Extra: tip})
			return err
		}
		for range 2 {
			if err := pay(2 * chaintest.Funds); !errors.Is(err, client.ErrDeclined) {
				t.Fatal(err)
			}
		}
		must(t, pay(0))
		must(t, pay(2*chaintest.Funds)) // Its old decline no longer speaks for the request.
	})
}

func TestALinksOwnDeclineIsNotTakenForAnEarlierCalls(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, attempts := startForgetful(t, 1000, rpc.Limits{}), 0
		link := f.sell(client.Sale{Amount: chaintest.Funds + 1, Lifetime: day})
		f.connectTo(f.altering(api.MethodStatus, func(result any) any {
			result.(map[string]any)["slot"] = chain.SlotAt(time.Now().Add(time.Second))
			return result
		}))
		_, err := f.PayRequest(f.ctx, f.AccountKeys[0], link, client.PayOptions{OnAttempt: func(client.Purchase) { attempts++ }})
		equal(t, errors.Is(err, client.ErrDeclined), true)
		equal(t, attempts, 1)
	})
}
