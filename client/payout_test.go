package client_test

import (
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
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// payroll has equal rows, and rows that differ only in their amounts. Each of its ten payees gets 40.
func payroll() client.Payout {
	payout := client.Payout{ID: dated("January")}
	for i := range 200 {
		payout.Rows = append(payout.Rows, client.PayoutRow{Payee: chain.Address{1, byte(i % 10)}, Amount: chain.Amount(1 + i/100*2), Reference: fmt.Sprint(i % 50)})
	}
	return payout
}

func (f *fixture) payOut(payout client.Payout) (map[client.RowState]int, error) {
	results, err := f.anotherClient().PayOut(f.ctx, f.AccountKeys[0], payout)
	counts := map[client.RowState]int{}
	for _, result := range results {
		counts[result.State]++
	}
	return counts, err
}

func (f *fixture) checkPaidOnce() {
	f.t.Helper()
	for payee := range byte(10) {
		equal(f.t, f.has(chain.Address{1, payee}), 40)
	}
	equal(f.t, f.has(f.Address(0)), chaintest.Funds-400)
}

func TestAPayoutThatIsCutOffIsFinishedAWeekLater(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, first, second := startForgetful(t, 8, rpc.Limits{}), payroll(), payroll()
		ctx, crash := context.WithCancel(f.ctx)
		first.Rate, first.OnResult = 100, func(row int, _ client.RowResult) {
			if row == 70 {
				crash()
			}
		}
		_, err := f.PayOut(ctx, f.AccountKeys[0], first)
		equal(t, errors.Is(err, client.ErrPayoutIncomplete), true)

		f.skip(7 * day)
		slices.Reverse(second.Rows)
		second.DryRun = true
		planned, err := f.payOut(second)
		must(t, err)
		equal(t, chain.Amount(planned[client.RowAlreadyPaid]), chaintest.Funds-f.has(f.Address(0)))
		second.DryRun = false
		done, err := f.payOut(second)
		must(t, err)
		equal(t, done[client.RowPaid], planned[client.RowUndecided])
		f.checkPaidOnce()
	})
}

func TestTwoRunsOfAPayoutAtOncePayEachRowOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		var runs sync.WaitGroup
		counts, errs := [2]map[client.RowState]int{}, [2]error{}
		for i := range counts {
			runs.Go(func() { counts[i], errs[i] = f.payOut(payroll()) })
		}
		runs.Wait()
		must(t, errors.Join(errs[:]...))
		equal(t, counts[0][client.RowPaid]+counts[1][client.RowPaid], 200)
		f.checkPaidOnce()
	})
}

func TestAPayoutThatCouldPayTwiceOrInPartIsRefused(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		_, err := f.payOut(payroll())
		must(t, err)
		refused := func(want error, change func(*client.Payout)) {
			t.Helper()
			payout := payroll()
			change(&payout)
			if counts, err := f.payOut(payout); !errors.Is(err, want) || len(counts) > 0 {
				t.Errorf("got %v and %v, want %v", counts, err, want)
			}
		}
		refused(client.ErrPayoutChanged, func(p *client.Payout) { p.Rows[3].Amount++ })
		refused(client.ErrPayoutChanged, func(p *client.Payout) { p.Rows[3].Reference = "03" })
		refused(client.ErrPayoutFunds, func(p *client.Payout) { p.ID, p.Rows[199].Amount = dated("February"), chaintest.Funds-500 })
		f.skip(chain.PayoutLifetime)
		refused(client.ErrPayoutClosed, func(*client.Payout) {})

		// The ledger refuses it too, if a client does not ask first.
		purchase := f.prepare(1, f.Ahead+chain.DefaultLifetime)
		row := chain.PayoutRow{Payout: chain.PayoutNamed(dated("January")), Payer: f.Address(0), Payee: chain.Address{1}, Amount: 1, Reference: "0", Day: chain.PayoutDayOf(dated(""))}
		purchase.Purchase, err = row.Purchase(chain.PayoutPlan{}, purchase.Expiry, purchase.Salt)
		must(t, err)
		_, err = f.pay(purchase, chain.Final)
		decline, declined := errors.AsType[*client.DeclinedError](err)
		equal(t, declined && decline.Receipt.Reason == chain.PayoutDate, true)
		f.checkPaidOnce()
	})
}

