package ledger

import (
	"slices"
	"sync"
)

// A sortKey has eight of a change's bytes, and its place in the list.
type sortKey struct {
	bytes uint64
	place uint32
}

// fewestByRadix is how many keys are worth a pass over all 256 values of a byte.
const fewestByRadix = 64

var idleSortKeys = sync.Pool{New: func() any { return new([]sortKey) }}

// sort sets sorted, unless it has.
func (c *recordChanges) sort() {
	n := len(c.list)
	if len(c.sorted) == n {
		return
	}
	room := idleSortKeys.Get().(*[]sortKey)
	defer idleSortKeys.Put(room)
	*room = resized(*room, 2*n)
	keys := (*room)[:n]
	for i := range keys {
		keys[i].place = uint32(i)
	}
	c.sortFrom(0, keys, (*room)[n:])
	c.sorted = resized(c.sorted, n)
	for i, key := range keys {
		c.sorted[i] = c.list[key.place]
	}
}

// sortFrom sorts changes that agree in their first so many bytes. Spare is as long as the keys.
func (c *recordChanges) sortFrom(depth int, keys, spare []sortKey) {
	if len(keys) < fewestByRadix || depth > deadlineSize+len(keyRoom{}) {
		slices.SortFunc(keys, func(a, b sortKey) int { return compareStored(c.at(int(a.place)), c.at(int(b.place))) })
		return
	}
	for i := range keys {
		keys[i].bytes = eightFrom(c.at(int(keys[i].place)), depth)
	}
	sortByBytes(keys, spare)
	for first, end := 0, 1; first < len(keys); first, end = end, end+1 {
		for end < len(keys) && keys[end].bytes == keys[first].bytes {
			end++
		}
		if end-first > 1 {
			c.sortFrom(depth+8, keys[first:end], spare[first:end])
		}
	}
}

// eightFrom takes zeros for the bytes beyond the end.
func eightFrom(s stored, depth int) uint64 {
	if depth+8 <= len(s) {
		return be.Uint64(s[depth:])
	}
	var padded [8]byte
	copy(padded[:], s[min(depth, len(s)):])
	return be.Uint64(padded[:])
}

// sortByBytes is a radix sort that skips the bytes in which all keys agree.
func sortByBytes(keys, spare []sortKey) {
	var differing uint64
	for i := range keys {
		differing |= keys[i].bytes ^ keys[0].bytes
	}
	from, to := keys, spare
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		var starts [256]uint32
		for i := range from {
			starts[byte(from[i].bytes>>shift)]++
		}
		next := uint32(0)
		for value, count := range &starts {
			starts[value], next = next, next+count
		}
		for _, key := range from {
			start := &starts[byte(key.bytes>>shift)]
			to[*start] = key
			*start++
		}
		from, to = to, from
	}
	copy(keys, from)
}
