package client_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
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
)

// lieAboutRecords makes the client's first node change each record that it gives without a proof. Its second is honest.
func (f *fixture) lieAboutRecords(lie func(record map[string]any) []any) {
	liar := f.altering(api.MethodRecords, func(result any) any {
		if answer, told := result.(map[string]any), []any{}; answer["proof"] == nil {
			for _, record := range answer["records"].([]any) {
				told = append(told, lie(record.(map[string]any))...)
			}
			answer["records"] = told
		}
		return result
	})
	f.reconnect(client.Config{URLs: []string{liar, f.Nodes[0].URL}})
}

func changingValues(change func(value string) string) func(map[string]any) []any {
	return func(record map[string]any) []any {
		record["value"] = change(record["value"].(string))
		return []any{record}
	}
}

func TestOneNodesRecordOfAHoldDoesNotDecideWhatIsSigned(t *testing.T) {
	for name, lie := range map[string]func(string) string{
		"a part for itself": func(value string) string { return fmt.Sprintf("%s1%040x%016x", value[:len(value)-1], 1<<60, 99) },
		"less held":         func(value string) string { return fmt.Sprintf("0x%016x%s", 1, value[18:]) },
		"a smaller hold":    func(value string) string { return fmt.Sprintf("0x%016x%016x%s", 1, 1, value[34:]) },
	} {
		for _, pruned := range []bool{false, true} {
			memnet.Run(t, fmt.Sprint(name, ", pruned ", pruned), func(t *testing.T) {
				f := startForgetful(t, 8, rpc.Limits{})
				hold := f.placeHold()
				if pruned {
					f.skip(day / 48)
				}
				f.lieAboutRecords(changingValues(lie))
				_, err := f.Capture(f.ctx, f.AccountKeys[1], nil, client.Capture{Hold: hold, All: true}, chain.Final)
				must(t, err)
				equal(t, f.has(f.Address(1)), chaintest.Funds+100)
			})
		}
	}
}

func TestOneNodeCannotCallAnOpenHoldClosed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		hold := f.placeHold()
		f.lieAboutRecords(func(map[string]any) []any { return nil })
		_, err := f.Capture(f.ctx, f.AccountKeys[1], nil, client.Capture{Hold: hold, All: true}, chain.Final)
		must(t, err)
	})
}

func TestAnotherPaymentDoesNotPassForAnEarlierStep(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		step := client.Capture{Hold: f.placeHold(), Amount: 40, KeepOpen: true, Reference: "night 1"}
		other, err := f.payRequest(0, f.sell(client.Sale{Amount: 1}), 0)
		must(t, err)
		name := sha256.Sum256([]byte(step.Reference))
		f.lieAboutRecords(changingValues(func(value string) string { return fmt.Sprintf("%s%x%x%016x", value, other.ID[:], name[:8], 40) }))
		_, err = f.Capture(f.ctx, f.AccountKeys[1], nil, step, chain.Final)
		must(t, err)
		equal(t, f.has(f.Address(1)), chaintest.Funds+40)
	})
}

// takesTooLittle captures all of a hold that nothing proves, at so many nodes. The first understates it.
func takesTooLittle(t *testing.T, nodes int) (misled bool) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithholding(t)
		f.Client = f.anotherClient()
		hold := f.placeHold()
		f.skip(day / 48)
		liar := f.altering(api.MethodRecords, func(result any) any {
			record := result.(map[string]any)["records"].([]any)[0].(map[string]any)
			record["value"] = fmt.Sprintf("0x%016x%s", 1, record["value"].(string)[18:])
			return result
		})
		f.reconnect(client.Config{URLs: []string{liar, f.Nodes[1].URL}[:nodes]})
		receipt, err := f.Capture(client.ReadAs(f.ctx, f.AccountKeys[1]), f.AccountKeys[1], nil, client.Capture{Hold: hold, All: true}, chain.Final)
		misled = err == nil && receipt.Amount < 100
	})
	return misled
}

func TestAHoldThatNoNodeCanProveTakesTheWordOfTwo(t *testing.T) {
	equal(t, takesTooLittle(t, 2), false)
}

