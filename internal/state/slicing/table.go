package slicing

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"kestrel/chain"
)

// A table finds an account's home. It never changes: an update copies the few cells near each change. The zero value is empty.
type table struct{ groups [fanOut]*[fanOut]shard }

// fanOut leaves a shard with about 46 accounts when three million have homes.
const fanOut = 256

// A shard is a hash table with linear probing, and at least one free cell.
type shard []cell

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

func (t *table) shardOf(hash uint64) shard {
	if group := t.groups[uint8(hash)]; group != nil {
		return group[uint8(hash>>8)]
	}
	return nil
}

func (s shard) start(hash uint64) int { return int(hash >> 32 * uint64(len(s)) >> 32) }

// probe returns the account's cell, or else the free one that it would take.
func (s shard) probe(account *chain.Address, hash uint64) *cell {
	for i := s.start(hash); ; i++ {
		if i == len(s) {
			i = 0
		}
		if c := &s[i]; c.account == *account || c.home == (chain.Address{}) {
			return c
		}
	}
}

func (t *table) homeOf(account chain.Address) chain.Address {
	hash := hashAccount(&account)
	if s := t.shardOf(hash); s != nil {
		return s.probe(&account, hash).home
	}
	return chain.Address{}
}

// with returns the table in which some distinct accounts have new homes, or none.
func (t *table) with(changes []cell) *table {
	byShard := map[uint16][]cell{}
	for _, c := range changes {
		n := uint16(hashAccount(&c.account))
		byShard[n] = append(byShard[n], c)
	}
	next := *t
	for n, changes := range byShard {
		group := &next.groups[uint8(n)]
		if old := t.groups[uint8(n)]; *group == old {
			if *group = new([fanOut]shard); old != nil {
				**group = *old
			}
		}
		(*group)[n>>8] = (*group)[n>>8].with(changes)
	}
	return &next
}

func (s shard) with(changes []cell) shard {
	kept := make([]cell, 0, len(s)+len(changes))
	dropped := make([]bool, len(s))
	for _, c := range changes {
		if c.home != (chain.Address{}) {
			kept = append(kept, c)
		}
		for i := range s {
			dropped[i] = dropped[i] || s[i].account == c.account
		}
	}
	for i, c := range s {
		if !dropped[i] && c.home != (chain.Address{}) {
			kept = append(kept, c)
		}
	}
	if len(kept) == 0 {
		return nil
	}
	next := make(shard, 2*len(kept))
	for _, c := range kept {
		*next.probe(&c.account, hashAccount(&c.account)) = c
	}
	return next
}
