package load

import (
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
)

// The purchases of both accounts go to all shops, and so to both parts.
func TestEveryPartSignsWithAnAddedKeyIfAndOnlyIfTheChainHasIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const granted, refused, purchases = 0, 1, 16
		var rows []Row
		for payer := range uint32(2) {
			rows = append(rows, rowOf(len(rows), 0, payer, payer, 1))
			rows[payer].Kind = NewKeyOrder
		}
		for i := range uint32(2 * purchases) {
			row := rowOf(len(rows), 3*time.Second, i%2, 2+i/2, 1)
			row.Retail = Retail{ByAddedKey: true, Origin: Origin{Number: uint64(row.Payer), Amount: 1, Payer: row.Payer, Kind: NewKeyOrder}}
			rows = append(rows, row)
		}
		var mu sync.Mutex
		byAddedKey := map[chain.Address]map[chain.ID]bool{}
		r := runInMemory(t, rows, 2, func(c *rpctest.Cluster, p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			mu.Lock()
			if p.Signer != (chain.Address{}) {
				if byAddedKey[p.Payer] == nil {
					byAddedKey[p.Payer] = map[chain.ID]bool{}
				}
				byAddedKey[p.Payer][p.ID] = true
			}
			mu.Unlock()
			if p.IsKeyChange() && p.Payer == addressOf(refused) {
				rpctest.Lose(p, reply)
			} else {
				c.Accept(p, reply)
			}
		})
		if with, without := len(byAddedKey[addressOf(granted)]), len(byAddedKey[addressOf(refused)]); with != purchases || without != 0 || r.Paid != 2*purchases+1 {
			t.Errorf("%d purchases were signed by the key that was added, and %d by the other: %+v", with, without, r.Counts)
		}
	})
}