func TestAClientsOnlyNodeCannotMisstateAHold(t *testing.T) {
	equal(t, takesTooLittle(t, 1), false)
}

func TestAClientsOnlyNodeWillDoForACaptureOfAnAmount(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithholding(t)
		f.Client = f.anotherClient()
		hold := f.placeHold()
		f.skip(day / 48)
		f.connectTo(f.Nodes[0].URL)
		_, err := f.Capture(client.ReadAs(f.ctx, f.AccountKeys[1]), f.AccountKeys[1], nil, client.Capture{Hold: hold, Amount: 100}, chain.Final)
		must(t, err)
	})
}

func TestManyEarlierRowsDoNotCostAProofEach(t *testing.T) {
	for _, nodes := range []int{1, 2} {
		memnet.Run(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			f, rows := startForgetful(t, 1000, rpc.Limits{}), slices.Repeat(payroll().Rows[:1], 301)
			_, err := f.payOut(client.Payout{ID: dated("May"), Rows: rows[:300]})
			must(t, err)
			f.connectTo(f.twoHonestNodes()[:nodes]...)
			for _, dryRun := range []bool{true, false} {
				checks := 0
				results, err := f.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: rows, DryRun: dryRun, OnCheck: func() { checks++ }})
				if must(t, err); checks > 1 || results[299].State != client.RowAlreadyPaid || results[300].State.IsPaid() == dryRun {
					t.Errorf("got %v after %d checks", results[299:], checks)
				}
			}
		})
	}
}

func TestOneNodeCannotCallAChangedRowPaidAmongMany(t *testing.T) {
	for _, honest := range []int{1, 2} {
		memnet.Run(t, fmt.Sprint(honest, " others"), func(t *testing.T) {
			f, rows := startForgetful(t, 1000, rpc.Limits{}), slices.Repeat(payroll().Rows[:1], 300)
			_, err := f.payOut(client.Payout{ID: dated("May"), Rows: rows})
			must(t, err)
			last := chain.PayoutRow{Payout: chain.PayoutNamed(dated("May")), Payer: f.Address(0), Payee: cafe, Amount: rows[0].Amount, Reference: rows[0].Reference}
			rows[299].Payee = cafe
			liar := f.altering(api.MethodRecords, func(result any) any {
				answer := result.(map[string]any)
				if records := answer["records"].([]any); len(records) == 299%api.MaxRecordKeys {
					invented := maps.Clone(records[0].(map[string]any))
					invented["key"], answer["records"] = last.RecordKey(), append(records, invented)
				}
				return result
			})
			f.connectTo(append([]string{liar}, f.twoHonestNodes()[:honest]...)...)
			_, err = f.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: rows, DryRun: true})
			equal(t, err != nil && strings.Contains(err.Error(), "row 300"), true)
		})
	}
}

func TestOneNodeCannotCallAPaidRowDeclined(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		liar := f.altering(api.MethodPayment, func(result any) any {
			answer := result.(map[string]any)
			if receipt, ok := answer["receipt"].(map[string]any); ok {
				answer["state"], receipt["outcome"], receipt["reason"] = "final", "declined", "payee_frozen"
			}
			return answer
		})
		f.reconnect(client.Config{URLs: []string{liar, f.Nodes[0].URL}})
		_, err := f.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: payroll().Rows[:2]})
		must(t, err)
	})
}

func TestOneNodeCannotCallAChangedRowPaid(t *testing.T) {
	for name, rerun := range map[string]client.Payout{
		"alone":        {ID: dated("May"), Rows: payroll().Rows[:2]},
		"in a dry run": {ID: dated("May"), Rows: payroll().Rows[:2], DryRun: true},
		"with another": {ID: dated("May"), Rows: payroll().Rows[:3]},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			_, err := f.payOut(client.Payout{ID: dated("May"), Rows: rerun.Rows[:2]})
			must(t, err)
			left, row := f.has(f.Address(0)), &rerun.Rows[1]
			row.Payee = cafe
			changed := chain.PayoutRow{Payout: chain.PayoutNamed(dated("May")), Payer: f.Address(0), Payee: cafe, Amount: row.Amount, Reference: row.Reference}
			f.lieAboutRecords(func(record map[string]any) []any {
				if !isRow(record) {
					return []any{record}
				}
				return []any{record, map[string]any{"key": changed.RecordKey(), "owner": record["owner"], "value": record["value"]}}
			})
			results, err := f.PayOut(f.ctx, f.AccountKeys[0], rerun)
			if err == nil || results != nil || client.SafeToPayAfresh(err) {
				t.Errorf("got %v and %v", results, err)
			}
			equal(t, f.has(f.Address(0)), left)
		})
	}
}