func TestAPayoutThatItsKeyCouldNotFinishIsRefused(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, clerk := startForgetful(t, 1000, rpc.Limits{}), chain.NewKey([32]byte{9})
		refused := func(want error) {
			t.Helper()
			for _, dry := range []bool{true, false} {
				payout := payroll()
				payout.DryRun = dry
				if results, err := f.PayOut(f.ctx, client.OnBehalfOf(f.Address(0), clerk), payout); !errors.Is(err, want) || results != nil {
					t.Fatalf("got %d results and %v, want none and %v", len(results), err, want)
				}
			}
		}
		authorize := func(grant chain.Grant) {
			_, err := f.AuthorizeKey(f.ctx, f.AccountKeys[0], clerk.Account(), grant, chain.Locked)
			must(t, err)
		}
		refused(chain.KeyUnknown)
		for want, grant := range map[chain.Denial]chain.Grant{
			chain.KeyLacksRight:    {Rights: chain.MayPay | chain.MayRefund},
			chain.OverBudget:       {Rights: chain.MayPayOut, Budget: 399},
			chain.OverPaymentLimit: {Rights: chain.MayPayOut, MaxPayment: 2},
			chain.PayeeNotListed:   {Rights: chain.MayPayOut, Payees: []chain.Address{{1, 0}}},
		} {
			authorize(grant)
			refused(want)
		}
		authorize(chain.Grant{Rights: chain.MayPayOut, Budget: 400})
		for range 2 { // The second run has nothing left to pay, and so needs no budget.
			_, err := f.PayOut(f.ctx, client.OnBehalfOf(f.Address(0), clerk), payroll())
			must(t, err)
		}
		f.checkPaidOnce()
	})
}

func TestSmallerRowsCanBeAddedBesidePaidOnesOfTheSamePayeeAndReference(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, larger := startForgetful(t, 1000, rpc.Limits{}), payroll()
		larger.Rows = larger.Rows[130:]
		_, err := f.payOut(larger)
		must(t, err)
		for _, want := range []int{130, 0} {
			counts, err := f.payOut(payroll())
			must(t, err)
			equal(t, counts[client.RowPaid], want)
		}
		f.checkPaidOnce()
	})
}

func TestAPayoutNamesTheSamePaymentsInASuccessor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), payroll()
		var ids []chain.ID
		run := func(c *client.Client, rows int) {
			results, err := c.PayOut(t.Context(), f.AccountKeys[0], client.Payout{ID: payout.ID, Rows: payout.Rows[:rows]})
			must(t, err)
			for i, id := range ids {
				equal(t, results[i].ID, id)
			}
			ids = append(ids, results[rows-1].ID)
		}
		run(f.Client, 1)
		f.Cluster.Close()
		next := f.Successor(f.Nodes[0].Node)
		t.Cleanup(next.Close)
		time.Sleep(5 * time.Second)
		next.Run()
		c, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: next.URLs(), ChainID: next.Network.Network.ID})
		must(t, err)
		defer c.Close()
		time.Sleep(time.Second)
		run(c, 2)
		run(c, 3)
	})
}

func TestARowThatIsAddedWhileAnotherRunIsPayingMakesNoneBePaidTwice(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payee := startForgetful(t, 1000, rpc.Limits{}), chain.Address{2}
		rows := append(payroll().Rows[:40], client.PayoutRow{Payee: payee, Amount: 10}, client.PayoutRow{Payee: payee, Amount: 5})
		var slow sync.WaitGroup
		slow.Go(func() { _, _ = f.payOut(client.Payout{ID: dated("May"), Rows: rows, Rate: 20}) }) // It stops where the two differ.
		_, _ = f.payOut(client.Payout{ID: dated("May"), Rows: rows[:41]})
		slow.Wait()
		_, err := f.payOut(client.Payout{ID: dated("May"), Rows: rows})
		equal(t, f.has(payee), 15)
		must(t, err)
	})
}

