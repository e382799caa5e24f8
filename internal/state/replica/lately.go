package replica

import (
	"slices"
	"sync"
)

// mostLately bounds the values in a lately, and so its searches.
const mostLately = 128

// A lately keeps the latest values that a crowd is likely to want again, whatever the garbage collector does.
// A crowd causes collections, so a [recall] alone would forget most just when it is needed.
type lately[K comparable, V any] struct {
	mu sync.Mutex
	// kept has the newest last.
	kept []keptLately[K, V]
}

type keptLately[K comparable, V any] struct {
	key   K
	value *V
	size  int
}

// find returns nil if it has none.
func (l *lately[K, V]) find(key K) *V {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := len(l.kept) - 1; i >= 0; i-- {
		if l.kept[i].key == key {
			return l.kept[i].value
		}
	}
	return nil
}

// keep adds a value of some size, and drops the oldest of the others until their sizes fit the room.
func (l *lately[K, V]) keep(key K, value *V, size, room int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	others := slices.DeleteFunc(l.kept, func(k keptLately[K, V]) bool { return k.key == key })
	first := len(others)
	for ; first > max(len(others)+1-mostLately, 0) && others[first-1].size <= room; first-- {
		room -= others[first-1].size
	}
	l.kept = append(slices.Delete(others, 0, first), keptLately[K, V]{key, value, size})
}