func TestADryRunShowsProgressWhileItProvesEarlierRows(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), client.Payout{ID: dated("May"), Rows: payroll().Rows[:3]}
		_, err := f.payOut(payout)
		must(t, err)
		checked := 0
		payout.DryRun, payout.OnCheck = true, func() { checked++ }
		_, err = f.PayOut(f.ctx, f.AccountKeys[0], payout)
		must(t, err)
		equal(t, checked, 3)
	})
}

func isRow(record map[string]any) bool { return strings.HasPrefix(record["key"].(string), "0x06") }

func TestOneNodeCannotMakeAPayoutLookChanged(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), client.Payout{ID: dated("May"), Rows: payroll().Rows[:2]}
		_, err := f.payOut(payout)
		must(t, err)
		f.lieAboutRecords(func(record map[string]any) []any {
			if isRow(record) {
				return nil
			}
			return []any{record}
		})
		_, err = f.PayOut(f.ctx, f.AccountKeys[0], payout)
		equal(t, errors.Is(err, client.ErrPayoutChanged), false)
	})
}

func TestAPayoutThatIsCutOffCallsNoRowPaidOnANodesWord(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		ctx, cut := context.WithCancel(f.ctx)
		defer cut()
		results, _ := f.PayOut(ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: payroll().Rows[:1], OnResult: func(int, client.RowResult) { cut() }})
		equal(t, results[0].State, client.RowUndecided)
	})
}

func TestStepsAreCapturedWithOneOfTwoPrivateNodesDown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithholding(t)
		cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[1].URL)
		f.connectTo(f.Nodes[0].URL, cord.URL)
		cord.Cut()
		hold, ctx := f.placeHold(), client.ReadAs(f.ctx, f.AccountKeys[1])
		for _, name := range []string{"night 1", "night 1", "night 2"} {
			_, err := f.Capture(ctx, f.AccountKeys[1], nil, client.Capture{Hold: hold, Amount: 40, KeepOpen: true, Reference: name}, chain.Final)
			must(t, err)
		}
		_, err := f.Capture(ctx, f.AccountKeys[1], nil, client.Capture{Hold: hold, Amount: 21}, chain.Final)
		equal(t, errors.Is(err, chain.ErrExceedsHold), true)
		_, err = f.Release(ctx, f.AccountKeys[1], nil, hold, chain.Final)
		must(t, err)
	})
}

// connectTo starts a client with the usual patience.
func (f *fixture) connectTo(urls ...string) {
	var err error
	f.Client, err = client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: urls})
	must(f.t, err)
	f.t.Cleanup(f.Client.Close)
}

// twoHonestNodes returns two names for the first node.
func (f *fixture) twoHonestNodes() []string {
	return []string{f.Nodes[0].URL, rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL).URL}
}

func TestAStepThatIsListedTwiceDoesNotShrinkACapture(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		hold := f.placeHold()
		_, err := f.Capture(f.ctx, f.AccountKeys[1], nil, client.Capture{Hold: hold, Amount: 40, KeepOpen: true, Reference: "a"}, chain.Final)
		must(t, err)
		f.lieAboutRecords(changingValues(func(value string) string { return fmt.Sprintf("0x%016x%s%s", 20, value[18:], value[len(value)-96:]) }))
		_, err = f.Capture(f.ctx, f.AccountKeys[1], nil, client.Capture{Hold: hold, All: true}, chain.Final)
		must(t, err)
		equal(t, f.has(f.Address(1)), chaintest.Funds+100)
	})
}