// overtake pays a common row and then the stale ones, but lets a rival run in between the second run's plan and its first payment.
func (f *fixture) overtake(stale []client.PayoutRow, rival client.Payout) (rivals map[client.RowState]int, _ error) {
	common := []client.PayoutRow{{Payee: chain.Address{1}, Amount: 1}}
	_, err := f.payOut(client.Payout{ID: dated("May"), Rows: common})
	must(f.t, err)
	rival.ID, rival.Rows = dated("May"), slices.Concat(common, rival.Rows)
	_, err = f.payOut(client.Payout{ID: dated("May"), Rows: slices.Concat(common, stale), OnResult: func(row int, _ client.RowResult) {
		if row == 0 {
			rivals, _ = f.payOut(rival)
		}
	}})
	return rivals, err
}

func TestARunPaysNothingOnceAnotherFileHasOvertakenIt(t *testing.T) {
	payee := chain.Address{2}
	rows := func(reference string, amounts ...chain.Amount) (rows []client.PayoutRow) {
		for _, amount := range amounts {
			rows = append(rows, client.PayoutRow{Payee: payee, Amount: amount, Reference: reference})
		}
		return rows
	}
	ones := slices.Repeat(rows("", 1), 33)
	for name, test := range map[string]struct {
		stale, rival []client.PayoutRow
		want         chain.Amount
	}{
		"another amount":    {rows("", 10), rows("", 12), 12},
		"another reference": {rows("007", 10), rows("7", 10), 10},
		"many alike":        {slices.Concat(ones, rows("", 10, 5)), slices.Concat(ones, rows("", 10)), 43},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f := startForgetful(t, 1000, rpc.Limits{})
				_, err := f.overtake(test.stale, client.Payout{Rows: test.rival})
				equal(t, errors.Is(err, client.ErrPayoutIncomplete), true)
				equal(t, f.has(payee), test.want)
			})
		})
	}
}

func TestTwoFilesAtOncePayTheRowBesideADeclinedOneOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payee := startForgetful(t, 1000, rpc.Limits{}), chain.Address{2}
		rows := []client.PayoutRow{{Payee: payee, Amount: 5}, {Payee: payee, Amount: 10}}
		// The account is empty for the first row, and full again for the second.
		counts, err := f.overtake(rows[1:], client.Payout{Rows: rows, Rate: 1, OnResult: func(row int, _ client.RowResult) {
			if row < 2 {
				all := []client.PayoutRow{{Payee: f.Address(1 - row), Amount: chaintest.Funds - 1}}
				_, err := f.PayOut(f.ctx, f.AccountKeys[row], client.Payout{ID: dated("all"), Rows: all})
				equal(t, err, nil)
			}
		}})
		must(t, err) // The rival has paid all its rows, and no other.
		equal(t, counts[client.RowDeclined], 1)
		equal(t, f.has(payee), 10)
	})
}

func TestAKeyThatMayOnlyPayCannotUseUpAPayoutsID(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, gym := startForgetful(t, 1000, rpc.Limits{}), chain.NewKey([32]byte{9})
		_, err := f.AuthorizeKey(f.ctx, f.AccountKeys[0], gym.Account(), chain.Grant{Rights: chain.MayPay, Budget: 1}, chain.Final)
		must(t, err)
		purchase := f.prepare(1, chain.DefaultLifetime)
		row := chain.PayoutRow{Payout: chain.PayoutNamed(dated("January")), Payer: f.Address(0), Payee: gym.Account(), Amount: 1}
		purchase.Purchase, err = row.Purchase(chain.PayoutPlan{}, purchase.Expiry, purchase.Salt)
		must(t, err)
		_, err = f.Pay(f.ctx, client.OnBehalfOf(f.Address(0), gym), purchase, chain.Locked)
		equal(t, errors.Is(err, chain.KeyLacksRight), true)
		_, err = f.payOut(payroll())
		must(t, err)
		f.checkPaidOnce()
	})
}

