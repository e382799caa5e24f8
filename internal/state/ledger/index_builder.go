package ledger

import (
	"iter"
	"sync"
)

// gatheredRun is how many cells go to a shard at once.
const gatheredRun = 64

// An indexBuilder makes a large shardedIndex without a cache miss for each key. Any number of goroutines
// first pile the cells up in their shards' own memory. Each shard is then put in order while it fits the caches.
type indexBuilder[T ~uint32] struct {
	piles [1 << shardBits]struct {
		sync.Mutex
		cells []uint64
	}
	mu sync.Mutex
	// trays holds those that no goroutine is filling.
	trays []*tray
}

// A tray has some cells for each shard.
type tray [1 << shardBits][]uint64

// newIndexBuilder returns one with room for about so many keys.
func newIndexBuilder[T ~uint32](keys int) *indexBuilder[T] {
	b := new(indexBuilder[T])
	if each := keys >> shardBits; each > 0 {
		for i := range b.piles {
			b.piles[i].cells = make([]uint64, 0, shardSize(i, each+each/64))
		}
	}
	return b
}

// gather takes keys that it has not had before.
func (b *indexBuilder[T]) gather(keys iter.Seq2[uint64, T]) {
	t := b.takeTray()
	for hash, number := range keys {
		i := shardNumber(hash)
		if t[i] = append(t[i], cellOf(hash, number)); len(t[i]) == gatheredRun {
			pile := &b.piles[i]
			pile.Lock()
			pile.cells, t[i] = append(pile.cells, t[i]...), t[i][:0]
			pile.Unlock()
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.trays = append(b.trays, t)
}

func (b *indexBuilder[T]) takeTray() (t *tray) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.trays) == 0 {
		return new(tray)
	}
	t, b.trays = b.trays[len(b.trays)-1], b.trays[:len(b.trays)-1]
	return t
}

// build uses the builder up.
func (b *indexBuilder[T]) build(sideBySide func(n int, call func(i int))) (x shardedIndex[T]) {
	const shardsPerCall = 16
	if len(b.trays) == 0 {
		return x
	}
	x.shards = make([]shard, len(b.piles))
	sideBySide(len(x.shards)/shardsPerCall, func(call int) {
		var cells []uint64
		for i := call * shardsPerCall; i < (call+1)*shardsPerCall; i++ {
			room := b.piles[i].cells
			cells = append(cells[:0], room...)
			for _, t := range b.trays {
				cells = append(cells, t[i]...)
			}
			if cap(room) < shardSize(i, len(cells)) {
				room = make([]uint64, shardSize(i, len(cells)))
			}
			x.shards[i] = shard{cells: room[:cap(room)], used: len(cells)}
			x.shards[i].placeAll(cells)
		}
	})
	return x
}
