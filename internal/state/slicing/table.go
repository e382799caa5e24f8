package slicing

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"kestrel/chain"
)

// A table finds an account's home. It never changes: an update copies the few cells near each change. The zero value is empty.
type table struct{ groups [fanOut]*[fanOut]shard }

// fanOut leaves a shard with about 46 accounts when three million have homes.
const fanOut = 256

// A shard fills one cache line, whose filter turns away 19 in 20 of the accounts that have no home, as payers are.
type shard struct {
	filter [5]uint64
	cells  cells
}

// cells are a hash table with linear probing, and at least one free cell.
type cells []cell

// bitsOf returns the word of a filter that stands for a hash, and its bits there.
func bitsOf(hash uint64) (word int, mask uint64) {
	return int(hash >> 16 & 0xff * 5 >> 8), 1<<(hash>>24&63) | 1<<(hash>>30&63) | 1<<(hash>>36&63)
}

func (s *shard) mayHave(hash uint64) bool {
	word, mask := bitsOf(hash)
	return s.filter[word]&mask == mask
}

func newShard(all cells) shard {
	s := shard{cells: all}
	for i := range all {
		if !all[i].isFree() {
			word, mask := bitsOf(hashAccount(&all[i].account))
			s.filter[word] |= mask
		}
	}
	return s
}

var noGroup [fanOut]shard

// A cell is free if its home is zero.
type cell struct{ account, home chain.Address }

// salts keep anybody from choosing addresses that crowd one shard.
var salts = [4]uint64{salt(), salt(), salt(), salt()}

func salt() uint64 { return maphash.String(maphash.MakeSeed(), "homes") }

func hashAccount(a *chain.Address) uint64 {
	le := binary.LittleEndian
	high, low := bits.Mul64(le.Uint64(a[:])^salts[0], le.Uint64(a[8:])^salts[1])
	high, low = bits.Mul64(high^uint64(le.Uint32(a[16:]))^salts[2], low^salts[3])
	return high ^ low
}

func (t *table) shardOf(hash uint64) *shard {
	return &cmp.Or(t.groups[uint8(hash)], &noGroup)[uint8(hash>>8)]
}

func (s cells) start(hash uint64) int { return int(hash >> 42 * uint64(len(s)) >> 22) }

// probe returns the index of the account's cell, or else the free one that it would take.
func (s cells) probe(account *chain.Address, hash uint64) int {
	for i := s.start(hash); ; i++ {
		if i == len(s) {
			i = 0
		}
		if c := &s[i]; c.account.Is(account) || c.isFree() {
			return i
		}
	}
}

func (t *table) homeOf(account chain.Address) chain.Address {
	hash := hashAccount(&account)
	if s := t.shardOf(hash); s.mayHave(hash) {
		return s.cells[s.cells.probe(&account, hash)].home
	}
	return chain.Address{}
}

// with returns the table after some moves, in order.
func (t *table) with(moves []Move, each SideBySide) *table {
	var byGroup [fanOut][]uint32
	for i := range moves {
		group := uint8(hashAccount(&moves[i].Account))
		byGroup[group] = append(byGroup[group], uint32(i))
	}
	next := *t
	eachFilled(&byGroup, each, func(g int) {
		group := new([fanOut]shard)
		if t.groups[g] != nil {
			*group = *t.groups[g]
		}
		var byShard [fanOut][]cell
		for _, i := range byGroup[g] {
			n := uint8(hashAccount(&moves[i].Account) >> 8)
			byShard[n] = append(byShard[n], cell{moves[i].Account, moves[i].To})
		}
		for n, changes := range &byShard {
			if changes != nil {
				group[n] = newShard(group[n].cells.with(changes))
			}
		}
		next.groups[g] = group
	})
	return &next
}

// eachFilled makes a call for each bucket that is not empty.
func eachFilled[T any](buckets *[256][]T, each SideBySide, call func(bucket int)) {
	var filled []int
	for i := range buckets {
		if len(buckets[i]) > 0 {
			filled = append(filled, i)
		}
	}
	each(len(filled), func(i int) { call(filled[i]) })
}

func (c *cell) isFree() bool { return c.home.Is(new(chain.Address)) }

// with returns a copy with some changes. It is rebuilt, half full, only if it might be over two thirds full, or is under a quarter.
func (s cells) with(changes []cell) (next cells) {
	most := len(changes)
	for i := range s {
		if !s[i].isFree() {
			most++
		}
	}
	if 3*most <= 2*len(s) && 4*most >= len(s) {
		next = slices.Clone(s)
	} else {
		next = make(cells, 2*most)
		for i := range s {
			if !s[i].isFree() {
				next.put(s[i])
			}
		}
	}
	for _, c := range changes {
		if c.isFree() {
			next.remove(&c.account)
		} else {
			next.put(c)
		}
	}
	return next
}

func (s cells) put(c cell) { s[s.probe(&c.account, hashAccount(&c.account))] = c }

// remove puts back the cells that follow, since their probes may have passed over this one.
func (s cells) remove(account *chain.Address) {
	i := s.probe(account, hashAccount(account))
	if s[i].isFree() {
		return
	}
	for s[i], i = (cell{}), (i+1)%len(s); !s[i].isFree(); i = (i + 1) % len(s) {
		moved := s[i]
		s[i] = cell{}
		s.put(moved)
	}
}
