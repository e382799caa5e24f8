package ledger

import (
	"math/rand/v2"
	"sync"
	"testing"
)

func TestABuiltIndexFindsItsKeysAndItsShardsGrowByTurns(t *testing.T) {
	const perShard = 400
	random, hashes := rand.New(rand.NewPCG(1, 2)), make([]uint64, 2*perShard<<shardBits)
	for i := range hashes { // The shards fill exactly in step, as large ones nearly do.
		hashes[i] = uint64(i)<<(64-shardBits) | random.Uint64()>>shardBits
	}
	builder := newIndexBuilder[account](len(hashes) / 2)
	var gatherers sync.WaitGroup
	for first := range 3 {
		gatherers.Go(func() {
			builder.gather(func(yield func(uint64, account) bool) {
				for i := first; i < len(hashes)/2 && yield(hashes[i], account(i)); {
					i += 3
				}
			})
		})
	}
	gatherers.Wait()
	x, grown := builder.build(inTurn), map[int]int{}
	for i := len(hashes) / 2; i < len(hashes); i++ {
		s := x.shardOf(hashes[i])
		before := len(s.cells)
		x.makeRoom(hashes[i], new(sync.Mutex))
		ready := len(s.cells)
		if x.add(hashes[i], account(i)); len(s.cells) != ready {
			t.Fatal("a shard grew while the readers were kept out")
		}
		if grown[i>>shardBits] += oneIf(ready != before); grown[i>>shardBits] > 64 {
			t.Fatal("over 64 shards grew for one more key in each")
		}
	}
	for i, hash := range hashes {
		if _, ok := x.find(hash, func(n account) bool { return n == account(i) }); !ok {
			t.Fatalf("key %d is lost", i)
		}
	}
}