func TestADryRunRefusesWhatCouldPayTwiceOrInPart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 1)
		f.Nodes[0].FinalizeActs(f.Act(0, &chain.SetUnit{Unit: 10}))
		dryRun := func(id string, amount chain.Amount) error {
			_, err := f.payOut(client.Payout{ID: id, DryRun: true, Rows: []client.PayoutRow{{Payee: f.Address(1), Amount: amount}}})
			return err
		}
		must(t, dryRun(dated("märz"), 10))
		if _, ofRow := errors.AsType[*client.RowError](dryRun(dated("märz"), 15)); !ofRow {
			t.Error("an amount below the smallest unit passed")
		}
		for _, id := range []string{dated("mä\trz"), " \r\n", "märz"} {
			if dryRun(id, 10) == nil {
				t.Errorf("the id %+q passed", id)
			}
		}
	})
}

// beginAs pays the payroll's first row under any id, as version 0.2.0 did.
func (f *fixture) beginAs(id string) {
	row := chain.PayoutRow{Payout: chain.PayoutNamed(id), Day: chain.PayoutDayOf(id), Payer: f.Address(0), Payee: chain.Address{1}, Amount: 1, Reference: "0"}
	first, err := row.Purchase(chain.PayoutPlan{}, f.prepare(1, 0).Expiry, chain.Salt{})
	must(f.t, err)
	_, err = f.pay(client.Purchase{ChainID: f.Genesis.Network.ID, Purchase: first}, chain.Final)
	must(f.t, err)
}

func TestAPayoutThatBeganUnderADoubtfulIDIsFinishedOnlyUnderThat(t *testing.T) {
	clean, decomposed := dated("märz"), dated("ma\u0308rz")
	for _, id := range []string{clean + "\r", decomposed, "\ufeff" + decomposed + "\r\n", " " + clean + " ", clean + "        ", fmt.Sprintf("%-64s", clean)} {
		memnet.Run(t, id, func(t *testing.T) {
			f, payout := startForgetful(t, 1000, rpc.Limits{}), payroll()
			f.beginAs(id)
			payout.ID = dated("märz")
			if _, err := f.payOut(payout); !errors.Is(err, client.ErrDoubtfulName) {
				t.Fatalf("after %+q: %v", id, err)
			}
			payout.ID = id
			_, err := f.payOut(payout)
			must(t, err)
			f.checkPaidOnce()
		})
	}
}

func TestAPayoutThatBeganUnderAPaddedIDIsNotPaidAgain(t *testing.T) {
	for _, form := range []string{"%s\t\t", "%s \r\n", "    %s", "%s\x00\x00\x00", "\t %s \t", "\ufeff  %s  \r\n"} {
		memnet.Run(t, form, func(t *testing.T) {
			f, payout := startForgetful(t, 1000, rpc.Limits{}), payroll()
			f.beginAs(fmt.Sprintf(form, payout.ID))
			equal(t, errors.Is(errorOf(f.payOut(payout)), client.ErrDoubtfulName), true)
		})
	}
}

func TestKnownIssueAPayoutIDInARareFormIsNotFound(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), payroll()
		f.beginAs("   " + payout.ID + "   ")
		_, err := f.payOut(payout)
		knownissue.Expect(t, "the first row is paid again", err == nil && f.has(chain.Address{1}) == 41)
	})
}

func TestAPayoutsCheckIsToldHowCrowdedTheLedgerIs(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		must(t, errorOf(f.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: wages})))
		state, err := f.Governance(f.ctx)
		must(t, err)
		equal(t, state.RecordsSize, chain.PayoutStorage(len(wages)))
		f.connectTo(f.altering(api.MethodGovernance, func(result any) any {
			result.(map[string]any)["records_size"] = chain.DefaultRecordLimit.Bytes() - 100
			return result
		}))
		_, err = f.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("June"), Rows: wages})
		equal(t, errors.Is(err, client.ErrPayoutFunds), true)
	})
}
