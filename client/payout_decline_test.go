package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestARowIsCalledDeclinedOnlyOnceAnInterruptedRunCannotPayIt(t *testing.T) {
	for _, version := range []chain.Protocol{4, chain.LatestProtocol} {
		for name, c := range map[string]struct {
			patience  time.Duration
			meanwhile bool
			want      client.RowState
		}{
			"the attempt comes afterwards": {time.Minute, false, client.RowDeclined},
			"the attempt comes meanwhile":  {time.Minute, true, client.RowAlreadyPaid},
			"the run is cut off":           {3 * time.Second, false, client.RowUndecided},
		} {
			memnet.Run(t, fmt.Sprint(version, name), func(t *testing.T) {
				f := startForgetfulIn(t, version, 1000, rpc.Limits{})
				payout := client.Payout{ID: dated("May"), Rows: []client.PayoutRow{{Payee: chain.Address{9}, Amount: 1}}}
				f.setReserve(0, 1000)
				held := f.holdBack(func(ctx context.Context, c *client.Client) error {
					return errorOf(c.PayOut(ctx, f.AccountKeys[0], payout))
				})
				var told, results []client.RowResult
				payout.OnResult = func(_ int, result client.RowResult) { told = append(told, result) }
				ctx, cancel := context.WithTimeout(f.ctx, c.patience)
				defer cancel()
				var run sync.WaitGroup
				run.Go(func() { results, _ = f.anotherClient().PayOut(ctx, f.AccountKeys[0], payout) })
				if time.Sleep(2 * time.Second); !c.meanwhile {
					run.Wait()
				}
				f.setReserve(1, 0)
				f.letGo(held)
				run.Wait()
				equal(t, results[0].State, c.want)
				equal(t, len(told) == 1 && told[0] == results[0], true)
				equal(t, f.has(f.Address(0)) == chaintest.Funds, c.want == client.RowDeclined)
			})
		}
	}
}

func TestANodeCannotStretchARowPastTheNextRunsWait(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		payout := client.Payout{ID: dated("May"), Rows: []client.PayoutRow{{Payee: chain.Address{9}, Amount: 1}}}
		f.setReserve(0, 1000)
		f.connectTo(f.altering(api.MethodStatus, func(result any) any {
			result.(map[string]any)["slot"] = chain.SlotAt(time.Now().Add(8 * time.Second))
			return result
		}))
		held := f.holdBack(func(ctx context.Context, _ *client.Client) error {
			return errorOf(f.PayOut(ctx, f.AccountKeys[0], payout))
		})
		results, _ := f.anotherClient().PayOut(f.ctx, f.AccountKeys[0], payout)
		equal(t, results[0].State, client.RowDeclined)
		f.setReserve(1, 0)
		f.letGo(held)
		equal(t, f.has(f.Address(0)), chaintest.Funds)
	})
}
