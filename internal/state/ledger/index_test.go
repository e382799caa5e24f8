package ledger

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
		x.grownFor(slices.Values(hashes[i:i+1]), nil).makeUnder(new(sync.Mutex))
		ready := len(s.cells)
		x.add(hashes[i], account(i))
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

// The keys crowd into one run of cells, so each removal moves those that are sought.
func TestASearchFindsEveryKeyThatStaysWhileOthersAreRemoved(t *testing.T) {
	const keys, rounds = 8, 50_000
	var x shardedIndex[account]
	x.grownFor(slices.Values(make([]uint64, keys)), nil).makeUnder(new(sync.Mutex))
	for i := range account(keys) {
		x.add(0, i)
	}
	var oldest atomic.Uint32
	var searching sync.WaitGroup
	searching.Go(func() {
		for oldest.Load() < rounds {
			sought := account(oldest.Load() + keys - 2)
			if _, found := x.find(0, func(n account) bool { return n == sought }); !found && account(oldest.Load()) <= sought {
				t.Errorf("key %d was not found", sought)
				return
			}
		}
	})
	for i := range account(rounds) {
		oldest.Add(1)
		x.remove(0, i)
		x.add(0, i+keys)
	}
	searching.Wait()
}
