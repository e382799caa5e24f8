package client_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// A keyService makes as many signatures at a time as its queue holds. Those that it counts below zero take no time.
type keyService struct {
	client.Signer
	takes time.Duration
	queue chan struct{}
	made  atomic.Int32
}

func (d *keyService) SignPayment(payment *chain.Payment) error {
	d.queue <- struct{}{}
	if d.made.Load() >= 0 {
		time.Sleep(d.takes)
	}
	<-d.queue
	d.made.Add(1)
	return d.Signer.SignPayment(payment)
}

func TestAPayoutKeepsPaceWithItsSigner(t *testing.T) {
	for _, c := range []struct {
		rows, atOnce  int
		takes, within time.Duration
	}{{600, 1, 50 * time.Millisecond, 35 * time.Second}, {6, 1, 4 * time.Second, 35 * time.Second}, {600, 1000, 100 * time.Millisecond, 6 * time.Second}} {
		memnet.Run(t, fmt.Sprint(c.takes), func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			key, began := &keyService{Signer: f.AccountKeys[0], takes: c.takes, queue: make(chan struct{}, c.atOnce)}, time.Now()
			_, err := f.PayOut(f.ctx, key, client.Payout{ID: dated("May"), Rows: slices.Repeat(payroll().Rows[:1], c.rows)})
			if must(t, err); int(key.made.Load()) > c.rows+1 || time.Since(began) > c.within {
				t.Errorf("it took %d signatures and %v", key.made.Load(), time.Since(began))
			}
		})
	}
}

func TestAPayoutOutlastsItsSignersSlowingDown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		key := &keyService{Signer: f.AccountKeys[0], takes: 50 * time.Millisecond, queue: make(chan struct{}, 1)}
		key.made.Store(-600)
		must(t, errorOf(f.PayOut(f.ctx, key, client.Payout{ID: dated("May"), Rows: slices.Repeat(payroll().Rows[:1], 1600)})))
	})
}

func TestRowsThatARivalPaidWithTheWholeBudgetAreNotCalledUnpaid(t *testing.T) {
	testKeys(t, func(t *testing.T, f keysFixture) {
		_, key := f.add(1, chain.Grant{Rights: chain.MayPayOut, Budget: 3})
		rows := slices.Repeat([]client.PayoutRow{{Payee: cafe, Amount: 1}}, 3)
		must(t, errorOf(f.PayOut(f.ctx, key, client.Payout{ID: dated("May"), Rows: rows[:1]})))
		results, err := f.PayOut(f.ctx, key, client.Payout{ID: dated("May"), Rows: rows, OnResult: func(row int, _ client.RowResult) {
			if row == 0 {
				must(t, errorOf(f.anotherClient().PayOut(f.ctx, key, client.Payout{ID: dated("May"), Rows: rows})))
			}
		}})
		must(t, err)
		equal(t, results[2].State, client.RowAlreadyPaid)
	})
}