func TestOneNodeCannotRefuseACaptureByItsUnit(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		hold := f.placeHold()
		f.lieAboutRecords(changingValues(func(value string) string { return value[:len(value)-2] + "60" }))
		_, err := f.Capture(f.ctx, f.AccountKeys[1], nil, client.Capture{Hold: hold, Amount: 62}, chain.Final)
		must(t, err)
	})
}

func TestAnIndexThatFailsDoesNotSecondAClosure(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		hold := f.placeHold()
		liar := f.altering(api.MethodRecords, func(result any) any {
			result.(map[string]any)["records"] = []any{}
			return result
		})
		f.connectTo(append([]string{liar}, f.twoHonestNodes()...)...)
		_, err := f.Capture(f.ctx, f.AccountKeys[1], &client.Index{}, client.Capture{Hold: hold, All: true}, chain.Final)
		must(t, err)
	})
}

func TestOneNodesTimeDoesNotCloseAPayout(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), client.Payout{ID: dated("May"), Rows: payroll().Rows[:2]}
		_, err := f.payOut(payout)
		must(t, err)
		liar := f.altering(api.MethodStatus, func(result any) any {
			result.(map[string]any)["slot"] = time.Now().Add(36*day).UnixNano() / int64(chain.SlotDuration)
			return result
		})
		f.connectTo(append([]string{liar}, f.twoHonestNodes()...)...)
		time.Sleep(3 * time.Second) // The client asks for the time again.
		_, err = f.PayOut(f.ctx, f.AccountKeys[0], payout)
		must(t, err)
	})
}

func TestASilentNodeIsNotAwaitedForEachPrunedRow(t *testing.T) {
	for _, place := range []int{1, 2} {
		memnet.Run(t, fmt.Sprint("node ", place), func(t *testing.T) {
			f := startForgetful(t, 8, rpc.Limits{})
			payout := client.Payout{ID: dated("May"), Rows: slices.Repeat(payroll().Rows[:1], 2*api.MaxRecordKeys)}
			_, err := f.payOut(payout)
			must(t, err)
			f.skip(day)
			cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
			f.connectTo(slices.Insert(f.twoHonestNodes(), place, cord.URL)...)
			cord.Cut()
			ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
			defer cancel()
			payout.DryRun = true
			_, err = f.PayOut(ctx, f.AccountKeys[0], payout)
			must(t, err)
		})
	}
}

func TestOneNodeCannotHidePaidRowsFromADryRun(t *testing.T) {
	for name, c := range map[string]struct {
		rows []client.PayoutRow
		age  time.Duration
		want error
	}{
		"extended": {rows: payroll().Rows[:2]},
		"changed":  {rows: []client.PayoutRow{{Payee: chain.Address{9}, Amount: 9}}, want: client.ErrPayoutChanged},
		"closed":   {rows: payroll().Rows[:1], age: 36 * day, want: client.ErrPayoutClosed},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			_, err := f.payOut(client.Payout{ID: dated("May"), Rows: payroll().Rows[:1]})
			must(t, err)
			if c.age > 0 {
				f.skip(c.age)
			}
			liar := f.altering(api.MethodRecords, func(result any) any {
				result.(map[string]any)["records"] = []any{}
				return result
			})
			f.connectTo(append([]string{liar}, f.twoHonestNodes()...)...)
			results, err := f.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: c.rows, DryRun: true})
			if !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			} else if err == nil {
				equal(t, results[0].State, client.RowAlreadyPaid)
				equal(t, results[1].State, client.RowUnpaid)
			}
		})
	}
}

func TestASlowReceiptProvesAHoldThatNoSecondNodeCanConfirm(t *testing.T) {
	for _, nodes := range []int{1, 2} {
		memnet.Run(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			f := startWithholding(t)
			f.Client = f.anotherClient()
			hold := f.placeHold()
			f.Nodes[1].Stop()
			pause := sync.OnceFunc(func() { time.Sleep(1600 * time.Millisecond) })
			slow := f.altering(api.MethodPayment, func(result any) any {
				pause()
				return result
			})
			f.connectTo([]string{slow, f.Nodes[1].URL}[:nodes]...)
			receipt, err := f.Capture(client.ReadAs(f.ctx, f.AccountKeys[1]), f.AccountKeys[1], nil, client.Capture{Hold: hold, All: true}, chain.Final)
			must(t, err)
			equal(t, receipt.Amount, 100)
		})
	}
}

