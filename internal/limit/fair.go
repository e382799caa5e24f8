package limit

import (
	"cmp"
	"slices"
)

// A FairQueue gives out one value of each key's in turn, so a key with very many delays only its own. It is for one goroutine.
type FairQueue[K comparable, V any] struct {
	turns   []K
	waiting map[K][]V
}

// Empty reports whether it holds nothing.
func (q *FairQueue[K, V]) Empty() bool { return len(q.turns) == 0 }

// Push adds a value behind the key's others.
func (q *FairQueue[K, V]) Push(key K, value V) {
	if q.waiting == nil {
		q.waiting = map[K][]V{}
	}
	if len(q.waiting[key]) == 0 {
		q.turns = append(q.turns, key)
	}
	q.waiting[key] = append(q.waiting[key], value)
}

// Pop needs a queue that is not empty.
func (q *FairQueue[K, V]) Pop() V {
	key := q.turns[0]
	own := q.waiting[key]
	value := own[0]
	clear(own[:1])
	if len(q.turns) == 1 && len(own) > 1 {
		q.waiting[key] = own[1:]
		return value
	}
	clear(q.turns[:1])
	if q.turns = q.turns[1:]; len(own) == 1 {
		delete(q.waiting, key)
	} else {
		q.waiting[key], q.turns = own[1:], append(q.turns, key)
	}
	return value
}

// A Usage is how much of something one of a source's connections holds.
type Usage[C any] struct {
	Conn   C
	Amount int64
}

// Reclaim chooses connections whose closing frees the amount. Each holds most in the source that then
// holds most. It spares the sources with no more than spared, who may only be slow. It reorders the usages.
func Reclaim[S comparable, C any](bySource map[S][]Usage[C], amount, spared int64) (victims []C) {
	type holder struct {
		total  int64
		usages []Usage[C]
	}
	var holders []*holder
	for _, usages := range bySource {
		h := &holder{usages: usages}
		for _, u := range usages {
			h.total += u.Amount
		}
		if h.total > spared {
			slices.SortFunc(usages, func(a, b Usage[C]) int { return cmp.Compare(b.Amount, a.Amount) })
			holders = append(holders, h)
		}
	}
	for amount > 0 && len(holders) > 0 {
		largest := slices.MaxFunc(holders, func(a, b *holder) int { return cmp.Compare(a.total, b.total) })
		if largest.total <= spared {
			break
		}
		worst := largest.usages[0]
		largest.usages, largest.total = largest.usages[1:], largest.total-worst.Amount
		victims, amount = append(victims, worst.Conn), amount-worst.Amount
	}
	return victims
}
