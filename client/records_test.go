package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/lab/memnet"
)

func TestRecordsAndHeldMoneyCanBeReadAndProven(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		p := f.Purchase(0, 1, 7)
		p.Details = kindtest.Locker(kindtest.Lock, 0, 100, 0)
		keys := append(make([]chain.RecordKey, api.MaxRecordKeys), kindtest.LockerKey(&p))
		f.Nodes[0].Propose(p)
		for level, want := range map[chain.Level]int{chain.Provisional: 1, chain.Final: 0} {
			found, err := f.Records(f.ctx, level, keys...)
			must(t, err)
			equal(t, len(found.Records), want)
		}
		f.Nodes[0].Finalize()

		var growing sync.WaitGroup
		defer growing.Wait()
		ctx, stop := context.WithCancel(f.ctx)
		defer stop()
		growing.Go(func() { // A proof waits for a later block's state root.
			for ; ctx.Err() == nil; time.Sleep(chain.SlotDuration) {
				f.Nodes[0].Finalize()
			}
		})
		proven, err := f.ProvenRecord(f.ctx, kindtest.LockerKey(&p))
		must(t, err)
		equal(t, proven.Proof != nil && proven.Records[0].Owner == p.Payer, true)
		_, err = f.ProvenRecord(f.ctx, keys[0])
		equal(t, errors.Is(err, client.ErrNoRecord), true)
		balance, err := f.ProvenBalance(f.ctx, p.Payer)
		must(t, err)
		equal(t, balance.Balance == chaintest.Funds-7 && balance.Held == 7, true)
	})
}