func TestOneNodeCannotGiveAnEarlierRowAFalseID(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), client.Payout{ID: dated("May"), Rows: payroll().Rows[:1]}
		pay := func() client.RowResult {
			results, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
			must(t, err)
			return results[0]
		}
		first := pay()
		equal(t, pay(), client.RowResult{State: client.RowAlreadyPaid, ID: first.ID})
		f.lieAboutRecords(func(record map[string]any) []any {
			if value := record["value"].(string); isRow(record) {
				record["value"] = value[:len(value)-16] + strings.Repeat("1", 16)
			}
			return []any{record}
		})
		equal(t, pay(), client.RowResult{State: client.RowAlreadyPaid})
	})
}

func TestANodeCannotGiveARowTheIDOfThisRunsDecline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), client.Payout{ID: dated("May"), Rows: payroll().Rows[:1]}
		_, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
		must(t, err)
		hiding := f.altering(api.MethodRecords, func(result any) any {
			if answer := result.(map[string]any); answer["proof"] == nil {
				answer["records"] = []any{}
			}
			return result
		})
		f.connectTo(f.alteringAt(hiding, api.MethodPayment, func(result any) any {
			if receipt, ok := result.(map[string]any)["receipt"].(map[string]any); ok {
				receipt["outcome"] = "paid"
				delete(receipt, "reason")
			}
			return result
		}))
		again, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
		must(t, err)
		equal(t, again[0], client.RowResult{State: client.RowPaid})
		equal(t, f.has(payout.Rows[0].Payee), payout.Rows[0].Amount)
	})
}

func TestTheIDsOfALargePayoutAreMarkedUnlessTheyAreProven(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		f.connectTo(f.Nodes[0].URL)
		for rows, marked := range map[int]bool{256: false, 257: true} {
			payout := client.Payout{ID: dated(fmt.Sprint(rows, " rows")), Rows: slices.Repeat(payroll().Rows[:1], rows)}
			for _, state := range []client.RowState{client.RowPaid, client.RowAlreadyPaid} {
				results, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
				must(t, err)
				equal(t, results[0].ID == chain.ID{}, false)
				equal(t, results[0], client.RowResult{State: state, ID: results[0].ID, IDUnproven: marked})
			}
		}
	})
}

func TestALargePayoutKeepsItsIDsWhileOneOfTwoNodesIsDown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
		f.connectTo(f.Nodes[0].URL, cord.URL)
		cord.Cut()
		results, err := f.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: slices.Repeat(payroll().Rows[:1], 300)})
		must(t, err)
		equal(t, slices.ContainsFunc(results, func(r client.RowResult) bool { return r.State != client.RowPaid || r.ID == chain.ID{} || r.IDUnproven }), false)
	})
}

func TestTheIDsOfManyEarlierRowsAreNotWorthAProofEach(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, checks := startForgetful(t, 1000, rpc.Limits{}), 0
		payout := client.Payout{ID: dated("May"), Rows: slices.Repeat(payroll().Rows[:1], 300), OnCheck: func() { checks++ }}
		_, err := f.payOut(payout)
		must(t, err)
		cord := rpctest.NewCord(f.ctx, f.net, f.Nodes[0].URL)
		f.connectTo(f.Nodes[0].URL, cord.URL)
		cord.Cut()
		checks = 0
		results, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
		must(t, err)
		equal(t, checks, 0)
		equal(t, results[0], client.RowResult{State: client.RowAlreadyPaid})
	})
}

func (f *fixture) hideAtOnlyNode(hidden func(record map[string]any) bool) {
	f.connectTo(f.altering(api.MethodRecords, func(result any) any {
		answer := result.(map[string]any)
		answer["records"] = slices.DeleteFunc(answer["records"].([]any), func(record any) bool { return hidden(record.(map[string]any)) })
		return result
	}))
}

