package client_test

import (
	"errors"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestAPayoutBeginsOnlyNearTheDateInItsID(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 1000, rpc.Limits{}), payroll()
		refuses := func(id string, want error) {
			t.Helper()
			for _, dryRun := range []bool{true, false} {
				results, err := f.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: id, Rows: payout.Rows, DryRun: dryRun})
				if results != nil || !errors.Is(err, want) {
					t.Fatalf("%q gives %d results and %v", id, len(results), err)
				}
			}
		}
		refuses("wages", client.ErrPayoutDate)
		refuses(today.AddDate(0, 0, 33).Format(time.DateOnly), client.ErrPayoutDate)
		equal(t, f.has(f.Address(0)), chaintest.Funds)

		for i, id := range []string{"\ufeff " + dated("Geha\u0308lter") + "\r\n", dated("Gehälter"), dated("Gehälter") + "    \x00"} {
			payout.ID = id
			counts, err := f.payOut(payout)
			must(t, err)
			equal(t, counts[client.RowAlreadyPaid], min(i, 1)*len(payout.Rows))
		}
		f.skip(35 * day)
		found, err := f.Records(f.ctx, chain.Final, chain.PayoutNamed(dated("Gehälter")).RecordKey(f.Address(0)))
		must(t, err)
		equal(t, len(found.Records), 0)
		refuses(payout.ID, client.ErrPayoutClosed)
		f.checkPaidOnce()
	})
}

// switchTo5 switches a running chain of one node.
func (f *fixture) switchTo5() {
	f.BetweenSteps(func() {
		node := f.Proposer
		node.Finalize()
		act := node.ValidatorsAct()
		act.Change.(*chain.SetValidators).Protocol = 5
		node.FinalizeActs(f.Act(act.Version, act.Change))
		node.EnterEpoch()
	})
}

func TestAPayoutOfVersion4FinishesOnceAfterTheSwitch(t *testing.T) {
	for _, id := range []string{"wages", dated("wages"), "wages-2099-01"} {
		memnet.Run(t, id, func(t *testing.T) {
			f, payout := startIn(t, 4, 1), payroll()
			f.Run()
			payout.ID = id
			_, err := f.payOut(client.Payout{ID: id, Rows: payout.Rows[:50]})
			must(t, err)
			f.switchTo5()
			time.Sleep(time.Second)

			// Whoever is told to add a date would pay again.
			f.connectTo(f.altering(api.MethodRecords, func(result any) any {
				result.(map[string]any)["records"] = []any{}
				return result
			}))
			if _, err := f.PayOut(f.ctx, f.AccountKeys[0], payout); !errors.Is(err, client.ErrPayoutIncomplete) || errors.Is(err, client.ErrPayoutDate) {
				t.Fatalf("a node that hides the payout gets %v believed", err)
			}
			_, err = f.payOut(payout)
			must(t, err)
			f.checkPaidOnce()
		})
	}
}

func TestAPayoutGoesOnThroughTheSwitch(t *testing.T) {
	for name, after := range map[string]time.Duration{"before its first row": 0, "amid its rows": time.Second} {
		memnet.Run(t, name, func(t *testing.T) {
			f, payout := startIn(t, 4, 1), payroll()
			f.Run()
			payout.Rate = 100
			time.AfterFunc(after, f.switchTo5)
			_, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
			must(t, err)
			f.checkPaidOnce()
		})
	}
}

var today = time.Now().UTC()

// dated returns a payout's id with the day on which the tests began.
func dated(name string) string { return name + "-" + today.Format(time.DateOnly) }