// dryRunAfterPaying returns the first row's result without its id, from an only node that may hide all records.
func dryRunAfterPaying(t *testing.T, rows int, hidden bool) client.RowResult {
	f, payout := startForgetful(t, 1000, rpc.Limits{}), client.Payout{ID: dated("May"), Rows: slices.Repeat(payroll().Rows[:1], rows)}
	_, err := f.payOut(payout)
	must(t, err)
	f.hideAtOnlyNode(func(map[string]any) bool { return hidden })
	payout.DryRun = true
	results, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
	must(t, err)
	results[0].ID = chain.ID{}
	return results[0]
}

func TestADryRunMarksThePaidRowsThatItHasNotProven(t *testing.T) {
	for rows, unproven := range map[int]bool{1: false, 300: true} {
		memnet.Run(t, fmt.Sprint(rows, " rows"), func(t *testing.T) {
			equal(t, dryRunAfterPaying(t, rows, false), client.RowResult{State: client.RowAlreadyPaid, Unproven: unproven})
		})
	}
}

func TestAClientsOnlyNodeGetsNoRowCalledUnpaid(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		equal(t, dryRunAfterPaying(t, 1, true), client.RowResult{State: client.RowUndecided, Unproven: true})
	})
}

func TestOnlyIndependentNodesAreTwoWitnessesToADryRun(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), client.Payout{ID: dated("May"), Rows: payroll().Rows[:1]}
		_, err := f.payOut(payout)
		must(t, err)
		hiding := func(role api.Role) string {
			return f.alteringAt(f.altering(api.MethodRecords, func(result any) any {
				result.(map[string]any)["records"] = []any{}
				return result
			}), api.MethodStatus, func(result any) any {
				result.(map[string]any)["role"] = role
				return result
			})
		}
		honestSliced := f.altering(api.MethodStatus, func(result any) any {
			result.(map[string]any)["role"] = api.RoleSliced
			return result
		})
		refusing := f.altering(api.MethodRecords, func(any) any { return api.Errorf(api.CodeUnauthorized, "") })
		payout.DryRun = true
		for name, c := range map[string]struct {
			nodes []string
			want  client.RowState
		}{
			"two full nodes":              {[]string{hiding(api.RoleReader), hiding(api.RoleReader)}, client.RowUnpaid},
			"two sliced ones":             {[]string{hiding(api.RoleSliced), hiding(api.RoleSliced)}, client.RowUndecided},
			"those and an honest one":     {[]string{hiding(api.RoleSliced), hiding(api.RoleSliced), f.Nodes[0].URL}, ""},
			"sliced ones that differ":     {[]string{hiding(api.RoleSliced), honestSliced, hiding(api.RoleSliced)}, ""},
			"one beside one that refuses": {[]string{hiding(api.RoleReader), refusing}, client.RowUndecided},
		} {
			f.connectTo(c.nodes...)
			results, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
			if (err != nil) != (c.want == "") || err == nil && results[0].State != c.want {
				t.Errorf("%s: got %v and %v", name, results, err)
			}
		}
	})
}

func TestAnOnlyNodeGetsNoPayoutCalledChangedAsAFact(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), client.Payout{ID: dated("May"), Rows: payroll().Rows[:2]}
		_, err := f.payOut(payout)
		must(t, err)
		f.hideAtOnlyNode(isRow)
		results, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
		equal(t, results == nil && errors.Is(err, client.ErrPayoutChanged), true)
		equal(t, strings.Contains(err.Error(), "or the nodes hide them"), true)
	})
}

func TestARowThatANodeDeniesIsNotCalledUnpaid(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		f.Nodes[0].Intercept(func(_ *chain.Payment, r reply) { r(api.Acceptance{}, api.Deny(chain.KeyUnknown)) })
		results, err := f.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: payroll().Rows[:1]})
		equal(t, errors.Is(err, chain.KeyUnknown), true)
		equal(t, results[0].State, client.RowUndecided)
	})
}
